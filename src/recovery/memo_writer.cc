#include "recovery/memo_writer.h"

#include "accounts/users.h"
#include "base/text.h"
#include "catalog/node_keys.h"
#include "catalog/restore.h"
#include "membership/upgrade.h"
#include "memo.pb.h"
#include "snapshots/snapshot_id.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

// A memo takes two syncs in a row, and so does an append. One that takes this many times as long, and is not
// brief either, has met slow disks. Appends go round those, and must not wait for them here.
constexpr int kSlowBeyond = 3;
constexpr Duration kBrief = 100ms;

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
    pb::Note tagged;
    describe_tags(view, dataset, tagged);
    for (pb::Note::NamedTag& tag : *tagged.mutable_tags()) {
      // A tag beyond the notes has not been acknowledged.
      if (SnapshotId::parse(tag.snapshot()).value().revision <= noted)
        *supplement.add_tags() = std::move(tag);
    }
    const auto table = context_.tables.latest(view, dataset);
    if (!table->live) continue;
    pb::Note::Run& run = *reached.add_live();
    run.set_write(table->live->id.write);
    run.set_run(table->live->id.run);
    (*run.mutable_version() = *version_of(view, table->live->id)).clear_schema();
  }
  memo.set_datasets(reached.SerializeAsString() + supplement.SerializeAsString());
  return memo;
}

void MemoWriter::write() const {
  if (const auto memo = compose()) salvage_.memos().spread(*memo);
}

void MemoWriter::write_timed() {
  const auto memo = compose();
  if (!memo) return;
  const auto start = Clock::now();
  took_ = salvage_.memos().spread(*memo) ? Duration(Clock::now() - start) : Duration::max();
  timed_revision_ = memo->revision();
}

void MemoWriter::write_after_append(Duration took) {
  const Kv::Revision revision = context_.catalog.view().revision();
  const auto is_slow = [&] { return took_.load() > std::max(kBrief, kSlowBeyond * took); };
  if (!is_slow()) {
    std::lock_guard lock(timing_);
    if (timed_revision_ >= revision) return;
    if (!is_slow()) return write_timed();
  }
  is_owed_ = true;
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
  if (const auto memo = compose(); memo && salvage_.memos().spread(*memo)) spread_ = std::move(now);
}

}  // namespace corrow::dataset
