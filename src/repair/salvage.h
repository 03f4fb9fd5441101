#pragma once

#include "volumes/context.h"
#include "volumes/objects.h"

namespace corrow::cluster {

// What the nodes' disks hold.
struct Findings {
  struct Holding {
    NodeId node = 0;
    uint32_t fragment = 0;
    NumberSet objects;
  };
  struct Volume {
    uint32_t data_fragments = 1;
    std::vector<Holding> holdings;
  };

  // Enough of its fragments were found.
  bool has(ObjectId object) const;

  std::vector<NodeId> present;
  std::vector<NodeId> absent;  // They did not answer.
  std::map<uint64_t, Volume> volumes;
  std::map<ObjectId, Bytes> labels;
  std::map<ObjectId, Bytes> maps;         // Each the Stripes of a recoding.
  std::map<uint64_t, NumberSet> recoded;  // The objects that lie in stripes, by volume.
};

// Finds the objects that a restored catalog has forgotten, and enters them again. Safe to use from many
// threads.
class Salvage {
 public:
  Salvage(Context context, const Directory& directory) : context_(context), directory_(directory) {}

  // Starts answering other nodes.
  void serve();

  // No node with a lower id is up.
  bool is_first_node() const;

  // Asks every node that the catalog or the list of nodes names, unless it has been removed.
  Findings survey(const std::stop_token& stop) const;

  // Commits the objects, though their volumes are sealed or unknown. Nodes are noted to lack the fragments
  // that were not found on them, so repair follows. Only safe while no node deletes anything: `precondition`
  // begins each transaction.
  void adopt(const Findings& findings, const std::set<ObjectId>& objects,
             const std::function<void(Transaction&)>& precondition) const;

 private:
  DiskListing list_disk(uint64_t first_volume) const;
  void list_volume(uint64_t volume, DiskListing& listing) const;

  Context context_;
  const Directory& directory_;
};

}  // namespace corrow::cluster
