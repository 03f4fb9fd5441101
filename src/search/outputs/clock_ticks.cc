#include "search/outputs/clock_ticks.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "expr/fine_times.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Op, expr::Subject;

const Schema kDt{{"#dt", Type::kFloat64}};
constexpr uint64_t kEventsTried = 1024;  // The first of a run.
constexpr double kByChance = 1e-12;      // That other times fit a clock's ticks.
constexpr double kFloatError = 1e-12;    // Of an edge, or a value that lies on it.

TickingClock reduced(int64_t period, int64_t count) {
  return {period / std::gcd(period, count), count / std::gcd(period, count)};
}

// The longest tick comes first. There is none unless `width` is a simple fraction.
std::vector<TickingClock> clocks_dividing(double width) {
  constexpr int64_t kLargestDenominator = 1'000'000, kMostTicks = 64;
  if (!(width < 1e9)) return {};
  TickingClock bin{1, 0}, before{0, 1};
  for (double rest = width;
       bin.count == 0 || std::abs(static_cast<double>(bin.period) / static_cast<double>(bin.count) - width) >
                             kFloatError * width;
       rest = 1 / (rest - std::floor(rest))) {
    if (rest * static_cast<double>(bin.count) > kLargestDenominator) return {};
    const auto whole = static_cast<int64_t>(rest);
    before = std::exchange(bin, {whole * bin.period + before.period, whole * bin.count + before.count});
  }
  std::vector<TickingClock> clocks;
  for (int64_t ticks = 1; bin.count > 1 && ticks <= kMostTicks; ++ticks)
    clocks.push_back(reduced(bin.period, bin.count * ticks));
  return clocks;
}

// Those of a whole number of MHz, and those that return to a whole nanosecond within 128 ns.
const std::vector<TickingClock>& usual_clocks() {
  static const std::vector<TickingClock> clocks = [] {
    std::vector<TickingClock> all;
    for (int64_t count = 2; count < 1000; ++count) {
      all.push_back(reduced(1000, count));
      for (int64_t period = count + 1; period <= 128; ++period)
        if (std::gcd(period, count) == 1) all.push_back({period, count});
    }
    std::ranges::sort(all, [](const auto& one, const auto& other) {
      return one.period * other.count > other.period * one.count;
    });
    return all;
  }();
  return clocks;
}

// With its phase, if the times were rounded from its ticks. If it `has_ties`, a half may have gone either
// way.
std::optional<TickingClock> fitted(TickingClock clock, std::span<const Nanos> times, bool has_ties) {
  if (clock.count == 1 || clock.count >= clock.period) return std::nullopt;
  std::set<int64_t> lags;
  int64_t spread = 0;
  for (const Nanos time : times) {
    if (!lags.insert(TickingClock{clock.period, clock.count}.lag_of(time)).second ||
        (lags.size() > 1 && clock.lag_of(time) <= spread))
      continue;
    spread = clock.period;
    for (int64_t last = *lags.rbegin() - clock.period; const int64_t lag : lags)
      if (const int64_t rest = clock.period - (lag - std::exchange(last, lag)); rest < spread)
        spread = rest, clock.phase = lag;
    if (spread > std::min(clock.count - (has_ties && clock.count % 2 == 0 ? 0 : 1), clock.period - 2))
      return std::nullopt;
  }
  // A slower clock's times may fit too, but they leave out some of the lags.
  const auto all = static_cast<double>(clock.count);
  const double each = static_cast<double>(times.size()) / all, missed = std::exp(-each);
  const double variance = all * missed * std::max(0.0, 1 - (1 + each) * missed);
  if (all - static_cast<double>(lags.size()) > all * missed + 5 * std::sqrt(variance) + 0.5)
    return std::nullopt;
  // Other times may lag less than any of these.
  clock.phase -= clock.count - spread, clock.longest_lag = 2 * clock.count - spread;
  const double share =
      static_cast<double>(std::max(spread + 1, clock.count)) / static_cast<double>(clock.period);
  return spread > 0 && std::pow(share, times.size() - 1) < kByChance ? std::optional(clock) : std::nullopt;
}

std::vector<Nanos> first_times(const Timeline& timeline, const Timeline::Run& run, Reader& reader) {
  const std::set<size_t> columns{kTimeColumn};  // The reader keeps a reference.
  std::vector<Nanos> times;
  for (const uint64_t wanted = std::min(run.rows, kEventsTried); times.size() < wanted;) {
    const Reader::Scope scope(reader);
    const Timeline::Segment& segment = timeline.segments[timeline.segment_of(run.first_row + times.size())];
    const Indices rows = all_below(std::min<uint64_t>(segment.rows, wanted - times.size()));
    std::vector<Place> places;
    for (const uint32_t batch = reader.open(segment, rows, columns); const uint32_t row : rows)
      places.push_back(batch * kBatchRows + row);
    times.append_range(Events(reader, std::move(places)).times());
  }
  times.erase(std::ranges::unique(times).begin(), times.end());
  return times;
}

