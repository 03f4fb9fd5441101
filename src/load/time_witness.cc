#include "load/time_witness.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// A single gap may change at will, as where a clock's jump is mended. Two within this many may not.
constexpr uint64_t kCloseBreaks = 16;
// Two events may change order by this many nanoseconds, or this many times the mean change of other gaps.
constexpr double kHarmlessCrossing = 10'000;
constexpr double kCrossingInChanges = 1000;

constexpr uint32_t kRowsAtOnce = 1 << 16;

double gap(Nanos from, Nanos to) {
  return static_cast<double>(static_cast<long double>(to) - static_cast<long double>(from));
}

bool has_moved(const TimeWitness::Event& event) { return event.given != event.stored; }

}  // namespace

TimeWitness::TimeWitness(ObjectReader& reader, std::span<const SegmentInfo> version)
    : reader_(reader), version_(version) {
  const double rows =
      std::ranges::fold_left(version | std::views::transform(&SegmentInfo::rows), 0.0, std::plus());
  if (rows > 1) mean_gap_ = gap(version.front().first_time, version.back().last_time) / (rows - 1);
}

void TimeWitness::add(std::span<const Event> events) {
  for (const Event& event : events) {
    if (last_ && last_->given <= event.given) compare_gaps(*last_, event);
    if (!moved_ && has_moved(event)) moved_ = event;
    last_ = event;
  }
  all_onto_stored_ = all_onto_stored_ && moved_onto_stored_times(events);
}

void TimeWitness::compare_gaps(const Event& earlier, const Event& later) {
  ++gaps_;
  const double before = gap(earlier.stored, later.stored);
  if (const double alike = std::max(std::abs(before), later.alike); !closest_ || alike < closest_->alike)
    closest_.emplace(later).alike = alike;
  if (before == 0) return;  // The stored times can't tell them apart.
  const double after = gap(earlier.given, later.given);
  const double change = std::abs(after - before);
  total_change_ += change;
  const Event& blamed = has_moved(later) ? later : earlier;
  if (before < 0 && change > crossed_by_) {
    crossed_by_ = change;
    crossed_ = blamed;
  }
  if (2 * change <= std::max({mean_gap_, before, after})) {
    largest_change_ = std::max(largest_change_, change);
    return;
  }
  if (last_break_ && gaps_ - *last_break_ <= kCloseBreaks && !broken_twice_) broken_twice_ = blamed;
  last_break_ = gaps_;
}

// After a true correction the first event settles this, so little is read.
bool TimeWitness::moved_onto_stored_times(std::span<const Event> events) const {
  std::vector<Nanos> stored;
  for (const Event& event : events | std::views::filter(has_moved)) {
    if (stored.empty() || event.given > stored.back()) {
      const auto segment = std::ranges::lower_bound(version_, event.given, {}, &SegmentInfo::last_time);
      if (segment == version_.end() || segment->first_time > event.given) return false;
      const uint32_t first = rows_before(reader_, *segment, event.given);
      const Table rows =
          read_rows_in_bulk(reader_, *segment, first, std::min(kRowsAtOnce, segment->rows - first));
      stored.assign_range(times_of(rows));
    }
    if (!std::ranges::binary_search(stored, event.given)) return false;
  }
  return true;
}

std::optional<TimeWitness::Event> TimeWitness::too_close() const {
  return closest_ && closest_->alike <= largest_change_ ? closest_ : std::nullopt;
}

std::optional<TimeWitness::Event> TimeWitness::suspect() const {
  if (moved_ && all_onto_stored_) return moved_;
  if (broken_twice_ || !crossed_) return broken_twice_;
  // Two events that trade places also change the gaps on either side, together by as much as their own.
  const double usual_change = (total_change_ - 2 * crossed_by_) / static_cast<double>(gaps_);
  const double allowed =
      std::min(mean_gap_ / 2, std::max(kHarmlessCrossing, kCrossingInChanges * usual_change));
  return crossed_by_ > allowed ? crossed_ : std::nullopt;
}

}  // namespace corrow::dataset
