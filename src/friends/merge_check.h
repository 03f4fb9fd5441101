#pragma once

#include "friends/part_reader.h"

// What is read before a new part may join a friend's run. `step` is called as the work goes on, and may
// throw.
namespace corrow::dataset {

// The least number of an event that `part` has, and the run of `timeline` lacks.
std::optional<uint64_t> stray_event(const Part& part, const Timeline& timeline, const Timeline::Run& run,
                                    SegmentCache& cache, const std::function<void()>& step);

// An event of that run that has a value in `earlier`, for which `later` have neither a value nor a null.
std::optional<uint64_t> left_out(std::span<const Part> earlier, std::span<const Part> later,
                                 const Timeline& timeline, const Timeline::Run& run, SegmentCache& cache,
                                 const std::function<void()>& step);

// How many of the part's events have a row in `others` too.
uint64_t shared_events(const Part& part, std::span<const Part> others, SegmentCache& cache,
                       const std::function<void()>& step);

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
