#include "index/skim_captures.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "index/skim_rows.h"
#include "support/dice.h"

namespace corrow {
namespace {

// At 1 kHz, with a falling spectrum. One muon in three may be followed by a capture.
std::vector<Capture> captures_in_detector(double size, double delay) {
  Dice dice(1);
  std::vector<std::pair<Nanos, float>> events;
  for (double time = 0; events.size() < 500'000; time += dice.exponential() * 1e6) {
    const bool is_muon = dice.one_in(300);
    events.emplace_back(time,
                        is_muon ? 1000 * (1 + dice.exponential()) : std::pow(dice.exponential(), 2) / 8);
    if (is_muon && size > 0 && dice.one_in(3))
      events.emplace_back(time + delay * dice.exponential(), size * dice.between(0.95, 1.05));
  }
  std::ranges::sort(events);
  Table table = Table::zeros(
      {{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}, {"size", Type::kFloat32}},
      events.size());
  for (size_t row = 0; row < table.rows; ++row)
    std::tie(table.columns[0].values<Nanos>()[row], table.columns[3].values<float>()[row]) = events[row];
  const RowSample sample(table);
  return find_captures(sample, find_ladders(sample, bounds_of(table, nullptr)).at(0));
}

TEST(Captures, AreFoundAmongCommonEventsAndRareOnes) {
  for (const auto& [size, delay] : {std::pair(0.5, 50e3), {2.2, 200e3}, {8, 30e3}}) {
    const std::vector<Capture> found = captures_in_detector(size, delay);
    ASSERT_EQ(found.size(), 1) << size;
    EXPECT_NEAR(found[0].size, size, size / 10);
    EXPECT_NEAR(found[0].delay, delay, delay / 3);
  }
}

TEST(Captures, AreNotMadeUp) { EXPECT_TRUE(captures_in_detector(0, 0).empty()); }

}  // namespace
}  // namespace corrow
