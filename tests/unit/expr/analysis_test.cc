#include "expr/analysis.h"

#include <cmath>

#include "expr/estimate.h"
#include "fixtures.h"

namespace corrow::expr {
namespace {

const Input kEnergyInput = Input::column("energy");
const Input kFlags = Input::column("flags");

TEST(Analysis, ImpliedRanges) {
  EXPECT_EQ(implied(cut("(1.9 <= energy <= 2.5 or 4.4 <= energy <= 5.5) and r < 1 m"), kEnergyInput),
            (ValueSet{{{1.9, 2.5}, {4.4, 5.5}}}));
  EXPECT_EQ(implied(cut("energy > 2"), kEnergyInput), ValueSet::between(std::nextafter(2.0, 3), kInfinity));
  EXPECT_EQ(implied(cut("energy > 2 or flags"), kEnergyInput), ValueSet::anything());
  EXPECT_EQ(implied(cut("abs(z) <= 2 * 1 m"), Input::column("z")), ValueSet::between(-2000, 2000));
  EXPECT_TRUE(implied(cut("3 < energy < 2"), kEnergyInput).empty());
}

TEST(Analysis, ANegatedCutAcceptsNan) {
  EXPECT_EQ(implied(cut("distance <= 1.5 m", Context::kPair), Input::distance()), ValueSet::between(0, 1500));
  Expression negated = cut("not (distance > 1.5 m)", Context::kPair);
  EXPECT_EQ(implied(negated, Input::distance()), ValueSet::between(0, 1500, true));
  EXPECT_TRUE(can_pass(negated, {{Input::distance(), ValueSet::between(3000, kInfinity, true)}}));
  EXPECT_FALSE(can_pass(negated, {{Input::distance(), ValueSet::between(3000, kInfinity)}}));
}

TEST(Analysis, SeesThroughArithmetic) {
  Expression where = cut("distance + dt * (1 m / 600 us) < 0.8 m", Context::kPair);
  Assumptions far{{Input::distance(), ValueSet::between(3000, kInfinity, true)}};
  EXPECT_TRUE(can_pass(where, far));
  far[Input::dt()] = ValueSet::between(0, 1.5e6);
  EXPECT_FALSE(can_pass(where, far));
}

TEST(Analysis, ProvesTheSameDistanceInAnyWording) {
  for (const char* text :
       {"sqrt((prompt.x - delayed.x)**2 + (prompt.y - delayed.y)**2 + (prompt.z - delayed.z)**2) < 1.5 m",
        "(delayed.z - prompt.z)**2 + (delayed.y - prompt.y)**2 + (delayed.x - prompt.x)**2 <= (1.5 m)**2",
        ("((delayed.x - prompt.x) / 1 m)**2 + ((delayed.y - prompt.y) / 1 m)**2 + ((delayed.z - prompt.z) / "
         "1.5 m)**2 < 1"),
        "exp(-distance / 1.5 m) > exp(-1)", "(distance / 3 m)**3 < 0.125"}) {
    const Estimate values = proved_values(cut(text, Context::kPair), Input::distance(), {});
    EXPECT_FALSE(values.nan) << text;
    EXPECT_THAT(values.range.high, testing::AllOf(testing::Ge(1500), testing::Lt(1500.01))) << text;
  }
}

TEST(Analysis, KnowsBits) {
  Assumptions even{{kFlags, {{{0, 6}}, false, 6}}};
  EXPECT_FALSE(can_pass(cut("(flags & 1) != 0"), even));
  EXPECT_FALSE(can_pass(cut("(flags >> 3) & 1 or flags & 0x8000000000000001"), even));
  EXPECT_FALSE(can_fail(cut("not flags & 1"), even));
  EXPECT_TRUE(can_pass(cut("(flags & 3) == 2"), even));
  EXPECT_FALSE(can_pass(cut("(flags | 4) != 4"), {{kFlags, ValueSet::between(0, 0)}}));
}

TEST(Analysis, SeesGapsInAnAssumption) {
  EXPECT_FALSE(can_pass(cut("1.9 <= energy <= 2.5"), {{kEnergyInput, {{{0, 1}, {3, 4}}}}}));
}

}  // namespace
}  // namespace corrow::expr
