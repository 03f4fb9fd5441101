#include "snapshots/run_table.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/restore.h"

namespace corrow::dataset {
namespace {

uint32_t run_of(const RunTable::Entry& entry) { return entry.id.run; }

// When the live run starts, if it has had a batch.
std::optional<Nanos> live_start(Transaction& transaction, const RunTable& table) {
  if (!table.live) return std::nullopt;
  const auto version = version_of(transaction.unguarded(), table.live->id);
  // A start never changes, and a guard on it would collide with every append.
  if (version->live().has_span()) return version->live().span().start();
  transaction.get<pb::Version>(key::version(table.live->id));
  return std::nullopt;
}

// Adds the entries that take every other run back to what readers have.
void undo_unseen(const RunTable& table, pb::Change& change) {
  const std::set own(std::from_range, change.runs() | std::views::transform(&pb::Change::Run::run));
  if (const pb::Change::Run& first = change.runs(0);
      first.version() != 0 && !first.has_span() && table.staged->find(first.run()) != nullptr)
    fail(Fault::kConflict, "an unfinished import has run {}; run the import again", first.run());
  for (const RunTable::Entry& entry : table.staged->closed) {
    if (!own.contains(entry.id.run) && table.find(entry.id.run) == nullptr)
      *change.add_runs() = run_change(entry.id, 0, std::nullopt);
  }
  for (const RunTable::Entry& entry : table.closed) {
    const RunTable::Entry* staged = table.staged->find(entry.id.run);
    if (!own.contains(entry.id.run) && (staged == nullptr || staged->id != entry.id))
      *change.add_runs() = run_change(entry.id, entry.version, entry.span);
  }
  if (!change.has_watermark()) change.set_watermark(table.watermark);
}

void remove_tag(Transaction& transaction, const std::string& dataset, const std::string& name) {
  pb::Tag removed;
  if (const auto tag = transaction.get<pb::Tag>(key::tags(dataset) + name)) removed = *tag;
  removed.clear_holds();
  transaction.erase(key::tags(dataset) + name);
  transaction.put(key::untagged(dataset, name), std::move(removed));
}

// The records that spare readers a search of all changes.
void put_effects(Transaction& transaction, const std::string& dataset, uint64_t revision,
                 const pb::Change& change) {
  for (const auto& [name, tag] : change.imported().tags()) transaction.put(key::tags(dataset) + name, tag);
  for (const std::string& name : change.imported().untagged()) remove_tag(transaction, dataset, name);
  const pb::Removal& removal = change.removal();
  if (!removal.tag().empty()) remove_tag(transaction, dataset, removal.tag());
  if (removal.has_expiry()) transaction.put(key::expiry(dataset), removal.expiry());
  if (removal.packs().empty() && removal.versions().empty()) return;
  pb::Freeing freeing;
  freeing.set_dataset(dataset);
  freeing.set_revision(revision);
  transaction.put(key::freeing(dataset, revision), std::move(freeing));
}

}  // namespace

std::shared_ptr<const pb::Change> change_at(const CatalogView& view, const std::string& dataset,
                                            uint64_t revision) {
  auto change = view.read<pb::Change>(key::change(dataset, revision));
  check(change != nullptr, "a dataset has every change up to its revision");
  return change;
}

const pb::Imported& last_import(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  if (table.last_switch == 0) return pb::Imported::default_instance();
  return view.get<pb::Change>(key::change(dataset, table.last_switch))->imported();
}

RunTable replay(const CatalogView& view, const std::string& dataset, const RunTable& start,
                uint64_t revision) {
  const RunTable& from = start.with_unseen();
  RunTable table = from;
  table.revision = revision;
  table.closed = {};
  uint64_t first_unseen = 0;
  std::map<uint32_t, RunTable::Entry> changed;  // Those of version 0 have left.
  for (uint64_t step = from.revision + 1; step <= revision; ++step) {
    const auto change = change_at(view, dataset, step);
    table.secret = change->secret();
    if (change->has_removal()) table.last_removal = step;
    if (change->has_key() || change->removal().all()) table.key.assign_range(change->key().columns());
    if (change->has_imported()) table.origin = change->imported().origin();
    if (!change->imported().sequence().empty()) table.last_switch = step;
    if (!changes_table(*change)) continue;
    if (is_shown(*change)) {
      table.seen = nullptr;
      first_unseen = 0;
    } else if (!table.seen && first_unseen == 0) {
      first_unseen = step;
    }
    table.shown_revision = step;
    table.shown_secret = change->secret();
    table.is_deleted = change->removal().all();
    if (table.is_deleted) {
      changed.clear();
      for (const RunTable::Entry& entry : from.closed) changed[entry.id.run] = {entry.id};
      table.watermark = kNoWatermark;
      table.is_published = false;
      table.origin = table.last_switch = 0;
    }
    if (change->has_imported()) table.is_published = change->imported().is_published();
    if (change->has_watermark()) table.watermark = change->watermark();
    for (const pb::Change::Run& run : change->runs()) {
      RunTable::Entry entry{
          {run.write(), run.run()}, run.version(), run.version(), step, from_record(run.span())};
      if (table.is_live(run.run())) table.live.reset();
      if (run.version() == 0) {
        changed[run.run()] = entry;
        continue;
      }
      table.is_published = change->has_published();
      if (table.is_published) table.last_published = std::max(table.last_published, run.version());
      if (!run.has_span()) {
        table.live = entry;
        continue;
      }
      const auto earlier = changed.find(run.run());
      if (const auto* old = earlier == changed.end() ? from.find(run.run()) : &earlier->second) {
        entry.versions = std::max(entry.versions, old->versions);
      }
      table.watermark = std::max(table.watermark, entry.span.end);
      changed[run.run()] = entry;
    }
  }
  size_t next = 0;
  for (const auto& [run, entry] : changed) {
    const size_t place = std::ranges::lower_bound(from.closed, run, {}, run_of) - from.closed.begin();
    table.closed.append(from.closed, next, place);
    if (entry.version != 0) table.closed.push_back(entry);
    next = place + (from.find(run) != nullptr ? 1 : 0);
  }
  table.closed.append(from.closed, next, from.closed.size());
  if (first_unseen != 0)
    table.seen = std::make_shared<RunTable>(replay(view, dataset, from, first_unseen - 1));
  return table;
}

RunTable for_readers(RunTable table) {
  if (!table.seen) return table;
  table.staged = std::make_shared<RunTable>(table);
  const auto seen = std::exchange(table.seen, nullptr);
  table.watermark = seen->watermark;
  table.closed = seen->closed;
  table.shown_revision = seen->shown_revision;
  table.shown_secret = seen->shown_secret;
  table.is_deleted = !seen->exists();
  table.is_published = seen->is_published;
  table.last_published = seen->last_published;
  return table;
}

bool is_of_history(const CatalogView& view, const std::string& dataset, const RunTable& table) {
  const auto last = view.get<pb::Change>(key::change(dataset, table.revision));
  return last && last->secret() == table.secret;
}

const RunTable::Entry* RunTable::find(uint32_t run) const {
  const auto found = std::ranges::lower_bound(closed, run, {}, run_of);
  return found != closed.end() && found->id.run == run ? &*found : nullptr;
}

std::vector<std::string> dataset_names(const CatalogView& view) {
  std::vector<std::string> names;
  for (const auto& head : view.from(key::kHeads)) {
    if (!head->key().starts_with(key::kHeads)) break;
    names.emplace_back(head->key().substr(key::kHeads.size()));
  }
  return names;
}

uint64_t latest_revision(const CatalogView& view, const std::string& dataset) {
  const auto head = view.get<pb::Head>(key::head(dataset));
  if (head && head->format() > kFormat) {
    fail(Fault::kRetry, "dataset '{}' has format {}, which this node's release is too old to read", dataset,
         head->format());
  }
  return head ? head->revision() : 0;
}

std::shared_ptr<const RunTable> RunTables::latest(const CatalogView& view, const std::string& dataset) {
  const uint64_t revision = latest_revision(view, dataset);
  if (revision == 0) return std::make_shared<RunTable>();
  std::lock_guard lock(mutex_);
  std::shared_ptr<const RunTable>& newest = newest_[dataset];
  if (!newest || newest->revision > revision || !is_of_history(view, dataset, *newest))
    newest = std::make_shared<RunTable>();
  if (revision > newest->revision)
    newest = std::make_shared<RunTable>(for_readers(replay(view, dataset, *newest, revision)));
  return newest;
}

std::shared_ptr<const RunTable> RunTables::latest(Transaction& transaction, const std::string& dataset) {
  require_recovered(transaction);
  transaction.get<pb::Head>(key::head(dataset));
  return latest(transaction.unguarded(), dataset);
}

std::shared_ptr<const RunTable> RunTables::holding(const CatalogView& view, const std::string& dataset,
                                                   uint64_t revision, std::span<const uint32_t> runs) {
  auto table = latest(view, dataset);
  const auto is_kept = [&](uint32_t run) {
    const RunTable::Entry* entry = table->is_live(run) ? &*table->live : table->find(run);
    return entry != nullptr && entry->changed <= revision;
  };
  if (table->revision == revision || std::ranges::all_of(runs, is_kept)) return table;
  return std::make_shared<RunTable>(replay(view, dataset, {}, revision));
}

uint64_t revision_at(const CatalogView& view, const std::string& dataset, Kv::Revision then) {
  const auto revisions = std::views::iota(uint64_t{0}, latest_revision(view, dataset));
  const auto was_followed = [&](uint64_t revision) {
    const Record* next = view.find(key::change(dataset, revision + 1));
    return next != nullptr && next->changed() <= then;
  };
  return std::ranges::partition_point(revisions, was_followed) - revisions.begin();
}

History read_history(const CatalogView& view, const std::string& dataset, uint64_t revision) {
  History history;
  for (uint64_t step = 1; step <= revision; ++step) {
    const auto change = change_at(view, dataset, step);
    if (change->removal().all()) history.clear();
    for (const pb::Change::Run& run : change->runs()) {
      if (run.has_span()) history[run.run()].push_back(run);
      if (run.version() == 0) history.erase(run.run());
    }
  }
  return history;
}

pb::Change::Run run_change(VersionId id, uint32_t version, std::optional<Interval> span) {
  pb::Change::Run change;
  change.set_run(id.run);
  change.set_version(version);
  change.set_write(id.write);
  if (span) *change.mutable_span() = to_record(*span);
  return change;
}

std::optional<pb::Version::Addition> an_addition_in(const CatalogView& view, const RunTable& table) {
  const auto version =
      table.closed.empty() ? nullptr : view.get<pb::Version>(key::version(table.closed[0].id));
  return version && version->has_addition() ? std::optional(version->addition()) : std::nullopt;
}

void refuse_friend(const CatalogView& view, const RunTable& table) {
  if (table.is_published) fail(Fault::kInput, "this is a published name, so it takes no events");
  if (const auto addition = an_addition_in(view, table)) {
    fail(Fault::kInput, "this dataset is a friend of '{}', so it takes only add_columns, and no events",
         addition->of_dataset());
  }
}

void check_placement(Transaction& transaction, const RunTable& table, std::span<const pb::Change::Run> runs) {
  if (table.is_published) fail(Fault::kConflict, "this is a published name, so it takes no events");
  if (an_addition_in(transaction.unguarded(), table)) {
    // A friend's runs lie wherever those of its `of` do.
    for (const pb::Change::Run& run : runs) {
      const auto version = transaction.unguarded().get<pb::Version>(key::version({run.write(), run.run()}));
      if (!version || !version->has_addition()) refuse_friend(transaction.unguarded(), table);
    }
    return;
  }
  std::vector<std::pair<Interval, uint32_t>> spans;
  std::vector<uint32_t> replaced;
  const std::optional<Nanos> start = live_start(transaction, table);
  for (const pb::Change::Run& run : runs) {
    if (start && run.span().end() > *start) {
      fail(Fault::kConflict,
           "run {} ends at {}, so it overlaps or follows the live run {}, which starts at {} and must be the "
           "latest",
           run.run(), run.span().end(), table.live->id.run, *start);
    }
    spans.emplace_back(from_record(run.span()), run.run());
    replaced.push_back(run.run());
  }
  std::ranges::sort(spans);
  std::ranges::sort(replaced);
  for (const RunTable::Entry& saved : table.closed) {
    const auto next = std::ranges::upper_bound(spans, saved.span.start, {},
                                               [](const auto& entry) { return entry.first.end; });
    if (next == spans.end() || next->first.start >= saved.span.end) continue;
    if (std::ranges::binary_search(replaced, saved.id.run)) continue;
    fail(Fault::kConflict, "run {} covers [{}, {}), which overlaps the saved run {} at [{}, {})",
         next->second, next->first.start, next->first.end, saved.id.run, saved.span.start, saved.span.end);
  }
}

void put_new_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                    const AgreedTime& time, pb::Change change, std::span<const pb::Change::Run> runs) {
  change.set_secret(random_id());
  change.mutable_runs()->Add(runs.begin(), runs.end());
  if (table.staged && !runs.empty() && !change.has_imported()) undo_unseen(table, change);
  if (const auto now = time.now()) {
    change.set_time(*now);
    change.set_time_is_agreed(true);
  }
  put_change(transaction, dataset, table.revision + 1, std::move(change));
}

