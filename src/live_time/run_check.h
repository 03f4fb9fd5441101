#pragma once

#include <map>

#include "live_time/live_cells.h"
#include "search/exact/scan.h"
#include "search/outputs/output.h"

namespace corrow {

// Such as "the runs 4, 7", for a message.
std::string runs_in_words(std::span<const uint32_t> runs);

// An alarm for what nobody declared: a run in which no event passes a member's cut, as where a column is NaN
// throughout, though the other runs say that many should. Every event of such a run is tried. Limits on
// energy and position are left out, since what they select may truly come and go.
class RunCheck {
 public:
  // Takes the keys of a Tally from `first_key` on.
  RunCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key);

  // Looks at those of `rows`, which lie in one segment, whose times are given for that member.
  void count(RowRange rows, expr::Subject member, const TimeSet& times, Reader& reader, Page& page) const;
  // Throws kInput if there is such a run.
  void conclude(const Tally& total) const;

 private:
  // The last two depend on how the rows are split, unless kPassed is 0.
  enum Sum : uint8_t { kSampled, kPassedInSample, kTried, kPassed, kSums };

  uint64_t key(size_t run, expr::Subject member, Sum sum) const {
    return first_key_ + (run * 2 + (member == expr::Subject::kDelayed)) * kSums + sum;
  }

  // The passes in a run's first sample of events, the next as long, and each further one of twice the length.
  // A sum from the first on depends on how the rows are split only if it is large enough to judge by.
  uint64_t stretch_key(size_t run, expr::Subject member, size_t stretch) const;
  // At most that of the run's events which pass.
  double share_in(size_t run, expr::Subject member, const Tally& total) const;

  struct Sample {
    Nanos start = 0;
    Nanos end = kAllTime.start;
    double length = 0;  // That it would have if the run had no gap.
  };

  const Plan& plan_;
  uint64_t first_key_;
  std::map<expr::Subject, expr::Program> cuts_;
  std::map<size_t, Sample> samples_;  // By index of the run.
};

}  // namespace corrow
