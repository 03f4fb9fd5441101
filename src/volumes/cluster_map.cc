#include "volumes/cluster_map.h"

#include "base/text.h"

namespace corrow::cluster {

ClusterMap::ClusterMap(NodeId self, Catalog& catalog, Directory& directory, std::set<NodeId> unlisted)
    : self_(self), catalog_(catalog), directory_(directory), unlisted_(std::move(unlisted)) {
  const auto follow = [this](std::string_view prefix, std::function<void(const std::string&)> changed) {
    subscriptions_.push_back(catalog_.subscribe(std::string(prefix), std::move(changed)));
  };
  follow(kAlivePrefix, [this](const std::string&) { roster_stale_ = true; });
  follow(kMemberPrefix, [this](const std::string& key) {
    if (const auto member = catalog_.view().get<Member>(key)) note_member(key, *member);
  });
  follow(kVolumePrefix, [this](const std::string& key) {
    const uint64_t id = volume_id(key);
    note_volume(id, volume(id));
  });

  const CatalogView view = catalog_.view();
  view.scan<Member>(kMemberPrefix,
                    [this](std::string_view key, const auto& member) { note_member(key, *member); });
  all_volumes(view)([this](uint64_t id, const VolumePtr& volume) { note_volume(id, volume); });
}

void ClusterMap::note_member(std::string_view key, const Member& member) {
  directory_.add({.id = leading_number<NodeId>(key.substr(kMemberPrefix.size())),
                  .host = member.host(),
                  .rack = member.rack(),
                  .client_port = static_cast<uint16_t>(member.client_port()),
                  .peer_port = static_cast<uint16_t>(member.peer_port()),
                  .etcd_client_port = static_cast<uint16_t>(member.etcd_client_port()),
                  .etcd_peer_port = static_cast<uint16_t>(member.etcd_peer_port())});
  roster_stale_ = true;
}

void ClusterMap::note_volume(uint64_t id, const VolumePtr& stored) {
  const VolumePtr volume = without_written_off(stored);
  std::lock_guard lock(holdings_mutex_);
  if (volume && (slot_of(*volume, self_) || slot_inherited_by(*volume, self_))) {
    holdings_.insert(id);
  } else {
    holdings_.erase(id);
  }
  holders_.erase(id);
  open_.erase(id);
  if (!volume || tier_of(id) != kIndex) return;
  if (!volume->sealed()) open_.insert(id);
  Holders& holders = holders_[id];
  for (const Slot& slot : volume->slots()) {
    if (is_empty(missing_objects(*volume, slot))) holders.push_back(slot.node());
  }
}

std::shared_ptr<const Roster> ClusterMap::roster() {
  std::lock_guard lock(roster_mutex_);
  if (!roster_stale_.exchange(false)) return roster_;
  auto fresh = std::make_shared<Roster>();
  const std::vector<NodeAddress> addresses = directory_.all();
  fresh->machines = Machines(addresses);
  const CatalogView view = catalog_.view();
  for (const NodeAddress& address : addresses) {
    const auto member = view.get<Member>(member_key(address.id));
    if (member ? member->removed() : unlisted_.contains(address.id)) continue;
    NodeState state = state_of(member.get(), view.get<Heartbeat>(alive_key(address.id)).get());
    const bool was_down = roster_->nodes.contains(address.id) && !(*roster_)[address.id].up;
    state.down_since = was_down ? (*roster_)[address.id].down_since : Clock::now();
    fresh->nodes[address.id] = std::move(state);
  }
  return roster_ = std::move(fresh);
}

std::vector<Holders> ClusterMap::all_holders(std::span<const uint64_t> volumes) const {
  std::vector<Holders> all(volumes.size());
  std::lock_guard lock(holdings_mutex_);
  for (auto [id, nodes] : std::views::zip(volumes, all)) {
    const auto known = holders_.find(id);
    if (known != holders_.end()) nodes = known->second;
  }
  return all;
}

// What is remembered does not depend on which nodes are up, so a failure costs the next search nothing.
std::vector<Holders> ClusterMap::holders(std::span<const uint64_t> volumes) {
  const auto now = roster();
  std::vector<Holders> all = all_holders(volumes);
  for (Holders& nodes : all)
    nodes.erase(std::ranges::remove_if(nodes, [&](NodeId node) { return !(*now)[node].up; }).begin(),
                nodes.end());
  return all;
}

size_t ClusterMap::index_volumes() const {
  std::lock_guard lock(holdings_mutex_);
  return holders_.size();
}

Seats ClusterMap::open_seats() const {
  std::lock_guard lock(holdings_mutex_);
  Seats seats;
  for (const uint64_t id : open_) seats.add(holders_.at(id));
  return seats;
}

std::set<uint64_t> ClusterMap::holdings() const {
  std::lock_guard lock(holdings_mutex_);
  return holdings_;
}

std::map<uint64_t, size_t> ClusterMap::ranks() const {
  std::lock_guard lock(holdings_mutex_);
  std::map<uint64_t, size_t> ranks;
  for (const uint64_t id : holdings_) {
    const auto known = holders_.find(id);
    if (known == holders_.end()) continue;
    const Holders& nodes = known->second;
    if (const size_t rank = std::ranges::find(nodes, self_) - nodes.begin(); rank < nodes.size())
      ranks[id] = rank;
  }
  return ranks;
}

}  // namespace corrow::cluster
