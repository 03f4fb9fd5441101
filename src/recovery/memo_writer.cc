#include "recovery/memo_writer.h"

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
  for (const std::string& dataset : datasets_in(view)) {
    const uint64_t noted = noted_revision(view, dataset);
    (*reached.mutable_revisions())[dataset] = noted;
    if (const auto last = view.get<pb::Change>(key::change(dataset, noted)))
      (*supplement.mutable_secrets())[dataset] = last->secret();
    pb::Note tagged;
    describe_tags(view, dataset, tagged);
    for (pb::Note::NamedTag& tag : *tagged.mutable_tags()) {
      // A tag beyond the notes has not been acknowledged.
      if (SnapshotId::parse(tag.snapshot()).value().revision <= noted)
        *supplement.add_tags() = std::move(tag);
    }
    const auto add_if_once_live = [&](VersionId id) {
      const auto version = version_of(view, id);
      if (!version->has_live()) return false;
      pb::Note::Run& run = *reached.add_live();
      run.set_write(id.write);
      run.set_run(id.run);
      (*run.mutable_version() = *version).clear_schema();
      return true;
    };
    // To a recovery, a run is live until its closing has a note.
    first_change(view, dataset, noted, [&](const pb::Change::Run& run) {
      return run.has_span() && add_if_once_live({run.write(), run.run()});
    });
    if (const auto table = context_.tables.latest(view, dataset); table->live)
      add_if_once_live(table->live->id);
  }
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
