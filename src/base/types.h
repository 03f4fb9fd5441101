#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace corrow {

using Bytes = std::string;
using NodeId = uint32_t;

// Detector time: nanoseconds since the Unix epoch, or a difference of two such times.
using Nanos = int64_t;

// [start, end) in detector time.
struct Interval {
  Nanos start = 0;
  Nanos end = 0;
  auto operator<=>(const Interval&) const = default;
};

// Waits and deadlines use the monotonic clock alone, so a jump of the wall clock changes nothing.
using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;
using namespace std::chrono_literals;

// Unpredictable; for ids that must never repeat. Never 0.
uint64_t random_id();

}  // namespace corrow
