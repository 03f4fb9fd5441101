#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/table.h"
#include "expr/analysis.h"

// The search's inner loops, compiled for several instruction sets. All give the same results.
namespace corrow::kernels {

// A kernel may write this many values past the last that it returns.
inline constexpr size_t kSlack = 64;

// A piece is too short for the processor to learn that it is read in order.
inline void read_ahead(const void* now) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie past the piece, where no pointer may go.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(now) + 2048));
}

// A bit for each of `count` rows; those beyond are 0. 64 readable bytes follow each of the rows' columns.
struct Rows {
  uint64_t* bits;
  size_t count;
};

// These clear the bits of the rows that fail. The first is not for 64-bit integers.
void keep_in_ranges(Type type, const void* values, std::span<const expr::Range> ranges, Rows rows);
// Those that have some bit of `mask`, or those that have none.
void keep_by_bits(size_t width, const void* values, uint64_t mask, bool some, Rows rows);
// Those whose `x*x + y*y + z*z` in float64 is at most `limit`.
void keep_inside(const std::array<const float*, 3>& position, double limit, Rows rows);

// Writes `first + i` for each row i whose bit is set, and returns how many.
size_t list_rows(Rows rows, uint32_t first, uint32_t* out);

// Puts `places` in the order of their `rows`, which are distinct, and lie from `first` to before `end`.
void order_by_row(std::span<uint32_t> places, std::span<const uint32_t> rows, uint32_t first, uint32_t end);

// For each key, the index of the first of `ascending` that is not below it. Fastest if the keys ascend too.
void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out);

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

// The same, but only counts them.
size_t count_close(Walk& walk, const Positions& anchors, const Positions& events, double limit,
                   size_t most_tried);

}  // namespace corrow::kernels
