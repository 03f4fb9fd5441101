#include "dataset/copies.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "friends/parts.h"
#include "load/copy.h"
#include "load/late_checks.h"
#include "snapshots/expiry.h"
#include "snapshots/request.h"
#include "snapshots/write_limits.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Each version joins the first class with all of whose versions it agrees. Returns the first of its class.
uint64_t numbering_of(Context& context, const Caller& caller, const std::string& dataset, VersionId id) {
  Numberings all(context.histories, context.catalog.view(), dataset, id.run);
  if (!all.are_settled()) all = checked_numberings(context, dataset, id.run, caller.working);
  std::vector<std::vector<uint64_t>> classes;
  for (const Numberings::Version& version : all.versions()) {
    const auto agrees = [alike = all.alike(version.id.write)](uint64_t write) {
      return alike.contains(write);
    };
    const auto own =
        std::ranges::find_if(classes, [&](auto& each) { return std::ranges::all_of(each, agrees); });
    std::vector<uint64_t>& writes = own != classes.end() ? *own : classes.emplace_back();
    writes.push_back(version.id.write);
    if (version.id == id) return writes.front();
  }
  return id.write;
}

void describe_version(Context& context, const Caller& caller, const std::string& dataset, VersionId id,
                      Json& entry) {
  const auto version = context.catalog.view().read<pb::Version>(key::version(id));
  if (!version) return;
  if (!version->has_addition()) {
    entry["declared"] = version->declared();
    entry["vouched"] = is_vouched(*version);
    entry["numbering"] = version_text(numbering_of(context, caller, dataset, id));
    return;
  }
  const std::string& of = version->addition().of_dataset();
  entry["of"] = of;
  if (entry["kept"] == false) return;
  const std::vector<Part> parts = parts_of(context.catalog.view(), id);
  const std::span shown = before_pending(parts);
  id.write =
      shown.empty() ? 0 : added_to(context.histories, context.catalog.view(), of, shown.back(), id.run);
  entry["numbering"] = version_text(numbering_of(context, caller, of, id));
}

struct Arrangement {
  std::vector<pb::Change::Run> placed;
  std::vector<pb::Change::Run> removed;
};

Arrangement changes_for(Context& context, const CatalogView& view, const std::string& dataset,
                        const RunTable& table, const Json& request) {
  const Lifetimes lifetimes(view, dataset);
  const std::set<VersionId> kept = lifetimes.shown(lifetimes.expiry());
  Arrangement changes;
  std::set<uint32_t> seen, changed_since;
  for (uint64_t step = dataset_revision_of(request).value_or(table.revision); step < table.revision; ++step)
    changed_since.insert_range(change_at(view, dataset, step + 1)->runs() |
                               std::views::transform(&pb::Change::Run::run));
  for (const Json& each : request["runs"].get_ref<const Json::array_t&>()) {
    const VersionId id{version_in(each, "id"), number_of(each, "run")};
    if (!seen.insert(id.run).second) fail(Fault::kInput, "'runs' has run {} twice", id.run);
    if (table.is_live(id.run)) fail(Fault::kConflict, "run {} is live; close it first", id.run);
    const RunTable::Entry* saved = table.find(id.run);
    if (id.write == (saved != nullptr ? saved->id.write : 0)) continue;
    if (changed_since.contains(id.run)) fail(Fault::kConflict, "run {} has just been changed", id.run);
    if (id.write == 0) {
      changes.removed.push_back(run_change(saved->id, 0, std::nullopt));
      continue;
    }
    const auto history = context.histories.whole(view, dataset, id.run);
    const auto made = std::ranges::find(history, id.write, &pb::Change::Run::write);
    if (made == history.end() || !kept.contains(id))
      fail(Fault::kConflict, "run {} has no version {:016x}, or that has expired", id.run, id.write);
    changes.placed.push_back(*made);
  }
  return changes;
}

void check_arrangement(Transaction& transaction, RunTable table, Arrangement changes) {
  const auto of = [&](uint64_t write, uint32_t run) {
    return version_of(transaction.unguarded(), {write, run})->addition().of_dataset();
  };
  std::set<std::string> kinds;
  if (!table.closed.empty()) kinds.insert(of(table.closed[0].id.write, table.closed[0].id.run));
  if (table.live) kinds.emplace();
  for (const pb::Change::Run& run : changes.placed) kinds.insert(of(run.write(), run.run()));
  if (kinds.size() > 1)
    fail(Fault::kInput, "a dataset holds only events, or only one dataset's added columns");
  if (!kinds.contains("")) return;  // A friend's runs lie wherever those of its `of` do.

  const std::set removed(std::from_range, changes.removed | std::views::transform(&pb::Change::Run::run));
  for (const RunTable::Entry& entry : std::exchange(table.closed, {}))
    if (!removed.contains(entry.id.run)) table.closed.push_back(entry);
  check_placement(transaction, table, changes.placed);
  std::ranges::sort(changes.placed, {}, [](const pb::Change::Run& run) { return from_record(run.span()); });
  for (const auto& [one, next] : changes.placed | std::views::pairwise) {
    if (one.span().end() > next.span().start())
      fail(Fault::kConflict, "runs {} and {} would overlap in time", one.run(), next.run());
  }
}

