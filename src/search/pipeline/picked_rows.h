#pragma once

#include "search/pipeline/events.h"

namespace corrow {

// Finds the rows of one segment that have the numbers of Plan::picks.
class PickedRows {
 public:
  PickedRows(Reader& reader, const Timeline::Segment& segment);

  // Whether they are the only way to find the prompts, or a quicker one than their cut.
  bool serve() const;
  // Appends those from `first` to before `end`, which lie in the block with that number.
  void append(size_t number, uint32_t first, uint32_t end, Indices& out) const;

 private:
  Indices picked_among(Indices rows, std::span<const Numbers> picks) const;

  Reader& reader_;
  const Timeline::Segment& segment_;
  const std::shared_ptr<const SegmentIndex> index_;
  const std::vector<Numbers> picks_;
};

// Whether the catalog's record of the segment shows that none of its events is picked.
bool lacks_picks(const Plan& plan, const Timeline::Segment& segment);

}  // namespace corrow
