#include "load/late_checks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "catalog/restore.h"
#include "load/inheritance.h"
#include "load/saved_time.h"
#include "membership/upgrade.h"
#include "snapshots/authors.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/request.h"
#include "snapshots/snapshot_id.h"
#include "writing/notes.h"
#include "writing/receipts.h"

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
                         std::span<const pb::Finding> unsaved = {}) {
  return {context.histories, context.catalog.view(), dataset, run, unsaved};
}

std::optional<Ancestor> readable(const CatalogView& view, VersionId id) {
  const auto version = view.read<pb::Version>(key::version(id));
  if (!version || version->freed()) return std::nullopt;
  Ancestor left = as_left(view, id);
  uint64_t rows = 0;  // It may be in the course of being freed.
  for (const SegmentInfo& segment : left.segments) rows += segment.rows;
  return rows == version->rows() ? std::optional(std::move(left)) : std::nullopt;
}

Inherited compare(Context& context, const Ancestor& earlier, const Ancestor& later,
                  const Inheritance::Rule& rule) {
  Inheritance comparison(context.reader, {&earlier, 1}, rule);
  SteppingReader reader(context.reader, rule.step);
  for (const SegmentInfo& segment : later.segments) {
    const uint32_t rows = rows_to_read(reader, segment);
    for (uint32_t first = 0; first < segment.rows; first += rows) {
      Table events = read_rows_in_bulk(reader, segment, first, std::min(rows, segment.rows - first));
      Table saved{.rows = events.rows};
      if (rule.records == Inheritance::Records::kOwn) {
        std::vector<Address> addresses(std::from_range, addresses_of(events));
        saved.columns.push_back(prints_column(saved_prints(reader, std::move(addresses))));
      }
      comparison.fill_addresses(events, saved);
    }
  }
  return comparison.result();
}

// The version keeps its `link` unless the two have other records under some number. For one that is freed,
// the nearest on its side of the link stands in.
pb::Numbering check_records(Context& context, const Numberings& all, VersionId id, pb::Numbering link,
                            const std::function<void()>& step) {
  std::optional<Ancestor> later, earlier;
  for (std::set heirs{id.write}; const Version& each : all.versions()) {
    if (heirs.contains(each.compared.same_as())) heirs.insert(each.id.write);
    if (!later && heirs.contains(each.id.write)) later = readable(context.catalog.view(), each.id);
  }
  for (uint64_t write = link.same_as(); const Version& each : all.versions() | std::views::reverse) {
    if (earlier || each.id.write != write) continue;
    earlier = readable(context.catalog.view(), each.id);
    write = each.compared.same_as();
  }
  const Inheritance::Rule rule{
      .key = {"event"}, .records = Inheritance::Records::kOwn, .knows_times = true, .step = step};
  if (earlier && later && compare(context, *earlier, *later, rule).has_other_record) {
    link.clear_same_as();
    link.set_times_mislead(true);
  }
  link.set_is_final(true);
  return link;
}

// By the rule for a reprocessing. Nullopt if the version can't be read, or none before it.
std::optional<pb::Numbering> check(Context& context, const Numberings& all, const Version& version,
                                   const Key& key, const std::function<void()>& step) {
  const uint32_t run = version.id.run;
  const auto made = context.catalog.view().read<pb::Version>(key::version(version.id));
  const auto replaced = context.catalog.view().read<pb::Version>(key::version({version.replaced, run}));
  if (version.compared.same_as() != 0) return check_records(context, all, version.id, version.compared, step);
  if (!made || !replaced) return std::nullopt;
  if (may_have_same_events(*made, *replaced)) {
    pb::Numbering link = kept_numbering(version.replaced);
    if (!has_own_records(*made)) return link;
    // Without the evidence, an earlier refusal stands.
    if (!version.is_settled) return check_records(context, all, version.id, link, step);
  }

  const std::optional<Ancestor> later = readable(context.catalog.view(), version.id);
  std::optional<Ancestor> earlier = readable(context.catalog.view(), {version.replaced, run});
  for (const Version* other = &version; !earlier && other->replaced != 0 && other > all.versions().data();)
    earlier = readable(context.catalog.view(), (--other)->id);
  if (!earlier || !later) return std::nullopt;

  // Releases 0.7.0 and 0.8.0 wrote `numbered_by` for an upload without `raw` only if its saved times matched.
  const bool was_compared = made->numbered_by() != 0 && made->inherits_from() == earlier->write &&
                            (!made->has_descent() || made->descent().from() == earlier->write);
  using enum Inheritance::Records;
  Inherited found = compare(context, *earlier, *later,
                            {.key = key,
                             .records = has_own_records(*made) ? kOwn : kNone,
                             .knows_times = was_compared,
                             .is_measured = [](const std::string&) { return true; },
                             .step = step});
  if (found.gains && found.moved_events > 0) found.is_whole = false;  // Nothing has their saved times.
  if (found.tie && was_compared && found.loses &&
      std::ranges::equal(schema_of(*made), schema_of(*replaced))) {
    // A trim needs no key, since it changes no value.
    const Key every(std::from_range, schema_of(*made) | std::views::transform(&Field::name));
    found = compare(context, *earlier, *later, {.key = every, .step = step});
  }
  return found.numbering();
}

