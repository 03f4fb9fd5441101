#include "index/skim_captures.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "index/skim_rows.h"
#include "support/dice.h"

namespace corrow {
namespace {

constexpr size_t kShape = 3, kSize = 4, kX = 5;

// At 1 kHz, with a falling spectrum. One muon in three may be followed by a capture.
Table events_in_detector(double size, double delay) {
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
  Schema schema{{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}};
  for (const char* name : {"shape", "size", "x", "y", "z"}) schema.emplace_back(name, Type::kFloat32);
  Table table = Table::zeros(schema, events.size());
  for (size_t row = 0; row < table.rows; ++row) {
    std::tie(table.columns[0].values<Nanos>()[row], table.columns[kSize].values<float>()[row]) = events[row];
    for (size_t axis = kX; axis < kX + 3; ++axis)
      table.columns[axis].values<float>()[row] = static_cast<float>(dice.between(-4000, 4000));
  }
  return table;
}

std::vector<Capture> captures_in(const Table& table) {
  const RowSample sample(table);
  return find_captures(sample, find_ladders(sample, bounds_of(table, nullptr)).at(0));
}

TEST(Captures, AreFoundAmongCommonEventsAndRareOnes) {
  for (const auto& [size, delay] : {std::pair(0.5, 50e3), {2.2, 200e3}, {8, 30e3}}) {
    const std::vector<Capture> found = captures_in(events_in_detector(size, delay));
    ASSERT_EQ(found.size(), 1) << size;
    EXPECT_NEAR(found[0].size, size, size / 10);
    EXPECT_NEAR(found[0].delay, delay, delay / 3);
  }
}

TEST(Captures, AreNotMadeUp) { EXPECT_TRUE(captures_in(events_in_detector(0, 0)).empty()); }

TEST(Captures, AreFoundWhereTheLargestEventsAreNoMuons) {
  const std::map<std::string, void (*)(Dice&, float& size, float& x)> mishaps{
      {"saturation",
       [](Dice& dice, float& size, float&) { size = dice.one_in(300) ? 500 : std::min(size, 500.0F); }},
      {"failed fits", [](Dice& dice, float& size, float& x) {
         if (dice.one_in(20)) size = std::exp(dice.between(-7, 20)), x = std::exp(dice.between(6, 22));
       }}};
  for (const auto& [name, befall] : mishaps) {
    Table table = events_in_detector(2.2, 200e3);
    Dice dice(2);
    for (size_t row = 0; row < table.rows; ++row)
      befall(dice, table.columns[kSize].values<float>()[row], table.columns[kX].values<float>()[row]);
    const std::vector<Capture> found = captures_in(table);
    ASSERT_EQ(found.size(), 1) << name;
    EXPECT_NEAR(found[0].size, 2.2, 0.22) << name;
  }
}

// The captures' shapes stand out, so that column has a long tail too.
TEST(Captures, AreToldByTheirSizeAndNotTheirShape) {
  Table table = events_in_detector(0.5, 50e3);
  Dice dice(2);
  const std::span times = table.columns[0].values<Nanos>();
  for (size_t row = 1; row < table.rows; ++row)
    table.columns[kShape].values<float>()[row] = static_cast<float>(
        dice.between(0.1, 0.11) + (times[row] - times[row - 1] < 20'000 ? dice.between(0, 0.2) : 0));
  const RowSample sample(table);
  const std::vector<SizeLadder> ladders = find_ladders(sample, bounds_of(table, nullptr));
  ASSERT_EQ(ladders.size(), 2);
  EXPECT_EQ(ladders[0].sizes[0].column, kSize);
}

}  // namespace
}  // namespace corrow
