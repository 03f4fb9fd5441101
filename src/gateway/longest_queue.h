#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/transport.h"

namespace corrow {

// Tells every gateway which node has the longest queue. With hundreds of gateways, each has too few searches
// to learn that from its own. Close `transport` before destroying it. Safe to use from many threads.
//
// A node whose wait is clearly the longest that it knows of tells its heads, and they tell their branches. So
// each node gets about two messages a second under overload, however many are full, and otherwise none.
class LongestQueue {
 public:
  // A wait is news if it is so much longer than the one that is known, or than none.
  static constexpr Duration kMargin = 250ms;

  struct News {
    NodeId node = 0;
    NodeId head = 0;  // It is connected to that node and to this one.
    Duration wait{};
  };

  LongestQueue(NodeId self, Transport& transport);

  // Those of the Grid, in order.
  void set_nodes(std::span<const NodeId> nodes);
  // Call it several times a second.
  void note_own(Duration wait);
  std::optional<News> news() const;

 private:
  void hear(const Bytes& request);

  const NodeId self_;
  Transport& transport_;
  mutable std::mutex mutex_;
  std::vector<NodeId> heads_;   // This node is that of its own branch,
  std::vector<NodeId> leaves_;  // and these are the rest of it.
  News news_;
  Clock::time_point believed_until_;
};

}  // namespace corrow
