#pragma once

#include "index/presence.h"
#include "live_time/census.h"
#include "live_time/parts.h"
#include "live_time/steps.h"

// From a census to the stretches of time that have no event of some kind.
namespace corrow {

// Among many events, chance gives so long a gap once in 2e17. Among two, once in 600.
constexpr double kMeanGaps = 40;

// What a census says of one label in one of its columns. Each gap runs from one event to the next.
struct Heard {
  double slowest_mean_gap = 0;  // Of any stretch of a run that has enough events to tell.
  Presence all;
  std::vector<Interval> between_runs;
  std::vector<Interval> within_runs;                   // Those that the column lists.
  std::vector<std::pair<uint32_t, uint64_t>> longest;  // Of each run's own gaps, by the run's index.
  Nanos limit = kMaxOffset;                            // A longer gap is a silence. The caller sets it.
};
using Hearing = std::map<Label, Heard>;

// Of events that came in the times `on`, with outages and bursts left out. It needs one event at least.
double mean_gap(const Presence& presence, const TimeSet& on);

// Each part's limit on gaps. `longest_gap` is the quietest part's, and a busier one's is shorter in
// proportion, down to kMeanGaps of its own. `parts` has all events of the `recorded` time, by part.
std::vector<Nanos> gap_limits(const Detector& detector, Hearing& parts, const TimeSet& recorded);

// The indices of the runs that have some of `times` as recorded time, and all of that time.
std::vector<uint32_t> runs_with(const Timeline& timeline, const TimeSet& times);
TimeSet recorded_in(const Timeline& timeline, std::span<const uint32_t> runs);

// A Hearing for each column. `request` is for the live time of the search whose needs they name. Gaps up to
// `ignored` are left out, and so are listed ones within the limits that are `known`. Throws kInput.
std::vector<Hearing> take_census(const CensusSpec& spec, std::span<const uint32_t> runs, Nanos ignored,
                                 const Json& request, const Timeline& timeline, const Ask& ask,
                                 std::span<Hearing> known = {});
// Finds where the gaps over each limit lie, by a second census of the runs that have any. The `hearings` are
// those of `spec`, and ignored no such gap.
void list_long_gaps(CensusSpec spec, std::span<Hearing> hearings, const Json& request,
                    const Timeline& timeline, const Ask& ask);

// The stretches of `judged` in which `heard` has no event for longer than its limit, in order. `judged` is
// the part of `open` that is in scope.
//
// Each has the events at its ends. They stop and start the clock, so a rate would be too high if they counted
// and the time between them did not.
std::vector<Interval> silences_of(const Heard& heard, const TimeSet& open, const TimeSet& judged);

}  // namespace corrow
