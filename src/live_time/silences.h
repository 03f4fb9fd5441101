#pragma once

#include "index/presence.h"
#include "live_time/census.h"
#include "live_time/steps.h"

// From a census to the stretches of time that have no event of some kind.
namespace corrow {

// What a census says of one label in one of its columns. Each gap runs from one event to the next.
struct Heard {
  Presence all;
  std::vector<Interval> between_runs;
  std::vector<Interval> within_runs;                   // Those that the column lists.
  std::vector<std::pair<uint32_t, uint64_t>> longest;  // Of each run's own gaps, by the run's index.
};
using Hearing = std::map<Label, Heard>;

// The indices of the runs that have some of `times` as recorded time, and all of that time.
std::vector<uint32_t> runs_with(const Timeline& timeline, const TimeSet& times);
TimeSet recorded_in(const Timeline& timeline, std::span<const uint32_t> runs);

// A Hearing for each column. `request` is for the live time of the search whose needs they name. Gaps up to
// `ignored` are left out. Throws kInput.
std::vector<Hearing> take_census(const CensusSpec& spec, std::span<const uint32_t> runs, Nanos ignored,
                                 const Json& request, const Timeline& timeline, const Ask& ask);

// The stretches of `judged` in which `heard` has no event for longer than `limit`, in order. `judged` is the
// part of `open` that is in scope.
//
// Each has the events at its ends. They stop and start the clock, so a rate would be too high if they counted
// and the time between them did not.
std::vector<Interval> silences_of(const Heard& heard, const TimeSet& open, const TimeSet& judged,
                                  Nanos limit);

}  // namespace corrow