void state_numbering(Context& context, const std::string& dataset, const Json& request) {
  const VersionId id{version_in(request, "id"), number_of(request, "run")};
  const pb::Numbering numbering = copied_numbering(request);
  pb::Finding finding;
  finding.set_run(id.run);
  if (has(request, "renumbered")) finding.set_renumbered_elsewhere(numbering.times_mislead());
  if (has(request, "numbering")) {
    finding.set_write(id.write);
    *finding.mutable_numbering() = numbering;
  }
  const AgreedTime time(context.options);
  context.catalog.transact([&](Transaction& transaction) {
    const auto history = context.histories.whole(transaction.unguarded(), dataset, id.run);
    const auto place = [&](uint64_t write) {
      return std::ranges::find(history, write, &pb::Change::Run::write);
    };
    if (place(id.write) == history.end()) fail(Fault::kInput, "'id' must be a version of run {}", id.run);
    if (has(request, "renumbered") && place(id.write) != history.begin())
      fail(Fault::kInput, "'renumbered' is said of the first version of run {}", id.run);
    if (has(request, "numbering") && place(numbering.same_as()) >= place(id.write))
      fail(Fault::kInput, "'numbering' must be an earlier version of run {} than 'id'", id.run);
    put_findings(transaction, dataset, *context.tables.latest(transaction, dataset), time, {&finding, 1});
  });
}

}  // namespace

Json list_changes(Context& context, const Caller& caller, const Json& request) {
  // What an entry takes as JSON and as text, with the longest message.
  constexpr size_t kBytesForEntry = 4000;
  const std::string dataset = dataset_of(request);
  const uint64_t since = has(request, "since") ? number_of(request, "since") : 0;
  context.catalog.sync();
  require_recovered(context.catalog.view());
  const auto table = context.tables.latest(context.catalog.view(), dataset);
  const Lifetimes lifetimes(context.catalog.view(), dataset, table->revision);
  const std::set<VersionId> kept = lifetimes.shown(lifetimes.expiry());
  std::vector<std::pair<uint64_t, std::shared_ptr<const pb::Change>>> steps;
  size_t entries = 0;
  for (uint64_t revision = since + 1; revision <= table->revision; ++revision) {
    steps.emplace_back(revision, change_at(context.catalog.view(), dataset, revision));
    entries += steps.back().second->runs().size() + 1;
  }
  caller.make_room(entries * kBytesForEntry);

  Json changes = Json::array();
  for (const auto& [revision, change] : steps) {
    if (change->removal().all())
      changes.push_back({{"revision", revision}, {"run", nullptr}, {"version", 0}});
    for (const pb::Change::Run& run : change->runs()) {
      Json entry = {{"revision", revision}, {"run", run.run()}, {"version", run.version()}};
      if (const VersionId id{run.write(), run.run()}; run.version() != 0) {
        entry["id"] = version_text(id.write);
        entry["message"] = change->author().message();
        entry["span"] = run.has_span() ? Json::array({run.span().start(), run.span().end()}) : Json();
        entry["kept"] = kept.contains(id);
        describe_version(context, caller, dataset, id, entry);
      }
      changes.push_back(std::move(entry));
    }
  }
  return {{"revision", table->revision},
          {"key", table->key},
          {"published", table->is_published},
          {"changes", std::move(changes)}};
}

Json arrange(Context& context, const pb::Author& author, const Json& request) {
  const std::string dataset = dataset_of(request);
  if (has(request, "runs") + has(request, "key") + has(request, "numbering") + has(request, "renumbered") !=
      1)
    fail(Fault::kInput, "'arrange' takes one of 'runs', 'key', 'numbering' and 'renumbered'");
  if (has(request, "runs") && (!request["runs"].is_array() || request["runs"].size() > kMaxRunsInLoad))
    fail(Fault::kInput, "'runs' must be a list of at most {} runs", kMaxRunsInLoad);
  const std::vector<std::string> key = texts_of(request, "key");
  if (key.size() > kMaxColumns ||
      std::ranges::any_of(key, [](auto& name) { return name.size() > kMaxNameBytes; }))
    fail(Fault::kInput, "'key' must list columns");
  context.catalog.sync();
  if (has(request, "numbering") || has(request, "renumbered")) {
    state_numbering(context, dataset, request);
    return Json::object();
  }
  const AgreedTime time(context.options);
  context.catalog.transact([&](Transaction& transaction) {
    const auto table = context.tables.latest(transaction, dataset);
    if (!table->exists() || table->is_published) fail(Fault::kInput, "there is no dataset '{}'", dataset);
    if (has(request, "key")) {
      if (key != table->key) put_key(transaction, dataset, *table, time, key, {});
    } else {
      Arrangement changes = changes_for(context, transaction.unguarded(), dataset, *table, request);
      check_arrangement(transaction, *table, changes);
      changes.placed.append_range(changes.removed);
      if (!changes.removed.empty()) {
        put_removal(transaction, dataset, *table, time, {}, changes.placed);
      } else if (!changes.placed.empty()) {
        put_change(transaction, dataset, *table, time, changes.placed);
      }
    }
    sign_change(transaction, dataset, *table, author);
  });
  return Json::object();
}

}  // namespace corrow::dataset
