#include "expr/derive.h"

#include <cmath>

#include "fixtures.h"

namespace corrow::expr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const Table kFile = table_of({
    column_of<uint32_t>("sec", Type::kUInt32, {1400000000, 1400000002}),
    column_of<int64_t>("nsec", Type::kInt64, {123456781, 3}),
    column_of<uint64_t>("ticks", Type::kUInt64, {680'000'000'000'000'001, 680'000'000'000'000'002}),
    column_of<double>("t", Type::kFloat64, {1700000000.25, 1700000000 + 0x1p-22}),
    column_of<float>("e", Type::kFloat32, {700, NAN}),
});

template <class T>
std::vector<T> derived(const std::string& step, Type type) {
  Table table = kFile;
  Derivation derivation({step});
  derivation.apply(table);
  EXPECT_EQ(table.columns.back().field.type, type) << step;
  return {std::from_range, table.columns.back().values<T>()};
}

std::string refused(const std::string& step) {
  Table table = kFile;
  return refusal([&] { Derivation({step}).apply(table); });
}

Derivation applied(const std::vector<std::string>& steps, const std::vector<std::string>& timestamps = {}) {
  Table table = kFile;
  Derivation derivation(steps);
  derivation.apply(table, {}, timestamps);
  return derivation;
}

TEST(Derivation, TimesAreExact) {
  for (const char* step :
       {"time = sec * 1 s + nsec * 1 ns", "time = sec * 1e9 + nsec", "time=(sec + nsec / 10**9) * 1 s",
        "time = (sec * 1e12 + nsec * 1000 + 999) * 1 ps", "time = (sec * 1e12 + nsec * 1e3) // 1000"})
    EXPECT_THAT(derived<int64_t>(step, Type::kInt64), ElementsAre(1400000000'123456781, 1400000002'000000003))
        << step;
  for (const char* step : {"time = ticks * 2.5 ns", "time = ticks / 400 MHz", "time = ticks / 4e8 * 1 s"}) {
    EXPECT_THAT(derived<int64_t>(step, Type::kInt64),
                ElementsAre(1'700'000'000'000'000'002, 1'700'000'000'000'000'005))
        << step;
    EXPECT_THAT(refusal([&] { applied({step}).refuse_rounded_times(std::nullopt); }), HasSubstr("'1 ns'"));
    EXPECT_NO_THROW(applied({step}).refuse_rounded_times(1));
  }
}

TEST(Derivation, ALargeIntegerBesideAFloatIsRefused) {
  for (const char* step :
       {"a = ticks + e", "a = ticks - t > 0", "event = int(ticks + t)", "a = where(isnan(e), ticks, e)",
        "time = ticks * 1 ns + where(ticks - t > 0, 1 ns, 2 ns)"})
    EXPECT_THAT(refused(step), HasSubstr("680000000000000001, which a float would round")) << step;
  EXPECT_THAT(derived<double>("a = ticks - 680000000000000000 + e", Type::kFloat64),
              ElementsAre(701, testing::IsNan()));
}

