// Each shortcut is taken where it should be, and gives the answer of the same search written so that it can't
// be.

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "random_events.h"

namespace corrow {
namespace {

class Shortcuts : public testing::Test {
 protected:
  static TestSnapshot& quiet() {
    static TestSnapshot snapshot(runs_of(random_events({300'000, 1e6, 40000}, 5)), [] { return 200'000; });
    return snapshot;
  }
  // 100 kHz.
  static TestSnapshot& crowded() {
    static TestSnapshot snapshot(runs_of(random_events({30'000, 1e4, 12000}, 6)), [] { return 20'000; });
    return snapshot;
  }

  // The skim of each role.
  static Json skims(const Json& search) {
    Answer plain = quiet().search({{"search", search}, {"skims", false}});
    EXPECT_GT(plain.rows.rows, 0) << search;
    expect_same_rows(quiet().search({{"search", search}}).rows, plain.rows);
    Json report = quiet().search({{"search", search}, {"output", "explain"}}).report;
    Json used = Json::array();
    for (const Json& role : report["explain"]["roles"]) used.push_back(role["skim"]);
    return used;
  }
};

TEST_F(Shortcuts, NeighbourSkimServesUpToItsLimitsAndNoFurther) {
  auto pairs = [](const char* end, const char* where) -> Json {
    return {{"window", {"0 ns", end}}, {"where", where}};
  };
  const Json served = Json::array({"neighbours", "neighbours"});
  const Json unserved = Json::array({nullptr, nullptr});
  EXPECT_EQ(skims(pairs("2 ms", "distance <= 3 m")), served);
  EXPECT_EQ(skims(pairs("1 ms", "distance + dt * (1 m / 1 ms) < 2 m")), served);
  EXPECT_EQ(skims(pairs("2000001 ns", "distance <= 3 m")), unserved);
  EXPECT_EQ(skims(pairs("2 ms", "distance <= 3000.001 mm")), unserved);
  EXPECT_EQ(skims(pairs("1 ms", "not (distance > 1.5 m)")), unserved);
}

TEST_F(Shortcuts, ExplainNamesASkimThatHasNoRowInScope) {
  const std::vector<TestEvent> events = random_events({100'000, 1e6, 40000}, 5);
  const Json search = {{"prompt", "(flags & 1) != 0"}, {"times", {{events[0].time, events[0].time + 1}}}};
  const Json report = quiet().search({{"search", search}, {"output", "explain"}}).report;
  EXPECT_EQ(report["explain"]["roles"][0]["layers"], Json({{"flagged", 0}}));
}

TEST_F(Shortcuts, EachRoleHasItsOwnProof) {
  Json search = Json::parse(R"json({
      "prompt": "energy > 0.7", "delayed": "energy > 1", "window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m",
      "vetoes": [{"events": "(flags & 1) != 0", "window": ["prompt - 5 ms", "prompt"]},
                 {"events": "(flags & 1) == 0 and energy > 3", "window": ["prompt - 1 ms", "prompt"]},
                 {"window": ["prompt - 1 ms", "delayed + 1 ms"], "where": "distance(prompt) <= 2 m"},
                 {"window": ["prompt - 2 ms", "prompt"], "where": "distance(delayed) <= 2 m"}]})json");
  EXPECT_EQ(skims(search),
            Json::array({"close neighbours", "close neighbours", "flagged", nullptr, "neighbours", nullptr}));
  search["where"] = "distance <= 1600.001 mm";
  EXPECT_EQ(skims(search)[0], "high-band neighbours");
  search["delayed"] = "energy > 0.2";
  EXPECT_EQ(skims(search)[0], "neighbours");
}

TEST_F(Shortcuts, AWarmSearchWithMuonVetoesReadsNothing) {
  TestSnapshot snapshot(runs_of(random_events({100'000, 1e6, 40000}, 5)), [] { return 100'000; });
  snapshot.warm();
  int64_t read = snapshot.counters["index_bytes_searched"];
  Answer answer = snapshot.search(Json::parse(R"json({"search": {
      "prompt": "energy > 0.7", "delayed": "energy > 1", "window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m",
      "vetoes": [{"events": "flags != 0", "window": ["prompt - 9 ms", "prompt"], "where": "distance(prompt) < 20 m"}]}})json"));
  EXPECT_GT(answer.rows.rows, 0);
  EXPECT_EQ(snapshot.counters["index_bytes_searched"], read);
  EXPECT_EQ(snapshot.counters["band_rows_searched"], 0);
}

TEST_F(Shortcuts, TheCoreSkimServesCutsOnRadiusOrOnHighEnergy) {
  auto skim = [](const std::string& cut) { return skims({{"prompt", cut}})[0]; };
  EXPECT_EQ(skim("energy > 0.7 and r < 15 m"), "core");
  EXPECT_EQ(skim("energy > 0.7 and not (r >= 15 m)"), nullptr);
  EXPECT_EQ(skim("not (energy <= 0.7) and r < 15 m"), nullptr);
  EXPECT_EQ(skim("energy >= 0.5 and r < 15 m"), nullptr);
  // The limits come from the data, so some of these lie on either side of each.
  for (int radius = 16'000; radius < 32'000; radius += 500)
    skim(std::format("energy > 0.7 and r <= {} mm", radius));
  for (double energy : {3.0, 3.25, 3.5}) skim(std::format("energy >= {}", energy));
}

// Short segments, so that most vetoes and off-time windows reach into another.
TEST_F(Shortcuts, ResidentEdgesServeUsualBorrowsAndFallBackOnOthers) {
  std::vector<Table> runs = runs_of(random_events({200'000, 1e6, 40000}, 7));
  TestSnapshot cold(runs, [] { return 10'000; });
  TestSnapshot warm(runs, [] { return 10'000; });
  warm.warm(2);
  const Driving held{.slice_step = 2};
  auto bytes_read = [&](const Json& search) {
    int64_t before = warm.counters["index_bytes_searched"];
    Table rows = warm.search({{"search", search}}, held).rows;
    EXPECT_GT(rows.rows, 0) << search;
    expect_same_rows(rows, cold.search({{"search", search}, {"skims", false}}, held).rows);
    return warm.counters["index_bytes_searched"] - before;
  };
  Json search = Json::parse(R"json({
      "prompt": "energy > 0.7", "delayed": "energy > 1", "window": ["0 ns", "2 ms"], "where": "distance <= 1.5 m",
      "near": {"muon": {"events": "flags != 0", "window": ["prompt - 4 s", "delayed"], "columns": {"at": "time"}}}})json");
  EXPECT_EQ(bytes_read(search), 0);
  search["near"]["muon"]["window"][0] = "prompt - 8 s";
  EXPECT_GT(bytes_read(search), 0);

  search = {{"prompt", "energy > 0.7 and r < 15 m"},
            {"delayed", "energy > 1 and r < 15 m"},
            {"window", {"0 s", "1 s"}}};
  warm.search({{"search", {{"prompt", search["prompt"]}}}}, held);
  search["window"] = {"2 s", "4 s"};
  EXPECT_EQ(bytes_read(search), 0);
  search["delayed"] = "energy > 1";
  EXPECT_GT(bytes_read(search), 0);
  search["near"] = Json::parse(R"({"any": {"events": "energy > 1", "window": ["prompt - 2 s", "prompt"]}})");
  EXPECT_EQ(bytes_read(search), 0);
}

// The neighbour skim has several blocks here, so that pairs straddle them.
TEST_F(Shortcuts, ListedPairsAreThoseOfTheBands) {
  std::vector<TestEvent> events = random_events({500'000, 1e6, 28000}, 8);
  for (TestEvent& event : events) event.run = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 400'000; });
  for (const Json& window : {Json::array({"0 ns", "2 ms"}), Json::array({"250 us", "750 us"})}) {
    for (const char* cut :
         {"", "energy >= 0.125 and flags == 0", "0.75 <= energy <= 2.25", "not (energy > 0)"}) {
      Json search = {{"prompt", cut}, {"delayed", cut}, {"window", window}, {"where", "distance <= 3 m"}};
      Table plain = snapshot.search({{"search", search}, {"skims", false}}).rows;
      EXPECT_GT(plain.rows, 50);
      expect_same_rows(snapshot.search({{"search", search}}).rows, plain);
      expect_same_rows(snapshot.search({{"search", search}}, {.page_bytes = 3000, .slice_rows = 70'001}).rows,
                       plain);
    }
  }
  Json search = {{"window", {"0 ns", "2 ms"}}, {"where", "distance <= 3 m"}};
  EXPECT_GT(snapshot.search({{"search", search}, {"output", "explain"}})
                .report["explain"]["roles"][0]["layers"]["neighbours"],
            2 * kBlockRows);
}

TEST_F(Shortcuts, LookingBackFromRareDelayedEventsLosesNoPair) {
  for (const Json& window : {Json::array({"0 ns", "1 ms"}), Json::array({"3 ms", "40 ms"})}) {
    Json search = {{"delayed", "energy >= 3.5"}, {"window", window}, {"where", "distance <= 4 m"}};
    Table looked_back = quiet().search({{"search", search}}, {.hurried = true, .slice_rows = 70'001}).rows;
    search["delayed"] = "";
    search["where"] = "distance <= 4 m and delayed.energy >= 3.5";
    EXPECT_GT(looked_back.rows, 10);
    expect_same_rows(looked_back, quiet().search({{"search", search}}).rows);
  }
}

// Energies are skewed as a detector's are, and lie on the floors that cuts are rounded down to.
TEST_F(Shortcuts, TheTopOfTheLowBandIsReadOnce) {
  std::vector<TestEvent> events = random_events({200'000, 1e6, 12000}, 9);
  std::mt19937 random(9);
  for (TestEvent& event : events) {
    event.energy = std::round(std::exponential_distribution<float>(4)(random) * 64) / 64;
    if (event.event % 1000 == 0) event.energy = NAN;
  }
  for (size_t row = 30'000; row < 55'000; ++row) events[row].energy = 0.125;  // Thins a block to nothing.
  TestSnapshot snapshot(runs_of(events), [] { return 90'000; });
  for (const char* cut : {"energy >= 0.4375", "energy > 0.4375", "0.37 < energy < 0.4 or energy > 0.5",
                          "not (energy < 0.45)", "energy > 0.1"}) {
    Json search =
        Json::parse(R"json({"delayed": "energy > 1", "window": ["0 ns", "3 ms"], "where": "distance < 6 m",
        "near": {"any": {"events": "energy >= 0.5", "window": ["prompt - 9 ms", "delayed"], "columns": {"at": "event"}}}})json");
    search["prompt"] = cut;
    Table plain = snapshot.search({{"search", search}, {"skims", false}}).rows;
    EXPECT_GT(plain.rows, 50) << cut;
    expect_same_rows(snapshot.search({{"search", search}}).rows, plain);
    expect_same_rows(snapshot.search({{"search", search}}, {.hurried = true, .slice_rows = 7001}).rows,
                     plain);
  }
  auto bytes_read = [&](const char* cut) {
    const int64_t before = snapshot.counters["index_bytes_searched"];
    snapshot.search({{"search", {{"prompt", cut}}}, {"output", "count"}});
    return snapshot.counters["index_bytes_searched"] - before;
  };
  EXPECT_GT(bytes_read("energy > 0.38 and flags == 0"), 0);
  EXPECT_EQ(bytes_read("energy > 0.42 and flags == 0"), 0);
  EXPECT_GT(bytes_read("energy > 0.1 and flags == 0"), 0);
}

TEST_F(Shortcuts, TheGridFindsWhatTheEvaluatorFinds) {
  Json search = {{"prompt", "energy > 0.7"}, {"window", {"0 ns", "30 ms"}}, {"where", "distance <= 0.5 m"}};
  Table by_grid = crowded().search({{"search", search}}, {.page_bytes = 30'000}).rows;
  search["where"] = "not (distance > 0.5 m) and not isnan(distance)";
  EXPECT_GT(by_grid.rows, 1000);
  expect_same_rows(by_grid, crowded().search({{"search", search}}).rows);
}

// A near is computed pair by pair, so it checks the vetoes that a crowd decides by prompt.
TEST_F(Shortcuts, VetoingByPromptDropsTheSamePairs) {
  Json looks = Json::parse(R"json([
      {"events": "flags != 0 and energy > 0.7", "window": ["prompt - 3 ms", "prompt"]},
      {"events": "energy >= 3.5", "window": ["delayed - 1 ms", "delayed + 100 us"], "where": "distance(prompt) < 6 m"},
      {"events": "flags != 0 and energy > 2", "around": "either", "window": ["-2 ms", "0 ns"], "where": "distance(member) < 9 m"}])json");
  Json pairs = {{"prompt", "energy > 0.7"}, {"window", {"0 ns", "500 us"}}};
  for (const Json& look : looks) {
    Json vetoed = pairs;
    Json counted = pairs;
    vetoed["vetoes"] = Json::array({look});
    counted["near"] = {{"seen", look}};
    counted["where"] = "seen_count == 0";
    Json expected = crowded().search({{"search", counted}, {"output", "count"}}).report["count"];
    EXPECT_GT(expected, 1000);
    EXPECT_EQ(crowded().search({{"search", vetoed}, {"output", "count"}}).report["count"], expected);
    EXPECT_EQ(crowded().search({{"search", vetoed}, {"output", "cut_flow"}}).report["count"], expected);
  }
}

TEST_F(Shortcuts, AnAbandonedPageStops) {
  std::stop_source source;
  source.request_stop();
  EXPECT_THAT([&] { quiet().search({{"search", Json::object()}}, {.abandoned = source.get_token()}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("abandoned")));
}

}  // namespace
}  // namespace corrow
