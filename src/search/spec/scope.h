#pragma once

#include "search/spec/entry.h"

namespace corrow {

// Reads the keys of `search` that restrict the prompt: runs, times, prompt_times, events, gap_margin and
// scope_of. Throws kInput.
void read_scope(const SpecEntry& search, SearchSpec& spec);

// When the delayed event may lie, if the scope is of both members.
TimeSet delayed_scope(const SearchSpec& search, const Timeline& timeline);

// The cut on one event that passes just those in `times`.
expr::Expression time_lies_in(const TimeSet& times);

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
// The end of that interval, given the run's `last` segment.
Nanos end_of_events(const Timeline& timeline, const Timeline::Segment& last);

// No append can bring an earlier event. It is the watermark, unless time has been taken back; 0 without runs.
Nanos end_of_runs(const Timeline& timeline);

}  // namespace corrow
