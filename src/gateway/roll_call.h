#pragma once

#include <set>

#include "base/directory.h"
#include "base/threads.h"
#include "base/transport.h"

namespace corrow {

// Tells every node which nodes do not answer, without each calling all. Three nodes call the roll in the
// background for as long as they are asked for it, and the others ask them. Close `transport` before
// destroying it. Safe to use from many threads.
class RollCall {
 public:
  RollCall(Transport& transport, const Directory& directory);

  // The nodes that missed the last roll call. `serving` are those that are not down, in order. The first to
  // ask after a long pause hears of none. If none of the three answers, they are the silent ones.
  std::set<NodeId> silent(std::span<const NodeId> serving);

 private:
  void call_roll();

  Transport& transport_;
  const Directory& directory_;
  std::mutex mutex_;
  Clock::time_point wanted_until_;
  std::set<NodeId> missing_;
  std::jthread caller_;
};

}  // namespace corrow
