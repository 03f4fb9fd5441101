#include "live_time/run_ends.h"

#include "live_time/changes.h"

namespace corrow {
namespace {

std::string runs_in_words(std::span<const uint32_t> runs) {
  constexpr size_t kMostNamed = 20;
  return std::format("{} {:n}{}", runs.size() > 1 ? "the runs" : "run", runs | std::views::take(kMostNamed),
                     runs.size() > kMostNamed ? std::format(" and {} more", runs.size() - kMostNamed) : "");
}

}  // namespace

RunEnds::RunEnds(const Timeline& timeline, const LiveCells& cells) {
  const TimeSet times = cells.times();
  double unseen = 0;
  for (const Timeline::Run& run : timeline.runs) {
    if (run.vouched || run.live || run.rows == 0 || kSlightShare * static_cast<double>(run.rows) >= 2)
      continue;
    const Interval seen{
        timeline.segments[timeline.segment_of(run.first_row)].stored.first_time,
        timeline.segments[timeline.segment_of(run.first_row + run.rows - 1)].stored.last_time + 1};
    const int ends = holds(times, seen.start) + holds(times, seen.end - 1);
    if (run.recorded != TimeSet{seen} || ends == 0) continue;
    unseen += ends * static_cast<double>(seen.end - seen.start) /
              static_cast<double>(std::max<uint64_t>(run.rows - 1, 1));
    sparse_.push_back(run.number);
  }
  changes_the_whole_ = unseen > kSlightShare * static_cast<double>(total_time(times));
}

void RunEnds::require_known(const std::set<uint32_t>& counted) const {
  std::vector<uint32_t> runs = sparse_;
  std::erase_if(runs, [&](uint32_t run) { return !changes_the_whole_ && !counted.contains(run); });
  if (!runs.empty())
    fail(
        Fault::kInput,
        "live time: with so few events, the first and the last don't tell how long {} recorded, and the rate "
        "would be too high. Declare that by `live` (--live), in a load or a reprocessing, or leave such runs "
        "out of `runs`.",
        runs_in_words(runs));
}

}  // namespace corrow
