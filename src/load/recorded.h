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
  bool fits = false;  // The events lie in it just as they did.
};

// What the replaced version `declared`, for the uploaded `run`. It stays as it is, or moves with the events
// if all have moved by one amount. The version's `span` holds its events and its recorded time. Throws kInput
// if an event then lies beyond that span.
InheritedTime inherit_recorded(std::vector<Interval> declared, Interval span, const UploadedRun& run);

}  // namespace corrow::dataset
