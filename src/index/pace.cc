#include <algorithm>
#include <ranges>

#include "index/coded_rows.h"

namespace corrow {
namespace {

constexpr uint64_t kGapsInHorizon = 4;
// A burst is this many stretches in a row, each this many times as fast as usual. The few hundred neutrons
// after a muon are none.
constexpr size_t kLeastBurstStretches = 6;
constexpr uint64_t kBurstRatio = 3;
constexpr size_t kSampleStretches = 1024;

}  // namespace

Pace::Pace(std::span<const Nanos> times) {
  std::vector<uint64_t> lengths;
  for (size_t first = 0; first < times.size(); first += kStretchRows) {
    const size_t last = std::min(first + kStretchRows, times.size() - 1);
    lengths.push_back(time_between(times[last - std::min<size_t>(last, kStretchRows)], times[last]));
  }
  // Most of a segment's rows may lie in a burst, and few stretches span a pause.
  std::vector<uint64_t> sorted = lengths;
  const auto slow = sorted.begin() + std::ssize(sorted) * 7 / 8;
  std::ranges::nth_element(sorted, slow);
  horizon = *slow / (kStretchRows / kGapsInHorizon);

  for (size_t first = 0, end = 0; first < lengths.size(); first = end + 1) {
    for (end = first; end < lengths.size() && lengths[end] < *slow / kBurstRatio;) ++end;
    if (end - first < kLeastBurstStretches) continue;
    // It begins and ends within the stretches on either side.
    const auto from = static_cast<uint32_t>((first - (first > 0)) * kStretchRows);
    const auto to = static_cast<uint32_t>(std::min((end + 1) * kStretchRows, times.size()));
    if (bursts.empty() || bursts.back().end < from) bursts.emplace_back(from, to);
    bursts.back().end = to;
  }
  auto burst = bursts.begin();
  for (uint32_t first = 0; first < times.size(); first += kStretchRows) {
    burst += burst != bursts.end() && burst->end <= first;
    if (burst == bursts.end() || first < burst->first) calm.push_back(first);
  }
  sample.assign_range(calm | std::views::stride(calm.size() / kSampleStretches + 1));
}

}  // namespace corrow
