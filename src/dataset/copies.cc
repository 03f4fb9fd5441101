#include "dataset/copies.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "catalog/restore.h"
#include "friends/parts.h"
#include "load/copy.h"
#include "load/late_checks.h"
#include "snapshots/expiry.h"
#include "snapshots/import_marks.h"
#include "snapshots/request.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

// Gives versions their ids in an answer.
//
// A run that was live in a recovery may have lost batches which an export has, and gone on with other events
// under the same write. So an export knows the run by another id from then on. That id follows the run's
// appenders up to the first after the recovery, since every process is new after a restore.
struct Ids {
  std::string operator()(uint32_t run, uint64_t write) const {
    const auto version =
        are_for_export ? catalog.view().read<pb::Version>(key::version({write, run})) : nullptr;
    if (!version || !version->live().has_recovered_until()) return version_text(write);
    const Nanos recovered = version->live().recovered_until();
    write = mix(write + static_cast<uint64_t>(recovered));
    for (const pb::Version::Appender& appender : version->live().appenders()) {
      write = mix(write + appender.process());
      if (appender.first_until() > recovered) break;
    }
    return version_text(write);
  }

  Catalog& catalog;
  bool are_for_export;
};

Numberings settled_numberings(Context& context, const Caller& caller, const std::string& dataset,
                              uint32_t run) {
  Numberings all(context.histories, context.catalog.view(), dataset, run);
  return all.are_settled() ? all : checked_numberings(context, dataset, run, caller.working);
}

// Null if the run has had just one version, and is no copy.
Json describe_numberings(const Numberings& all, const Ids& ids, uint32_t run, bool is_live) {
  const auto differs = [&](const Numberings::Version& each) {
    return is_live || !all.all_agree_with(each.id.write);
  };
  const bool is_renumbered = all.is_renumbered_elsewhere() || std::ranges::any_of(all.versions(), differs);
  Json groups = Json::array();
  for (const std::set<uint64_t>& group : all.groups())
    groups.push_back(std::vector(std::from_range, group | std::views::transform(std::bind_front(ids, run))));
  if (groups.empty() && !is_renumbered) return nullptr;
  return {{"run", run},
          {"groups", std::move(groups)},
          {"renumbered", is_renumbered},
          {"renumbered_elsewhere", all.is_renumbered_elsewhere()}};
}

// A version of `of` that agrees with just those which the values of the friend's version hold for, or 0.
uint64_t strictest_added_to(Context& context, const Caller& caller, const std::string& of, VersionId id) {
  const std::vector<Part> parts = parts_of(context.catalog.view(), id);
  std::set<uint64_t> writes;
  for (const Part& part : before_pending(parts))
    writes.insert(added_to(context.histories, context.catalog.view(), of, part, id.run));
  if (writes.size() <= 1) return writes.empty() ? 0 : *writes.begin();
  const Numberings all = settled_numberings(context, caller, of, id.run);
  // Of two that agree with the same ones, the shorter may come to agree with more.
  const auto looseness = [&](uint64_t write) {
    const auto version = context.catalog.view().read<pb::Version>(key::version({write, id.run}));
    return std::pair(all.alike(write).size(), version ? -rows_of(*version).value_or(0) : 0);
  };
  const uint64_t strictest = std::ranges::min(writes, {}, looseness);
  const auto is_no_stricter = [&](uint64_t write) {
    return std::ranges::includes(all.alike(write), all.alike(strictest));
  };
  return std::ranges::all_of(writes, is_no_stricter) ? strictest : 0;
}

// Each version joins the first class with all of whose versions it agrees. Returns the first of its class.
uint64_t numbering_of(Context& context, const Caller& caller, const std::string& dataset, VersionId id) {
  const Numberings all = settled_numberings(context, caller, dataset, id.run);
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

void describe_version(Context& context, const Caller& caller, const std::string& dataset, const Ids& ids,
                      VersionId id, Json& entry) {
  const auto version = context.catalog.view().read<pb::Version>(key::version(id));
  if (!version) return;
  if (!version->original().empty()) entry["original"] = version->original();
  if (!version->has_addition()) {
    entry["declared"] = version->declared();
    entry["vouched"] = is_vouched(*version);
    entry["numbering"] = ids(id.run, numbering_of(context, caller, dataset, id));
    return;
  }
  const std::string& of = version->addition().of_dataset();
  entry["of"] = of;
  if (entry["kept"] == false) return;
  id.write = strictest_added_to(context, caller, of, id);
  entry["added_to"] = id.write != 0 ? Json(ids(id.run, id.write)) : Json();
  entry["numbering"] = ids(id.run, numbering_of(context, caller, of, id));
}

// Grows with whatever an export of the dataset may show: its changes, tags and batches, and the results that
// cite it. A restore may lose some of those, but raises the epoch. Release 0.9.0's exports count as epoch 0.
Json sequence_of(Context& context, const CatalogView& view, const std::string& dataset,
                 const RunTable& table) {
  uint64_t count = table.revision;
  for (const std::string& prefix : {key::tags(dataset), key::untagged(dataset, "")})
    view.scan<pb::Tag>(prefix, [&](const std::string&, const auto&) { ++count; });
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    const auto other = context.tables.latest(view, key.substr(key::kHeads.size()));
    if (other->last_published > 0) count += other->revision;
  });
  return {int64_t{epoch_of(view)} + 1, count, current_snapshot(view, table).watermark};
}

// Tells the dataset from all others, on any cluster. A copy may begin without a write.
Json own_origin(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  if (table.revision == 0) return nullptr;
  const auto first = change_at(view, dataset, 1);
  if (first->has_imported()) return version_text(hash_bytes(dataset, first->secret()));
  for (uint64_t revision = 1; revision <= table.revision; ++revision) {
    for (const pb::Change::Run& run : view.get<pb::Change>(key::change(dataset, revision))->runs())
      if (run.version() != 0) return version_text(run.write());
  }
  return nullptr;
}

