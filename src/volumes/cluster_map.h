#pragma once

#include <atomic>
#include <map>
#include <set>
#include <unordered_set>

#include "volumes/objects.h"
#include "volumes/placement.h"

namespace corrow::cluster {

// What storage keeps at hand from the catalog, so that routine work never scans it. It also enters members'
// addresses in the directory. Call nothing here inside a transaction or while holding a view.
// Safe to use from many threads.
class ClusterMap {
 public:
  // A node that is `unlisted` is in the roster only if it is a member.
  ClusterMap(NodeId self, Catalog& catalog, Directory& directory, std::set<NodeId> unlisted);

  // Null if the catalog, which may lag, has none.
  VolumePtr volume(uint64_t id) const { return catalog_.view().read<Volume>(volume_key(id)); }
  // The same object until a node changes.
  std::shared_ptr<const Roster> roster();
  // The volumes where this node holds or inherits a slot.
  std::set<uint64_t> holdings() const;
  // As Storage::ranks.
  std::map<uint64_t, size_t> ranks() const;
  // As ObjectReader::holders. They are kept at hand, since a search of the whole history asks for all.
  std::vector<Holders> holders(std::span<const uint64_t> volumes);
  // The same, up or not.
  std::vector<Holders> all_holders(std::span<const uint64_t> volumes) const;
  size_t index_volumes() const;
  // Of the index volumes that are not sealed, whoever writes to them.
  Seats open_seats() const;
  // All of them, to go through without holding up the catalog.
  VolumeWalk volumes() const { return all_volumes(catalog_); }

 private:
  void note_member(std::string_view key, const Member& member);
  void note_volume(uint64_t id, const VolumePtr& stored);

  const NodeId self_;
  Catalog& catalog_;
  Directory& directory_;
  const std::set<NodeId> unlisted_;

  mutable std::mutex holdings_mutex_;
  std::set<uint64_t> holdings_;
  // Of index volumes: the nodes that lack nothing, up or not.
  std::unordered_map<uint64_t, Holders> holders_;
  std::unordered_set<uint64_t> open_;  // Those of them that are not sealed.

  std::mutex roster_mutex_;
  std::shared_ptr<const Roster> roster_ = std::make_shared<Roster>();
  std::atomic<bool> roster_stale_ = true;

  std::vector<std::shared_ptr<void>> subscriptions_;
};

}  // namespace corrow::cluster