bool is_dt(const expr::Node& node) {
  auto is_time = [&](size_t side, Subject member) {
    return node.operands[side]->op == Op::kInput &&
           node.operands[side]->input == Input::column("time", member);
  };
  return node.op == Op::kInput
             ? node.input == Input::dt()
             : node.op == Op::kSubtract && is_time(0, Subject::kDelayed) && is_time(1, Subject::kPrompt);
}

}  // namespace

int64_t TickingClock::lag_of(Nanos time) const {
  return static_cast<int64_t>(((-expr::Wide{time} * count - phase) % period + period) % period);
}

std::unique_ptr<UnroundedAxis> UnroundedAxis::of(const AxisSpec& axis, const Plan& plan) {
  const Input dt = Input::column(kDt[0].name);
  const Expression value = with_parts_replaced(axis.of, [&](const Expression& part) {
    return is_dt(part.root()) ? std::optional(expression_of(dt)) : std::nullopt;
  });
  if (value.inputs() != std::vector{dt}) return nullptr;
  const std::vector<double> widths = expr::widths_in_time(axis.of.root(), axis.edges);
  std::vector<TickingClock> of_bins =
      widths.empty() ? std::vector<TickingClock>() : clocks_dividing(widths[0]);
  if (of_bins.empty() && std::ranges::none_of(plan.timeline->runs, &Timeline::Run::rounded)) return nullptr;
  try {
    return std::make_unique<UnroundedAxis>(axis, plan, value, std::move(of_bins));
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    return nullptr;  // It asks for the integer, as `dt & 7` does.
  }
}

UnroundedAxis::UnroundedAxis(const AxisSpec& axis, const Plan& plan, const Expression& value,
                             std::vector<TickingClock> of_bins)
    : axis_(axis),
      timeline_(*plan.timeline),
      program_(value, expr::Layout::of(kDt)),
      of_bins_(std::move(of_bins)) {}

// Exact times may fit some clock by design, so unless they are known to be rounded, the bins must name it.
TickingClock UnroundedAxis::clock_of(uint32_t run_index, Reader& reader) const {
  if (const std::lock_guard lock(mutex_); clocks_.contains(run_index)) return clocks_[run_index];
  const Timeline::Run& run = timeline_.runs[run_index];
  std::optional<TickingClock> found;
  if (run.rounded || !of_bins_.empty()) {
    const std::vector<Nanos> times = first_times(timeline_, run, reader);
    auto try_each = [&](std::span<const TickingClock> clocks) {
      for (auto clock = clocks.begin(); !found && clock != clocks.end(); ++clock)
        found = fitted(*clock, times, !run.rounded);
    };
    if (run.rounded) try_each(usual_clocks());
    try_each(of_bins_);
  }
  if (!found && run.rounded && has_bins_beating_with_times(axis_.of.root(), axis_.edges))
    axis_.of.root().span.refuse(std::format(
        "these bins are no whole number of nanoseconds wide, but the times of run {} were rounded to those, "
        "so "
        "some would get their neighbours' counts. Use a whole width, or a column that has the finer times.",
        run.number));
  const std::lock_guard lock(mutex_);
  return clocks_[run_index] = found.value_or(TickingClock());
}

// In nanoseconds. NaN for a time that is on no tick.
std::vector<double> UnroundedAxis::fractions_of(const Events& events) const {
  std::vector<double> fractions;
  const Timeline::Run* run = nullptr;
  TickingClock clock;
  for (const auto [index, time] : std::views::enumerate(events.stored_times())) {
    if (const uint64_t row = events.row(index); run == nullptr || row - run->first_row >= run->rows) {
      const uint32_t own = timeline_.segments[timeline_.segment_of(row)].run;
      run = &timeline_.runs[own], clock = clock_of(own, events.reader());
    }
    const int64_t lag = clock.count == 1 ? 0 : clock.lag_of(time);
    fractions.push_back(
        lag > clock.longest_lag ? NAN : static_cast<double>(lag) / static_cast<double>(clock.count));
  }
  return fractions;
}

void UnroundedAxis::mend(const Tuples& pairs, std::span<double> values) const {
  const Events &prompts = pairs[Subject::kPrompt], &delayed = pairs[Subject::kDelayed];
  const std::vector<double> from = fractions_of(prompts), to = fractions_of(delayed);
  const Indices rounded =
      indices_where(pairs.size(), [&](uint32_t pair) { return !std::isnan(from[pair] + to[pair]); });
  std::vector<double> dts, mended(rounded.size());
  for (const uint32_t pair : rounded)
    dts.push_back(static_cast<double>(delayed.times()[pair] - prompts.times()[pair]) + to[pair] - from[pair]);
  program_.evaluate(std::array{expr::Values{dts.data()}}, mended);
  const auto& edges = axis_.edges.real;
  const double error = kFloatError * std::max(std::abs(edges.front()), std::abs(edges[1]));
  for (const auto [pair, value] : std::views::zip(rounded, mended))
    values[pair] = std::isinf(value) ? value : value + error + kFloatError * std::abs(value);
}

}  // namespace corrow