pb::Finding finding_of(VersionId id, const pb::Numbering& numbering) {
  pb::Finding finding;
  finding.set_run(id.run);
  finding.set_write(id.write);
  *finding.mutable_numbering() = numbering;
  return finding;
}

std::vector<pb::Finding> check_unsettled(Context& context, const std::string& dataset, uint32_t run,
                                         const std::function<void()>& step) {
  const Numberings all = numberings_of(context, dataset, run);
  const Key key = context.tables.latest(context.catalog.view(), dataset)->key;
  std::vector<pb::Finding> findings;
  for (const Version& version : all.versions()) {
    if (const auto found = version.is_settled ? std::nullopt : check(context, all, version, key, step))
      findings.push_back(finding_of(version.id, *found));
  }
  return findings;
}

// Makes one change of those findings of a run that the catalog lacks.
void save(Context& context, const std::string& dataset, std::span<const pb::Finding> findings,
          const std::optional<pb::Author>& author = {}) {
  if (findings.empty()) return;
  const AgreedTime time(context.options);
  context.catalog.transact([&](Transaction& transaction) {
    const auto table = context.tables.latest(transaction, dataset);
    std::set<std::string> known;
    for (const pb::Finding& each :
         context.histories.findings(transaction.unguarded(), dataset, findings[0].run()))
      known.insert(each.SerializeAsString());
    std::vector news(std::from_range, findings);
    std::erase_if(news, [&](const pb::Finding& each) { return known.contains(each.SerializeAsString()); });
    if (news.empty()) return;
    put_findings(transaction, dataset, *table, time, news);
    if (author) sign_change(transaction, dataset, *table, *author);
  });
}

// Of the run's versions from its last load on, which are `line`.
pb::Finding alike_since(std::span<const Version> line, uint32_t since) {
  const auto first = std::ranges::find(line, since, &Version::number);
  if (first == line.end()) {
    fail(Fault::kInput, "run {} has no version {}; its versions are 1 to {}", line[0].id.run, since,
         line.back().number);
  }
  pb::Finding finding;
  finding.set_run(first->id.run);
  for (const Version& version : std::span(first, line.end())) finding.add_alike(version.id.write);
  return finding;
}

uint32_t run_in(const std::string& key) {
  return leading_number<uint32_t>(key.substr(key.rfind('/') + 1), 10);
}

uint64_t write_in(const RunTable& table, uint32_t run) {
  const RunTable::Entry* entry = table.is_live(run) ? &*table.live : table.find(run);
  return entry != nullptr ? entry->id.write : 0;
}

}  // namespace

Numberings checked_numberings(Context& context, const std::string& dataset, uint32_t run,
                              const std::function<void()>& step) {
  if_possible([&] { context.catalog.sync(); });  // Another node may only just have done it.
  const std::vector<pb::Finding> findings = check_unsettled(context, dataset, run, step);
  if_possible([&] { save(context, dataset, findings); });
  return numberings_of(context, dataset, run, findings);
}

void check_before_expiry(Context& context, const std::string& dataset, const std::function<void()>& step) {
  context.catalog.sync();
  std::set<uint32_t> runs;
  {
    const CatalogView view = context.catalog.view();
    view.scan<pb::Version>(key::kVersions, [&](const std::string& key, const auto& version) {
      if (!version->freed() && version->addition().of_dataset() == dataset) runs.insert(run_in(key));
    });
  }
  // Without the evidence such a link is believed, also for a result, of which the catalog knows nothing.
  const auto is_unchecked_link = [](const Version& each) {
    return !each.is_settled && each.compared.same_as() != 0;
  };
  const auto table = context.tables.latest(context.catalog.view(), dataset);
  for (const RunTable::Entry& entry : table->closed) {
    step();
    if (std::ranges::any_of(numberings_of(context, dataset, entry.id.run).versions(), is_unchecked_link))
      runs.insert(entry.id.run);
  }
  for (const uint32_t run : runs) save(context, dataset, check_unsettled(context, dataset, run, step));
}

