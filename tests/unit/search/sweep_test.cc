#include "random_events.h"

namespace corrow {
namespace {

constexpr Shape kCrowd{2500, 2e4, 12000};
const Driving kFussy{.page_bytes = 2000, .hurried = true, .slice_rows = 333};

const Json kVetoed = Json::parse(R"json({
  "prompt": "energy > 0.3", "window": ["0 ns", "1 ms"], "where": "distance + dt * (1 m / 600 us) < 9 m",
  "vetoes": [{"events": "(flags & 1) != 0", "around": "either", "window": ["-90 us", "0 ns"], "where": "distance(member) < 9 m"},
             {"events": "energy > 3.5", "window": ["prompt - 10 us", "delayed"], "where": "dt(delayed) < 50 us"}]})json");

class ShiftedPages : public testing::TestWithParam<const char*> {};

// Windows that overlap, that lie apart, and that lie far apart.
INSTANTIATE_TEST_SUITE_P(Shifts, ShiftedPages,
                         testing::Values(R"([0, "100 us", "150 us"])", R"(["2 ms", "9 ms"])",
                                         R"([0, "3 ms", "1 h"])"));

TEST_P(ShiftedPages, MayEndAtAnyPair) {
  const std::vector<Table> runs = runs_of(random_events(kCrowd, 1));
  TestSnapshot whole(runs, [] { return kCrowd.count; }), split(runs, [] { return 170; });
  Json search = kVetoed;
  search["shifts"] = Json::parse(GetParam());
  const Answer plain = whole.search({{"search", search}, {"skims", false}});
  EXPECT_GT(plain.rows.rows, 1000);
  const Json flow = whole.search({{"search", search}, {"output", "cut_flow"}}).report;
  for (TestSnapshot* snapshot : {&whole, &split}) {
    for (bool skims : {false, true}) {
      expect_same_rows(snapshot->search({{"search", search}, {"skims", skims}}, kFussy).rows, plain.rows);
      EXPECT_EQ(
          snapshot->search({{"search", search}, {"skims", skims}, {"output", "cut_flow"}}, kFussy).report,
          flow);
    }
  }
}

TEST(Shifts, FarWindowsMayTogetherExceedAChunk) {
  constexpr int64_t kCount = 900'000, kEach = kCount / 3;
  constexpr Nanos kHour = 3'600'000'000'000;
  std::vector<TestEvent> events(kCount);
  for (int64_t i = 0; i < kCount; ++i)
    events[i] = {.time = i / kEach * kHour, .event = static_cast<uint64_t>(i)};
  events[1].flags = events[2].flags = events[kEach].flags = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 500'000; });
  const Json request = Json::parse(
      R"({"output": "count", "search": {"prompt": "flags == 1", "window": [0, 1], "shifts": [0, "1 h", "2 h"]}})");
  EXPECT_EQ(snapshot.search(request).report["count"], (kCount - 2) + (kCount - 3) + (2 * kEach - 1));
}

TEST(Sweep, FamiliesEndTheirPagesTogether) {
  const std::vector<Table> runs = runs_of(random_events(kCrowd, 2));
  TestSnapshot snapshot(runs, [] { return 900; });
  Json one_family = Json::array();
  for (int metres : {9, 3, 12, 6}) {
    Json vetoes = kVetoed["vetoes"];
    vetoes[0]["where"] = std::format("distance(member) < {} m", metres);
    one_family.push_back({{"vetoes", vetoes}, {"window", {0, metres * 100'000}}});
  }
  Json several = one_family;
  for (const char* changes : {R"({"where": null})", R"({"window": null, "where": null, "vetoes": null})",
                              R"({"shifts": ["1 ms"]})", R"({"times": []})"})
    several.push_back(Json::parse(changes));
  for (const Json& sweep : {one_family, several}) {
    for (bool skims : {false, true}) {
      const Json request = {{"search", kVetoed}, {"sweep", sweep}, {"output", "cut_flow"}, {"skims", skims}};
      const Json answers = snapshot.search(request, kFussy).report["sweep"];
      ASSERT_EQ(answers.size(), sweep.size());
      EXPECT_GT(answers[0]["count"], 100);
      for (size_t place = 0; place < sweep.size(); ++place) {
        Json search = kVetoed;
        search.update(sweep[place]);
        EXPECT_EQ(answers[place]["cut_flow"],
                  snapshot.search({{"search", search}, {"output", "cut_flow"}}).report["cut_flow"]);
      }
    }
  }
}

}  // namespace
}  // namespace corrow
