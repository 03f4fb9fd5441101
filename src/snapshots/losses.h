#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// What a version of a run has in objects that an operator wrote off.
struct Losses {
  uint64_t events = 0;
  uint64_t records = 0;  // Of the other events.

  bool any() const { return events > 0 || records > 0; }
};

// Only an event's address says where its record lies, so while anything is written off, this reads the
// segments. Call it outside any transaction. Throws kRetry.
Losses losses_in(Context& context, std::span<const SegmentInfo> segments);

// Calls `visit` with the addresses of the segment's records, some at a time.
void visit_records(ObjectReader& reader, const SegmentInfo& segment,
                   const std::function<void(std::span<const Address>)>& visit);

// How many of the segment's events have their record in each pack.
std::map<ObjectId, uint64_t> records_by_pack(ObjectReader& reader, const SegmentInfo& segment);

}  // namespace corrow::dataset
