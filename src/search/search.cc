#include "search/search.h"

#include <algorithm>

#include "index/skim_lost.h"
#include "search/outputs/narrowing.h"
#include "search/outputs/output.h"
#include "search/outputs/run_tables.h"
#include "search/pipeline/name_check.h"
#include "search/pipeline/scan.h"
#include "search/spec/scope.h"
#include "search/sweep/sweep.h"

namespace corrow {

namespace {

// Runs' numbers are unique, and mostly ascend with time. If all of `numbers` lie together, no other run has
// one.
auto places_to_look_at(const Timeline& timeline, Interval numbers) {
  const auto& runs = timeline.runs;
  const auto is_within = [&](const Timeline::Run& run) {
    return numbers.start <= run.number && run.number < numbers.end;
  };
  const size_t first =
      std::ranges::lower_bound(runs, numbers.start, {}, &Timeline::Run::number) - runs.begin();
  const uint64_t count = static_cast<uint64_t>(numbers.end) - static_cast<uint64_t>(numbers.start);
  const bool lie_together =
      count <= runs.size() - first &&
      std::ranges::all_of(runs | std::views::drop(first) | std::views::take(count), is_within);
  return lie_together ? std::views::iota(first, first + count) : std::views::iota(size_t{0}, runs.size());
}

}  // namespace

struct Search::State {
  std::unique_ptr<const Plan> own_plan;  // A sweep has its own.
  const Plan& plan;
  std::unique_ptr<const Output> output;
  bool may_narrow = false;

  // Whether only segments with prompts have work.
  bool follows_prompts() const {
    using enum SearchOutput;
    return own_plan &&
           std::ranges::contains(std::array{kRows, kCount, kCutFlow, kHistogram}, plan.request.output);
  }

  // Whether the prompt's cut on `run` and `event` rules out a segment that lies wholly in scope. Its rows are
  // then entries that no node need look at.
  bool passes_over(const Timeline::Segment& segment) const {
    if (!lacks_picks(plan, segment) || !follows_prompts() || plan.search().events ||
        !plan.event_checks.empty())
      return false;
    const SegmentInfo& stored = segment.stored;
    const std::span times =
        reaching(plan.scope.times_in(plan.timeline->runs[segment.run]), stored.first_time, stored.last_time);
    return !times.empty() && times.front().start <= stored.first_time && stored.last_time < times.front().end;
  }

  int64_t entries_passed_over() const {
    int64_t entries = 0;
    if (plan.picks.is_everything()) return entries;
    for (const Timeline::Segment& segment : plan.timeline->segments)
      entries += passes_over(segment) ? segment.rows : 0;
    return entries;
  }
};

Search::Search(const Json& request, std::shared_ptr<const Timeline> timeline)
    : Search(request, std::move(timeline), make_output) {}

Search::Search(const Json& request, std::shared_ptr<const Timeline> timeline, const OutputMaker& make) {
  if (request.contains("sweep") && !request["sweep"].is_null()) {
    auto sweep = std::make_unique<const Sweep>(request, timeline, make);
    const Plan& plan = sweep->first_plan();
    state_ = std::make_unique<State>(nullptr, plan, std::move(sweep));
    return;
  }
  auto own = std::make_unique<const Plan>(request, std::move(timeline));
  const Plan& plan = *own;
  state_ = std::make_unique<State>(std::move(own), plan, make(plan, {}), true);
}

Search::Search(SearchRequest request, std::shared_ptr<const Timeline> timeline, const OutputMaker& make) {
  auto own = std::make_unique<const Plan>(std::move(request), std::move(timeline));
  const Plan& plan = *own;
  state_ = std::make_unique<State>(std::move(own), plan, make(plan, {}));
}

Search::Search(Search&&) noexcept = default;
Search::~Search() = default;

const Schema& Search::schema() const { return state_->output->schema(); }

size_t Search::bins() const { return state_->output->bins(); }

std::vector<Slice> Search::slices(Cursor from) const {
  const Plan& plan = state_->plan;
  std::vector<Slice> slices;
  const Timeline& timeline = *plan.timeline;
  const TimeSet& runs = plan.scope.runs;
  const Interval numbers =
      state_->follows_prompts() && !runs.empty() ? Interval{runs.front().start, runs.back().end} : kAllTime;
  const auto last = timeline.segments.end();
  auto next = timeline.segments.begin();
  for (const size_t run : places_to_look_at(timeline, numbers)) {
    if (next == last) break;
    if (const Nanos number = timeline.runs[run].number; number < numbers.start || number >= numbers.end)
      continue;
    if (next->run < run) next = std::ranges::lower_bound(next, last, run, {}, &Timeline::Segment::run);
    for (; next != last && next->run == run; ++next) {
      const Timeline::Segment& segment = *next;
      const uint64_t end = segment.first_row + segment.rows;
      if (from.prompt < end && state_->output->has_work(plan, segment) && !state_->passes_over(segment))
        slices.push_back({std::max(from, {segment.first_row}), end});
    }
  }
  return slices;
}

bool Search::has_long_scope() const { return state_->may_narrow && narrowing_pays(state_->plan); }

Json Search::scope_of(std::span<const Slice> slices) const {
  return corrow::scope_of(state_->plan, *state_->output, slices);
}

void Search::take_scope(Json& request) const {
  for (const char* key : narrowed_keys(state_->plan)) request["search"].erase(key);
}

Search::PutTables Search::take_tables(Json& request, size_t most_rows) const {
  if (!state_->may_narrow) return {};
  RunTables tables(state_->plan, request, most_rows);
  return tables.empty() ? PutTables() : std::move(tables);
}

Page Search::run(const Slice& slice, const PageLimits& limits, SegmentCache& cache,
                 std::shared_ptr<Bookmark> bookmark) const {
  if (slice.from.prompt >= slice.end) return {Table::zeros(schema())};
  check(slice.end <= state_->plan.timeline->rows(), "a slice lies within its snapshot");
  const Timeline& timeline = *state_->plan.timeline;
  const Timeline::Segment& home = timeline.segments[timeline.segment_of(slice.from.prompt)];
  try {
    Reader reader(state_->plan, cache, home, limits, std::move(bookmark));
    Page page = state_->output->run(slice, limits, reader);
    if (page.resume && page.resume->prompt < slice.end) page.bookmark = reader.bookmark(page.resume->prompt);
    return page;
  } catch (const SkimLost&) {
    Reader reader(state_->plan, cache, home, limits);
    reader.uses_skims = false;
    return state_->output->run(slice, limits, reader);
  }
}

void Search::check_sample(SegmentCache& cache) const {
  if (state_->own_plan)
    check_by_rows(state_->plan, cache);
  else
    dynamic_cast<const Sweep&>(*state_->output).check_samples(cache);
}

void end_if(const std::stop_token& abandoned) {
  if (abandoned.stop_requested()) fail(Fault::kRetry, "the search was abandoned");
}

void Search::check_so_far(const Tally& total) const { state_->output->check_so_far(total); }

Json Search::report(const Tally& total) const {
  const Plan& plan = state_->plan;
  const auto& picks = plan.search().events;
  Json report = {
      {"count", total.at(kCountKey)},
      {"entries", picks ? std::ssize(*picks) : total.at(kEntriesKey) + state_->entries_passed_over()},
      {"watermark", plan.timeline->watermark},
      {"runs_end", end_of_runs(*plan.timeline)},
      {"final_until", shifted(plan.timeline->watermark, -plan.needs.reach.high)},
      {"looks_back", -plan.needs.reach.low},
      {"warnings", plan.search().warnings}};
  state_->output->report(total, report);
  return report;
}

}  // namespace corrow