void put_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                const AgreedTime& time, std::span<const pb::Change::Run> runs,
                std::optional<Nanos> watermark) {
  pb::Change change;
  if (watermark) change.set_watermark(*watermark);
  put_new_change(transaction, dataset, table, time, std::move(change), runs);
}

void put_removal(Transaction& transaction, const std::string& dataset, const RunTable& table,
                 const AgreedTime& time, pb::Removal removal, std::span<const pb::Change::Run> runs) {
  pb::Change change;
  *change.mutable_removal() = std::move(removal);
  put_new_change(transaction, dataset, table, time, std::move(change), runs);
}

void put_repeat(Transaction& transaction, const std::string& dataset, const RunTable& table,
                const AgreedTime& time, pb::Change::Repeat repeat, std::span<const pb::Change::Run> runs) {
  pb::Change change;
  *change.mutable_repeat() = std::move(repeat);
  if (runs.empty()) change.mutable_removal();  // Readers rely on a change having one or the other.
  put_new_change(transaction, dataset, table, time, std::move(change), runs);
}

void put_key(Transaction& transaction, const std::string& dataset, const RunTable& table,
             const AgreedTime& time, std::span<const std::string> key,
             std::span<const pb::Change::Run> runs) {
  pb::Change change;
  change.mutable_key()->mutable_columns()->Assign(key.begin(), key.end());
  if (runs.empty()) change.mutable_removal();
  put_new_change(transaction, dataset, table, time, std::move(change), runs);
}

void put_change(Transaction& transaction, const std::string& dataset, uint64_t revision, pb::Change change) {
  put_effects(transaction, dataset, revision, change);
  transaction.put(key::change(dataset, revision), std::move(change));
  pb::Head head;
  head.set_format(kFormat);
  head.set_revision(revision);
  transaction.put(key::head(dataset), std::move(head));
}

void sign_change(Transaction& transaction, const std::string& dataset, const RunTable& table,
                 const pb::Author& author) {
  const std::string key = key::change(dataset, table.revision + 1);
  const auto made = transaction.get<pb::Change>(key);
  if (!made) return;
  pb::Change change = *made;
  *change.mutable_author() = author;
  transaction.put(key, std::move(change));
}

void write_head(Transaction& transaction, const std::string& dataset) {
  if (const auto head = transaction.get<pb::Head>(key::head(dataset)))
    transaction.put(key::head(dataset), *head);
}

}  // namespace corrow::dataset
