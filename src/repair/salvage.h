#pragma once

#include "repair/findings.h"
#include "repair/memos.h"

namespace corrow::cluster {

// Finds the objects that a restored catalog has forgotten, and enters them again. Safe to use from many
// threads.
class Salvage {
 public:
  // It begins each transaction, and must throw unless no node deletes anything.
  using Precondition = std::function<void(Transaction&)>;

  Salvage(Context context, const Directory& directory, const Memos& memos)
      : context_(context), directory_(directory), memos_(memos) {}

  // Starts answering other nodes.
  void serve();

  const Memos& memos() const { return memos_; }

  // In order.
  std::vector<NodeId> nodes_up() const;
  // No node with a lower id is up.
  bool is_first_node() const;

  // Seals every volume. Those that a backup has as open may have no holder left to do it.
  void seal(const Precondition& precondition) const;

  // Asks every node that the catalog, a memo or any node's list names, unless it has been removed, or is
  // unlisted and was never a member. It often calls `progress` with the number of volumes so far, which may
  // throw to end it.
  Findings survey(const std::function<void(size_t)>& progress) const;

  // Removes again the nodes that were removed after the backup.
  void retire(const Findings& findings, const Precondition& precondition) const;

  // Removes again the users and nodes that the memo shows as removed, in case a recovery has missed it.
  void recall_removals(const Memo& memo) const;

  // Makes members of the absent nodes that the backup lacks, so that they can be drained and removed.
  void enter_absent(const Findings& findings, const Precondition& precondition) const;

  // The backup's drains, with the removals since, may leave too few machines to write to. It then undoes
  // those of the nodes that have answered.
  void undo_excess_drains(const Findings& findings, const Precondition& precondition) const;

  // Commits the objects, though their volumes are sealed or unknown. Nodes are noted to lack the fragments
  // that were not found on them, so repair follows.
  void adopt(const Findings& findings, const std::set<ObjectId>& objects,
             const Precondition& precondition) const;

  // Lays out anew each volume whose code has become known, or that has objects out of reach that were found.
  void reseat(const Findings& findings, const Precondition& precondition) const;

  // The catalog need not know the fragment. nullopt if the node can't read it. Throws kRetry if it does not
  // answer.
  std::optional<Bytes> read_from(NodeId node, FragmentId id, uint32_t offset, uint32_t length) const;

 private:
  void retire_late(const Memo& memo) const;
  DiskListing list_disks(std::string_view request) const;
  void list_volume(FragmentStore& store, uint64_t volume, size_t& room, DiskListing& listing) const;
  Bytes fetch_label(ObjectId object, const std::map<NodeId, DiskListing::Span>& holders) const;
  uint32_t find_code(uint64_t id, const Findings::Volume& found) const;

  Context context_;
  const Directory& directory_;
  const Memos& memos_;
};

}  // namespace corrow::cluster
