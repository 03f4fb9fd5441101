#include "expr/elementary.h"

#include <cmath>

#include "fixtures.h"
#include "support/dice.h"

namespace corrow::expr {
namespace {

// The values are from 70-digit decimal arithmetic. glibc 2.36 gives a neighbour of each.
TEST(Elementary, CutsGetTheNearestFloatWhereTheCLibraryDoesNot) {
  const std::vector<std::tuple<std::string, double, double>> cases = {
      {"exp(v)", 0x1.48793dd97f62cp+0, 0x1.cdcc9b60c7bdfp+1},
      {"log(v)", 0x1.037b4a2339c0fp+0, 0x1.baa440ca29e6ap-7},
      {"log10(v)", 0x1.00068db8bac71p+0, 0x1.6c4b5defc34d7p-15},
      {"sin(v)", 0x1.151eb851eb852p+0, 0x1.c42a0ea030537p-1},
      {"cos(v)", 0x1.16c226809d495p+0, 0x1.da955b5fe8bd1p-2},
      {"atan2(v, 1)", 0x1.541205bc01a37p+0, 0x1.d9dd1a471fe81p-1},
      {"v**1.5", 0x1.11f8a0902de01p+0, 0x1.1b6cabdda8a4ep+0},
  };
  for (const auto& [formula, x, value] : cases) {
    const Table row = table_of(
        {column_of<double>("v", Type::kFloat64, {x}), column_of<double>("nearest", Type::kFloat64, {value})});
    EXPECT_THAT(passing(cut(formula + " == nearest"), row), testing::SizeIs(1)) << formula;
  }
}

// A float64 has 11 bits fewer than a long double, so the nearest is at most 1024 of those units away.
TEST(Elementary, APowerIsTheNearestFloat) {
  Dice dice(1);
  for (int round = 0; round < 200000; ++round) {
    const double x = std::exp2(dice.between(-1, 1) * dice.pick({0.01, 3.0, 210.0})),
                 y = dice.between(-4.5, 4.5);
    const long double precise = powl(x, y);
    ASSERT_LE(std::ldexp(std::abs(elementary::pow(x, y) - precise), 63 - std::ilogb(precise)), 1024 + 3)
        << std::format("{:a} ** {:a}", x, y);
  }
}

TEST(Elementary, ExactAndSpecialValuesFollowC) {
  EXPECT_EQ(elementary::log10(1000), 3);
  EXPECT_EQ(elementary::pow(-2, 3), -8);
  EXPECT_EQ(elementary::pow(3, 34),
            static_cast<double>(16'677'181'699'666'569));  // Midway between two floats.
  EXPECT_EQ(elementary::pow(NAN, 0), 1);
  EXPECT_EQ(elementary::exp(710), INFINITY);
  EXPECT_EQ(elementary::exp(-745), 0x1p-1074);
  EXPECT_EQ(elementary::log(0), -INFINITY);
  EXPECT_EQ(elementary::sin(1e22), -0.8522008497671888);
  EXPECT_TRUE(std::signbit(elementary::atan2(-0.0, 1)));
  for (const double none : {elementary::log(-1), elementary::pow(-1, 0.5), elementary::cos(INFINITY)})
    EXPECT_TRUE(std::isnan(none));
}

}  // namespace
}  // namespace corrow::expr
