#pragma once

#include <algorithm>

#include "base/time_set.h"
#include "index/timeline.h"

namespace corrow {

// Says in which run an imagined event lies.
class RunStarts {
 public:
  using Start = std::pair<Nanos, uint32_t>;  // With the run's number.

  RunStarts() = default;
  explicit RunStarts(const Timeline& timeline) {
    for (const Timeline::Run& run : timeline.runs)
      if (!run.recorded.empty()) starts_.emplace_back(run.recorded.front().start, run.number);
  }

  std::span<const Start> all() const { return starts_; }
  // The last to have started.
  uint32_t run_at(Nanos time) const {
    const auto next = std::ranges::upper_bound(starts_, time, {}, &Start::first);
    return next == starts_.begin() ? 0 : std::prev(next)->second;
  }

 private:
  std::vector<Start> starts_;
};

}  // namespace corrow
