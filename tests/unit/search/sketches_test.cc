// On events like a detector's, sketches and skims change no answer, and spare most exact values.

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <thread>

#include "random_events.h"

namespace corrow {
namespace {

// Cut values up to `spread` from the usual, on the grids of random_events(), so that many events lie on them.
class Analyst {
 public:
  Analyst(uint64_t seed, double spread) : random_(seed), spread_(spread) {}

  Json pairs() {
    return {{"prompt", std::format("{} <= energy <= {} and not muon", energy(1), energy(3.25))},
            {"delayed", std::format("energy > {} and not (r >= {} mm)", energy(0.75), length(30'000))},
            {"window", {0, time(2)}},
            {"where", std::format("distance <= {} mm", length(4000))},
            {"classes",
             {{"muon", "(flags & 1) != 0"},
              {"follower",
               {{"events", std::format("energy > {}", energy(1))},
                {"with", "muon"},
                {"window", {-time(8), 0}}}}}}};
  }

  Json vetoed() {
    Json search = pairs();
    search["vetoes"] = {
        {{"events", "muon"}, {"around", "either"}, {"window", {-time(10), 0}}},
        {{"events", std::format("energy >= {}", energy(2))},
         {"window", {std::format("prompt - {} ns", time(2)), std::format("delayed + {} ns", time(2))}}},
        {{"events", "follower"},
         {"around", "both"},
         {"window", {-time(200), 0}},
         {"where", std::format("distance(member) < {} mm", length(9000))}}};
    return search;
  }

  Json any() {
    Json search = vetoed();
    if (one_in(3)) search["vetoes"].erase(random_() % 3);
    if (one_in(4)) search["prompt"] = search["prompt"].get<std::string>() + " and not follower";
    if (one_in(6)) search["window"] = {time(40), time(120)};
    if (one_in(4)) {
      search["near"] = {{"last",
                         {{"events", "muon"},
                          {"window", {std::format("prompt - {} ns", time(100)), "prompt"}},
                          {"columns", {{"at", "x"}}}}}};
      search["where"] = search["where"].get<std::string>() + " and last_count < 3";
    }
    if (one_in(8))
      search = {{"prompt", search["prompt"]},
                {"classes", search["classes"]},
                {"vetoes", {{{"events", "follower"}, {"window", {-time(50), 0}}}}}};
    return search;
  }

 private:
  bool one_in(int chances) { return random_() % chances == 0; }
  double near(double usual, double grid) {
    return std::round(usual * std::uniform_real_distribution(1 - spread_, 1 + spread_)(random_) / grid) *
           grid;
  }
  double energy(double usual) { return near(usual, 0.0625); }
  double length(double usual) { return near(usual, 100); }
  Nanos time(double milliseconds) { return static_cast<Nanos>(near(milliseconds * 1e6, 125'000)); }

  std::mt19937_64 random_;
  double spread_;
};

// Returns the number of pairs.
size_t expect_as_without(TestSnapshot& snapshot, const Json& search, const Driving& driving = {}) {
  SCOPED_TRACE(search.dump());
  const Answer plain = snapshot.search({{"search", search}, {"skims", false}});
  EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}}, driving).report, plain.report);
  expect_same_rows(snapshot.search({{"search", search}}, driving).rows, plain.rows);
  EXPECT_EQ(snapshot.search({{"search", search}, {"output", "cut_flow"}}, driving).report,
            snapshot.search({{"search", search}, {"output", "cut_flow"}, {"skims", false}}).report);
  return plain.rows.rows;
}

std::vector<TestEvent> quiet_events(uint64_t seed) { return random_events({60'000, 1e6, 20000}, seed); }

Json explained(TestSnapshot& snapshot, const Json& search) {
  return snapshot.search({{"search", search}, {"output", "explain"}}).report["explain"]["roles"];
}

TEST(Sketches, SearchesOfManyKindsShareThemAndAreRight) {
  for (const size_t segment_rows : {25'000, 300}) {
    TestSnapshot snapshot(runs_of(quiet_events(1)), [&] { return segment_rows; });
    Analyst analyst(segment_rows, 0.3);
    size_t pairs = 0;
    for (int turn = 0; turn < 40; ++turn)
      pairs += expect_as_without(
          snapshot, analyst.any(),
          turn % 4 == 0 ? Driving{.page_bytes = 2000, .hurried = true, .slice_rows = 7001} : Driving{});
    EXPECT_GT(pairs, 4000);
    EXPECT_GT(snapshot.counters[segment_rows > 300 ? "skim_rows_searched" : "sketch_rows_searched"], pairs);
  }
}

TEST(Sketches, ALongSegmentHasThePairsOfItsExactValues) {
  std::vector<TestEvent> events = random_events({500'000, 1e6, 28000}, 8);
  for (TestEvent& event : events) event.run = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 400'000; });
  for (const Json& window : {Json::array({"0 ns", "2 ms"}), Json::array({"250 us", "750 us"})}) {
    for (const char* cut :
         {"", "energy >= 0.125 and flags == 0", "0.75 <= energy <= 2.25", "not (energy > 0)"}) {
      const Json search = {
          {"prompt", cut}, {"delayed", cut}, {"window", window}, {"where", "distance <= 3 m"}};
      EXPECT_GT(expect_as_without(snapshot, search, {.page_bytes = 3000, .slice_rows = 70'001}), 50);
      EXPECT_FALSE(explained(snapshot, search)[0]["layers"].contains("exact")) << search;
    }
  }
}

// Energies are skewed as a detector's are, some are NaN, and a long stretch has none that passes.
TEST(Sketches, CutsInsideTheBulkLoseNoPair) {
  std::vector<TestEvent> events = random_events({200'000, 1e6, 12000}, 9);
  std::mt19937 random(9);
  for (TestEvent& event : events) {
    event.energy = std::round(std::exponential_distribution<float>(4)(random) * 64) / 64;
    if (event.event % 1000 == 0) event.energy = NAN;
  }
  for (size_t row = 30'000; row < 55'000; ++row) events[row].energy = 0.125;
  TestSnapshot snapshot(runs_of(events), [] { return 90'000; });
  Json search =
      Json::parse(R"json({"delayed": "energy > 1", "window": ["0 ns", "3 ms"], "where": "distance < 6 m",
      "near": {"any": {"events": "energy >= 0.5", "window": ["prompt - 9 ms", "delayed"], "columns": {"at": "event"}}}})json");
  for (const char* cut : {"energy >= 0.4375", "energy > 0.4375", "0.37 < energy < 0.4 or energy > 0.5",
                          "not (energy < 0.45)", "energy > 0.1"}) {
    search["prompt"] = cut;
    EXPECT_GT(expect_as_without(snapshot, search, {.hurried = true, .slice_rows = 7001}), 50) << cut;
  }
  EXPECT_GT(snapshot.counters["skim_rows_searched"], 0);
}

// Segments last ten seconds, so these windows mostly reach into another.
TEST(Sketches, WindowsOfSecondsBorrowTheRightEvents) {
  TestSnapshot snapshot(runs_of(random_events({200'000, 1e6, 40000}, 7)), [] { return 10'000; });
  Json search = Json::parse(R"json({
      "prompt": "energy > 0.7", "delayed": "energy > 1", "window": ["0 ns", "2 ms"], "where": "distance <= 1.5 m",
      "near": {"muon": {"events": "flags != 0", "window": ["prompt - 4 s", "delayed"], "columns": {"at": "time"}}}})json");
  EXPECT_GT(expect_as_without(snapshot, search), 0);
  search["near"]["muon"]["window"][0] = "prompt - 8 s";
  EXPECT_GT(expect_as_without(snapshot, search), 0);
  search = {{"prompt", "energy > 0.7 and r < 15 m"},
            {"delayed", "energy > 1 and r < 15 m"},
            {"window", {"2 s", "4 s"}}};
  EXPECT_GT(expect_as_without(snapshot, search), 0);
  search["near"] = Json::parse(R"({"any": {"events": "energy > 1", "window": ["prompt - 2 s", "prompt"]}})");
  EXPECT_GT(expect_as_without(snapshot, search), 0);
  EXPECT_GT(snapshot.counters["skim_rows_searched"], 0);
}

TEST(Sketches, ALookIntoMuchOfAnotherSegmentReadsOnlyWhatThatOnesSketchLeaves) {
  const std::vector<TestEvent> events = quiet_events(3);
  TestSnapshot snapshot(runs_of(events), [] { return 10'000; });
  const Json search = Json::parse(R"json({"prompt": "energy > 3.4",
      "near": {"muon": {"events": "flags != 0", "window": ["prompt - 6 s", "prompt"]}}})json");
  EXPECT_GT(snapshot.search({{"search", search}}).rows.rows, 100);
  EXPECT_LT(snapshot.counters["exact_rows_searched"], events.size() / 8);
  expect_as_without(snapshot, search);
}

TEST(Sketches, SearchesWithNewCutValuesStayInSkimsAndReadFewExactValues) {
  const std::vector<TestEvent> events = quiet_events(2);
  TestSnapshot snapshot(runs_of(events), [] { return 25'000; });
  for (const Json& role : explained(snapshot, Analyst(0, 0).vetoed()))
    EXPECT_EQ(role["skim"], "skim") << role;
  Analyst analyst(2, 0.04);
  for (int turn = 0; turn < 20; ++turn)
    EXPECT_GT(snapshot.search({{"search", analyst.vetoed()}}).rows.rows, 10);
  EXPECT_EQ(snapshot.counters["sketch_rows_searched"], 0);
  EXPECT_LT(snapshot.counters["exact_rows_searched"], 20 * events.size() / 10);
}

TEST(Sketches, ExplainSaysWhatEachRoleTestsAndLeaves) {
  std::vector<TestEvent> events = quiet_events(3);
  for (TestEvent& event : events) event.run = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 60'000; });
  for (const auto& [cut, layer] : {std::pair("energy > 3", "skim"), {"energy < 0.1", "sketch"}}) {
    const Json search = {{"prompt", cut}}, role = explained(snapshot, search)[0];
    const Counter& tested = snapshot.counters[std::format("{}_rows_searched", layer)];
    const int64_t before = tested;
    const int64_t count = snapshot.search({{"search", search}, {"output", "count"}}).report["count"];
    EXPECT_EQ(role["layers"], Json({{layer, role["rows"]}}));
    EXPECT_NEAR(role["rows"], tested - before, 64);
    EXPECT_NEAR(role["leaves"], 1.1 * count, 0.1 * count + 0.5);
  }
  const Json off = {{"search", {{"prompt", "energy > 3"}}}, {"output", "explain"}, {"skims", false}};
  EXPECT_EQ(snapshot.search(off).report["explain"]["roles"][0]["layers"], Json({{"exact", events.size()}}));
}

TEST(Sketches, NothingKeptDependsOnANeighbourOrTheWatermark) {
  std::vector<TestEvent> events = quiet_events(4);
  for (TestEvent& event : events) event.run = 1 + (event.time - events[0].time) / 300'000'000;
  const auto whole_runs = [] { return 10'000; };
  TestSnapshot snapshot(runs_of(events), whole_runs, events[40'000].time);
  const Json search = Analyst(0, 0).vetoed();
  EXPECT_GT(expect_as_without(snapshot, search), 10);
  snapshot.replace_runs(runs_of(events), whole_runs, events[40'100].time);
  expect_as_without(snapshot, search);
  snapshot.replace_runs(runs_of(events), whole_runs);
  expect_as_without(snapshot, search);

  // Odd runs lose their muons and some rows, so even runs gain pairs, and their rows get other numbers.
  std::erase_if(events, [](const TestEvent& event) { return event.run % 2 == 1 && event.flags != 0; });
  snapshot.replace_runs(runs_of(events), whole_runs);
  expect_as_without(snapshot, search);
}

// Where a member's events crowd, those in the dead time after another are passed over in bulk.
TEST(Sketches, DeadTimesSpareWhatNoVetoDrops) {
  TestSnapshot snapshot(runs_of(quiet_events(12)), [] { return 25'000; });
  for (const char* prompt : {"energy > 0.3", "energy > 3"}) {
    for (const char* delayed : {"energy > 0.3", "energy > 3"}) {
      for (const char* end : {"2 ms", "40 ms"}) {
        const Json pairs = {{"prompt", prompt}, {"delayed", delayed}, {"window", {"0 ns", end}}};
        Json search = pairs;
        // The prompt itself lies in this window, and vetoes nothing.
        search["vetoes"] = {{{"events", prompt}, {"around", "delayed"}, {"window", {"-3 ms", "0 ns"}}}};
        EXPECT_GT(expect_as_without(snapshot, search), 10);
        search = pairs;
        search["prompt"] = std::format("{} and not crowded", prompt);
        search["classes"]["crowded"] = {
            {"with", "energy > 0.7"}, {"window", {"-10 ms", "0 ns"}}, {"at_least", 2}};
        EXPECT_GT(expect_as_without(snapshot, search), 10);
      }
    }
  }
}

TEST(Sketches, ABurstCostsOnlyItsOwnRows) {
  std::vector<TestEvent> events = random_events({200'000, 1e6, 20000}, 5);
  for (size_t row = 0; row < events.size(); ++row) {
    events[row].run = 1;
    if (row >= 90'000 && row < 92'000)
      events[row] = {events[90'000].time + static_cast<Nanos>(row - 90'000), 1, row, 2.5};
    if (row >= 92'000) events[row].time += 2000;
  }
  TestSnapshot snapshot(runs_of(events), [] { return 200'000; });
  Analyst analyst(0, 0);
  EXPECT_GT(snapshot.search({{"search", analyst.pairs()}, {"output", "count"}}).report["count"], 1'000'000);
  EXPECT_LT(snapshot.counters["exact_rows_searched"], events.size() / 10);
  EXPECT_EQ(snapshot.search({{"search", analyst.pairs()}, {"output", "count"}}, {.hurried = true}).report,
            snapshot.search({{"search", analyst.pairs()}, {"output", "count"}, {"skims", false}}).report);
  expect_same_rows(snapshot.search({{"search", analyst.vetoed()}}).rows,
                   snapshot.search({{"search", analyst.vetoed()}, {"skims", false}}).rows);
}

TEST(Sketches, AnswersAreRightWhileThreadsEvictEachOthersSketches) {
  const std::vector<Table> runs = runs_of(quiet_events(6));
  for (const size_t cache_bytes : {0, 400'000, 800'000}) {
    TestSnapshot snapshot(runs, [] { return 9000; }, std::numeric_limits<Nanos>::max(), cache_bytes);
    std::vector<std::jthread> threads;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      threads.emplace_back([&snapshot, seed] {
        Analyst analyst(seed, 0.1);
        for (int turn = 0; turn < 4; ++turn) expect_as_without(snapshot, analyst.any(), {.page_bytes = 4000});
      });
    }
    threads.clear();
    EXPECT_GT(snapshot.counters["index_bytes_searched"], 10 * cache_bytes);
    EXPECT_LE(snapshot.counters["index_cache_bytes"], cache_bytes);
  }
}

TEST(Sketches, LiveTimeReadsOnlyTheEventsOfItsVetoes) {
  std::vector<TestEvent> events = random_events({150'000, 1e6, 20000}, 8);
  for (size_t row = 0; row < events.size(); ++row)
    events[row].flags |= row >= 60'000 && row < 140'000 && row % 9 > 0 ? 2 : 0;
  TestSnapshot snapshot(runs_of(events), [] { return 150'000; });
  auto live_time = [&](const char* cut, Nanos before, bool skims) {
    const Json search = {{"vetoes", {{{"events", cut}, {"window", {-before, 0}}}}}};
    return snapshot.search({{"search", search}, {"output", "live_time"}, {"skims", skims}}).report;
  };
  for (const char* cut :
       {"flags != 0", "(flags & 1) != 0 and energy > 0.25", "(flags & 1) != 0 and energy >= 0.25"})
    EXPECT_EQ(live_time(cut, 300'000, true), live_time(cut, 300'000, false)) << cut;
  const int64_t tested = snapshot.counters["exact_rows_searched"];
  live_time("(flags & 1) != 0 and energy > 0.26", 400'000, true);
  EXPECT_LT(snapshot.counters["exact_rows_searched"] - tested, 20'000);
}

TEST(Sketches, ASmallScopeOfALargeSegmentReadsNoSketch) {
  std::vector<TestEvent> events = random_events({200'000, 1e6, 20000}, 7);
  for (TestEvent& event : events) event.run = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 200'000; });
  Json search = Analyst(0, 0).pairs();
  search["times"] = {{events[100].time, events[2100].time}};
  EXPECT_GT(expect_as_without(snapshot, search), 0);
  EXPECT_EQ(snapshot.counters["skim_rows_searched"] + snapshot.counters["sketch_rows_searched"], 0);
}

}  // namespace
}  // namespace corrow
