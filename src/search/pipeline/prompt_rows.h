#pragma once

#include "search/pipeline/scan.h"

namespace corrow {

// False if the catalog's record of the segment shows that none of its events is in the search's scope.
bool may_hold_prompts(const Plan& plan, const Timeline::Segment& segment);

// Those of `rows`, which lie in one segment, whose times are in the search's scope. Each range is found only
// when it is asked for, since a page may end after the first of thousands.
class PromptRows {
 public:
  PromptRows(Reader& reader, RowRange rows);

  // They ascend, and none is empty.
  std::optional<RowRange> next();
  // Some of those, with so few rows between them that they are best searched as one. Empty at the end.
  std::vector<RowRange> next_group();

 private:
  // The first row from that time on.
  uint64_t row_at(Nanos time);

  Reader& reader_;
  const RowRange rows_;
  const Timeline::Segment& segment_;
  std::span<const Interval> times_;  // Those not yet passed.
  std::optional<RowRange> ahead_;    // Found, and not yet given.
  const bool are_many_;
};

// Those of some events of one segment, in event order, whose times are in the search's scope.
Events in_scope(Events events);

}  // namespace corrow
