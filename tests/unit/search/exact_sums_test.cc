#include "search/outputs/exact_sums.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <random>

namespace corrow {
namespace {

double sum_of(const std::vector<double>& terms) {
  ExactSums sums(1);
  for (double term : terms) sums.add(0, term);
  const double before = sums[0];
  sums.carry();
  EXPECT_TRUE(before == sums[0] || std::isnan(before));
  return before;
}

TEST(ExactSums, RoundsOnceToTheNearest) {
  EXPECT_EQ(sum_of({}), 0);
  EXPECT_EQ(sum_of({1e300, 1, -1e300}), 1);
  EXPECT_EQ(sum_of({1, 0x1p-53}), 1);  // A tie goes to the even.
  EXPECT_EQ(sum_of({1, 0x1p-53, DBL_TRUE_MIN}), 1 + 0x1p-52);
  EXPECT_EQ(sum_of({-1, -0x1p-53, -DBL_TRUE_MIN}), -1 - 0x1p-52);
  EXPECT_EQ(sum_of({1 + 0x1p-52, 0x1p-53, -DBL_TRUE_MIN}), 1 + 0x1p-52);
  EXPECT_EQ(sum_of({DBL_MIN, -DBL_TRUE_MIN}), std::nextafter(DBL_MIN, 0));
  EXPECT_EQ(sum_of({DBL_MAX, DBL_MAX, -DBL_MAX}), DBL_MAX);
  EXPECT_EQ(sum_of({DBL_MAX, DBL_MAX}), INFINITY);
  EXPECT_EQ(sum_of({-INFINITY, 1}), -INFINITY);
  EXPECT_TRUE(std::isnan(sum_of({-INFINITY, INFINITY})));
  EXPECT_TRUE(std::isnan(sum_of({NAN, 1})));
}

TEST(ExactSums, AStretchOfRunningSumsIsItsOwnSum) {
  std::mt19937 random(1);
  std::vector<double> terms(300);
  for (double& term : terms)
    term = std::ldexp(std::normal_distribution()(random), static_cast<int>(random() % 400) - 200);
  terms[250] = INFINITY;
  ExactSums running(terms.size());
  for (size_t i = 0; i < terms.size(); ++i) running.add(i, terms[i]);
  running.accumulate();
  for (int trial = 0; trial < 200; ++trial) {
    const auto [first, end] = std::minmax({random() % 301, random() % 301});
    std::vector<double> some(terms.begin() + first, terms.begin() + end);
    std::ranges::shuffle(some, random);
    ExactSums stretch(1);
    stretch.add_stretch(0, running, first, end, 1);
    EXPECT_EQ(stretch[0], sum_of(some));
  }
}

}  // namespace
}  // namespace corrow
