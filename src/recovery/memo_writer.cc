#include "recovery/memo_writer.h"

#include <algorithm>

#include "accounts/users.h"
#include "base/text.h"
#include "catalog/node_keys.h"
#include "catalog/restore.h"
#include "membership/upgrade.h"
#include "memo.pb.h"
#include "snapshots/snapshot_id.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// A memo takes two syncs in a row, and so does an append. One that takes this many times as long, and is not
// brief either, has met slow disks. Appends go round those, and must not wait for them here.
constexpr int kSlowBeyond = 3;
constexpr Duration kBrief = 100ms;

// Any memo from this revision on shows how far the dataset and its live run have got.
Kv::Revision last_progress(Context& context, const std::string& dataset) {
  const CatalogView view = context.catalog.view();
  Kv::Revision last = 0;
  const auto add = [&](const std::string& key) {
    const Record* record = view.find(key);
    last = std::max(last, record ? record->changed() : view.revision());
  };
  add(key::noted(dataset));
  first_change(view, dataset, noted_revision(view, dataset), [&](const pb::Change::Run& run) {
    const VersionId id{run.write(), run.run()};
    if (run.has_span() && version_of(view, id)->has_live()) add(key::version(id));
    return false;
  });
  if (const auto table = context.tables.latest(view, dataset); table->live)
    add(key::version(table->live->id));
  return last;
}

auto records_in(const CatalogView& view, std::string_view prefix) {
  return view.from(prefix) |
         std::views::take_while([prefix](const auto& record) { return record->key().starts_with(prefix); });
}

// Of the records under `prefix`: the `most` that have changed last, by the rest of their keys.
std::set<std::string, std::less<>> last_changed(const CatalogView& view, std::string_view prefix,
                                                size_t most) {
  std::vector<const Record*> records;
  for (const auto& record : records_in(view, prefix)) records.push_back(record.get());
  const auto end = records.begin() + std::min(most, records.size());
  std::ranges::nth_element(records, end, std::greater(), &Record::changed);
  std::set<std::string, std::less<>> names;
  for (auto at = records.begin(); at != end; ++at) names.emplace((*at)->key().substr(prefix.size()));
  return names;
}

// Adds the dataset's live run. To a recovery, a run is live until its closing has a note.
void add_live_runs(Context& context, const CatalogView& view, const std::string& dataset, uint64_t noted,
                   pb::Reached& reached) {
  const auto add_if_once_live = [&](VersionId id) {
    const auto version = version_of(view, id);
    if (!version->has_live()) return false;
    pb::Note::Run& run = *reached.add_live();
    run.set_write(id.write);
    run.set_run(id.run);
    (*run.mutable_version() = *version).clear_schema();
    return true;
  };
  first_change(view, dataset, noted, [&](const pb::Change::Run& run) {
    return run.has_span() && add_if_once_live({run.write(), run.run()});
  });
  if (const auto table = context.tables.latest(view, dataset); table->live) add_if_once_live(table->live->id);
}

// Every write costs a memo, so it names only the datasets that have changed last, and those with batches to
// confirm. Of the others it has the number of changes, by which a recovery can still tell that it lacks some.
void add_datasets(Context& context, const CatalogView& view, pb::Reached& reached,
                  pb::Supplement& supplement) {
  auto named = last_changed(view, key::kHeads, context.options.names_in_memo);
  std::set<std::string> appended_to;  // A live run is to be compacted from its first batch on.
  for (const auto& job : records_in(view, key::kUntidy)) appended_to.insert(job->as<pb::Untidy>()->dataset());
  for (const std::string& dataset : appended_to) {
    if (context.tables.latest(view, dataset)->live) named.insert(dataset);
  }
  auto next_named = named.begin();
  visit_noted(view, [&](std::string_view name, uint64_t latest, const pb::Noted& noted) {
    const bool is_named = next_named != named.end() && *next_named == name;
    if (is_named || noted.revision() < latest)
      add_live_runs(context, view, std::string(name), noted.revision(), reached);
    if (!is_named) return supplement.set_other_changes(supplement.other_changes() + noted.revision());
    const std::string& dataset = *next_named++;
    (*reached.mutable_revisions())[dataset] = noted.revision();
    if (const auto last = view.get<pb::Change>(key::change(dataset, noted.revision())))
      (*supplement.mutable_secrets())[dataset] = last->secret();
  });
}

