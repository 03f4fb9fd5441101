#include "load/inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "load/saved_time.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"

namespace corrow::dataset {
namespace {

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

// Those of the rows that no later version has `found`, by either of two times.
std::vector<Ties::Claim> claims_of(std::span<const Nanos> found, std::span<const Nanos> first,
                                   std::span<const Nanos> second) {
  std::vector<Ties::Claim> claims;
  claims.reserve(std::ranges::count(found, kNoWatermark));
  for (uint32_t row = 0; row < found.size(); ++row) {
    if (found[row] != kNoWatermark) continue;
    claims.push_back({first[row], row});
    if (second[row] != first[row]) claims.push_back({second[row], row});
  }
  return claims;
}

// `stored` has kNoWatermark for the events that no version has.
void tally(Inherited& found, const Table& events, std::span<const Nanos> claimed,
           std::span<const Nanos> stored) {
  for (size_t row = 0; row < events.rows; ++row) {
    const Nanos time = claimed[row];
    if (stored[row] != kNoWatermark) {
      found.moved_events += stored[row] != times_of(events)[row];
      if (stored[row] != time && !found.mismatch)
        found.mismatch = {numbers_of(events)[row], stored[row], time};
      continue;
    }
    ++found.unknown_events;
    const Nanos place = std::min(time, INT64_MAX - 1);
    found.unknown = {std::min(found.unknown.start, place), std::max(found.unknown.end, place + 1)};
  }
}

}  // namespace

Inheritance::Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, bool trusts_numbers)
    : reader_(reader), versions_(versions) {
  if (trusts_numbers) return;
  for (const Ancestor& version : versions) ties_.emplace_back(reader, version.segments);
}

void Inheritance::fill_addresses(Table& events, const Table& saved) {
  using enum Inherited::From;
  const std::span<Address> addresses = addresses_of(events);
  const std::span<const Nanos> times = times_of(events);
  const std::span<const Nanos> stated = saved.columns.empty() ? times : saved.columns[0].values<Nanos>();
  if (!saved.columns.empty()) stated_.from = saved.find(kSavedTime) != nullptr ? kColumn : kBeforeSet;
  if (stated_.from == kBeforeSet && !after_set_) after_set_ = {.from = kAfterSet};

  EventNumbers numbers(events);
  std::vector<Nanos> stored(events.rows, kNoWatermark);  // The time of each that has been found.
  std::vector<bool> doubted(events.rows);                // A later version may have had it, without a record.
  for (size_t index = 0; index < versions_.size() && std::ranges::contains(stored, kNoWatermark); ++index) {
    const Ancestor& version = versions_[index];
    Ties* const ties = ties_.empty() || result().mismatch ? nullptr : &ties_[index];
    const std::vector<Nanos> earlier = ties != nullptr ? stored : std::vector<Nanos>();
    if (ties != nullptr) ties->begin(events);
    numbers.take_each(reader_, version.segments, events.rows, [&](const Table& old, const SameEvents& same) {
      for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows)) {
        addresses[row] = old.columns.back().values<Address>()[at];
        stored[row] = times_of(old)[at];
        if (doubted[row] && addresses[row].volume != 0) fail_lost(events, row);
      }
      if (ties != nullptr) ties->compare(old, same);
    });
    for (size_t row = 0; row < events.rows && !version.lost.empty(); ++row) {
      if (stored[row] != kNoWatermark || !may_hold(version.lost, numbers_of(events)[row])) continue;
      if (!version.has_all_records) fail_lost(events, row);
      doubted[row] = true;
    }
    if (ties == nullptr) continue;
    const bool fits_after_set =
        after_set_ && !after_set_->mismatch && std::ranges::equal(stored, times, [](Nanos found, Nanos time) {
          return found == kNoWatermark || found == time;
        });
    // The stated times claim even if they don't fit: a step may have shifted slipped events onto saved times.
    ties->end(claims_of(earlier, stated, fits_after_set ? times : stated));
  }
  tally(stated_, events, stated, stored);
  if (after_set_) tally(*after_set_, events, times, stored);
}

Inherited Inheritance::result() const {
  // If neither fits, the one that misses by less is the one to report.
  const auto miss = [](const Inherited& found) {
    return found.mismatch
               ? std::abs(static_cast<long double>(found.mismatch->claimed) - found.mismatch->stored)
               : 0;
  };
  Inherited result = after_set_ && miss(*after_set_) < miss(stated_) ? *after_set_ : stated_;
  for (const Ties& ties : ties_) {
    if (!result.tie) result.tie = ties.unsettled();
  }
  return result;
}

}  // namespace corrow::dataset
