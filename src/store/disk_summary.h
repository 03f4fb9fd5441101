#pragma once

#include "base/types.h"
#include "store/extent.h"

namespace corrow {

// How far a scrub has come.
struct ScrubPlace {
  ExtentId extent;
  uint32_t object = 0;
  uint32_t offset = 0;
};

// What a disk held a short while ago, so that a start need not read each extent's table. An extent's line
// counts only while its two files have the sizes that the line gives.
struct DiskSummary {
  ScrubPlace scrubbed;
  std::map<ExtentId, ExtentSummary> extents;

  Bytes encode() const;
  // Empty if the bytes are damaged.
  static DiskSummary decode(std::string_view bytes);
};

}  // namespace corrow