void add_tags(const CatalogView& view, size_t most, pb::Supplement& supplement) {
  for (const std::string& path : last_changed(view, key::kTags, most)) {
    const std::string dataset = path.substr(0, path.find('/'));
    const auto tag = view.get<pb::Tag>(std::string(key::kTags) + path);
    // A tag beyond the notes has not been acknowledged.
    if (std::max(SnapshotId::parse(tag->snapshot()).value().revision, tag->follows()) <=
        noted_revision(view, dataset))
      *supplement.add_tags() = named_tag(dataset, path.substr(dataset.size() + 1), *tag);
  }
}

}  // namespace

std::set<std::string> datasets_in(const CatalogView& view) {
  std::set<std::string> names;
  view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto&) {
    names.insert(key.substr(key::kHeads.size()));
  });
  return names;
}

// nullopt if none may be written now.
std::optional<cluster::Memo> MemoWriter::compose() const {
  const CatalogView view = context_.catalog.view();
  if (pending_recovery(view)) return std::nullopt;
  cluster::Memo memo;
  memo.set_epoch(epoch_of(view));
  memo.set_revision(view.revision());
  view.scan<cluster::Member>(cluster::kMemberPrefix, [&](std::string_view key, const auto& member) {
    const auto node = leading_number<NodeId>(key.substr(cluster::kMemberPrefix.size()));
    if (!member->removed()) return memo.add_members(node);
    ((*memo.mutable_removed_members())[node] = *member).clear_disks();
  });
  for (std::string& removal : removals_in(view)) memo.add_removed_users(std::move(removal));
  pb::Reached reached;
  pb::Supplement supplement;
  supplement.set_level(level_in_force(view));
  for (const auto& [node, serial] : revoked_keys(view)) (*supplement.mutable_revoked_keys())[node] = serial;
  add_datasets(context_, view, reached, supplement);
  add_tags(view, context_.options.names_in_memo, supplement);
  memo.set_datasets(reached.SerializeAsString() + supplement.SerializeAsString());
  return memo;
}

bool MemoWriter::write() const {
  const auto memo = compose();
  return memo && salvage_.memos().spread(*memo);
}

void MemoWriter::confirm_removals() const {
  std::optional<cluster::Memo> memo = compose();
  if (!memo) {  // A recovery still needs the memos that there are, so this one only adds to them.
    memo.emplace();
    for (std::string& removal : removals_in(context_.catalog.view()))
      memo->add_removed_users(std::move(removal));
  }
  salvage_.memos().insist_on(*memo);
}

bool MemoWriter::write_timed() {
  const Kv::Revision revision = context_.catalog.view().revision();
  const auto start = Clock::now();
  const bool is_kept = write();
  took_ = is_kept ? Duration(Clock::now() - start) : Duration::max();
  if (is_kept) timed_revision_ = revision;
  return is_kept;
}

// A note goes round slow disks, as a batch does.
void MemoWriter::note_live_run(const std::string& dataset) const {
  const auto table = context_.tables.latest(context_.catalog.view(), dataset);
  note_changes(context_, dataset);  // The run may have been closed meanwhile.
  if (table->live) note_run(context_, dataset, table->live->id);
}

void MemoWriter::confirm(const std::string& dataset) const {
  if (!write()) note_live_run(dataset);
}

void MemoWriter::confirm_load(const std::string& dataset) const {
  const Kv::Revision needed = last_progress(context_, dataset);
  std::optional<cluster::Memo> memo = compose();
  if (memo) memo->set_revision(needed);
  if (!memo || !salvage_.memos().spread(*memo)) note_live_run(dataset);
}

void MemoWriter::confirm_append(const std::string& dataset, Duration took) {
  const Kv::Revision revision = context_.catalog.view().revision();
  const auto is_slow = [&] { return took_.load() > std::max(kBrief, kSlowBeyond * took); };
  if (!is_slow()) {
    std::lock_guard lock(timing_);
    if (timed_revision_ >= revision || (!is_slow() && write_timed())) return;
  }
  is_owed_ = true;
  note_live_run(dataset);
}

void MemoWriter::upkeep() {
  if (is_owed_.exchange(false)) {
    std::lock_guard lock(timing_);
    write_timed();
  }
  if (!salvage_.is_first_node()) return;
  const Kv::Revision revision = context_.catalog.view().revision();
  std::pair now(revision, salvage_.memos().keepers());
  if (now == spread_) return;
  if (write()) spread_ = std::move(now);
}

}  // namespace corrow::dataset
