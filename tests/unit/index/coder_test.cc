#include "index/coder.h"

#include <gtest/gtest.h>

#include "support/dice.h"

namespace corrow {
namespace {

constexpr size_t kRows = 200000;

// The most rows that one of the limits leaves in doubt, in a column of such values.
uint32_t most_in_doubt(std::initializer_list<double> limits, auto draw) {
  Table table = Table::zeros(
      {{"time", Type::kInt64}, {"run", Type::kUInt32}, {"event", Type::kUInt64}, {"size", Type::kFloat64}},
      kRows);
  for (size_t row = 0; row < kRows; ++row) {
    table.columns[kTimeColumn].values<Nanos>()[row] = static_cast<Nanos>(1000 * row);
    table.columns.back().values<double>()[row] = draw();
  }
  std::vector<uint8_t> codes(kRows);
  const Book book(Coder(table).encode(table.columns.size() - 1, codes.data()), kRows);
  uint32_t most = 0;
  for (const double limit : limits)
    for (size_t code = 0; code < book.size(); ++code)
      if (book[code].least < limit && limit <= book[code].greatest) most = std::max(most, book[code].rows);
  return most;
}

// One event in a hundred is a muon, and one in 5,000 lies between those and the radioactivity.
TEST(Coder, ALimitLeavesFewRowsInDoubtInAGapAndInAPeak) {
  Dice dice(1);
  auto energy = [&] {
    return dice.one_in(100)    ? dice.between(1000, 5000)
           : dice.one_in(5000) ? dice.between(3, 30)
           : dice.one_in(2)    ? dice.between(0.1, 0.2)
                               : dice.between(0.1, 3);
  };
  EXPECT_LT(most_in_doubt({8, 12, 20}, energy), 20);
  EXPECT_LT(most_in_doubt({0.7, 1, 1.5, 2}, energy), kRows / 150);
}

TEST(Coder, EachOfManyModulesHasACode) {
  Dice dice(2);
  EXPECT_EQ(
      most_in_doubt({-30, -1, 0, 1, 20, 21, 22, 23, 90}, [&] { return std::floor(dice.between(-50, 100)); }),
      0);
}

}  // namespace
}  // namespace corrow
