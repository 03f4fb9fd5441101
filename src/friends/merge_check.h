#pragma once

#include "friends/part_reader.h"

// What is read before a new part may join a friend's run. `step` is called as the work goes on, and may
// throw.
namespace corrow::dataset {

// The least number of an event that `part` has, and the run of `timeline` lacks.
std::optional<uint64_t> stray_event(const Part& part, const Timeline& timeline, const Timeline::Run& run,
                                    SegmentCache& cache, const std::function<void()>& step);

// How a part that is to take the place of all `earlier` ones compares with them, by the numbers that the run
// of `timeline` has.
struct Coverage {
  uint64_t new_events = 0;  // Only the part has a row for them.
  uint64_t left_out = 0;    // They have a value, and the part has no row for them.
};
Coverage coverage_of(const Part& part, std::span<const Part> earlier, const Timeline& timeline,
                     const Timeline::Run& run, SegmentCache& cache, const std::function<void()>& step);

// How a new part meets those that a run has.
struct Overlap {
  bool changes_nothing = true;
  uint64_t shared_events = 0;
  std::vector<uint64_t> still_count;  // The writes of the earlier parts that it does not wholly replace.
};
// Throws kInput if it would change a value, unless it replaces.
Overlap overlap_of(uint32_t run, const Part& part, std::span<const Part> earlier, SegmentCache& cache,
                   const std::function<void()>& step);

}  // namespace corrow::dataset
