#include "live_time/live_cells.h"

#include <algorithm>
#include <cmath>

#include "live_time/probe_volume.h"
#include "search/spec/scope.h"

namespace corrow {
namespace {

using expr::Wide;

constexpr uint64_t kFewestProbes = 64;  // For a cell, however short.

Wide steps_before(Nanos time, Nanos step) { return time / step - (time % step < 0); }

}  // namespace

LiveCells::LiveCells(const Plan& plan, const TimeSet& allowed)
    : plan_(plan), indices_(plan.timeline->runs.size()) {
  const ProbeSpec& probes = plan.request.probes;
  for (size_t index = 0; index < indices_; ++index) {
    const Timeline::Run& run = plan.timeline->runs[index];
    TimeSet times = common_times(common_times(run.recorded, plan.scope.times_in(run)), allowed);
    if (!times.empty())
      cells_.push_back({index, run.number, index, seeded_random(probes.seed, run.number), std::move(times)});
  }
  if (plan.request.per) {
    choose_intervals(*plan.request.per);
    cut_at_intervals();
  }
  for (Wide all = 0; Cell& cell : cells_) {
    for (const Interval& each : cell.times) all += Wide{each.end} - each.start;
    if (all > kAllTime.end)
      fail(
          Fault::kInput,
          "run {} brings the recorded time to over 292 years. Narrow `times`, or reprocess it with the right "
          "'live'.",
          cell.run);
    scope_time_ += cell.total = total_time(cell.times);
  }
  scope_time_ = probes.scope_time.value_or(scope_time_);
  for (Cell& cell : cells_)
    cell.probes =
        std::max(kFewestProbes, static_cast<uint64_t>(Wide{cell.total} * probes.count / scope_time_));
}

TimeSet LiveCells::times() const {
  TimeSet times;
  for (const Cell& cell : cells_)
    for (const Interval& each : cell.times) extend(times, each);
  return times;
}

void LiveCells::choose_intervals(const PerSpec& per) {
  refuse_coarse_ends(per.intervals, "options.per", *plan_.timeline);
  intervals_ = per.intervals;
  if (per.step == 0 || cells_.empty()) return;
  const Wide first = steps_before(cells_.front().times.front().start, per.step);
  const Wide last = steps_before(cells_.back().times.back().end - 1, per.step);
  if (last - first >= Wide{PerSpec::kMostIntervals})
    fail(Fault::kInput,
         "options.per: this makes {} intervals, and the limit is {}. Make it longer, or narrow `times`.",
         static_cast<uint64_t>(last - first + 1), PerSpec::kMostIntervals);
  auto edge = [&](Wide steps) {
    return static_cast<Nanos>(std::clamp<Wide>(steps * per.step, kAllTime.start, kAllTime.end));
  };
  for (Wide steps = first; steps <= last; ++steps) intervals_.push_back({edge(steps), edge(steps + 1)});
}

void LiveCells::cut_at_intervals() {
  std::vector<Nanos> edges;
  for (const auto& [start, end] : intervals_) edges.insert(edges.end(), {start, end});
  std::ranges::sort(edges);
  const TimeSet wanted = united(intervals_);
  for (const Cell& run : std::exchange(cells_, {})) {
    Nanos until = kAllTime.start;  // The edge at which the run's last cell ends.
    for (auto [start, end] : common_times(run.times, wanted)) {
      for (; start < end; start = until) {
        if (start >= until) {
          until = *std::ranges::upper_bound(edges, start);
          cells_.push_back({cells_.size(), run.run, run.run_index, seeded_random(run.seed, until)});
        }
        cells_.back().times.push_back({start, std::min(end, until)});
      }
    }
  }
  indices_ = cells_.size();
}

std::span<const LiveCells::Cell> LiveCells::within(Interval times) const {
  const auto first = std::ranges::partition_point(
      cells_, [&](const Cell& cell) { return cell.times.back().end <= times.start; });
  return {first, std::ranges::partition_point(first, cells_.end(), [&](const Cell& cell) {
            return cell.times.front().start < times.end;
          })};
}

Json LiveCells::keys_of(size_t row) const {
  if (!plan_.request.per) return {{"run", cells_[row].run}};
  return {{"start", intervals_[row].start}, {"end", intervals_[row].end}};
}

std::pair<size_t, size_t> LiveCells::cells_of(size_t row) const {
  if (!plan_.request.per) return {row, row + 1};
  const std::span<const Cell> inside = within(intervals_[row]);
  const size_t first = inside.data() - cells_.data();
  return {first, first + inside.size()};
}

Json LiveCells::report(std::span<const Figures> figures) const {
  // The sum over many shifts can pass 64 bits.
  auto number = [&](Wide time) {
    return plan_.search().shifts ? Json(static_cast<double>(time)) : Json(static_cast<Nanos>(time));
  };
  std::vector<Figures> before(1);  // The sums of the cells before each.
  for (const auto& [recorded, live, variance, below, above] : figures) {
    const Figures sum = before.back();
    before.push_back({sum.recorded + recorded, sum.live + live, sum.variance + variance, sum.below + below,
                      sum.above + above});
  }
  Json answer = Json::array();
  for (size_t index = 0; index < rows(); ++index) {
    const auto [first, end] = cells_of(index);
    auto sum_of = [&](auto figure) { return before[end].*figure - before[first].*figure; };
    // A lone cell's is not rounded by its neighbours'.
    const long double variance = end == first + 1 ? figures[first].variance : sum_of(&Figures::variance);
    const auto by_dt = static_cast<long double>(std::max(sum_of(&Figures::below), sum_of(&Figures::above)));
    Json& row = answer.emplace_back(keys_of(index));
    row["recorded"] = number(sum_of(&Figures::recorded));
    row["live"] = number(sum_of(&Figures::live));
    row["error"] = static_cast<double>(std::sqrt(variance + by_dt * by_dt));
  }
  return answer;
}

}  // namespace corrow
