#pragma once

#include "base/time_set.h"
#include "search/live_time/witnesses.h"

namespace corrow {

// Finds the first pairs of a search in a stretch of time, whatever its scope and vetoes. It runs within a
// page of another plan, and gives the same on any node.
class FirstPairs {
 public:
  // `search` reads no more than `outer`'s does. Given one of its tags, which has no `around`, each witness
  // comes with the first event of that tag.
  FirstPairs(const Plan& outer, SearchSpec search, const std::optional<LookSpec>& tag);

  const Plan& plan() const { return plan_; }
  // The first pair of each of the first `most` prompts in `times` that have one. `reader` is of plan().
  std::vector<Witnesses::Record> find(const TimeSet& times, size_t most, const Witnesses& witnesses,
                                      Reader& reader) const;

 private:
  const Plan plan_;
  const NearPlan* tag_;
};

}  // namespace corrow
