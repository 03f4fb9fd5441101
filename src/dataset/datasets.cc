#include "dataset/datasets.h"

#include "catalog/restore.h"
#include "live/appends.h"
#include "live/compaction.h"
#include "live/conversion.h"
#include "load/loads.h"
#include "load/publication.h"
#include "recovery/recovery.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow {

struct Datasets::State {
  State(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
        const cluster::Salvage& salvage, Counters& counters)
      : context{std::move(options), catalog, writer, reader, counters}, recovery(context, salvage) {}

  dataset::Context context;
  dataset::Recovery recovery;
  dataset::Snapshots snapshots{context};
  dataset::Stagings stagings{context};
  dataset::Loads loads{context, stagings};
  dataset::Appends appends{context};
  dataset::Compactor compactor{context};
  dataset::NoteBacklog backlog{context};
  std::jthread upkeep =
      run_periodically("datasets", context.options.upkeep_period, [this](const std::stop_token& stop) {
        if (!recovery.upkeep(stop)) return;
        appends.upkeep();
        loads.upkeep();
        backlog.upkeep();
        do {
          stagings.upkeep();
        } while (compactor.step() && !stop.stop_requested());
      });
  dataset::Converter converter{context};
  std::jthread conversion = run_periodically("conversion", 10 * context.options.upkeep_period,
                                             std::bind_front(&dataset::Converter::upkeep, &converter));
};

Datasets::Datasets(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
                   const cluster::Salvage& salvage, Counters& counters)
    : state_(std::make_unique<State>(std::move(options), catalog, writer, reader, salvage, counters)) {}

Datasets::~Datasets() = default;

void Datasets::add_operations(Api& api) {
  State& state = *state_;
  dataset::Context& context = state.context;
  const auto read = [&](const char* name, auto run) {
    api.actions[name] = {Role::kRead, [run, &state](const Caller&, const Json& request) {
                           return std::invoke(run, state.snapshots, request);
                         }};
  };
  read("snapshot", &dataset::Snapshots::describe);
  read("runs", &dataset::Snapshots::runs);
  read("losses", &dataset::Snapshots::losses);
  read("tags", &dataset::Snapshots::tags);

  // A write before the recovery would take the place of what is to be recovered.
  const auto write = [&](auto& operations, const char* name, auto run) {
    operations[name] = {Role::kWrite, [run, &context](const auto&... arguments) {
                          require_recovered(context.catalog.view());
                          return run(arguments...);
                        }};
  };
  const auto change = [&](const char* name, auto run) {
    write(api.actions, name, [run, &context](const Caller&, const Json& request) {
      Json answer = run(context, request);
      note_changes(context, dataset::dataset_of(request));
      return answer;
    });
  };
  change("revert", &dataset::revert);
  change("open_run", &dataset::open_run);
  change("close_run", &dataset::close_run);
  change("tag", [&state](dataset::Context& shared, const Json& request) {
    note_tag(shared, state.snapshots.tag(request));
    return Json::object();
  });
  write(api.actions, "trim", std::bind_front(&dataset::Loads::trim, &state.loads));
  write(api.uploads, "trim", [&state](const Caller& caller, const Json& request, const Upload& upload) {
    if (upload()) fail(Fault::kInput, "the upload 'trim' takes no rows");
    return state.loads.trim(caller, request);
  });
  write(api.actions, "abandon",
        [&context](const Caller&, const Json& request) { return dataset::abandon(context, request); });
  write(api.uploads, "load", std::bind_front(&dataset::Loads::load, &state.loads));
  write(api.uploads, "reprocess", std::bind_front(&dataset::Loads::reprocess, &state.loads));
  write(api.uploads, "append", [&state](const Caller&, const Json& request, const Upload& upload) {
    return state.appends.run(request, upload);
  });
}

void Datasets::note_level() {
  require_recovered(state_->context.catalog.view());
  dataset::keep_note(state_->context, {});
}

std::shared_ptr<const Timeline> Datasets::resolve(const std::string& dataset, const std::string& snapshot) {
  return state_->snapshots.resolve(dataset, snapshot).timeline;
}

std::vector<std::shared_ptr<const Timeline>> Datasets::latest_seen() {
  return state_->snapshots.latest_seen();
}

Json Datasets::status() const { return state_->snapshots.status(); }

Json Datasets::to_convert() const {
  const auto [segments, rows] = state_->context.old_segments.totals(state_->context.catalog.view());
  return {{"segments", segments}, {"rows", rows}};
}

}  // namespace corrow
