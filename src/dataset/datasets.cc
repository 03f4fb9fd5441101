#include "dataset/datasets.h"

#include "live/appends.h"
#include "live/compaction.h"
#include "load/loads.h"
#include "load/publication.h"
#include "snapshots/snapshots.h"

namespace corrow {

struct Datasets::State {
  State(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
        Counters& counters)
      : context{std::move(options), catalog, writer, reader, counters} {}

  dataset::Context context;
  dataset::Snapshots snapshots{context};
  dataset::Stagings stagings{context};
  dataset::Loads loads{context, stagings};
  dataset::Appends appends{context};
  dataset::Compactor compactor{context};
  std::jthread upkeep =
      run_periodically("datasets", context.options.upkeep_period, [this](const std::stop_token& stop) {
        appends.upkeep();
        loads.upkeep();
        do {
          stagings.upkeep();
        } while (compactor.step() && !stop.stop_requested());
      });
};

Datasets::Datasets(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
                   Counters& counters)
    : state_(std::make_unique<State>(std::move(options), catalog, writer, reader, counters)) {}

Datasets::~Datasets() = default;

void Datasets::add_operations(Api& api) {
  State& state = *state_;
  const auto action = [&](const char* name, Role needs, auto run, auto& part) {
    api.actions[name] = {
        needs, [run, &part](const Caller&, const Json& request) { return std::invoke(run, part, request); }};
  };
  action("snapshot", Role::kRead, &dataset::Snapshots::describe, state.snapshots);
  action("runs", Role::kRead, &dataset::Snapshots::runs, state.snapshots);
  action("losses", Role::kRead, &dataset::Snapshots::losses, state.snapshots);
  action("tags", Role::kRead, &dataset::Snapshots::tags, state.snapshots);
  action("tag", Role::kWrite, &dataset::Snapshots::tag, state.snapshots);
  action("revert", Role::kWrite, &dataset::revert, state.context);
  action("open_run", Role::kWrite, &dataset::open_run, state.context);
  action("close_run", Role::kWrite, &dataset::close_run, state.context);
  api.actions["trim"] = {Role::kWrite, std::bind_front(&dataset::Loads::trim, &state.loads)};

  api.uploads["load"] = {Role::kWrite, std::bind_front(&dataset::Loads::load, &state.loads)};
  api.uploads["reprocess"] = {Role::kWrite, std::bind_front(&dataset::Loads::reprocess, &state.loads)};
  api.uploads["append"] = {Role::kWrite, [&state](const Caller&, const Json& request, const Upload& upload) {
                             return state.appends.run(request, upload);
                           }};
}

std::shared_ptr<const Timeline> Datasets::resolve(const std::string& dataset, const std::string& snapshot) {
  return state_->snapshots.resolve(dataset, snapshot).timeline;
}

std::vector<std::shared_ptr<const Timeline>> Datasets::latest_seen() {
  return state_->snapshots.latest_seen();
}

Json Datasets::status() const { return state_->snapshots.status(); }

}  // namespace corrow
