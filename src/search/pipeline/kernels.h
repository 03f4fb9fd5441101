#pragma once

#include <array>
#include <cstdint>
#include <span>

// The search's inner loops, compiled for several instruction sets. All give the same results.
namespace corrow::kernels {

// A kernel may write this many values past the last that it returns.
inline constexpr size_t kSlack = 64;

// For each key, the index of the first of `ascending` that is not below it. Fastest if the keys ascend too.
void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out);

// shifted() of each.
void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out);

// The x, y and z of some events. Eight readable values follow each.
using Positions = std::array<const double*, 3>;

// A walk over the events from first[a] to before end[a], for each anchor a in turn.
struct Walk {
  std::span<const uint32_t> first;
  std::span<const uint32_t> end;
  uint32_t anchor = 0;
  uint32_t event = 0;
};

// Walks on, and writes each anchor and event whose `dx*dx + dy*dy + dz*dz` is at most `limit`. Stops soon
// after `most` are found or `most_tried` are tried, and returns how many it found.
size_t find_close(Walk& walk, const Positions& anchors, const Positions& events, double limit, size_t most,
                  size_t most_tried, uint32_t* anchors_out, uint32_t* events_out);

}  // namespace corrow::kernels
