#pragma once

#include "volumes/context.h"
#include "volumes/objects.h"

namespace corrow::cluster {

// What the nodes' disks hold. A disk that was not read is not thereby empty.
struct Findings {
  struct Holding {
    NodeId node = 0;
    uint32_t fragment = 0;
    NumberSet objects;
  };
  struct Volume {
    uint32_t data_fragments = 0;  // 0 if nothing shows it.
    std::vector<Holding> holdings;
  };

  // Enough of its fragments were found.
  bool has(ObjectId object) const;
  // The machines with a disk that was not read, or that came empty.
  std::set<NodeId> lacking() const;
  // So few are lacking that all that was acknowledged has been found.
  bool is_complete() const;

  std::vector<NodeId> present;
  std::vector<NodeId> absent;                       // They did not answer.
  std::set<std::pair<NodeId, std::string>> unread;  // The folders whose disks are out of service.
  std::set<NodeId> with_new_disks;
  std::map<uint64_t, Volume> volumes;
  std::map<ObjectId, Bytes> labels;
  std::map<ObjectId, Bytes> maps;         // Each the Stripes of a recoding.
  std::map<uint64_t, NumberSet> recoded;  // The objects that lie in stripes, by volume.
};

// Finds the objects that a restored catalog has forgotten, and enters them again. Safe to use from many
// threads.
class Salvage {
 public:
  // It begins each transaction, and must throw unless no node deletes anything.
  using Precondition = std::function<void(Transaction&)>;

  Salvage(Context context, const Directory& directory) : context_(context), directory_(directory) {}

  // Starts answering other nodes.
  void serve();

  // No node with a lower id is up.
  bool is_first_node() const;

  // Asks every node that the catalog or the list of nodes names, unless it has been removed. It often calls
  // `progress` with the number of volumes so far, which may throw to end it.
  Findings survey(const std::function<void(size_t)>& progress) const;

  // Commits the objects, though their volumes are sealed or unknown. Nodes are noted to lack the fragments
  // that were not found on them, so repair follows.
  void adopt(const Findings& findings, const std::set<ObjectId>& objects,
             const Precondition& precondition) const;

  // Lays out anew each volume whose code has become known, or that has objects out of reach that were found.
  void reseat(const Findings& findings, const Precondition& precondition) const;

 private:
  DiskListing list_disks(uint64_t first_volume) const;
  void list_volume(FragmentStore& store, uint64_t volume, DiskListing& listing) const;
  uint32_t find_code(uint64_t id, const Findings::Volume& found) const;

  Context context_;
  const Directory& directory_;
};

}  // namespace corrow::cluster
