#include "search/prompt_rows.h"

#include <algorithm>

#include "index/segment_rows.h"

namespace corrow {
namespace {

std::span<const Interval> times_within(const Plan& plan, const Timeline::Segment& segment) {
  std::span<const Interval> times = plan.scope.times_in(plan.timeline->runs[segment.run]);
  auto first = std::ranges::upper_bound(times, segment.stored.first_time, {}, &Interval::end);
  return {first,
          std::ranges::upper_bound(first, times.end(), segment.stored.last_time, {}, &Interval::start)};
}

}  // namespace

bool may_hold_prompts(const Plan& plan, const Timeline::Segment& segment) {
  if (times_within(plan, segment).empty()) return false;
  const auto& picks = plan.search().events;
  uint32_t run = plan.timeline->runs[segment.run].number;
  return !picks || !picks_within(*picks, run, segment.stored.min_event, segment.stored.max_event).empty();
}

std::vector<RowRange> prompt_rows(Reader& reader, RowRange rows) {
  const Timeline::Segment& segment = reader.segment_at(rows.first);
  check(rows.end <= segment.first_row + segment.rows, "a slice's prompts lie in one segment");
  auto row_at = [&](Nanos time) {
    return std::clamp(segment.first_row + rows_before(reader.cache(), segment.stored, time), rows.first,
                      rows.end);
  };
  std::vector<RowRange> ranges;
  for (const Interval& times : times_within(reader.plan(), segment))
    if (RowRange range{row_at(times.start), row_at(times.end)}; range.first < range.end)
      ranges.push_back(range);
  return ranges;
}

}  // namespace corrow
