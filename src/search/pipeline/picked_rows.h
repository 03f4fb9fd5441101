#pragma once

#include "search/pipeline/events.h"

namespace corrow {

// Finds the rows of one segment that have the numbers of Plan::picks.
class PickedRows {
 public:
  PickedRows(Reader& reader, const Timeline::Segment& segment);

  // Whether they are the only way to find the prompts, or a quicker one than the sketch.
  bool serve() const;
  // Appends those from `first` to before `end`, which lie in one block.
  void append(const BlockBounds& block, uint32_t first, uint32_t end, Indices& out) const;

 private:
  Indices picked_among(Indices rows, std::span<const Numbers> picks) const;

  Reader& reader_;
  const Timeline::Segment& segment_;
  const std::vector<Numbers> picks_;
};

// Whether the catalog's record of the segment shows that none of its events is picked.
bool lacks_picks(const Plan& plan, const Timeline::Segment& segment);

}  // namespace corrow
