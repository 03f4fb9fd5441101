#pragma once

#include <algorithm>
#include <format>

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

  // Those that have more of `times` than its very ends, for a message.
  std::string runs_of(const TimeSet& times) const {
    const Nanos margin = total_time(times) / 100;
    const uint32_t first = run_at(times.front().start + margin), last = run_at(times.back().end - 1 - margin);
    return first == last ? std::format("run {}", first) : std::format("runs {} to {}", first, last);
  }

 private:
  std::vector<Start> starts_;
};

}  // namespace corrow
