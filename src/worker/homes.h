#pragma once

#include <mutex>
#include <unordered_map>

#include "worker/bursts.h"

namespace corrow {

// Says which of a segment's holders searches it, so that just one need keep its sketch in memory, and all
// nodes have about as many rows. Safe to use from many threads.
//
// A segment goes to its cheapest holder. The first slot of its volume costs nothing, and each other a sum
// drawn from the segment's address. Nodes with too many rows add a price, which rises until they have shed
// enough. Every node works the prices out for itself. Where two nodes' views differ a little, so do their
// prices, and few homes with them; and any choice gives the same answers.
class Homes {
 public:
  using Prices = std::unordered_map<NodeId, uint32_t>;

  using Held = HeldSegment;

  // For each volume, all its holders, up or not. A failure then moves no homes but those of the failed node.
  using HoldersOf = std::function<std::vector<Holders>(std::span<const uint64_t> volumes)>;

  // Deals the segments of closed runs again if their number has changed, and else now and then. For one
  // thread.
  void follow(std::span<const std::shared_ptr<const Timeline>> snapshots, const HoldersOf& holders_of);
  void deal(std::vector<Held> segments);

  // With those of Tolls::all() added.
  std::shared_ptr<const Prices> prices(std::span<const uint8_t> tolls = {}) const;
  // The prices leave these out.
  std::shared_ptr<const Bursts> bursts() const;
  // Those that hold any segment, in order.
  std::vector<NodeId> nodes() const;
  // The home among some of a segment's holders, which are in the order of their slots. There is at least one.
  static NodeId home(const Address& footer, std::span<const NodeId> holders, const Prices& prices);
  static Holders home_first(const Address& footer, Holders holders, const Prices& prices);

 private:
  size_t dealt_segments_ = 0;
  uint64_t dealt_digest_ = 0;
  Clock::time_point deal_again_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Prices> prices_ = std::make_shared<Prices>();
  std::shared_ptr<const Bursts> bursts_ = std::make_shared<Bursts>();
  std::vector<NodeId> nodes_;
};

}  // namespace corrow