TEST(Derivation, CoarseFloatsNeedTheirStepAccepted) {
  EXPECT_THAT(derived<int64_t>("time = t * 1 s", Type::kInt64),
              ElementsAre(1700000000'250000000, 1700000000'000000238));
  for (const std::vector<std::string>& steps :
       std::vector<std::vector<std::string>>{{"time = t * 1 s"},
                                             {"since = t - 1700000000", "time = since * 1 s"},
                                             {"time = t * 1 s", "time = time + 1 ns"},
                                             {"time = sec * 1 s + t % 1 * 1 s"},
                                             {"time = int(t * 1e9)"},
                                             {"n = int(t * 1e9)", "copy = n", "time = copy"},
                                             {"event = int(t * 1e9)", "time = event"},
                                             {"time = int(t * 1e9) | 0"},
                                             {"time = int(t * 1e9 / 4) << 2"},
                                             {"time = max(int(t * 1e9), 0)"},
                                             {"time = where(t > 0, int(t * 1e9), 0)"},
                                             {"time = int(t * 1e6) * 1 us"},
                                             {"time = abs(t - 1700000000) * 1 s"},
                                             {"time = (t - 1700000000) // 1e-9 * 1 ns"}}) {
    const Derivation derivation = applied(steps);
    for (std::optional<Nanos> accepted : {std::optional<Nanos>(), std::optional<Nanos>(238)})
      EXPECT_THAT(refusal([&] { derivation.refuse_rounded_times(accepted); }), HasSubstr("'239 ns'"))
          << steps[0];
    EXPECT_NO_THROW(derivation.refuse_rounded_times(239)) << steps[0];
  }
  EXPECT_NO_THROW(applied({"time = t * 1 ms"}).refuse_rounded_times(1));
}

