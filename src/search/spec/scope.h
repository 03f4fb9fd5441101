#pragma once

#include "search/spec/entry.h"

namespace corrow {

// Reads the keys of `search` that say where members may lie: runs, times, prompt_times, events, gap_margin,
// scope_of, delayed_scope and quality. Throws kInput.
void read_scope(const SpecEntry& search, SearchSpec& spec);

// A start of 0 in `times` is both the open start and a time, and the two differ if an event is earlier.
// Throws kInput if so. `request` is as a client sent it, and may have a sweep.
void refuse_unclear_starts(const Json& request, const Timeline& timeline);

// Runs, as the key `runs` gives them, though none need exist. Throws kInput.
TimeSet read_run_set(const SpecEntry& entry);
// One [start, end], a list of those, or what packed_times() gives. Throws kInput.
TimeSet read_time_set(const SpecEntry& entry);
// Base64 of each start and end, as little-endian int64.
std::string packed_times(const TimeSet& times);

// When the delayed event may lie, by scope_of, delayed_scope and the time in which the whole detector is off.
// It is kAllTime if nothing restricts that.
TimeSet delayed_scope(const SearchSpec& search, const Timeline& timeline);

// The cut on one event that passes just those in `times`.
expr::Expression time_lies_in(const TimeSet& times);

// The same for any integer.
expr::Expression lies_in(const expr::Expression& value, const TimeSet& set);
expr::Edges edges_of(std::span<const int64_t> edges);

// Reads live time's option `per`. Throws kInput.
PerSpec read_per(const SpecEntry& entry);

// Throws kInput for an end that looks like a date in a coarser unit, unless events are as early.
void refuse_coarse_ends(std::span<const Interval> intervals, std::string_view key, const Timeline& timeline);

std::optional<uint32_t> run_number(std::string_view text);
// ISO 8601, or an integer of nanoseconds.
std::optional<Nanos> as_time(const Json& json);

// For each run, an interval that holds its events. Compaction doesn't change it, so a live run's goes on to
// the watermark.
std::vector<Interval> event_spans(const Timeline& timeline);
// The same, widened to hold its recorded time.
std::vector<Interval> run_spans(const Timeline& timeline);
// The end of the first interval, given the run's `last` segment.
Nanos end_of_events(const Timeline& timeline, const Timeline::Segment& last);

// No append can bring an earlier event. It is the watermark, unless time has been taken back; 0 without runs.
Nanos end_of_runs(const Timeline& timeline);

}  // namespace corrow
