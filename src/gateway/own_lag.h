#pragma once

#include <mutex>
#include <optional>

#include "base/transport.h"

namespace corrow {

// How long a message waits before this node takes it up. Cheap searches queue there, where no count of calls
// in hand shows them. Close `transport` before destroying it. Safe to use from many threads.
class OwnLag {
 public:
  OwnLag(NodeId self, Transport& transport) : self_(self), transport_(transport) {}

  // Returns at once. For as long as this is called, the node pings itself now and then.
  Duration measure();

 private:
  const NodeId self_;
  Transport& transport_;
  std::mutex mutex_;
  std::optional<Clock::time_point> pinged_;  // Set while a ping is under way.
  Clock::time_point answered_;
  Duration took_{};
};

}  // namespace corrow
