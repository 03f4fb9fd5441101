#pragma once

#include <array>
#include <cstdint>
#include <span>

// The inner loops of the window join, compiled for several instruction sets. All give the same results.
namespace corrow::kernels {

// A kernel may write this many values past the last that it returns.
inline constexpr size_t kSlack = 64;

// For each key, the index of the first of `ascending` that is not below it. Fastest if the keys nearly
// ascend.
void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out);

// One end of some anchors' spans: the first of `ascending` that is not below a key, shifted() by the offset.
struct Ends {
  std::span<const int64_t> ascending;
  std::span<const int64_t> keys;
  int64_t offset = 0;
};

// Writes each anchor whose span is not empty, with its ends, and returns their number.
size_t find_spans(const Ends& from, const Ends& to, uint32_t* anchors, uint32_t* first, uint32_t* end);

// shifted() of each.
void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out);

// The least and the greatest. There is at least one.
std::pair<int64_t, int64_t> extremes(std::span<const int64_t> values);

// The x, y and z of some events.
using Positions = std::array<const double*, 3>;

// What is compared of anchors or of events, by column. A null column is not compared. Sixteen readable values
// follow each column of events.
struct Points {
  Positions at{};
  Positions along{};  // Of events that are lines, through `at`.
  const int64_t* keys = nullptr;
  std::array<const int64_t*, 2> rows{};  // An event has just the first, and matches no anchor that has it.
  std::array<const float*, 3> narrow{};  // In place of `at`, unless they are lines.

  double coordinate(size_t axis, size_t index) const {
    return narrow[0] ? narrow[axis][index] : at[axis][index];
  }
};

// A walk over the events from first[a] to before end[a], for each anchor a in turn. It moves `first` on.
// An event matches if its `distance` or `line_distance`, to the last bit, is at most `radius`.
struct Walk {
  Points anchors;
  Points events;
  double radius = 0;
  double squared = 0;  // A sphere goes by this limit on the sum of squares, whose root is `radius`.
  std::span<uint32_t> first;
  std::span<const uint32_t> end;
  size_t anchor = 0;
  bool nan_is_close = false;  // Of a sphere.

  bool done() const { return anchor >= first.size(); }
};

// These walk on for about a millisecond at most, and leave an anchor soon after `enough` of its matches.
// Writes the matches, until there are about `most`, and returns their number.
size_t find_matches(Walk& walk, size_t enough, size_t most, uint32_t* anchors, uint32_t* events);
// Adds to each anchor's count.
void count_matches(Walk& walk, size_t enough, int64_t* counts);

}  // namespace corrow::kernels
