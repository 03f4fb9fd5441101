#include "live_time/run_ends.h"

#include <cmath>

namespace corrow {
namespace {

// What can move a rate by no more than this is not worth a refusal.
constexpr double kSlightShare = 0.01;

std::string runs_in_words(std::span<const uint32_t> runs) {
  constexpr size_t kMostNamed = 20;
  return std::format("{} {:n}{}", runs.size() > 1 ? "the runs" : "run", runs | std::views::take(kMostNamed),
                     runs.size() > kMostNamed ? std::format(" and {} more", runs.size() - kMostNamed) : "");
}

}  // namespace

RunEnds::RunEnds(const Timeline& timeline, const LiveCells& cells) {
  std::map<Nanos, std::pair<uint32_t, double>> ends;  // The run of each, and the time unseen beyond it.
  for (const Timeline::Run& run : timeline.runs) {
    if (run.vouched || run.live || run.rows == 0 || kSlightShare * static_cast<double>(run.rows) >= 2)
      continue;
    const Interval seen{
        timeline.segments[timeline.segment_of(run.first_row)].stored.first_time,
        timeline.segments[timeline.segment_of(run.first_row + run.rows - 1)].stored.last_time + 1};
    if (run.recorded.size() != 1 || run.recorded[0].start != seen.start) continue;
    std::vector unknown{seen.start};
    if (run.recorded[0].end == seen.end) unknown.push_back(seen.end - 1);  // Else a trim has set it.
    for (const Nanos end : unknown) {
      ends[end].first = run.number;
      ends[end].second += static_cast<double>(seen.end - seen.start) /
                          static_cast<double>(std::max<uint64_t>(run.rows - 1, 1));
    }
  }
  auto blamed = [&](std::span<const LiveCells::Cell> some) {
    std::set<uint32_t> runs;
    double unseen = 0, time = 0;
    for (const LiveCells::Cell& cell : some) {
      time += static_cast<double>(cell.total);
      for (const auto& [start, end] : cell.times)
        for (auto each = ends.lower_bound(start); each != ends.end() && each->first < end; ++each)
          runs.insert(each->second.first), unseen += each->second.second;
    }
    return Unseen{std::move(runs), unseen / std::max(time, 1.0)};
  };
  of_the_whole_ = blamed(cells.all());
  for (size_t row = 0; !ends.empty() && row < cells.rows(); ++row) {
    const auto [first, end] = cells.cells_of(row);
    if (Unseen own = blamed(cells.all().subspan(first, end - first)); !own.runs.empty())
      of_rows_[cells.keys_of(row)] = std::move(own);
  }
}

void RunEnds::require_known(const std::map<Json, int64_t>& counted) const {
  std::set<uint32_t> blamed;
  if (of_the_whole_.share > kSlightShare) blamed = of_the_whole_.runs;
  for (const auto& [keys, own] : of_rows_)
    if (counted.contains(keys) &&
        (keys.contains("run") || own.share > std::max(kSlightShare, 1 / std::sqrt(counted.at(keys)))))
      blamed.insert_range(own.runs);
  const std::vector runs(std::from_range, blamed);
  if (!runs.empty())
    fail(
        Fault::kInput,
        "live time: with so few events, the first and the last don't tell how long {} recorded, and the rate "
        "would be too high. Declare that by `live` (--live), in a load or a reprocessing, or leave such runs "
        "out of `runs`.",
        runs_in_words(runs));
}

}  // namespace corrow
