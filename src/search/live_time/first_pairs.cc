#include "search/live_time/first_pairs.h"

#include <algorithm>

#include "search/exact/near.h"
#include "search/exact/pairs.h"

namespace corrow {
namespace {

using expr::Subject;

// The first pair is often near, so the search takes few rows at first.
constexpr uint64_t kFirstRows = 64;
constexpr uint64_t kGrowth = 8;

SearchRequest request_for(const Plan& outer, SearchSpec search) {
  search.vetoes.clear();
  search.sure_vetoes.clear();
  search.runs.reset();
  search.times.reset();
  search.gap_margin = 0;
  search.scope_of.reset();
  if (const auto near = std::exchange(search.every_third, {}))
    search.near[*near].pick = NearSpec::Pick::kFirst;
  // The outer plan checks the events.
  search.tables.clear();
  return {.search = std::move(search),
          .skims = outer.request.skims,
          .needs = Needs{.reach = outer.needs.reach},
          .level = outer.request.level};
}

class Earliest : public Output {
 public:
  explicit Earliest(const std::function<void(const Tuples&)>& take) : take_(take) {}

  bool has_enough() const override { return earliest_.has_value(); }

  // Each batch is in order, but one of a convoy may hold an earlier pair than the last did.
  void add(const Tuples& pairs, Page& /*page*/) const override {
    const Cursor first{pairs[Subject::kPrompt].row(0),
                       pairs.has(Subject::kDelayed) ? pairs[Subject::kDelayed].row(0) : 0};
    if (earliest_ && *earliest_ <= first) return;
    earliest_ = first;
    Tuples pair = pairs.take(all_below(1));
    pair.near = near_columns(pair, pair[Subject::kPrompt].reader().plan());
    take_(pair);
  }

 private:
  const std::function<void(const Tuples&)>& take_;
  mutable std::optional<Cursor> earliest_;
};

// The snapshot's first row at that time or later.
uint64_t row_at(Nanos time, Reader& reader) {
  const Timeline& timeline = *reader.plan().timeline;
  const auto segment = std::ranges::partition_point(
      timeline.segments, [&](const Timeline::Segment& each) { return each.stored.last_time < time; });
  if (segment == timeline.segments.end()) return timeline.rows();
  if (time <= segment->stored.first_time) return segment->first_row;
  return segment->first_row + std::min(reader.rows_before(*segment, time), segment->rows);
}

}  // namespace

FirstPairs::FirstPairs(const Plan& outer, SearchSpec search)
    : plan_(request_for(outer, std::move(search)), outer.timeline, outer.columns.variant_runs()) {}

void FirstPairs::find(const TimeSet& times, Reader& reader,
                      const std::function<void(const Tuples&)>& take) const {
  const Earliest output(take);
  const PageLimits unlimited{SIZE_MAX, Clock::time_point::max()};
  uint64_t rows = kFirstRows;
  for (const auto& [start, end] : times) {
    const uint64_t last = row_at(end, reader);
    for (Cursor from{row_at(start, reader)}; from.prompt < last; rows = std::min(rows * kGrowth, last)) {
      const Timeline::Segment& segment = reader.segment_at(from.prompt);
      const Slice slice{from, std::min({from.prompt + rows, last, segment.first_row + segment.rows})};
      from = find_pairs(slice, unlimited, reader, output).resume.value_or(Cursor{slice.end});
      if (output.has_enough()) return;
    }
  }
}

}  // namespace corrow
