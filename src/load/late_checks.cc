#include "load/late_checks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "load/inheritance.h"
#include "snapshots/bulk_read.h"
#include "snapshots/request.h"
#include "snapshots/snapshot_id.h"

namespace corrow::dataset {
namespace {

using Version = Numberings::Version;

// A search needs no catalog that has a quorum.
void if_possible(const std::function<void()>& use_catalog) {
  try {
    use_catalog();
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    spdlog::warn("two versions of a run may have to be compared again: {}", error.what());
  }
}

Numberings numberings_of(Context& context, const std::string& dataset, uint32_t run,
                         const Numberings::Checks& checks = {}) {
  const CatalogView view = context.catalog.view();
  return {view, context.histories.whole(view, dataset, run), checks};
}

std::optional<Ancestor> readable(const CatalogView& view, VersionId id) {
  const auto version = view.read<pb::Version>(key::version(id));
  if (!version || version->freed()) return std::nullopt;
  Ancestor left = as_left(view, id);
  uint64_t rows = 0;  // It may be in the course of being freed.
  for (const SegmentInfo& segment : left.segments) rows += segment.rows;
  return rows == version->rows() ? std::optional(std::move(left)) : std::nullopt;
}

Inherited compare(Context& context, const Ancestor& earlier, const Ancestor& later, Inheritance::Rule rule,
                  const std::function<void()>& step) {
  Inheritance comparison(context.reader, {&earlier, 1}, std::move(rule));
  for (const SegmentInfo& segment : later.segments) {
    const uint32_t rows = rows_to_read(context.reader, segment);
    for (uint32_t first = 0; first < segment.rows; first += rows) {
      step();
      Table events = read_rows_in_bulk(context.reader, segment, first, std::min(rows, segment.rows - first));
      comparison.fill_addresses(events, {});
    }
  }
  return comparison.result();
}

// By the rule for a reprocessing. Nullopt if the version can't be read, or none before it.
std::optional<pb::Numbering> check(Context& context, const Numberings& all, const Version& version,
                                   const Key& key, const std::function<void()>& step) {
  const uint32_t run = version.id.run;
  const auto made = context.catalog.view().read<pb::Version>(key::version(version.id));
  const auto replaced = context.catalog.view().read<pb::Version>(key::version({version.replaced, run}));
  if (!made || !replaced) return std::nullopt;
  if (has_same_events(*made, *replaced)) return kept_numbering(version.replaced);

  const std::optional<Ancestor> later = readable(context.catalog.view(), version.id);
  std::optional<Ancestor> earlier = readable(context.catalog.view(), {version.replaced, run});
  for (const Version* other = &version; !earlier && other->replaced != 0 && other > all.versions().data();)
    earlier = readable(context.catalog.view(), (--other)->id);
  if (!earlier || !later) return std::nullopt;

  const bool has_own_records = made->has_inherits_from() && made->inherits_from() == 0;
  // Releases 0.7.0 and 0.8.0 wrote `numbered_by` for an upload without `raw` only if its saved times matched.
  const bool was_compared = made->numbered_by() != 0 && made->inherits_from() == earlier->write &&
                            (!made->has_descent() || made->descent().from() == earlier->write);
  using enum Inheritance::Records;
  Inherited found =
      compare(context, *earlier, *later,
              {.key = key, .records = has_own_records ? kOwn : kNone, .knows_times = was_compared}, step);
  if (found.gains && found.moved_events > 0) found.is_whole = false;  // Nothing has their saved times.
  if (found.tie && was_compared && found.loses &&
      std::ranges::equal(schema_of(*made), schema_of(*replaced))) {
    // A trim needs no key, since it changes no value.
    const Key every(std::from_range, schema_of(*made) | std::views::transform(&Field::name));
    found = compare(context, *earlier, *later, {.key = every}, step);
  }
  return found.numbering();
}

void put_check(Context& context, VersionId id, const pb::Numbering& found) {
  context.catalog.transact([&](Transaction& transaction) {
    const auto known = transaction.get<pb::Numbering>(key::numbering(id));
    if (!known || known->same_as() == 0) transaction.put(key::numbering(id), found);
  });
}

void vouch_since(Context& context, std::span<const Version> line, uint32_t since) {
  const auto first = std::ranges::find(line, since, &Version::number);
  if (first == line.end()) {
    fail(Fault::kInput, "run {} has no version {}; its versions are 1 to {}", line[0].id.run, since,
         line.back().number);
  }
  pb::Numbering vouched = kept_numbering(first->id.write);
  vouched.set_is_vouched(true);
  for (const auto some : std::span(first + 1, line.end()) | std::views::chunk(Kv::kMaxOperations / 2)) {
    context.catalog.transact([&](Transaction& transaction) {
      for (const Version& later : some) transaction.put(key::numbering(later.id), vouched);
    });
  }
}

uint64_t write_in(const RunTable& table, uint32_t run) {
  const RunTable::Entry* entry = table.is_live(run) ? &*table.live : table.find(run);
  return entry != nullptr ? entry->id.write : 0;
}

// A copy may lack the versions that had the other numberings.
bool was_renumbered_elsewhere(const Numberings& all) {
  if (all.versions().empty()) return false;
  return all.versions().front().stated.value_or(pb::Numbering()).times_mislead();
}

}  // namespace

Numberings checked_numberings(Context& context, const std::string& dataset, uint32_t run,
                              const std::function<void()>& step) {
  if_possible([&] { context.catalog.sync(); });  // Another node may only just have done it.
  const Numberings all = numberings_of(context, dataset, run);
  const Key key = context.tables.latest(context.catalog.view(), dataset)->key;
  Numberings::Checks checks;
  for (const Version& version : all.versions()) {
    const auto found = version.stated ? std::nullopt : check(context, all, version, key, step);
    if (!found) continue;
    checks[version.id.write] = *found;
    if_possible([&] { put_check(context, version.id, *found); });
  }
  return checks.empty() ? all : numberings_of(context, dataset, run, checks);
}

void check_runs_with_friends(Context& context, const std::string& dataset,
                             const std::function<void()>& step) {
  context.catalog.sync();
  std::set<uint32_t> runs;
  {
    const CatalogView view = context.catalog.view();
    view.scan<pb::Version>(key::kVersions, [&](const std::string& key, const auto& version) {
      if (!version->freed() && version->addition().of_dataset() == dataset)
        runs.insert(leading_number<uint32_t>(key.substr(key.rfind('/') + 1), 10));
    });
    std::erase_if(runs, [&](uint32_t run) {
      return std::ranges::all_of(Numberings(view, context.histories.whole(view, dataset, run)).versions(),
                                 [](const Version& each) { return each.stated.has_value(); });
    });
  }
  for (const uint32_t run : runs) checked_numberings(context, dataset, run, step);
}

Json vouch(Context& context, const Caller& caller, const Json& request) {
  const std::string dataset = dataset_of(request);
  const uint32_t run = number_of(request, "run");
  if (has(request, "since") == has(request, "key"))
    fail(Fault::kInput, "'vouch' needs either 'since' (--since) or 'key' (--key)");
  context.catalog.sync();
  const auto table = context.tables.latest(context.catalog.view(), dataset);
  refuse_friend(context.catalog.view(), *table);
  if (table->find(run) == nullptr) fail(Fault::kInput, "dataset '{}' has no closed run {}", dataset, run);
  Numberings all = numberings_of(context, dataset, run);
  const auto line = [&] {
    return std::span(std::ranges::find_last(all.versions(), uint64_t{0}, &Version::replaced));
  };
  if (has(request, "since")) {
    vouch_since(context, line(), number_of(request, "since"));
  } else {
    const Key key = texts_of(request, "key");
    check_key(key, schema_of(*version_of(context.catalog.view(), table->find(run)->id)));
    for (const Version& version : line().subspan(1)) {
      if (version.stated && version.stated->same_as() != 0) continue;
      if (const auto found = check(context, all, version, key, caller.working);
          found && found->same_as() != 0)
        put_check(context, version.id, *found);
    }
  }
  all = checked_numberings(context, dataset, run, caller.working);
  Json others = Json::array();
  for (const Version& version : line())
    if (!all.agree(version.id.write, table->find(run)->id.write)) others.push_back(version.number);
  return {{"numbered_otherwise", std::move(others)}};
}

Json renumbered_runs(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request) {
  const std::string dataset = dataset_of(request);
  const auto table = snapshots.resolve(dataset, snapshot_of(request)).table;
  const auto id = has(request, "of") ? SnapshotId::parse(text_of(request, "of")) : std::nullopt;
  if (id && id->revision > latest_revision(context.catalog.view(), dataset)) context.catalog.sync();
  const bool is_known = id && came_from_history(context.catalog.view(), dataset, *id);
  const RunTable origin = is_known ? replay(context.catalog.view(), dataset, {}, id->revision) : RunTable();
  Json renumbered = Json::array(), foreign = Json::array();
  for (const Json& each : request.at("runs").get_ref<const Json::array_t&>()) {
    const uint32_t run = number_of({{"runs", each}}, "runs");
    const uint64_t own = write_in(*table, run), theirs = write_in(origin, run);
    if (theirs == 0) foreign.push_back(run);
    const auto is_plain = [&](const Numberings& all) {
      return own == 0 || (!was_renumbered_elsewhere(all) && all.all_agree_with(own) &&
                          (theirs == 0 || all.agree(own, theirs)));
    };
    if (is_plain(numberings_of(context, dataset, run))) continue;
    const Numberings all = checked_numberings(context, dataset, run, caller.working);
    if (is_plain(all)) continue;
    const uint64_t other = theirs != 0 ? theirs : all.versions().front().id.write;
    renumbered.push_back(
        {{"run", run},
         {"differs", theirs != 0 && !all.agree(own, theirs)},
         {"times_mislead", all.times_mislead() || was_renumbered_elsewhere(all) || table->is_live(run)},
         {"advice", all.how_to_vouch(dataset, own, other)}});
  }
  return {{"renumbered", std::move(renumbered)}, {"foreign", std::move(foreign)}};
}

}  // namespace corrow::dataset
