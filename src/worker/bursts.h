#pragma once

#include <map>

#include "index/timeline.h"
#include "volumes/objects.h"

namespace corrow {

// A segment, with all its holders in the order of their slots.
struct HeldSegment {
  Address footer;
  uint32_t rows = 0;
  Holders holders;
  float event_hz = 0;
};

// Says who searches the segments that hold bursts. Pairs grow with the rate as well as with the rows, so such
// a segment can cost more than all others of its node, and by how much depends on the search. So they are
// dealt apart, to give no node more of them than another.
//
// One that would outweigh a node's share is cut into pieces of equal rows. If the holders are too few, other
// nodes take pieces too. They are dealt in order, so a new one rarely moves another's.
class Bursts {
 public:
  Bursts() = default;
  // Takes them out of `segments`.
  explicit Bursts(std::vector<HeldSegment>& segments);

  // The node of each piece; none for an ordinary segment.
  std::span<const NodeId> nodes_of(const SegmentInfo& segment) const {
    if (segment.event_hz < least_hz_) return {};
    const auto found = nodes_.find(segment.footer);
    return found == nodes_.end() ? std::span<const NodeId>() : found->second;
  }

 private:
  float least_hz_ = 0;
  std::map<Address, std::vector<NodeId>> nodes_;  // By footer.
};

}  // namespace corrow
