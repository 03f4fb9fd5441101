#pragma once

#include "base/address.h"
#include "index/footer.h"

namespace corrow {

// What a node keeps of a segment so that the usual searches read nothing.
struct Resident {
  enum class Part : uint8_t {
    kSkims,  // What an on-time search with muon vetoes reads of the segment.
    kStart,  // What the usual searches of the segment before it borrow.
    kEnd,    // And those of the segment after it.
  };
  // No edge reaches further into its segment.
  static constexpr Nanos kEdgeReach = 5'000'000'000;

  SegmentInfo segment;
  Part part = Part::kSkims;
};

// A footer whose layers point to those pieces, decoded side by side in memory that it owns. The footer of an
// edge has only the rows near it, and can read nothing more: see Layer::covers.
Footer read_resident(ByteSource& source, const Resident& what);

}  // namespace corrow
