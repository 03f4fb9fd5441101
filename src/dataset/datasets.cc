#include "dataset/datasets.h"

#include "base/rights.h"
#include "catalog/restore.h"
#include "dataset/copies.h"
#include "dataset/import_switch.h"
#include "dataset/import_versions.h"
#include "friends/additions.h"
#include "friends/joins.h"
#include "friends/stored_values.h"
#include "live/appends.h"
#include "live/compaction.h"
#include "live/conversion.h"
#include "load/late_checks.h"
#include "load/loads.h"
#include "load/publication.h"
#include "load/stored_ranges.h"
#include "membership/order.h"
#include "publishing/names.h"
#include "recovery/memo_writer.h"
#include "recovery/recovery.h"
#include "removal/actions.h"
#include "removal/collector.h"
#include "snapshots/authors.h"
#include "snapshots/overview.h"
#include "snapshots/published.h"
#include "snapshots/request.h"
#include "snapshots/restricting.h"
#include "snapshots/snapshots.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow {

struct Datasets::State {
  State(DatasetOptions options, Catalog& catalog, ObjectWriter& writer, ObjectReader& reader,
        const cluster::Salvage& salvage, Counters& counters)
      : context{std::move(options), catalog, writer, reader, counters},
        salvage(salvage),
        recovery(context, salvage),
        memos(context, salvage) {}

  dataset::Context context;
  const cluster::Salvage& salvage;
  dataset::Recovery recovery;
  dataset::MemoWriter memos;
  dataset::Snapshots snapshots{context};
  dataset::Joins joins{context, snapshots};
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
  std::atomic<uint64_t> conversions = 0, freeings = 0;
  dataset::Converter converter{context};
  std::jthread conversion =
      run_periodically("conversion", 10 * context.options.upkeep_period, [this](const std::stop_token& stop) {
        ++conversions;
        converter.upkeep(stop);
      });
  dataset::Collector collector{context};
  std::jthread collection =
      run_periodically("freeing", context.options.upkeep_period, [this](const std::stop_token& stop) {
        ++freeings;
        if (!salvage.is_first_node()) return;
        collector.upkeep(stop);
        log_old_findings(context);
      });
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
  api.actions["runs"] = {Role::kRead, std::bind_front(&dataset::Snapshots::runs, &state.snapshots)};
  read("losses", &dataset::Snapshots::losses);
  read("tags", &dataset::Snapshots::tags);
  api.actions["renumbered"] = {
      Role::kRead, std::bind_front(&dataset::renumbered_runs, std::ref(context), std::ref(state.snapshots))};
  // Takes the place of the cluster's. A restore numbers the catalog's records anew, but not a dataset's
  // changes.
  api.actions["revision"] = {Role::kRead, [&context](const Caller& caller, const Json& request) {
                               Json answer = {{"revision", cluster::current_revision(context.catalog)}};
                               if (!dataset::flag_of(request, "of_dataset")) return answer;
                               const std::string name = dataset::dataset_of(request);
                               const CatalogView view = context.catalog.view();
                               if (!context.readers.may_read(view, caller, name))
                                 fail_as_hidden(caller, name);
                               require_recovered(view);
                               answer["dataset_revision"] = dataset::latest_revision(view, name);
                               return answer;
                             }};

