#include "fixtures.h"

namespace corrow::expr {
namespace {

using testing::HasSubstr;

std::string refused(const std::string& text, Context context = Context::kEvent) {
  return refusal([&] { cut(text, context); });
}

std::string repeated(std::string_view text, size_t count) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

TEST(Parser, UnitsConvertWithOneRounding) {
  for (int kev = 1; kev < 20000; ++kev)
    ASSERT_EQ(parse_constant({"", std::format("{} keV", kev)}, kEnergy).real,
              std::stod(std::format("{}e-3", kev)));
  EXPECT_EQ(parse_constant({"", "16.1 m"}, kLength).real, 16100.0);
  EXPECT_EQ(parse_constant({"", "1.001m"}, kLength).real, 1001.0);
  for (auto [text, nanos] : {std::pair<const char*, int64_t>{"1.2 s", 1'200'000'000},
                             {"0.5 \u00b5s", 500},
                             {"-2 ms", -2'000'000},
                             {"1.5 min", 90'000'000'000},
                             {"1700000000.000000001 s", 1'700'000'000'000'000'001}}) {
    Number number = parse_constant({"", text}, kTime);
    EXPECT_TRUE(number.integer && number.whole() == nanos) << text;
  }
}

TEST(Parser, AcceptsWhatAnalystsWrite) {
  for (const char* text :
       {"", "x > 0 && !(z < -0.0) || energy > 700 keV", "(flags & 0x4020_0000_0421_42C3) == 0",
        "not flags & 1", "(energy > 1) & (r < 2 m)", "x*x + y*y < (17.2 m)**2", "`odd name` > 1",
        "r < 100 mm / sqrt(energy)", "track_length > 2 m", "rho / 1 m < 17.2", "flags >> 3 == 1"})
    EXPECT_EQ(refused(text), "(accepted)") << text;
  EXPECT_EQ(refused("distance + dt * (1 m / 600 us) < 0.8 m and prompt.r < 3 m", Context::kPair),
            "(accepted)");
  EXPECT_EQ(refused("line_distance(delayed, x, y, z, ux, uy, uz) < 3 m or dt(prompt) < 1 s", Context::kVeto),
            "(accepted)");
}

TEST(Parser, NumbersThatSpellNoDateAreArithmetic) {
  for (const char* text : {"a > 2026 - 1 - 1", "a > 2048/4/2", "a > 4100-1-2", "a > 2000-1-2.5",
                           "a > 2000-1-", "a > 2000-50-2", "a > 2000-10"})
    EXPECT_THAT(refused(text), testing::Not(HasSubstr("no dates"))) << text;
}

TEST(Parser, RefusalsGiveThePlaceAndTheFix) {
  EXPECT_EQ(refused("energy > 1 and r < 17.2"),
            "cut, column 20: `r` is a length, but `17.2` is a bare number. Give it a unit, as in `17.2 m` or "
            "`17.2 mm`.\n"
            "    energy > 1 and r < 17.2\n"
            "                       ^^^^");
  for (auto [text, fix] : {std::pair{"5 < abs(z)", "`5 m`"},
                           {"0 <= time <= 5", "`5 ns`"},
                           {"x*x + y*y < 17200**2", "(17.2 m)**2"},
                           {"sqrt(x**2 + y**2) < 3", "`3 m`"},
                           {"max(r, 2) < 3 m", "`2 m`"},
                           {"r - 1 < 3 m", "`1 m`"},
                           {"energy > 3 m", "such as MeV"},
                           {"r < 3 us", "such as mm"},
                           {"r < 3 MeV", "such as mm"},
                           {"run > 3 MeV", "Remove the unit"},
                           {"energy > 3 mev", "`MeV`"},
                           {"rho**2 < 4 m**2", "(4 m)**2"},
                           {"x^2 > 0", "`**`"},
                           {"flags & 1 != 0", "(flags & 1) != 0"},
                           {"0 == flags | 2", "parentheses"},
                           {"energy > 1 & energy < 2", "parentheses"},
                           {"flags = 1", "`==`"},
                           {"sqr(energy) > 1", "`sqrt`"},
                           {"energy", "Compare it"},
                           {"prompt.energy > 1", "just `energy`"},
                           {"(energy > 1", "`)` is missing"},
                           {"r < 17.7 - 0.5", "`(17.7 - 0.5) * 1 m`"},
                           {"time > 2026-01-01", "`times`"},
                           {"energy > 2027-10-12", "no dates"},
                           {"day == 2026-1-3", "no dates"},
                           {"day - 31/01/2026 > 0", "no dates"},
                           {"energy > 1 AND r < 1 m", "lower case"},
                           {"(a Or b)", "lower case"},
                           {"NOT a", "lower case"},
                           {"energy > 0,7", "decimal mark"},
                           {"a cm < 1 m", "`* 1 cm`"},
                           {"np.abs(z) < 1 m", "no prefix"},
                           {"TMath::Abs(z) < 1 m", "no prefix"},
                           {"dir[2] > 0", "`dir_0`"},
                           {"a # good", "no comments"},
                           {"energy > 1e999", "out of range"}})
    EXPECT_THAT(refused(text), HasSubstr(fix)) << text;
}

TEST(Parser, TakesTheSpacesOfPrintedText) {
  EXPECT_EQ(refused("r\u00a0< 17.2\u2009m and energy > 1\u202f MeV\u00a0"), "(accepted)");
  EXPECT_EQ(refused("AND > 1 and NOT"), "(accepted)");
}

TEST(Parser, NamesDependOnTheContext) {
  EXPECT_THAT(refused("distance < 3 m", Context::kVeto),
              HasSubstr("`distance(prompt)` or `distance(delayed)`"));
  EXPECT_THAT(refused("dt < 3 s", Context::kVeto), HasSubstr("`dt(prompt)`"));
  EXPECT_THAT(refused("dt(member) < 3 s", Context::kVeto), HasSubstr("`around`"));
  EXPECT_THAT(refused("energy > 3", Context::kPair), HasSubstr("`prompt.energy` or `delayed.energy`"));
  EXPECT_THAT(refused("delayed_energy > 3", Context::kPair), HasSubstr("`delayed.energy`"));
  EXPECT_THAT(refused("prompt.x > 0", Context::kClass), HasSubstr("other"));
  EXPECT_THAT(refused("dt < 1000", Context::kPair), HasSubstr("`1000 us`"));
}

TEST(Parser, LimitsAreStated) {
  EXPECT_EQ(refused(repeated("(", kMaxNesting) + "a" + repeated(")", kMaxNesting)), "(accepted)");
  EXPECT_EQ(refused("a" + repeated(" or a == 1", 2000)), "(accepted)");
  for (const std::string& text :
       {repeated("(", 60000), repeated("-", 60000) + "a", repeated("not ", 9000) + "a",
        "a" + repeated("**a", 9000), "a" + repeated("+a", 9000), "a" + repeated(" or a", 9000),
        repeated(" ", 70000), repeated("abs(", 9000), repeated("0<(", 40) + "a" + repeated(")<2", 40)})
    EXPECT_THAT(refused(text), HasSubstr("limit")) << text.substr(0, 20);
}

TEST(Expression, ListsItsConjunctsAndInputs) {
  Expression where =
      cut("1 <= prompt.energy <= 2 and (distance < 1 m and (dt > 0 or delayed.a))", Context::kPair);
  std::vector<std::string_view> texts;
  for (const Expression& conjunct : where.conjuncts()) texts.push_back(conjunct.text());
  EXPECT_THAT(texts, testing::ElementsAre("1 <= prompt.energy", "prompt.energy <= 2", "distance < 1 m",
                                          "dt > 0 or delayed.a"));
  EXPECT_EQ(where.inputs().size(), 10);
  EXPECT_FALSE(where.uses(Subject::kEvent));
  EXPECT_FALSE(where.with_subject(Subject::kPrompt, Subject::kOther).uses(Subject::kPrompt));
}

}  // namespace
}  // namespace corrow::expr
