#include "expr/elementary.h"

#include <hwy/targets.h>

#include <cmath>

#include "expr/real_division.h"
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

double drawn_argument(Dice& dice) {
  const double sign = dice.pick({1, 1, -1}), near_zero = std::exp2(dice.between(-60, 0));
  switch (dice.below(8)) {
    case 0:
      return dice.pick<double>({0, 1, 2, 3, 10, 0.5, 1e-310, 1e300, 709.5, INFINITY, NAN}) * sign;
    case 1:
      return sign * std::exp2(dice.between(-1, 1) * dice.pick({10, 25, 1070}));
    case 2:
      return dice.pick({0, 1, -1}) + sign * near_zero;
    case 3:
      return static_cast<double>(dice.below(4000)) * dice.pick({M_PI / 2, M_PI / 1024, 1. / 512}) +
             sign * near_zero;
    case 4:
      return static_cast<float>(dice.between(-20, 20));
    default:
      return sign * dice.between(0, dice.pick({0.02, 1.0, 1.0, 7.0}));
  }
}

TEST(Elementary, ManyAtOnceGiveWhatEachDoesAlone) {
  const std::vector<std::pair<const char*, double (*)(double, double)>> cases = {
      {"exp(u)", [](double u, double) { return elementary::exp(u); }},
      {"log(u)", [](double u, double) { return elementary::log(u); }},
      {"log10(u)", [](double u, double) { return elementary::log10(u); }},
      {"sin(u)", [](double u, double) { return elementary::sin(u); }},
      {"cos(u)", [](double u, double) { return elementary::cos(u); }},
      {"asin(u)", [](double u, double) { return elementary::asin(u); }},
      {"acos(u)", [](double u, double) { return elementary::acos(u); }},
      {"atan(u)", [](double u, double) { return elementary::atan(u); }},
      {"tanh(u)", [](double u, double) { return elementary::tanh(u); }},
      {"atan2(u, v)", elementary::atan2},
      {"u**v", elementary::pow},
      {"u**3", [](double u, double) { return elementary::pow(u, 3); }},
      {"u**8", [](double u, double) { return elementary::pow(u, 8); }},
      {"u**-61.5", [](double u, double) { return elementary::pow(u, -61.5); }}};
  for (const uint64_t seed : seeds(1)) {
    Dice dice(seed);
    std::vector<double> us(100'003), vs(us.size()), found(us.size());
    for (auto* all : {&us, &vs}) std::ranges::generate(*all, [&] { return drawn_argument(dice); });
    const Schema schema{{"u", Type::kFloat64}, {"v", Type::kFloat64}};
    for (const auto& [text, alone] : cases) {
      const std::vector wanted(std::from_range, std::views::zip_transform(alone, us, vs));
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        const Program program(parse_value({"value", text}, {}), Layout::of(schema));
        hwy::SetSupportedTargetsForTest(0);
        const std::array<Values, 2> inputs{{{us.data()}, {vs.data()}}};
        program.evaluate(std::span(inputs).first(program.inputs().size()), found);
        for (const auto [u, v, got, want] : std::views::zip(us, vs, found, wanted))
          ASSERT_TRUE(std::isnan(want) ? std::isnan(got)
                                       : std::bit_cast<uint64_t>(got) == std::bit_cast<uint64_t>(want))
              << std::format("{} of {:a}, {:a} is {:a}, not {:a}, with {}", text, u, v, want, got,
                             hwy::TargetName(target));
      }
    }
  }
}

TEST(Elementary, ARestIsThatOfTheCLibrary) {
  Dice dice(1);
  for (int round = 0; round < 300'000; ++round) {
    const double b = drawn_argument(dice);
    const double a = dice.one_in(2) ? drawn_argument(dice) : b * std::round(std::exp2(dice.between(0, 54)));
    const double want = std::fmod(a, b), got = rest_of(a, b);
    ASSERT_TRUE(got == want || (std::isnan(got) && std::isnan(want))) << std::format("{:a} % {:a}", a, b);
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