// What an export takes at one moment, and what imports have made of the dataset.
Json describe_state(Context& context, const CatalogView& view, const std::string& dataset,
                    const RunTable& table, const CopyState& copy) {
  Json tags = Json::array(), originals = Json::array();
  const std::string prefix = key::tags(dataset);
  view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
    tags.push_back(Json::array({key.substr(prefix.size()), tag->snapshot()}));
    if (const std::string original = original_of(*tag, copy.origin); !original.empty())
      originals.push_back(Json::array({original, tag->snapshot()}));
  });
  for (const auto& [original, id] : last_import(view, dataset, table).cited())
    originals.push_back(Json::array({original, id}));
  return {{"revision", table.revision},
          {"origin", own_origin(view, dataset, table)},
          {"key", table.key},
          {"published", table.is_published},
          {"latest", table.exists() ? Json(current_snapshot(view, table).text()) : Json()},
          {"tags", std::move(tags)},
          {"sequence", sequence_of(context, view, dataset, table)},
          {"copy",
           {{"origin", version_text(copy.origin)},
            {"sequence", copy.sequence},
            {"snapshots", std::move(originals)}}}};
}

}  // namespace

CopyState copy_state(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  CopyState state{table.origin, {std::from_range, last_import(view, dataset, table).sequence()}};
  if (table.last_switch != 0) return state;
  const auto take = [&](const pb::Author& author) {
    const auto mark = import_mark(author);
    if (!mark) return;
    state = {mark->origin, std::max(state.sequence, {0, mark->revision, kNoWatermark})};
  };
  for (uint64_t revision = table.revision; revision > 0; --revision) {
    const auto change = change_at(view, dataset, revision);
    if (change->removal().all()) break;
    take(change->author());
  }
  view.scan<pb::Tag>(key::tags(dataset), [&](const std::string&, const auto& tag) { take(tag->author()); });
  return state;
}

std::string original_of(const pb::Tag& tag, uint64_t origin) {
  const auto mark = import_mark(tag.author());
  return mark && mark->origin == origin ? mark->original : tag.original();
}

Json list_copies(Context& context, const Caller& caller, const Json& request) {
  const uint64_t origin = version_in(request, "origin");
  context.catalog.sync();
  require_recovered(context.catalog.view());
  Json copies = Json::array();
  const std::vector<std::string> names = dataset_names(context.catalog.view());
  for (const std::string& name : names) {
    const CatalogView view = context.catalog.view();
    const auto table = context.tables.latest(view, name);
    if (!table->exists() || table->is_published) continue;
    const CopyState copy = copy_state(view, name, *table);
    if (copy.origin == origin && context.readers.may_read(view, caller, name))
      copies.push_back({{"name", name}, {"sequence", copy.sequence}});
  }
  return {{"datasets", std::move(copies)}};
}

Json list_changes(Context& context, const Caller& caller, const Json& request) {
  // What an entry takes as JSON and as text, with the longest message.
  constexpr size_t kBytesForEntry = 4000;
  const std::string dataset = dataset_of(request);
  const uint64_t since = has(request, "since") ? number_of(request, "since") : 0;
  const Ids ids{context.catalog, flag_of(request, "for_export")};
  context.catalog.sync();
  require_recovered(context.catalog.view());
  std::shared_ptr<const RunTable> table;
  CopyState copy;
  Json answer;
  {
    const CatalogView view = context.catalog.view();
    table = context.tables.latest(view, dataset);
    copy = copy_state(view, dataset, *table);
    answer = describe_state(context, view, dataset, *table, copy);
  }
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
  std::set<uint32_t> runs_of_events;
  for (const auto& [revision, change] : steps) {
    const Json step = {
        {"revision", revision},
        {"action", change->author().action()},
        // An import may have ended since `table`.
        {"unseen", (table->staged && revision > table->shown_revision) ||
                       context.histories.is_unseen(context.catalog.view(), dataset, revision)}};
    const auto entry_for = [&](const Json& run, uint32_t version) {
      Json entry = step;
      entry.update({{"run", run}, {"version", version}});
      return entry;
    };
    if (change->removal().all()) changes.push_back(entry_for(nullptr, 0));
    for (const pb::Change::Run& run : change->runs()) {
      Json entry = entry_for(run.run(), run.version());
      if (const VersionId id{run.write(), run.run()}; run.version() != 0) {
        entry["id"] = ids(id.run, id.write);
        entry["message"] = change->author().message();
        entry["span"] = run.has_span() ? Json::array({run.span().start(), run.span().end()}) : Json();
        entry["kept"] = kept.contains(id);
        if (const auto mark = import_mark(change->author(), id.run); mark && mark->origin == copy.origin)
          entry.update({{"original", mark->original}, {"is_marked", true}});
        if (change->has_published() && change->has_imported()) entry["original"] = "";
        describe_version(context, caller, dataset, ids, id, entry);
        if (!entry.contains("of") && !change->has_published()) runs_of_events.insert(id.run);
      }
      changes.push_back(std::move(entry));
    }
  }
  Json& numberings = answer["numberings"] = Json::array();
  for (const uint32_t run : runs_of_events) {
    Json own =
        describe_numberings(settled_numberings(context, caller, dataset, run), ids, run, table->is_live(run));
    if (!own.is_null()) numberings.push_back(std::move(own));
  }
  answer["changes"] = std::move(changes);
  return answer;
}

}  // namespace corrow::dataset
