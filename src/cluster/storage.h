#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/api.h"
#include "base/counters.h"
#include "base/directory.h"
#include "catalog/catalog.h"
#include "membership/peers.h"
#include "store/file_system.h"
#include "volumes/objects.h"
#include "volumes/storage_options.h"

namespace corrow {
namespace cluster {
class Salvage;
struct Roster;
}  // namespace cluster

// One node's part in the cluster's storage: it joins, checks its inventory, holds fragments for others,
// and repairs, scrubs and sweeps. Close `peers` before destroying it.
class Storage {
 public:
  // Returns once the node may serve. Throws kRetry if the catalog is out of reach, and may then be tried
  // again.
  Storage(StorageOptions options, FileSystem& files, Catalog& catalog, Peers& peers, Directory& directory,
          Counters& counters);
  ~Storage();

  ObjectWriter& writer();
  ObjectReader& reader();
  const cluster::Salvage& salvage() const;
  // The same object until a node changes.
  std::shared_ptr<const cluster::Roster> roster() const;
  // This node's place among the holders of each index volume that it has, up or not.
  std::map<uint64_t, size_t> ranks() const;
  // As ObjectReader::holders, but up or not.
  std::vector<Holders> all_holders(std::span<const uint64_t> volumes) const;

  // Adds the operators' actions.
  void add_operations(Api& api);
  // From the catalog: the keys "nodes" and "redundancy" of the status in docs/protocol.md.
  // The nodes in `silent` add nothing to the redundancy, though they may not count as down yet.
  Json status(const std::set<NodeId>& silent = {}) const;
  // This node's own, as they are now: a node's "disks" in that status. It waits a moment for a fresh check.
  // Counters that are read afterwards cover the spare files of all these disks.
  Json disks() const;
  // Whether this node could take more of the index, and leave the live run and repair their room.
  bool has_spare_room() const;
  // Throws kConflict if the cluster could not take a load, and do so.
  void require_room_for_loads() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