  // A write before the recovery would take the place of what is to be recovered. Its answer may show others'
  // changes, so those need their notes too.
  const auto noted = [&context](const Json& request, const std::function<Json()>& run) {
    require_recovered(context.catalog.view());
    Json answer = run();
    note_changes(context, dataset::dataset_of(request));
    return answer;
  };
  // `run` sees to its notes, as loads do among themselves.
  const auto write = [&](auto& operations, const char* name, auto run,
                         decltype(&dataset::MemoWriter::confirm) confirm = &dataset::MemoWriter::confirm) {
    operations[name] = {
        Role::kWrite,
        [run, confirm, &state](const Caller& caller, const Json& request, const auto&... upload) {
          require_recovered(state.context.catalog.view());
          Json answer = run(caller, request, upload...);
          (state.memos.*confirm)(dataset::dataset_of(request));
          return answer;
        },
        true};
  };
  const auto change = [&](const char* name, auto run) {
    write(api.actions, name, [run, noted, &context](const Caller&, const Json& request) {
      return noted(request, [&] { return run(context, request); });
    });
  };
  const auto signed_change = [&](const char* name, auto run) {
    write(api.actions, name, [name, run, noted, &context](const Caller& caller, const Json& request) {
      const dataset::pb::Author author = author_of(context, caller, name, request);
      return noted(request, [&] { return run(context, author, request); });
    });
  };
  signed_change("revert", &dataset::revert);
  write(api.actions, "vouch", [noted, &context](const Caller& caller, const Json& request) {
    return noted(request, [&] { return vouch(context, caller, request); });
  });
  signed_change("open_run", &dataset::open_run);
  signed_change("close_run", &dataset::close_run);
  signed_change("tag",
                [&state](dataset::Context& shared, const dataset::pb::Author& author, const Json& request) {
                  note_tag(shared, state.snapshots.tag(author, request));
                  return Json::object();
                });
  write(api.actions, "trim", std::bind_front(&dataset::Loads::trim, &state.loads));
  write(api.uploads, "trim", [&state](const Caller& caller, const Json& request, const Upload& upload) {
    if (upload()) fail(Fault::kInput, "the upload 'trim' takes no rows");
    return state.loads.trim(caller, request);
  });
  change("abandon", &dataset::abandon);
  signed_change("untag", &dataset::untag);
  // These name whatever holds a snapshot, unless it is hidden from the caller.
  const auto removal = [&](const char* name, auto run) {
    write(api.actions, name, [name, run, noted, &context](const Caller& caller, const Json& request) {
      const dataset::pb::Author author = author_of(context, caller, name, request);
      return noted(request, [&] { return run(context, caller, author, request); });
    });
  };
  removal("delete", &dataset::delete_runs);
  write(api.actions, "expire", [noted, &context](const Caller& caller, const Json& request) {
    return noted(request, [&] {
      if (dataset::flag_of(request, "yes"))
        check_before_expiry(context, dataset::dataset_of(request), caller.working);
      return expire(context, caller, author_of(context, caller, "expire", request), request);
    });
  });
  signed_change("unpublish", &dataset::unpublish);
  signed_change("import_snapshot", &dataset::import_snapshot);
  signed_change("import", &dataset::switch_import);
  for (const char* name : {"untag", "delete", "expire", "unpublish", "import_snapshot", "import"})
    api.actions.at(name).needs = Role::kAdmin;
  api.actions["ranges"] = {
      Role::kRead, std::bind_front(&dataset::stored_ranges, std::ref(context), std::ref(state.snapshots))};
  api.actions["log"] = {Role::kRead, std::bind_front(&dataset::report_log, std::ref(context))};
  api.actions["changes"] = {Role::kRead, std::bind_front(&dataset::list_changes, std::ref(context))};
  api.actions["datasets"] = {Role::kRead, [&context](const Caller& caller, const Json& request) {
                               return dataset::has(request, "origin") ? list_copies(context, caller, request)
                                                                      : list_datasets(context, caller);
                             }};
  api.actions["restrict"] = {Role::kAdmin,
                             [&context](const Caller& caller, const Json& request) {
                               restrict_dataset(context, caller, request);
                               return Json::object();
                             },
                             true};
  api.actions["readers"] = {Role::kRead, [&context](const Caller&, const Json& request) {
                              return report_readers(context, request);
                            }};
  api.actions["usage"] = {Role::kRead, std::bind_front(&dataset::report_usage, std::ref(context))};
  write(api.uploads, "load", std::bind_front(&dataset::Loads::load, &state.loads),
        &dataset::MemoWriter::confirm_load);
  write(api.uploads, "reprocess", std::bind_front(&dataset::Loads::reprocess, &state.loads));
  write(api.uploads, "add_columns",
        [&state](const Caller& caller, const Json& request, const Upload& upload) {
          return add_columns(state.context, state.loads, state.snapshots, caller, request, upload);
        });
  write(api.uploads, "publish", [&state](const Caller& caller, const Json& request, const Upload& upload) {
    return publish(state.context, state.loads, state.snapshots, caller, request, upload);
  });
  write(api.uploads, "import_versions",
        [&state](const Caller& caller, const Json& request, const Upload& upload) {
          return import_versions(state.context, state.loads, state.snapshots, caller, request, upload);
        });
  write(api.uploads, "import_published",
        [&state](const Caller& caller, const Json& request, const Upload& upload) {
          return publish(state.context, state.loads, state.snapshots, caller, request, upload,
                         /*is_copy=*/true);
        });
  for (const char* name : {"import_versions", "import_published"}) api.uploads.at(name).needs = Role::kAdmin;
  api.downloads["stored_values"] = {
      Role::kRead, std::bind_front(&dataset::stored_values, std::ref(context), std::ref(state.snapshots))};
  api.actions["published"] = {Role::kRead, std::bind_front(&dataset::list_published, std::ref(context))};
  for (const char* name : {"revision", "datasets", "published", "restrict"})
    api.actions.at(name).hides_itself = true;
  api.uploads["append"] = {Role::kWrite,
                           [noted, &state](const Caller& caller, const Json& request, const Upload& upload) {
                             const auto start = Clock::now();
                             Json answer =
                                 noted(request, [&] { return state.appends.run(caller, request, upload); });
                             state.memos.confirm_append(dataset::dataset_of(request), Clock::now() - start);
                             return answer;
                           },
                           true};
}

