#pragma once

#include <span>

#include "load/intake.h"

// When the detector was on during loaded runs.
namespace corrow::dataset {

// Shares the intervals that a load declares among its runs, which are in order of time and don't overlap. The
// intervals may come in any order, and touch or overlap. Time without a break is cut between two runs where
// an interval starts, or else at the later one's first event. Throws kInput if a run gets nothing, or an
// interval's run can't be told.
std::vector<std::vector<Interval>> share_recorded(std::span<const Interval> declared,
                                                  std::span<const UploadedRun> runs);

struct InheritedTime {
  std::vector<Interval> recorded;
  bool fits = false;  // Its ends lie to the events as they did before, but for chance.
};

// What an earlier version `declared`, for the `rows` events of a new one. Each range of events is from the
// first to just after the last. nullopt if the events have moved away from it altogether.
//  - It moves along with the events if those have left it, and their first and last have moved about alike.
//  - An end is stretched to hold the new events, unless old ones were left out beyond it.
//  - It is cut back to the `room` between the run's neighbours.
std::optional<InheritedTime> inherit_recorded(std::vector<Interval> declared, Interval old_events,
                                              Interval events, uint64_t rows, Interval room);

}  // namespace corrow::dataset
