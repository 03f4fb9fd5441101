#pragma once

#include <span>
#include <vector>

#include "search/search.h"

namespace corrow {

// A slice of one search, and the two nodes that could do it without reading.
struct Hand {
  Slice slice;
  double weight = 0;  // In ordinary rows.
  NodeId node = 0;
  NodeId spare = 0;  // May be the same.
};

// A search waits for its busiest node. So nodes with more than their share pass slices to the spares, as far
// as that helps. The rest stay at home, and the same search is dealt in the same way.
// `speeds` are by node, in any one unit.
void even_out(std::span<Hand> hands, std::span<const double> speeds);

// Pairs grow with the rate as well as with the rows, so a burst can cost more than all else that its node
// has.
class Bursts {
 public:
  explicit Bursts(const Timeline& timeline);

  // Of each of the segment's rows.
  double weight(const SegmentInfo& segment) const;
  // Whether it is worth cutting up among all its holders.
  bool is_heavy(const SegmentInfo& segment) const;

 private:
  float usual_hz_ = 0;
};

}  // namespace corrow