void Datasets::note_level() {
  require_recovered(state_->context.catalog.view());
  dataset::keep_note(state_->context, {});
  state_->memos.write();
}

void Datasets::note_after(Api& api, const std::string& action) {
  auto& run = api.actions.at(action).run;
  run = [inner = run, &state = *state_](const Caller& caller, const Json& request) {
    Json answer = inner(caller, request);
    const std::set<std::string> datasets = dataset::datasets_in(state.context.catalog.view());
    try_to_note_changes(state.context, datasets);
    state.memos.write();
    return answer;
  };
}

void Datasets::note_removals() { state_->memos.confirm_removals(); }

bool Datasets::may_read(const Caller& caller, const std::string& dataset) const {
  return caller.role == Role::kAdmin ||
         state_->context.readers.may_read(state_->context.catalog.view(), caller, dataset);
}

void Datasets::require_records(ThreadPool& threads, const Caller& caller,
                               std::span<const Address> records) const {
  const dataset::Context& context = state_->context;
  context.readers.require_records(context.catalog, context.reader, threads, caller, records);
}

std::shared_ptr<const Timeline> Datasets::resolve(const std::string& dataset, const std::string& snapshot) {
  return state_->joins.by_name(dataset, snapshot);
}

std::shared_ptr<const Timeline> Datasets::resolve_search(Json& request) {
  return state_->joins.for_search(request);
}

std::vector<std::shared_ptr<const Timeline>> Datasets::latest_seen() {
  return state_->snapshots.latest_seen();
}

std::optional<Nanos> Datasets::writers_clock(const std::string& dataset, uint64_t writer) const {
  return state_->context.writer_clocks.latest(dataset, writer);
}

Json Datasets::status() const { return state_->snapshots.status(); }

Json Datasets::published() const {
  return dataset::published_totals(state_->context.tables, state_->context.catalog.view());
}

std::pair<uint64_t, uint64_t> Datasets::rounds() const { return {state_->conversions, state_->freeings}; }

Json Datasets::to_convert() const {
  const auto [segments, rows] = state_->context.old_segments.totals(state_->context.catalog.view());
  return {{"segments", segments}, {"rows", rows}};
}

}  // namespace corrow
