#pragma once

#include "node/node.h"
#include "simulation/held_commit.h"
#include "support/lossy_network.h"
#include "support/mounted_disks.h"

namespace corrow {

// The folders of a machine that has several disks.
inline const std::vector<std::string> kBays = {"/bay0", "/bay1", "/bay2"};

// One life of a node, from its start to a power cut.
struct Life {
  Life(NodeId id, Kv& store, LossyNetwork& network, const std::vector<NodeAddress>& nodes, uint64_t seed,
       HeldCommit& held)
      : directory(nodes), link(store, seed, held), transport(network.attach(id)), peers(id, *transport) {}

  void mount(size_t bay, std::shared_ptr<FaultyDisk> mounted) {
    files.mount(kBays[bay], bays[bay] = std::move(mounted));
  }

  MemoryFileSystem disk;
  MountedDisks files{disk};
  std::map<size_t, std::shared_ptr<FaultyDisk>> bays;
  Directory directory;
  Counters counters;
  HeldCommit::Link link;
  std::unique_ptr<Transport> transport;
  Peers peers;
  std::optional<Catalog> catalog;
  std::unique_ptr<Node> node;
  Api api;
  std::atomic<bool> dead = false;
};

// A cluster of real nodes in one process. One thread injects faults; any may call life().
class Machines {
 public:
  static constexpr NodeId kCount = 7;

  Machines(uint64_t seed, uint32_t segment_rows, bool coded, bool several_disks = false);
  ~Machines();

  // Does nothing to a running node. A node that can't reach the catalog stays down.
  void start(NodeId id);
  // Whatever the node had not synced is gone.
  void cut_power(NodeId id);
  // What the disk of a stopped machine holds; null for an empty one.
  MemoryFileSystem::Image& disk(NodeId id) { return disks_.at(id); }
  // The same for one of its further disks.
  MemoryFileSystem::Image& disk(NodeId id, size_t bay) { return bays_.at(id)[bay]; }
  // For the nodes that start from now on.
  void set_coded(bool coded) { options_.storage.raw_data_fragments = coded ? 2 : 1; }
  void set_sweep_grace(Duration grace) { options_.storage.sweep_grace = grace; }
  void isolate(NodeId id, bool isolated);
  // Loses and delays messages and catalog commits, or stops doing so.
  void set_noisy(bool noisy);

  // Null if the node is down.
  std::shared_ptr<Life> life(NodeId id) const;
  Kv& catalog() { return store_; }
  HeldCommit& held_commit() { return held_commit_; }

  // In the nodes' times, which are stretched where the test lacks cores.
  void wait(Duration time) const { std::this_thread::sleep_for(time * stretch_); }

 private:
  void keep_disks(NodeId id, const Life& life);

  const uint64_t seed_;
  const int stretch_;  // Of the nodes' times.
  NodeOptions options_;
  std::vector<NodeAddress> addresses_;
  MemoryKv store_;
  HeldCommit held_commit_;
  LossyNetwork network_;
  bool noisy_ = false;
  std::array<MemoryFileSystem::Image, kCount> disks_;
  std::array<std::map<size_t, MemoryFileSystem::Image>, kCount> bays_;
  mutable std::mutex mutex_;
  std::array<std::shared_ptr<Life>, kCount> lives_;
};

}  // namespace corrow
