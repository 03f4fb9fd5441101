#include "search/search.h"

#include <algorithm>

#include "search/narrowing.h"
#include "search/output.h"
#include "search/reach.h"

namespace corrow {
namespace {

std::unique_ptr<Output> make_output(const Plan& plan) {
  switch (plan.request.output) {
    case SearchOutput::kRows:
      return rows_output(plan);
    case SearchOutput::kCount:
      return std::make_unique<Output>();
    case SearchOutput::kCutFlow:
      return cut_flow_output(plan);
    case SearchOutput::kExplain:
      return explain_output(plan);
    case SearchOutput::kHistogram:
      return histogram_output(plan);
    case SearchOutput::kLiveTime:
      return live_time_output(plan);
  }
  std::unreachable();
}

}  // namespace

struct Search::State {
  Plan plan;
  std::unique_ptr<Output> output = make_output(plan);
};

Search::Search(const Json& request, std::shared_ptr<const Timeline> timeline)
    : state_(new State{{request, std::move(timeline)}}) {}

Search::~Search() = default;

const Schema& Search::schema() const { return state_->output->schema(); }

size_t Search::bins() const {
  // A bin's count, and the digits that its two exact sums usually take.
  constexpr size_t kCountsWithWeight = 16;
  const SearchRequest& request = state_->plan.request;
  size_t bins = request.weight ? kCountsWithWeight : 1;
  for (const AxisSpec& axis : request.axes) bins *= axis.edges.bins() + 2;
  return bins;
}

std::vector<Slice> Search::slices(Cursor from) const {
  const Plan& plan = state_->plan;
  std::vector<Slice> slices;
  for (const Timeline::Segment& segment : plan.timeline->segments) {
    uint64_t end = segment.first_row + segment.rows;
    if (from.prompt < end && state_->output->has_work(plan, segment))
      slices.push_back({std::max(from, {segment.first_row}), end});
  }
  return slices;
}

bool Search::has_long_scope() const { return narrowing_pays(state_->plan); }

Json Search::scope_of(std::span<const Slice> slices) const {
  return corrow::scope_of(state_->plan, *state_->output, slices);
}

Page Search::run(const Slice& slice, const PageLimits& limits, SegmentCache& cache) const {
  if (slice.from.prompt >= slice.end) return {Table::zeros(schema())};
  check(slice.end <= state_->plan.timeline->rows(), "a slice lies within its snapshot");
  PagePieces pieces(cache);
  const Timeline& timeline = *state_->plan.timeline;
  Reader reader(state_->plan, timeline.segments[timeline.segment_of(slice.from.prompt)], pieces, limits);
  return state_->output->run(slice, limits, reader);
}

Json Search::report(const Tally& total) const {
  const Plan& plan = state_->plan;
  const auto& picks = plan.search().events;
  Json report = {{"count", total.at(kCountKey)},
                 {"entries", picks ? std::ssize(*picks) : total.at(kEntriesKey)},
                 {"watermark", plan.timeline->watermark},
                 {"final_until", shifted(plan.timeline->watermark, -plan.reach.high)},
                 {"warnings", plan.search().warnings}};
  state_->output->report(total, report);
  return report;
}

}  // namespace corrow