TEST(Derivation, ATimeSeesDecimalsAndEarlierStepsUnrounded) {
  constexpr size_t kRows = 5000;
  constexpr int64_t kFirst = 1'700'000'000'123'456'789;
  std::vector<Quad> decimals;
  std::vector<double> floats;
  std::vector<int64_t> times;
  for (size_t row = 0; row < kRows; ++row) {
    times.push_back(kFirst + static_cast<int64_t>(row));
    decimals.push_back(static_cast<Quad>(times.back()) / 1'000'000'000);
    floats.push_back(static_cast<double>(decimals.back()));
  }
  for (const std::vector<std::string>& steps : std::vector<std::vector<std::string>>{
           {"time = t * 1 s"},
           {"time = (t - 1700000000) * 1 s + 1700000000 s"},
           {"time = int(t * 1e9)"},
           {"time = floor(t * 1e9)"},
           {"time = -int(-t * 1e9) ** 1"},
           {"time = ~~int(t * 1e9)"},
           {"time = int(t) * 1 s + int(t % 1 * 1e9) * 1 ns"},
           {"time = where(t > 0, abs(max(t, 5)), 0) * 1 s"},
           {"since = t - 1700000000", "n = int(since * 1e9)", "time = 1700000000 s + n * 1 ns"},
           {"gps = t + 18", "copy = gps", "t = 0", "time = (copy - 18 + t) * 1 s"},
           {"t = 1700000000.123456789 + row * 1e-9", "time = t * 1 s"}}) {
    Table table = table_of({column_of<double>("t", Type::kFloat64, floats)});
    Derivation derivation(steps);
    derivation.apply(table, {{"t", decimals}});
    EXPECT_TRUE(std::ranges::equal(table.find("time")->values<int64_t>(), times)) << steps[0];
    EXPECT_NO_THROW(derivation.refuse_rounded_times(std::nullopt)) << steps[0];
  }
}

TEST(Derivation, IntRoundsNoIntegerAndIsOtherwiseThatOfACut) {
  for (const char* step : {"event = int(ticks * 1.0)", "event = int(abs(ticks / 1))",
                           "event = int(ticks + 0.9)", "event = int(ticks * 1.0) >> 0"})
    EXPECT_THAT(derived<uint64_t>(step, Type::kUInt64),
                ElementsAre(680'000'000'000'000'001, 680'000'000'000'000'002))
        << step;
  EXPECT_THAT(derived<int64_t>("n = where(isnan(e), -1, int(-e / 3))", Type::kInt64), ElementsAre(-233, -1));
  EXPECT_THAT(derived<int64_t>("n = (ticks * 2 - 1) // ticks - 5", Type::kInt64), ElementsAre(-4, -4));
  EXPECT_THAT(refused("n = int(e)"), HasSubstr("nan in row 1"));
  Table table =
      table_of({column_of<double>("f", Type::kFloat64, {0.3}), column_of<double>("d", Type::kFloat64, {1})});
  Derivation({"n = int(f * 10) + int(d)"}).apply(table, {{"d", {1 - Quad{1} / 1e18}}});
  EXPECT_EQ(table.find("n")->values<int64_t>()[0], 3);
}

TEST(Derivation, ATimestampTakesNoOtherUnit) {
  EXPECT_THAT(refusal([] { applied({"time = nsec * 1 us"}, {"nsec"}); }),
              HasSubstr("in nanoseconds already"));
  EXPECT_NO_THROW(applied({"time = nsec * 1 ns + nsec * 2 us / 1 s"}, {"nsec"}));
}

TEST(Derivation, EveryStepSeesDecimalsUnrounded) {
  const std::vector<Quad> start = {1'700'000'000 + Quad{100} / 1'000'000'000, NAN},
                          stop = {1'700'000'000 + Quad{150} / 1'000'000'000, 1};
  for (const std::vector<std::string>& steps : std::vector<std::vector<std::string>>{
           {"width = (stop - start) * 1 s"},
           {"end = stop + 18", "copy = end", "width = (copy - start - 18) * 1 s"}}) {
    Table table = table_of({column_of<double>("start", Type::kFloat64, {1.7e9, NAN}),
                            column_of<double>("stop", Type::kFloat64, {1.7e9 + 0x1p-22, 1})});
    Derivation(steps).apply(table, {{"start", start}, {"stop", stop}});
    EXPECT_NEAR(table.find("width")->values<double>()[0], 50, 1e-12) << steps[0];
    EXPECT_TRUE(std::isnan(table.find("width")->values<double>()[1])) << steps[0];
  }
}

TEST(Derivation, ADecimalThatIsOnlyScaledMayBeRounded) {
  Table table = table_of({column_of<double>("w", Type::kFloat64, {1.0 / 3})});
  Derivation({"protons = w * 1e18"}).apply(table, {{"w", {Quad{1} / 3}}});
  EXPECT_DOUBLE_EQ(table.find("protons")->values<double>()[0], 1e18 / 3);
}

TEST(Derivation, AWholeResultIsNotRoundedIntoAFloat) {
  for (const char* step : {"trigger = sec * 1e9 + nsec", "trigger = 1400000000 s + nsec / 62.5 MHz"})
    EXPECT_THAT(refused(step), HasSubstr("which a float would round")) << step;
  EXPECT_THAT(derived<int64_t>("trigger = sec * 1 s + nsec * 1 ns", Type::kInt64),
              ElementsAre(1400000000'123456781, 1400000002'000000003));
  for (const char* step : {"rough = t * 1 s", "huge = nsec * 1e20", "small = nsec / 3"})
    derived<double>(step, Type::kFloat64);
}

TEST(Derivation, ARoundedTimeNeedsAUnit) {
  for (const char* step : {"time = sec + nsec * 1e-9", "time = t"})
    EXPECT_THAT(refused(step), HasSubstr("has fractions, and no unit")) << step;
}

TEST(Derivation, ABareNumberBesideATimeIsRefusedUnlessItIsZeroOrADate) {
  for (const std::vector<std::string>& steps :
       std::vector<std::vector<std::string>>{{"time = sec * 1 s + nsec"},
                                             {"time = sec * 1 s - 18"},
                                             {"time = max(sec * 1 s, nsec)"},
                                             {"time = nsec", "time = 1700000000 s + time"},
                                             {"t0 = 1700000000 s", "sum = t0 + nsec", "time = sum"}})
    EXPECT_THAT(refusal([&] { applied(steps); }), HasSubstr("bare number beside a time")) << steps[0];
  for (const char* step :
       {"time = ticks * 2 + 18 s", "time = sec * 1 s + 0", "time = (sec * 1 s // 1 d + 1) * 1 d"})
    EXPECT_TRUE(applied({step}).knows_time_unit()) << step;
}

TEST(Derivation, AUnitOfTimeIsFollowedFromItsColumnThroughTheSteps) {
  EXPECT_TRUE(applied({"copy = nsec", "time = copy"}, {"nsec"}).knows_time_unit());
  EXPECT_TRUE(applied({"rate = 1 GHz", "time = nsec / rate"}).knows_time_unit());
  EXPECT_FALSE(applied({"time = nsec * 1 ns", "time = sec"}).knows_time_unit());
}

TEST(Derivation, OtherColumnsGetTheirTypes) {
  EXPECT_THAT(derived<double>("energy = e * 1 keV", Type::kFloat64), ElementsAre(0.7, testing::IsNan()));
  EXPECT_THAT(derived<float>("energy = e", Type::kFloat32), ElementsAre(700, testing::IsNan()));
  EXPECT_THAT(derived<double>("x = nsec * 1 cm", Type::kFloat64), ElementsAre(1234567810, 30));
  EXPECT_THAT(derived<uint32_t>("run = 7", Type::kUInt32), ElementsAre(7, 7));
  EXPECT_THAT(derived<uint64_t>("mask = (sec << 32) | 1", Type::kUInt64),
              ElementsAre(1400000000ULL << 32 | 1, 1400000002ULL << 32 | 1));
  EXPECT_THAT(derived<uint8_t>("big = e >= 500", Type::kBool), ElementsAre(1, 0));
}

TEST(Derivation, RowsAreNumberedAcrossBatchesAndStepsSeeEarlierOnes) {
  Derivation derivation({"event = row", "sec = event * 2 + row"});
  Table empty = Table::zeros(kFile.schema()), first = kFile, second = kFile;
  for (Table* batch : {&empty, &first, &second}) derivation.apply(*batch);
  EXPECT_THAT(second.find("event")->values<uint64_t>(), ElementsAre(2, 3));
  EXPECT_THAT(second.find("sec")->values<int64_t>(), ElementsAre(6, 9));
  EXPECT_EQ(empty.schema(), second.schema());
}

TEST(Derivation, AColumnCalledRowIsMeantExceptInTheIdiom) {
  Table table = table_of({column_of<int64_t>("row", Type::kInt64, {5, 5})});
  Derivation derivation({"event = row", "tag = row + 1"});
  derivation.apply(table);
  EXPECT_THAT(table.find("event")->values<uint64_t>(), ElementsAre(0, 1));
  EXPECT_THAT(table.find("tag")->values<int64_t>(), ElementsAre(6, 6));
  EXPECT_THAT(derivation.notes(), ElementsAre(HasSubstr("backticks")));
}

TEST(Derivation, RefusesWhatWouldBeWrong) {
  for (auto [step, cause] : {std::pair{"time", "NAME = EXPRESSION"},
                             {"time = secs * 1 s", "Did you mean `sec`?"},
                             {"time = sec * s", "the unit is written `1 s`"},
                             {"energy = e keV", "`* 1 keV`"},
                             {"time = ticks * 1 s", "row 0, which doesn't fit"},
                             {"time = ticks * ticks * ticks", "overflows"},
                             {"time = e * 1 s", "nan in row 1"},
                             {"time = sec * 1 m", "is a length"},
                             {"time = ticks * 62.5 MHz", "`ticks / 62.5 MHz`"},
                             {"energy = e * 1 cm", "`edep * 1 keV`"},
                             {"time = sec / 0", "divides by 0"},
                             {"run = -1", "doesn't fit"},
                             {"event = nsec / 3", "not a whole number in row 0"}})
    EXPECT_THAT(refused(step), HasSubstr(cause)) << step;
  Table table = kFile;
  table.find("nsec")->valid = Bytes("\1\0", 2);
  EXPECT_THAT(refusal([&] { Derivation({"time = nsec"}).apply(table); }), HasSubstr("no value in row 1"));
}

}  // namespace
}  // namespace corrow::expr
