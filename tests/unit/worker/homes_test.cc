#include "worker/homes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>

namespace corrow {
namespace {

// Eight volumes for each node, which is their first slot. Some take four times the segments that others do.
std::vector<Homes::Held> drawn_segments(NodeId nodes, size_t count) {
  std::mt19937_64 random(nodes);
  std::vector<Holders> volumes;
  std::vector<double> weights;
  for (NodeId volume = 0; volume < 8 * nodes; ++volume) {
    Holders& holders = volumes.emplace_back(Holders{volume % nodes});
    while (holders.size() < 3) {
      if (const NodeId node = random() % nodes; !std::ranges::contains(holders, node))
        holders.push_back(node);
    }
    weights.push_back(1 + random() % 4);
  }
  std::discrete_distribution<uint64_t> some_volume(weights.begin(), weights.end());
  std::vector<Homes::Held> segments;
  for (uint32_t object = 0; object < count; ++object) {
    const uint64_t volume = some_volume(random);
    const uint32_t rows = object % 7 == 0 ? 1 + random() % (1 << 22) : 1 << 22;
    segments.emplace_back(Address{.volume = volume, .object = object}, rows, volumes[volume]);
  }
  return segments;
}

std::vector<NodeId> homes_of(std::span<const Homes::Held> segments, const Homes& homes) {
  auto home = [&](const Homes::Held& each) {
    return Homes::home(each.footer, each.holders, *homes.prices());
  };
  return {std::from_range, segments | std::views::transform(home)};
}

// The most rows of any node, against the mean.
double unevenness(std::span<const Homes::Held> segments, const Homes& homes) {
  std::map<NodeId, double> rows;
  double all = 0;
  for (const auto& [segment, home] : std::views::zip(segments, homes_of(segments, homes))) {
    rows[home] += segment.rows;
    all += segment.rows;
  }
  return std::ranges::max(rows | std::views::values) * rows.size() / all;
}

TEST(Homes, NoNodeHasMuchMoreThanItsShareOfRows) {
  for (const auto& [nodes, most] : {std::pair<NodeId, double>{12, 1.021}, {240, 1.021}, {900, 1.06}}) {
    const auto segments = drawn_segments(nodes, 20'000);
    Homes homes;
    const double before = unevenness(segments, homes);
    homes.deal(segments);
    EXPECT_GT(before, 1.1);
    EXPECT_LT(unevenness(segments, homes), most);
    RecordProperty(std::format("on_{}", nodes),
                   std::format("{:.3f} to {:.3f}", before, unevenness(segments, homes)));
  }
}

TEST(Homes, AFewSegmentsMoreOrLessMoveFewHomes) {
  const auto all = drawn_segments(240, 20'000);
  const auto common = std::span(all).subspan(7, all.size() - 14);
  Homes earlier;
  Homes later;
  earlier.deal({all.begin(), all.end() - 7});
  later.deal({all.begin() + 7, all.end()});
  const auto moved =
      std::ranges::count_if(std::views::zip(homes_of(common, earlier), homes_of(common, later)),
                            [](const auto& two) { return get<0>(two) != get<1>(two); });
  EXPECT_LT(moved, all.size() / 100);
  RecordProperty("moved", moved);
}

TEST(Homes, NewNodesThatHoldLittleLeaveTheOthersEven) {
  auto segments = drawn_segments(12, 2000);
  for (NodeId newcomer = 12; newcomer < 24; ++newcomer) segments[newcomer].holders.back() = newcomer;
  Homes homes;
  homes.deal(segments);
  EXPECT_LT(unevenness(std::span(segments).subspan(24), homes), 1.04);
}

// The pieces that each node gets, if one in `every` segments holds a burst.
std::vector<int> pieces_by_node(NodeId nodes, size_t every, float burst_hz) {
  auto segments = drawn_segments(nodes, 20'000);
  for (Homes::Held& each : segments) {
    each.rows = 1 << 22;
    each.event_hz = each.footer.object % every == 0 ? burst_hz : 1000;
  }
  Homes homes;
  homes.deal(segments);
  std::vector<int> pieces(nodes);
  for (const Homes::Held& each : segments)
    for (const NodeId node : homes.bursts()->nodes_of({.footer = each.footer, .event_hz = each.event_hz}))
      ++pieces[node];
  return pieces;
}

TEST(Homes, AFewHeavyBurstsAreCutUpForManyNodes) {
  const std::vector<int> pieces = pieces_by_node(240, 2000, 2e6);
  EXPECT_EQ(std::ranges::count(pieces, 1), 160);
  EXPECT_EQ(std::ranges::max(pieces), 1);
}

TEST(Homes, ManyBurstsStayWholeAndAreSharedEvenly) {
  const std::vector<int> pieces = pieces_by_node(800, 20, 25'000);
  EXPECT_EQ(std::ranges::fold_left(pieces, 0, std::plus()), 1000);
  EXPECT_LE(std::ranges::max(pieces), 3);
}

TEST(Homes, ARateThatOnlyDriftsIsNoBurst) { EXPECT_EQ(std::ranges::max(pieces_by_node(12, 20, 2000)), 0); }

}  // namespace
}  // namespace corrow
