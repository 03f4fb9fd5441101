#pragma once

#include <random>

#include "volumes/pack.h"
#include "volumes/roster.h"
#include "volumes/storage_options.h"

namespace corrow::cluster {

// That of packs, if the cluster is large enough for it, and copies otherwise. Segments get a copy for each
// parity fragment, and one more.
Code code_for(const Roster& roster, const StorageOptions& options);

// In how many of some volumes each node has a slot.
struct Seats {
  void add(std::span<const NodeId> holders);
  std::unordered_map<NodeId, size_t> slots;
};

// Chooses the nodes of one writer's new volumes as if dealing cards: each node has its turn before any has
// another, and one volume's nodes are not the next one's. Distinct machines and racks come before either.
// For raw records, a node with a part of the largest capacity takes only that part of its turns.
class Dealer {
 public:
  explicit Dealer(Tier tier = kIndex) : tier_(tier) {}
  // `count` of `candidates`, which has at least that many. Each node is among the `leading` ones in its share
  // of its hands, since only the data slots of a coded volume are fetched from. A writer with few volumes
  // can't be fair by itself, so it also goes by the seats that all writers have `taken`. `own` gets a slot
  // regardless, if it is a candidate.
  std::vector<NodeId> deal(const Roster& roster, std::vector<NodeId> candidates, size_t count,
                           size_t leading = 1, Seats taken = {}, std::optional<NodeId> own = {});

 private:
  const Tier tier_;
  std::mt19937_64 random_{random_id()};
  std::map<NodeId, uint64_t> turns_;
  std::map<NodeId, int64_t> leads_owed_;  // In parts of a hand.
  uint64_t most_turns_ = 0;
  std::vector<NodeId> last_hand_;
};

bool can_inherit(const Roster& roster, const Volume& volume, NodeId node);

// Where a node stands among those that could take over a slot.
struct Precedence {
  size_t behind = 0;    // This many others.
  bool crowds = false;  // One of them would spread the volume over more machines or racks.
};

// Every node works out the same order (rendezvous hashing), and it differs from volume to volume, which
// spreads repair with no leader. nullopt if `node` is not among the first `most`, which is usually clear
// after a few.
std::optional<Precedence> precedence(const Roster& roster, uint64_t id, const Volume& volume, int slot,
                                     NodeId node, size_t most);

}  // namespace corrow::cluster
