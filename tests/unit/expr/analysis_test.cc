#include "expr/analysis.h"

#include <cmath>

#include "base/steps.h"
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

TEST(Analysis, LengthsAboutLengthsTakeStepsInProportion) {
  std::string length = "1 m";
  for (int level = 0; level < 22; ++level)
    length = std::format("sqrt((prompt.x - {})**2 + prompt.y**2 + prompt.z**2)", length);
  const Expression where = cut(length + " < 2 km", Context::kPair);
  const StepLimit limit(50 * where.root().size, Error(Fault::kInput, "too many steps"));
  EXPECT_TRUE(can_fail(where, {{Input::distance(), ValueSet::between(0, 4000)}}));
}

TEST(Analysis, TheLimitsOnAllTermsOfASumAreThoseOnEachAndTakeFewSteps) {
  std::vector<Input> inputs;
  Assumptions known;
  const auto sum = [&](this const auto& self, size_t terms) -> std::string {
    if (terms > 1) return std::format("({} + {})", self(terms / 2), self(terms / 2));
    known[inputs.emplace_back(Input::column(std::format("q{}", inputs.size())))] = ValueSet::between(1, 1e6);
    return inputs.back().name;
  };
  const Expression total = cut(sum(256) + " < 300 and (q0 < 7 or q0 > 40) and (q1 < 3 or q2 < 3)");
  const std::vector all = [&] {
    const StepLimit limit(500 * total.root().size, Error(Fault::kInput, "too many steps"));
    return implied_each(total, inputs, known);
  }();
  EXPECT_NEAR(all[200].hull().high, 45, 1e-6);
  for (const size_t term : {0, 1, 2, 200}) EXPECT_EQ(all[term], implied(total, inputs[term], known));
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
