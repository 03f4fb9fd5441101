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
  if (!may_use(view, kLevel6) || pending_recovery(view)) return std::nullopt;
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

void MemoWriter::upkeep() {
  if (!salvage_.is_first_node()) return;
  const Kv::Revision revision = context_.catalog.view().revision();
  std::pair now(revision, salvage_.memos().keepers());
  if (now == spread_) return;
  if (const auto memo = compose(); memo && salvage_.memos().spread(*memo)) spread_ = std::move(now);
}

}  // namespace corrow::dataset
