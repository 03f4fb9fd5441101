#include "load/inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "load/close_events.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {
namespace {

constexpr size_t kMostToldApart = 256;  // In a larger crowd the rest count as alike.

// What TimeWitness::Event::alike is for `row`. `stored` has kNoWatermark for the events that are not stored.
double gap_to_alike(const CloseEvents& close, std::span<const Nanos> stored, size_t row) {
  if (row == 0) return 0;
  for (size_t other = row; other-- > 0;) {
    if (row - other <= kMostToldApart && close.are_distinct(row, other)) continue;
    if (stored[other] == kNoWatermark) return 0;
    return static_cast<double>(std::abs(static_cast<long double>(stored[row]) - stored[other]));
  }
  return INFINITY;
}

[[noreturn]] void fail_lost(const Table& events, size_t row) {
  fail(Fault::kConflict,
       "a part of the index of run {} was lost and written off, and its packs do not show which raw record "
       "event {} had; include 'raw'",
       runs_of(events)[row], numbers_of(events)[row]);
}

bool may_hold(std::span<const SegmentInfo> segments, uint64_t event) {
  return std::ranges::any_of(
      segments, [&](const SegmentInfo& each) { return each.min_event <= event && event <= each.max_event; });
}

// Each event that has no `stored` time counts at the time that it would have had, if it was corrected like
// the known one before it, or else after it.
void widen_by_unknown(Interval& range, std::span<const Nanos> given, std::span<const Nanos> stored) {
  size_t known =
      std::ranges::find_if(stored, [](Nanos time) { return time != kNoWatermark; }) - stored.begin();
  for (size_t row = 0; row < given.size(); ++row) {
    if (stored[row] != kNoWatermark) {
      known = row;
      continue;
    }
    const long double correction =
        known < given.size() ? static_cast<long double>(given[known]) - stored[known] : 0;
    const auto time =
        static_cast<Nanos>(std::clamp<long double>(given[row] - correction, INT64_MIN, INT64_MAX - 1));
    range = {std::min(range.start, time), std::max(range.end, time + 1)};
  }
}

}  // namespace

Inheritance::Inheritance(ObjectReader& reader, std::span<const Ancestor> versions)
    : reader_(reader), versions_(versions), slips_(reader) {
  for (const Ancestor& version : versions) witnesses_.emplace_back(reader, version.segments);
}

void Inheritance::fill_addresses(Table& events) {
  constexpr size_t kEventsAtOnce = 1 << 16;
  EventNumbers numbers(events);
  const std::span<Address> addresses = addresses_of(events);
  size_t unknown = events.rows;
  std::vector<Nanos> taken(events.rows, kNoWatermark);  // The stored time of each that has been found.
  std::vector<bool> doubted(events.rows);               // A later version may have had it, without a record.
  for (size_t version = 0; version < versions_.size() && unknown > 0; ++version) {
    std::vector<Nanos> stored(events.rows, kNoWatermark);
    CloseEvents close(events);
    numbers.take_each(reader_, versions_[version].segments, events.rows,
                      [&](uint32_t row, const Table& old, uint32_t at) {
                        addresses[row] = old.columns.back().values<Address>()[at];
                        stored[row] = times_of(old)[at];
                        close.compare(row, old, at);
                        taken[row] = stored[row];
                        if (doubted[row] && addresses[row].volume != 0) fail_lost(events, row);
                      });
    for (size_t row = 0; row < events.rows && !versions_[version].lost.empty(); ++row) {
      if (taken[row] != kNoWatermark || !may_hold(versions_[version].lost, numbers_of(events)[row])) continue;
      if (!versions_[version].has_all_records) fail_lost(events, row);
      doubted[row] = true;
    }
    slips_.add(events, stored, versions_[version].segments, version == 0);
    std::vector<TimeWitness::Event> found;
    for (const auto rows : std::views::iota(size_t{0}, events.rows) | std::views::chunk(kEventsAtOnce)) {
      found.clear();
      for (const size_t row : rows) {
        if (stored[row] == kNoWatermark) continue;
        found.push_back(
            {numbers_of(events)[row], stored[row], times_of(events)[row], gap_to_alike(close, stored, row)});
        counts_.moved_events += stored[row] != times_of(events)[row];
      }
      witnesses_[version].add(found);
      unknown -= found.size();
    }
  }
  counts_.unknown_events += unknown;
  if (unknown > 0) widen_by_unknown(counts_.unknown, times_of(events), taken);
}

Inherited Inheritance::result() const {
  Inherited result = counts_;
  result.trade = slips_.trade();
  result.slip = slips_.slip();
  for (const TimeWitness& witness : witnesses_) {
    if (!result.suspect) result.suspect = witness.suspect();
    if (!result.too_close) result.too_close = witness.too_close();
  }
  return result;
}

}  // namespace corrow::dataset
