#pragma once

#include "base/time_set.h"
#include "search/exact/events.h"

namespace corrow {

// Finds the first pair of a search in a stretch of time, whatever its scope and vetoes. It runs within a page
// of another plan, and gives the same on any node.
class FirstPairs {
 public:
  // `search` reads no more than `outer`'s does.
  FirstPairs(const Plan& outer, SearchSpec search);

  const Plan& plan() const { return plan_; }
  // `reader` is of plan(). Calls `take` with each new candidate for the first pair whose prompt lies in
  // `times`, so its last call has that pair. The pair has its near columns.
  void find(const TimeSet& times, Reader& reader, const std::function<void(const Tuples&)>& take) const;

 private:
  const Plan plan_;
};

}  // namespace corrow
