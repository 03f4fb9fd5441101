// Each shortcut gives the answer of the same search written so that it can't be taken.

#include <gmock/gmock.h>

#include "random_events.h"
#include "search/pipeline/plan.h"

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
};

TEST_F(Shortcuts, LookingBackFromRareDelayedEventsLosesNoPair) {
  for (const Json& window : {Json::array({"0 ns", "1 ms"}), Json::array({"3 ms", "40 ms"})}) {
    Json search = {{"delayed", "energy >= 3.5"}, {"window", window}, {"where", "distance <= 4 m"}};
    Table looked_back = quiet().search({{"search", search}}, {.hurried = true, .slice_rows = 70'001}).rows;
    search["delayed"] = "";
    search["where"] = "distance <= 4 m and delayed.energy >= 3.5";
    EXPECT_GT(looked_back.rows, 10);
    expect_same_rows(looked_back, quiet().search({{"search", search}, {"skims", false}}).rows);
  }
}

// A cut flow never walks back.
TEST_F(Shortcuts, AWalkBackTakesNoPromptForTheDelayedEventOfALine) {
  const Json search = {
      {"delayed", "energy >= 3.5"},
      {"window", {"0 ns", "100 ms"}},
      {"where", "line_distance(prompt, delayed.x, delayed.y, delayed.z, delayed.flags, 1, 0) < 1 m"}};
  const Json forward = quiet().search({{"search", search}, {"output", "cut_flow"}}).report["count"];
  EXPECT_GT(forward, 0);
  EXPECT_EQ(quiet().search({{"search", search}, {"output", "count"}}).report["count"], forward);
}

// Shifts that overlap make the batches of pairs small.
TEST_F(Shortcuts, APageMayEndAmongThePairsOfAWalkBack) {
  const Json search = {{"delayed", "energy >= 3.5"},
                       {"window", {"0 ns", "300 us"}},
                       {"shifts", {{"from", "1 us"}, {"step", "1 us"}, {"count", 200}}}};
  auto ask = [&](const char* output, bool hurried) {
    return crowded().search({{"search", search}, {"output", output}}, {.hurried = hurried}).report["count"];
  };
  const Json forward = ask("cut_flow", false);
  EXPECT_GT(forward, 1'000'000);
  EXPECT_EQ(ask("count", true), forward);
}

TEST_F(Shortcuts, TheGridFindsWhatTheEvaluatorFinds) {
  Json search = {{"prompt", "energy > 0.7"}, {"window", {"0 ns", "30 ms"}}, {"where", "distance <= 0.5 m"}};
  Table by_grid = crowded().search({{"search", search}, {"skims", false}}, {.page_bytes = 30'000}).rows;
  search["where"] = "not (distance > 0.5 m) and not isnan(distance)";
  EXPECT_GT(by_grid.rows, 1000);
  expect_same_rows(by_grid, crowded().search({{"search", search}}).rows);
}

TEST_F(Shortcuts, ALimitThatTightensWithTheDelayGivesItsSphere) {
  const Json search = {{"window", {"0 ns", "1 ms"}}, {"where", "distance + dt * (1 mm / 2000 ns) <= 1.5 m"}};
  const Plan plan(Json{{"search", search}}, quiet().timeline());
  EXPECT_NEAR(plan.pair_condition.reach.value().radius, 1500, 1);
  EXPECT_FALSE(plan.pair_condition.rest.passes_all());
}

// A near is computed pair by pair, so it checks the vetoes that a crowd decides by member.
TEST_F(Shortcuts, VetoingByMemberDropsTheSamePairs) {
  Json looks = Json::parse(R"json([
      {"events": "flags != 0 and energy > 0.7", "window": ["prompt - 3 ms", "prompt"]},
      {"events": "energy >= 3.5", "window": ["delayed - 1 ms", "delayed + 100 us"], "where": "distance(prompt) < 6 m"},
      {"events": "flags != 0 and energy > 2", "around": "either", "window": ["-2 ms", "0 ns"], "where": "distance(member) < 9 m"},
      {"events": "energy >= 3.25", "window": ["prompt - 100 us", "delayed + 100 us"]},
      {"events": "energy >= 3", "around": "delayed", "window": ["-400 us", "0 ns"]},
      {"events": "energy >= 3", "around": "prompt", "window": ["0 ns", "300 us"], "where": "distance(member) < 9 m"},
      {"events": "energy >= 3", "around": "both", "window": ["-2 ms", "0 ns"], "where": "distance(member) < 5 m and x < 6 m"}])json");
  Json pairs = {{"prompt", "energy > 0.7"}, {"window", {"0 ns", "500 us"}}};
  for (const Json& look : looks) {
    Json vetoed = pairs;
    Json counted = pairs;
    vetoed["vetoes"] = Json::array({look});
    counted["near"] = {{"seen", look}};
    counted["where"] = "seen_count == 0";
    Json expected = crowded().search({{"search", counted}, {"output", "count"}}).report["count"];
    EXPECT_GT(expected, 1000);
    for (const char* output : {"count", "cut_flow"})
      for (bool skims : {false, true})
        EXPECT_EQ(
            crowded().search({{"search", vetoed}, {"output", output}, {"skims", skims}}).report["count"],
            expected)
            << look;
  }
  for (const bool reversed : {false, true}) {
    Json vetoed = pairs, counted = pairs;
    vetoed["vetoes"] = looks;
    if (reversed) std::reverse(vetoed["vetoes"].begin(), vetoed["vetoes"].end());
    const Json flow = crowded().search({{"search", vetoed}, {"output", "cut_flow"}, {"skims", false}}).report;
    counted["where"] = "true";
    for (size_t veto = 0; veto < looks.size(); ++veto) {
      counted["near"][std::format("n{}", veto)] = vetoed["vetoes"][veto];
      counted["where"] = std::format("{} and n{}_count == 0", counted["where"].get<std::string>(), veto);
      const Json& steps = flow["cut_flow"];
      EXPECT_EQ(steps[steps.size() - looks.size() + veto]["count"],
                crowded().search({{"search", counted}, {"output", "count"}}).report["count"])
          << veto;
    }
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