void log_old_findings(Context& context) {
  std::set<uint32_t> runs;
  std::vector<std::string> datasets;
  {
    const CatalogView view = context.catalog.view();
    if (!may_use(view, kLevel9) || pending_recovery(view)) return;
    view.scan<pb::Numbering>(key::kNumberings,
                             [&](const std::string& key, const auto&) { runs.insert(run_in(key)); });
    if (runs.empty()) return;
    datasets = dataset_names(view);
  }
  for (const std::string& dataset : datasets) {
    std::map<VersionId, pb::Finding> found;
    for (const uint32_t run : runs) {
      const CatalogView view = context.catalog.view();
      for (const pb::Change::Run& made : context.histories.whole(view, dataset, run)) {
        const VersionId id{made.write(), run};
        if (const auto record = view.get<pb::Numbering>(key::numbering(id)))
          found[id] = finding_of(id, *record);
      }
    }
    for (const auto some : found | std::views::chunk(Kv::kMaxOperations / 4)) {
      const AgreedTime time(context.options);
      context.catalog.transact([&](Transaction& transaction) {
        if (!transaction.get<pb::Numbering>(key::numbering(some.front().first))) return;
        for (const VersionId& id : some | std::views::keys) transaction.erase(key::numbering(id));
        put_findings(transaction, dataset, *context.tables.latest(transaction, dataset), time,
                     std::vector(std::from_range, some | std::views::values));
      });
    }
    if (!found.empty()) note_changes(context, dataset);
  }
}

Json vouch(Context& context, const Caller& caller, const Json& request) {
  const std::string dataset = dataset_of(request);
  const uint32_t run = number_of(request, "run");
  if (has(request, "since") == has(request, "key"))
    fail(Fault::kInput, "'vouch' needs either 'since' (--since) or 'key' (--key)");
  const pb::Author author = author_of(context, caller, "vouch", request);
  context.catalog.sync();
  const auto table = context.tables.latest(context.catalog.view(), dataset);
  refuse_friend(context.catalog.view(), *table);
  if (table->find(run) == nullptr) fail(Fault::kInput, "dataset '{}' has no closed run {}", dataset, run);
  Numberings all = numberings_of(context, dataset, run);
  // Asked after the versions are listed, so that a delayed try vouches for none that its user has not seen.
  const auto now = context.tables.latest(context.catalog.view(), dataset);
  if (now->find(run) == nullptr ||
      now->find(run)->changed > dataset_revision_of(request).value_or(table->revision))
    fail(Fault::kConflict, "run {} has changed during this call; look at its versions, and vouch again", run);
  const auto line = [&] {
    return std::span(std::ranges::find_last(all.versions(), uint64_t{0}, &Version::replaced));
  };
  std::vector<pb::Finding> findings;
  if (has(request, "since")) {
    findings.push_back(alike_since(line(), number_of(request, "since")));
  } else {
    const Key key = texts_of(request, "key");
    check_key(key, schema_of(*version_of(context.catalog.view(), table->find(run)->id)));
    for (const Version& version : line().subspan(1)) {
      if (version.compared.same_as() != 0) continue;
      if (const auto found = check(context, all, version, key, caller.working);
          found && found->same_as() != 0)
        findings.push_back(finding_of(version.id, *found));
    }
  }
  save(context, dataset, findings, author);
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
  const bool is_friend = an_addition_in(context.catalog.view(), *table).has_value();
  for (const Json& each : request.at("runs").get_ref<const Json::array_t&>()) {
    const uint32_t run = number_of({{"runs", each}}, "runs");
    const uint64_t own = write_in(*table, run), theirs = write_in(origin, run);
    if (theirs == 0) foreign.push_back(run);
    const auto is_plain = [&](const Numberings& all) {
      return own == 0 || (!all.is_renumbered_elsewhere() && all.all_agree_with(own) &&
                          (theirs == 0 || all.agree(own, theirs)));
    };
    if (is_friend || is_plain(numberings_of(context, dataset, run))) continue;
    const Numberings all = checked_numberings(context, dataset, run, caller.working);
    if (is_plain(all)) continue;
    const uint64_t other = theirs != 0 ? theirs : all.versions().front().id.write;
    renumbered.push_back({{"run", run},
                          {"differs", theirs != 0 && !all.agree(own, theirs)},
                          {"times_mislead", all.times_mislead() || table->is_live(run)},
                          {"advice", all.how_to_vouch(dataset, own, other)}});
  }
  return {{"renumbered", std::move(renumbered)}, {"foreign", std::move(foreign)}};
}

}  // namespace corrow::dataset
