#pragma once

#include <map>

#include "search/live_time/time_samples.h"
#include "search/outputs/output.h"

namespace corrow {

// A member's cut may change with the run or the time, by a table or by a test of those. Where it is plain
// that no event could then pass, that time is not live. Otherwise only the events can tell. This looks for a
// stretch of samples in which none passes, although many would pass the cut as it is at other times.
class SwitchCheck {
 public:
  // Takes the keys of a Tally from `first_key` on. Keeps references to its arguments.
  SwitchCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key);

  // Whether no cut changes so.
  bool is_idle() const { return cuts_.empty(); }
  // Looks at those of `rows`, which lie in one segment, whose times are live for that member.
  void count(RowRange rows, expr::Subject member, const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a stretch.
  void conclude(const Tally& total) const;

 private:
  enum Sum : uint8_t { kAll, kCouldPass, kPassed, kSums };
  struct Cut {
    expr::Program own;
    expr::Program at_any_time;
  };

  uint64_t key(expr::Subject member, Sum sum, size_t sample) const {
    return first_key_ + (sample * 2 + (member == expr::Subject::kDelayed)) * kSums + sum;
  }

  const TimeSamples samples_;
  const uint64_t first_key_;
  std::map<expr::Subject, Cut> cuts_;
};

}  // namespace corrow
