#include "index/skim_pairs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "index/choose_skims.h"
#include "index/skim_rows.h"
#include "support/dice.h"

namespace corrow {
namespace {

// A cube of 8 m with a falling spectrum. One muon in three is followed by a capture of 2.2 MeV.
Table events_in_cube(double hertz) {
  Dice dice(1);
  std::vector<std::pair<Nanos, float>> events;
  for (double time = 0; events.size() < 300'000; time += dice.exponential() * 1e9 / hertz) {
    const bool is_muon = dice.one_in(300);
    events.emplace_back(time,
                        is_muon ? 1000 * (1 + dice.exponential()) : std::pow(dice.exponential(), 2) / 8);
    if (is_muon && dice.one_in(3))
      events.emplace_back(time + 200e3 * dice.exponential(), dice.between(2.1, 2.3));
  }
  std::ranges::sort(events);
  Schema schema{{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}};
  for (const char* name : {"size", "x", "y", "z"}) schema.emplace_back(name, Type::kFloat32);
  Table table = Table::zeros(schema, events.size());
  for (size_t row = 0; row < table.rows; ++row) {
    std::tie(table.columns[0].values<Nanos>()[row], table.columns[3].values<float>()[row]) = events[row];
    for (size_t axis = 4; axis < 7; ++axis)
      table.columns[axis].values<float>()[row] = static_cast<float>(dice.between(-4000, 4000));
  }
  return table;
}

// As one for Bi-Po does. Its pairs are few, so it must not lose its room to searches that nobody would ask.
TEST(SkimsOfPairs, ServeASearchThatTradesThresholdsForDistance) {
  for (const double hertz : {800, 1600}) {
    const Table table = events_in_cube(hertz);
    const RowSample sample(table);
    const SizeLadder ladder = find_ladders(sample, bounds_of(table, nullptr)).at(0);
    const auto skims =
        choose_pair_skims(sample, ladder, find_captures(sample, ladder), SkimRule::kNoKey, 0.24, true);
    auto serves = [&](double prompt, double delayed, Nanos span, double reach) {
      auto holds = [&](size_t level, double size) {
        return level == 0 || ladder.sizes[0].limits[level - 1] <= size;
      };
      return std::ranges::any_of(skims, [&](const PairSkim& skim) {
        return holds(skim.prompt_level, prompt) && holds(skim.delayed_level, delayed) &&
               skim.rule.span >= span && skim.rule.reach >= reach;
      });
    };
    EXPECT_TRUE(serves(0.5, 0.3, 1'000'000, 600)) << hertz;
    EXPECT_TRUE(serves(0.7, 1.8, 1'000'000, 2000)) << "A standard search, at " << hertz;
  }
}

// An outer detector's triggers have no position, and must not count as close to every row.
TEST(SkimsOfPairs, ServeASearchWithNoThresholds) {
  for (const bool some_lack_positions : {false, true}) {
    Table table = events_in_cube(1000);
    for (size_t row = 0; some_lack_positions && row < table.rows; row += 8)
      if (table.columns[3].values<float>()[row] < 0.01) table.columns[4].values<float>()[row] = NAN;
    const RowSample sample(table);
    const SizeLadder ladder = find_ladders(sample, bounds_of(table, nullptr)).at(0);
    const auto skims =
        choose_pair_skims(sample, ladder, find_captures(sample, ladder), SkimRule::kNoKey, 0.24, true);
    for (const auto& [span, reach] : {std::pair{3'000'000, 600}, {5'000, 4000}})
      EXPECT_TRUE(std::ranges::any_of(skims,
                                      [&](const PairSkim& skim) {
                                        return skim.prompt_level + skim.delayed_level == 0 &&
                                               skim.rule.span >= span && skim.rule.reach >= reach;
                                      }))
          << span << " ns, " << some_lack_positions;
  }
}

// An outer detector may trigger far more often than the inner one.
TEST(SkimsOfPairs, GoByTheColumnThatIsNamedEnergy) {
  Table table = events_in_cube(1000);
  table.columns[3].field.name = "energy", table.columns[4].field.name = "outer_hits";
  Dice dice(2);
  for (size_t row = 0; row < table.rows; ++row) {
    const bool is_outer = !dice.one_in(5);
    table.columns[4].values<float>()[row] =
        is_outer ? static_cast<float>(std::pow(dice.exponential(), 2)) : 0;
    if (is_outer) table.columns[3].values<float>()[row] = 0;
  }
  auto main_column = [&] {
    return find_ladders(RowSample(table), bounds_of(table, nullptr)).at(0).sizes[0].column;
  };
  EXPECT_EQ(main_column(), 3U);
  table.columns[3].field.name = "size";
  EXPECT_EQ(main_column(), 4U) << "Without the name, it is the size that most rows have";
}

// For a cut that passes NaN, each failed fit is close to all around it.
TEST(SkimsOfPairs, WithFailedFitsLeaveTheBandsTheirRoom) {
  Table table = events_in_cube(1600);
  for (size_t row = 0; row < table.rows; row += 60)
    for (size_t column = 3; column < 7; ++column) table.columns[column].values<float>()[row] = NAN;
  const ChosenSkims chosen = choose_skims(table);
  size_t in_bands = 0;
  for (const auto [rule, rows] : std::views::zip(chosen.rules.all, chosen.rows))
    in_bands += rule.is_band() ? rows.size() : 0;
  EXPECT_GT(in_bands, table.rows / 4);
}

}  // namespace
}  // namespace corrow
