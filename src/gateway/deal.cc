#include "gateway/deal.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace corrow {
namespace {

// Each lets work go one node further.
constexpr int kMostPasses = 8;
constexpr float kBurstToUsualRate = 4;
constexpr double kHeavy = 1 << 24;  // In ordinary rows: some milliseconds of a standard search.

}  // namespace

void even_out(std::span<Hand> hands, std::span<const double> speeds) {
  std::vector<double> times(speeds.size());
  std::vector<double> at_hand(speeds.size());
  double all = 0;
  for (const Hand& hand : hands) {
    all += hand.weight;
    times[hand.node] += hand.weight / speeds[hand.node];
    for (const NodeId node : {hand.node, hand.spare}) at_hand[node] = speeds[node];
  }
  const double fair = all / std::ranges::fold_left(at_hand, 0.0, std::plus());
  bool has_moved = true;
  for (int pass = 0; pass < kMostPasses && std::exchange(has_moved, false); ++pass) {
    for (Hand& hand : hands) {
      const double here = hand.weight / speeds[hand.node];
      const double there = hand.weight / speeds[hand.spare];
      if (times[hand.node] <= fair || times[hand.spare] + there > times[hand.node] - here / 4) continue;
      times[hand.node] -= here;
      times[hand.spare] += there;
      std::swap(hand.node, hand.spare);
      has_moved = true;
    }
  }
}

// The median of a few evenly spaced rows.
Bursts::Bursts(const Timeline& timeline) {
  if (timeline.segments.empty()) return;
  std::array<float, 15> rates{};
  for (auto&& [place, hz] : rates | std::views::enumerate)
    hz = timeline.segments[timeline.segment_of(timeline.rows() * place / rates.size())].stored.event_hz;
  std::ranges::sort(rates);
  usual_hz_ = rates[rates.size() / 2];
}

double Bursts::weight(const SegmentInfo& segment) const {
  return usual_hz_ > 0 && segment.event_hz >= kBurstToUsualRate * usual_hz_ ? segment.event_hz / usual_hz_
                                                                            : 1;
}

bool Bursts::is_heavy(const SegmentInfo& segment) const {
  return weight(segment) > 1 && weight(segment) * segment.rows >= kHeavy;
}

}  // namespace corrow
