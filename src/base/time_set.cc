#include "base/time_set.h"

#include <algorithm>

#include "base/steps.h"

namespace corrow {

void extend(TimeSet& times, Interval interval) {
  if (interval.start >= interval.end) return;
  if (!times.empty() && interval.start <= times.back().end)
    times.back().end = std::max(times.back().end, interval.end);
  else
    times.emplace_back(interval.start, interval.end);
}

TimeSet united(std::vector<Interval> intervals) {
  take_steps(intervals.size());
  if (!std::ranges::is_sorted(intervals, {}, &Interval::start)) std::ranges::sort(intervals);
  size_t kept = 0;
  for (const Interval interval : intervals) {
    if (interval.start >= interval.end) continue;
    if (kept > 0 && interval.start <= intervals[kept - 1].end)
      intervals[kept - 1].end = std::max(intervals[kept - 1].end, interval.end);
    else
      intervals[kept++] = interval;
  }
  intervals.resize(kept);
  return intervals;
}

TimeSet common_times(std::span<const Interval> left, std::span<const Interval> right) {
  if (left.size() > right.size()) std::swap(left, right);
  TimeSet times;
  for (const Interval& outer : left) {
    auto inner = std::ranges::upper_bound(right, outer.start, {}, &Interval::end);
    for (; inner != right.end() && inner->start < outer.end; ++inner)
      extend(times, {std::max(outer.start, inner->start), std::min(outer.end, inner->end)});
  }
  take_steps(left.size() + times.size());
  return times;
}

TimeSet times_without(std::span<const Interval> times, std::span<const Interval> removed) {
  TimeSet kept;
  kept.reserve(times.size() + removed.size());
  take_steps(times.size() + removed.size());
  auto next = removed.begin();
  for (auto [start, end] : times) {
    if (next != removed.end() && next->end <= start)
      next = std::ranges::upper_bound(next, removed.end(), start, {}, &Interval::end);
    for (; next != removed.end() && next->start < end; ++next) {
      if (start < next->start) kept.emplace_back(start, next->start);
      start = next->end;
      if (start > end) break;
    }
    extend(kept, {start, end});
  }
  return kept;
}

bool holds(std::span<const Interval> times, Nanos time) {
  auto next = std::ranges::upper_bound(times, time, {}, &Interval::end);
  return next != times.end() && next->start <= time;
}

Nanos total_time(std::span<const Interval> times) {
  Nanos total = 0;
  for (const Interval& interval : times) total += interval.end - interval.start;
  return total;
}

}  // namespace corrow
