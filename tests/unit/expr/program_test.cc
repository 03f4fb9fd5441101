#include <cmath>
#include <numeric>

#include "fixtures.h"

namespace corrow::expr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kNow = 1'700'000'000'000'000'000;

const Table kEvents = table_of({
    column_of<int64_t>("time", Type::kInt64, {kNow, kNow + 1, kNow + 2}),
    column_of<float>("energy", Type::kFloat32, {0.7F, 2, NAN}),
    column_of<uint64_t>("mask", Type::kUInt64, {~0ULL, 1ULL << 63, (1ULL << 53) + 1}),
    column_of<int8_t>("n", Type::kInt8, {-7, 0, 7}),
    column_of<uint8_t>("good", Type::kBool, {1, 0, 1}),
});

std::vector<uint32_t> rows(const std::string& text) { return passing(cut(text), kEvents); }

TEST(Program, FloatsWidenAndLimitsAreNotRounded) {
  EXPECT_THAT(rows("energy >= 0.7"), ElementsAre(1));
  EXPECT_THAT(rows("energy < 700 keV"), ElementsAre(0));
}

TEST(Program, NanFailsEveryComparisonButUnequal) {
  EXPECT_THAT(rows("energy < 5 or energy >= 5"), ElementsAre(0, 1));
  EXPECT_THAT(rows("energy != 2"), ElementsAre(0, 2));
  EXPECT_THAT(rows("not energy > 1"), ElementsAre(0, 2));
  EXPECT_THAT(rows("isnan(min(energy, 1)) and isnan(max(1, energy))"), ElementsAre(2));
}

TEST(Program, IntegersStayExact) {
  EXPECT_THAT(rows("time == 1700000000000000001 ns"), ElementsAre(1));
  EXPECT_THAT(rows("time - 1.7e9 s > 1 ns"), ElementsAre(2));
  EXPECT_THAT(rows("mask + 1 == 1 << 64"), ElementsAre(0));
  EXPECT_THAT(rows("(mask & 0x8000000000000001) == 1"), ElementsAre(2));
  EXPECT_THAT(rows("(mask & ~1) == mask"), ElementsAre(1));
  EXPECT_THAT(rows("mask > 9007199254740992.0"), ElementsAre(0, 1, 2));
  EXPECT_THAT(rows("18446744073709551616.0 <= mask"), IsEmpty());
  EXPECT_THAT(rows("n < mask and -mask < n"), ElementsAre(0, 1, 2));
  EXPECT_THAT(rows("(mask >> 63) == 1 and n**3 == -343"), ElementsAre(0));
  EXPECT_THAT(rows("abs(n) * mask == 7 * 0xFFFFFFFFFFFFFFFF"), ElementsAre(0));
}

TEST(Program, DivisionFollowsPython) {
  EXPECT_THAT(rows("n / 2 == 3.5"), ElementsAre(2));
  EXPECT_THAT(rows("n // 2 == -4 and n % 2 == 1 and n % 2.5 == 0.5"), ElementsAre(0));
  EXPECT_THAT(rows("isnan(7 % n) and isnan(7 // n)"), ElementsAre(1));
  EXPECT_THAT(rows("isnan(1 << n)"), ElementsAre(0));
  EXPECT_THAT(rows("-2**2 == -4 and 2**-1 == 0.5 and 2**3**2 == 512 and 7 - 2 - 1 == 4"),
              ElementsAre(0, 1, 2));
}

TEST(Program, BoolsAreConditionsAndNumbers) {
  EXPECT_THAT(rows("good and n"), ElementsAre(0, 2));
  EXPECT_THAT(rows("~good"), ElementsAre(1));
  EXPECT_THAT(rows("good + (n > 0) == 2 and good == true"), ElementsAre(2));
}

TEST(Program, RefusesColumnsThatDoNotSuit) {
  EXPECT_THAT(refusal([] { rows("enregy > 1"); }),
              HasSubstr("run 7 has no column `enregy`. Did you mean `energy`?"));
  EXPECT_THAT(refusal([] { rows("r < 1 m"); }), HasSubstr("no column `x`, which `r` needs"));
  EXPECT_THAT(refusal([] { rows("(energy & 1) != 0"); }), HasSubstr("is a float in run 7"));
}

TEST(Program, EachSubjectHasItsOwnTypesAndAccess) {
  constexpr size_t kRows = 1500;
  Schema narrow{{"x", Type::kFloat32}, {"y", Type::kFloat32}, {"z", Type::kFloat32}};
  Schema wide{{"x", Type::kFloat64}, {"y", Type::kFloat64}, {"z", Type::kFloat64}};
  Layout layout = Layout::of(narrow);
  layout.schemas[std::to_underlying(Subject::kPrompt)] = &wide;
  std::vector<float> along(kRows);
  std::ranges::iota(along, 0);
  std::vector<uint32_t> backwards(kRows);
  std::iota(backwards.rbegin(), backwards.rend(), 0);
  const float zero = 0;
  const std::map<std::string, double> prompt{{"x", 3}, {"y", 4}, {"z", 0}};

  auto evaluate = [&](const std::string& text) {
    Program program(parse_value({"", text}, {.context = Context::kVeto}), layout);
    std::vector<Values> inputs;
    for (const Input& input : program.inputs()) {
      if (input.subject == Subject::kPrompt)
        inputs.push_back({.data = &prompt.at(input.name), .repeated = true});
      else
        inputs.push_back(input.name == "z" ? Values{along.data(), backwards.data()}
                                           : Values{.data = &zero, .repeated = true});
    }
    std::vector<double> out(kRows);
    program.evaluate(inputs, out);
    return out;
  };
  std::vector<double> distances = evaluate("distance(prompt)");
  for (size_t i = 0; i < kRows; ++i) ASSERT_EQ(distances[i], std::sqrt(25.0 + backwards[i] * backwards[i]));
  EXPECT_THAT(evaluate("line_distance(prompt, x, y, z, 0, 0, 2)"), testing::Each(5.0));
}

TEST(Program, ANullNearOutputActsAsNan) {
  Schema near{{"mu_time", Type::kInt64}};
  Scope scope{.context = Context::kPair, .near_outputs = {{"mu_time", kTime}}};
  const std::vector<int64_t> times{kNow + 1, kNow + 1};
  const std::vector<uint8_t> valid{1, 0};
  const std::vector<Values> inputs{{.data = times.data(), .valid = valid.data()}};
  auto test = [&](const std::string& text) {
    std::vector<uint8_t> out(2);
    Program(parse_cut({"", text}, scope), {.near = &near}).test(inputs, out);
    return out;
  };
  EXPECT_THAT(test("mu_time - 1.7e9 s == 1 ns"), ElementsAre(1, 0));
  EXPECT_THAT(test("mu_time - 1.7e9 s != 1 ns"), ElementsAre(0, 1));
  EXPECT_THAT(test("isnan(mu_time)"), ElementsAre(0, 1));

  Column column = Program(parse_value({"", "mu_time - 1 ns"}, scope), {.near = &near}).evaluate(inputs, 2);
  EXPECT_EQ(column.field.type, Type::kInt64);
  EXPECT_EQ(column.values<int64_t>()[0], kNow);
  EXPECT_THAT(column.valid, ElementsAre(1, 0));
  EXPECT_THAT(
      refusal([&] { Program(parse_value({"", "mu_time * 9"}, scope), {.near = &near}).evaluate(inputs, 2); }),
      HasSubstr("doesn't fit"));
}

}  // namespace
}  // namespace corrow::expr
