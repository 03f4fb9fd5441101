#pragma once

#include <span>

#include "load/intake.h"

// When the detector was on during loaded runs.
namespace corrow::dataset {

// Shares the intervals that a load declares among its runs, which are in order of time and don't overlap. An
// interval that holds events of several runs is cut at each one's first event. Throws kInput if a run gets
// nothing, or an interval's run can't be told.
std::vector<std::vector<Interval>> share_recorded(std::span<const Interval> declared,
                                                  std::span<const UploadedRun> runs);

// What an earlier version `declared`, moved along with its events if those have left it, and their first and
// last have moved about alike, and further than chance moves the ends of so many `rows`. Each range of events
// is from the first to just after the last.
std::vector<Interval> follow_shift(std::vector<Interval> declared, Interval old_events, Interval new_events,
                                   uint64_t rows);

// What an earlier version declared, stretched at its ends to hold the new version's `events`, and cut back to
// the `room` between its neighbours. nullopt if the events have moved away from it altogether.
std::optional<std::vector<Interval>> inherit_recorded(std::vector<Interval> declared, Interval events,
                                                      Interval room);

}  // namespace corrow::dataset
