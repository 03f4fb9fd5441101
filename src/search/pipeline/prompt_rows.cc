#include "search/pipeline/prompt_rows.h"

#include <algorithm>

#include "index/segment_rows.h"

namespace corrow {
namespace {

std::span<const Interval> times_within(const Plan& plan, const Timeline::Segment& segment) {
  return reaching(plan.scope.times_in(plan.timeline->runs[segment.run]), segment.stored.first_time,
                  segment.stored.last_time);
}

}  // namespace

bool may_hold_prompts(const Plan& plan, const Timeline::Segment& segment) {
  if (times_within(plan, segment).empty()) return false;
  return !plan.search().events || !lacks_picks(plan, segment);
}

PromptRows::PromptRows(Reader& reader, RowRange rows)
    : reader_(reader),
      rows_(rows),
      segment_(reader.segment_at(rows.first)),
      times_(times_within(reader.plan(), segment_)),
      are_many_(times_.size() > parts_for(segment_.rows, kBlockRows)) {
  check(rows.end <= segment_.first_row + segment_.rows, "a slice's prompts lie in one segment");
  if (rows.first == segment_.first_row) return;
  auto passed = [&](const Interval& times) { return row_at(times.end) <= rows.first; };
  times_ = {std::ranges::partition_point(times_, passed), times_.end()};
}

std::optional<RowRange> PromptRows::next() {
  if (ahead_) return std::exchange(ahead_, std::nullopt);
  while (!times_.empty()) {
    const Interval times = times_.front();
    times_ = times_.subspan(1);
    const uint64_t first = std::max(row_at(times.start), rows_.first);
    if (first >= rows_.end) break;
    if (const uint64_t end = std::min(row_at(times.end), rows_.end); first < end) return {{first, end}};
  }
  return std::nullopt;
}

std::vector<RowRange> PromptRows::next_group() {
  constexpr size_t kMostRanges = 4096;
  std::vector<RowRange> group;
  while (group.size() < kMostRanges && (ahead_ = next()) &&
         (group.empty() || ahead_->first - group.back().end < kBlockRows))
    group.push_back(*std::exchange(ahead_, std::nullopt));
  return group;
}

// Many times are quicker to read than to remember.
uint64_t PromptRows::row_at(Nanos time) {
  const SegmentInfo& stored = segment_.stored;
  if (const auto rows = rows_before_by_ends(stored, time)) return segment_.first_row + *rows;
  auto count = [&] { return reader_.rows_before(segment_, time); };
  return segment_.first_row + (are_many_ ? count() : reader_.cache().rows_before(stored, time, count));
}

Events in_scope(Events events) {
  if (events.size() == 0) return events;
  const Reader& reader = events.reader();
  const std::span times = times_within(reader.plan(), reader.segment_at(events.row(0)));
  return times.size() == 1 ? events : within(events, times);
}

}  // namespace corrow
