#include "search/live_time/time_samples.h"

#include <algorithm>
#include <cmath>

namespace corrow {
namespace {

constexpr double kSampleEvents = 2048;
constexpr size_t kSamplesPerCell = 8;
constexpr size_t kMostSamples = 1 << 16;  // But each cell has one.
constexpr double kMissing = 50;

// For each sample and for the end, the sum of those before it.
std::vector<double> sums_before(std::span<const TimeSamples::Sample> samples,
                                const TimeSamples::Measure& of) {
  std::vector<double> sums{0};
  for (const TimeSamples::Sample& sample : samples)
    sums.push_back(sums.back() + static_cast<double>(of(sample)));
  return sums;
}

}  // namespace

Nanos moment_after(const TimeSet& times, Nanos length) {
  for (const auto& [start, end] : times) {
    if (length < end - start) return start + length;
    length -= end - start;
  }
  return times.back().end;
}

TimeSamples::TimeSamples(const Plan& plan, const LiveCells& cells)
    : plan_(plan),
      cells_(cells),
      per_cell_(std::clamp<size_t>(kMostSamples / std::max<size_t>(cells.indices(), 1), 1, kSamplesPerCell)) {
}

// Each lies in the middle of its part of the cell, since modules may well start and stop a moment apart.
std::vector<TimeSamples::Sample> TimeSamples::within(std::span<const LiveCells::Cell> cells) const {
  std::vector<Sample> samples;
  double wanted = 0;  // Nanoseconds.
  for (const LiveCells::Cell* before = nullptr; const LiveCells::Cell& cell : cells) {
    const Timeline::Run& run = plan_.timeline->runs[cell.run_index];
    if (run.rows == 0) continue;
    if (!before || before->run != cell.run)
      wanted = kSampleEvents * static_cast<double>(total_time(run.recorded)) / static_cast<double>(run.rows);
    before = &cell;
    const Nanos part = cell.total / static_cast<Nanos>(per_cell_);
    const Nanos length = wanted < static_cast<double>(part) ? static_cast<Nanos>(wanted) : part;
    for (size_t at = 0; length > 0 && at < per_cell_; ++at) {
      const Nanos start = static_cast<Nanos>(at) * part + (part - length) / 2;
      samples.push_back({cell.index * per_cell_ + at,
                         cell.run,
                         {moment_after(cell.times, start), moment_after(cell.times, start + length)},
                         length});
    }
  }
  return samples;
}

void TimeSamples::for_each(RowRange rows, const TimeSet& times, Reader& reader,
                           const std::function<void(const Tuples&, const Indices&)>& visit) const {
  if (times.empty()) return;
  const std::vector<Sample> samples = within(cells_.within({times.front().start, times.back().end}));
  TimeSet sampled;
  for (const Sample& sample : samples) extend(sampled, sample.times);
  sampled = common_times(sampled, times);
  auto sample = samples.begin();
  for (Scan scan(reader, plan_.sample_role, sampled, rows); !scan.done();) {
    const Reader::Scope scope(reader);
    const Events events = scan.next(kWindowChunk);
    if (events.size() == 0) continue;
    Indices taken, owners;
    for (const auto [index, time] : std::views::enumerate(events.times())) {
      if (!holds(sampled, time)) continue;
      while (sample->times.end <= time) ++sample;
      taken.push_back(index);
      owners.push_back(sample->index);
    }
    if (!taken.empty()) visit({expr::Subject::kEvent, events.take(taken)}, owners);
  }
}

std::optional<std::string> TimeSamples::gap_in(std::span<const Sample> samples, const Measure& count,
                                               const std::array<Measure, 2>& measures) {
  const std::vector<double> counts = sums_before(samples, count);
  if (counts.back() < kMissing) return std::nullopt;
  const std::array before{sums_before(samples, measures[0]), sums_before(samples, measures[1])};
  for (size_t first = 0, end = 0; first < samples.size(); first = end + 1) {
    for (end = first; end < samples.size() && counts[end + 1] == counts[first];) ++end;
    auto against_the_rest = [&](const std::vector<double>& sums) {
      return (sums[end] - sums[first]) / (sums.back() - sums[end] + sums[first]);
    };
    const double expected =
        counts.back() * std::min(against_the_rest(before[0]), against_the_rest(before[1]));
    if (expected < kMissing) continue;
    const Sample &from = samples[first], &to = samples[end - 1];
    return std::format("{}. Samples from {} ns to {} ns have none of about {:.0f} events that are due",
                       from.run == to.run ? std::format("run {}", from.run)
                                          : std::format("the runs from {} to {}", from.run, to.run),
                       from.times.start, to.times.end, expected);
  }
  return std::nullopt;
}

}  // namespace corrow
