#include "worker/bursts.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace corrow {
namespace {

constexpr float kTimesTheUsualRate = 4;
constexpr double kLeastWeight = 1 << 24;  // In ordinary rows: some milliseconds of a standard search.
// Each piece looks back over the rows of the one before, and its node keeps the whole sketch.
constexpr double kMostPieces = 16;

// Half of all rows are in segments of a lower rate.
float usual_hz(std::span<const HeldSegment> segments) {
  std::vector<std::pair<float, uint32_t>> rates;
  int64_t rows = 0;
  for (const HeldSegment& each : segments) rows += rates.emplace_back(each.event_hz, each.rows).second;
  std::ranges::sort(rates);
  for (const auto& [hz, its_rows] : rates)
    if (rows -= 2 * int64_t{its_rows}; rows <= 0) return hz;
  return 0;
}

}  // namespace

Bursts::Bursts(std::vector<HeldSegment>& segments) {
  const float usual = usual_hz(segments);
  if (usual == 0) return;
  least_hz_ = kTimesTheUsualRate * usual;
  auto weight = [&](const HeldSegment& each) { return double{each.event_hz} / usual * each.rows; };
  auto is_burst = [&](const HeldSegment& each) {
    return each.event_hz >= least_hz_ && weight(each) >= kLeastWeight && !each.holders.empty();
  };
  std::map<NodeId, double> loads;
  double of_all = 0;
  double of_bursts = 0;
  for (const HeldSegment& each : segments) {
    for (const NodeId node : each.holders) loads[node];
    of_all += weight(each);
    if (is_burst(each)) of_bursts += weight(each);
  }
  // No more pieces than nodes, and none under half a node's share.
  const double of_piece = std::max(of_bursts, of_all / 2) / static_cast<double>(loads.size());

  for (const HeldSegment& burst : segments | std::views::filter(is_burst)) {
    size_t pieces = std::bit_floor<size_t>(std::clamp(weight(burst) / of_piece, 1.0, kMostPieces));
    const bool needs_others = pieces >= 2 * burst.holders.size();
    if (!needs_others) pieces = std::min(pieces, burst.holders.size());
    std::vector<NodeId> candidates(std::from_range, burst.holders);
    if (needs_others) candidates.append_range(loads | std::views::keys | std::views::reverse);
    for (std::vector<NodeId>& nodes = nodes_[burst.footer]; nodes.size() < pieces;) {
      nodes.push_back(std::ranges::min(candidates, {}, [&](NodeId node) { return loads[node]; }));
      loads[nodes.back()] += weight(burst) / static_cast<double>(pieces);
    }
  }
  std::erase_if(segments, is_burst);
}

}  // namespace corrow
