#pragma once

#include <map>
#include <set>

#include "membership/machines.h"
#include "volumes/number_set.h"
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

    NumberSet held_by(NodeId node, uint32_t fragment) const;
    // One more than the highest that was found.
    uint32_t fragments_seen() const;
  };

  // Enough of its fragments were found.
  bool has(ObjectId object) const;
  // The nodes with a disk that was not read, or that came empty.
  std::set<NodeId> lacking() const;
  size_t machines_lacking() const;
  // Those that have answered, and those that have not.
  size_t all_machines() const;
  // So few are lacking that all that was acknowledged has been found.
  bool is_complete() const;

  Duration
      listing_time{};  // Of the median node that answered, so not the wait for one that hung or restarted.
  Machines machines;
  std::vector<NodeId> present;
  std::vector<NodeId> absent;                       // They did not answer.
  std::set<std::pair<NodeId, std::string>> unread;  // The folders whose disks are out of service.
  std::set<NodeId> with_new_disks;
  std::set<uint64_t> disks;             // The labels of those that were read.
  std::set<NodeId> unlabelled;          // They were read, but named no label.
  Memo memo;                            // The latest.
  std::set<std::string> removed_users;  // By any memo.
  std::map<uint64_t, Volume> volumes;
  std::map<ObjectId, Bytes> labels;
  std::map<ObjectId, Bytes> maps;         // Each the Stripes of a recoding.
  std::map<uint64_t, NumberSet> recoded;  // The objects that lie in stripes, by volume.
};

}  // namespace corrow::cluster
