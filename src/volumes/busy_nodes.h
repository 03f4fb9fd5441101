#pragma once

#include <mutex>
#include <unordered_map>

#include "membership/peers.h"

namespace corrow::cluster {

// The reply is empty unless the node's disks are merely busy: some have work, and none is slow at it. Then it
// is busy_reply().
inline constexpr std::string_view kIsBusyMethod = "storage.is_busy";

// The checksum of a read's request.
using ReadName = uint32_t;
// `queued` are the calls that the node has in hand, and at a disk that is busy.
Bytes busy_reply(std::span<const ReadName> queued);

// What other nodes have lately said of their disks. All waiting calls share one question to each node. Safe
// to use from many threads.
class BusyNodes {
 public:
  enum class Word {
    kAwaited,  // Until the node answers, or has been slow to.
    kNotBusy,
    kBusyWithOthers,
    kBusyWithIt,
  };

  explicit BusyNodes(Peers& peers) : peers_(peers) {}

  // Asks the node if what it last said is old.
  Word word_on(NodeId node, ReadName read);

 private:
  struct Heard {
    Bytes reply;
    Clock::time_point at;
    std::optional<Clock::time_point> asked;
  };

  Peers& peers_;
  std::mutex mutex_;
  std::unordered_map<NodeId, Heard> heard_;
};

}  // namespace corrow::cluster
