#pragma once

#include "base/time_set.h"
#include "search/live_time/witnesses.h"

namespace corrow {

// Finds the first pairs of a search in a stretch of time, whatever its scope and vetoes. It runs within a
// page of another plan, and gives the same on any node.
class FirstPairs {
 public:
  // Each witness then comes with the first event that `look` sees, as kEvent.
  struct Tag {
    LookSpec look;                      // That its pair needs. It has no `around`.
    std::optional<size_t> inner_class;  // That this event must be in. The first that it sees comes as kOther.
  };

  // `search` reads no more than `outer`'s does.
  FirstPairs(const Plan& outer, SearchSpec search, const std::optional<Tag>& tag);

  const Plan& plan() const { return plan_; }
  // The first pair of each of the first `most` prompts in `times` that have one. `reader` is of plan().
  std::vector<Witnesses::Record> find(const TimeSet& times, size_t most, const Witnesses& witnesses,
                                      Reader& reader) const;

 private:
  const Plan plan_;
  std::vector<const Look*> looks_;  // Of the tag, and of its inner class.
};

}  // namespace corrow
