#pragma once

#include <memory>

#include "base/address.h"
#include "base/counters.h"

namespace corrow {

// Verified pieces of segments that are worth keeping in memory, up to `capacity` bytes. One for each
// node. Safe to use from many threads.
class SegmentCache {
 public:
  SegmentCache(ByteSource& source, size_t capacity, Counters& counters);
  ~SegmentCache();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace corrow
