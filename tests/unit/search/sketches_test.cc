// Shortlists change no answer, whether they are absent, wider, stale, half built or evicted; and they serve.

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
size_t expect_as_from_bands(TestSnapshot& snapshot, const Json& search, const Driving& driving = {}) {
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

TEST(Shortlists, SearchesOfManyKindsShareThemAndAreRight) {
  for (const size_t segment_rows : {25'000, 300}) {
    TestSnapshot snapshot(runs_of(quiet_events(1)), [&] { return segment_rows; });
    Analyst analyst(segment_rows, 0.3);
    size_t pairs = 0;
    for (int turn = 0; turn < 40; ++turn)
      pairs += expect_as_from_bands(
          snapshot, analyst.any(),
          turn % 4 == 0 ? Driving{.page_bytes = 2000, .hurried = true, .slice_rows = 7001} : Driving{});
    EXPECT_GT(pairs, 4000);
    EXPECT_GT(snapshot.counters["skim_rows_searched"], pairs);
  }
}

// One list has the pairs of several blocks' worth of events.
TEST(Shortlists, ALongListHasThePairsOfTheBands) {
  std::vector<TestEvent> events = random_events({500'000, 1e6, 28000}, 8);
  for (TestEvent& event : events) event.run = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 400'000; });
  for (const Json& window : {Json::array({"0 ns", "2 ms"}), Json::array({"250 us", "750 us"})}) {
    for (const char* cut :
         {"", "energy >= 0.125 and flags == 0", "0.75 <= energy <= 2.25", "not (energy > 0)"}) {
      const Json search = {
          {"prompt", cut}, {"delayed", cut}, {"window", window}, {"where", "distance <= 3 m"}};
      EXPECT_GT(expect_as_from_bands(snapshot, search, {.page_bytes = 3000, .slice_rows = 70'001}), 50);
      EXPECT_EQ(explained(snapshot, search)[0]["skim"], "shortlist") << search;
    }
  }
}

// Energies are skewed as a detector's are, some are NaN, and a long stretch has none that passes.
TEST(Shortlists, CutsInsideTheBulkLoseNoPair) {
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
    EXPECT_GT(expect_as_from_bands(snapshot, search, {.hurried = true, .slice_rows = 7001}), 50) << cut;
  }
  EXPECT_GT(snapshot.counters["skim_rows_searched"], 0);
}

// Segments last ten seconds, so these windows mostly reach into another.
TEST(Shortlists, WindowsOfSecondsBorrowTheRightEvents) {
  TestSnapshot snapshot(runs_of(random_events({200'000, 1e6, 40000}, 7)), [] { return 10'000; });
  Json search = Json::parse(R"json({
      "prompt": "energy > 0.7", "delayed": "energy > 1", "window": ["0 ns", "2 ms"], "where": "distance <= 1.5 m",
      "near": {"muon": {"events": "flags != 0", "window": ["prompt - 4 s", "delayed"], "columns": {"at": "time"}}}})json");
  EXPECT_GT(expect_as_from_bands(snapshot, search), 0);
  search["near"]["muon"]["window"][0] = "prompt - 8 s";
  EXPECT_GT(expect_as_from_bands(snapshot, search), 0);
  search = {{"prompt", "energy > 0.7 and r < 15 m"},
            {"delayed", "energy > 1 and r < 15 m"},
            {"window", {"2 s", "4 s"}}};
  EXPECT_GT(expect_as_from_bands(snapshot, search), 0);
  search["near"] = Json::parse(R"({"any": {"events": "energy > 1", "window": ["prompt - 2 s", "prompt"]}})");
  EXPECT_GT(expect_as_from_bands(snapshot, search), 0);
  EXPECT_GT(snapshot.counters["skim_rows_searched"], 0);
}

TEST(Shortlists, ASearchWithNewCutValuesReadsNothing) {
  TestSnapshot snapshot(runs_of(quiet_events(2)), [] { return 25'000; });
  EXPECT_THAT(explained(snapshot, Analyst(0, 0).vetoed())[0]["why"].get<std::string>(),
              testing::HasSubstr("no shortlist"));
  snapshot.search({{"search", Analyst(0, 0).vetoed()}});
  const int64_t tested = snapshot.counters["band_rows_searched"];
  const int64_t built = snapshot.counters["shortlists_built"];
  Analyst analyst(2, 0.04);
  for (int turn = 0; turn < 20; ++turn)
    EXPECT_GT(snapshot.search({{"search", analyst.vetoed()}}).rows.rows, 10);
  snapshot.search({{"search", analyst.pairs()}, {"output", "count"}});
  EXPECT_EQ(snapshot.counters["band_rows_searched"], tested);
  EXPECT_EQ(snapshot.counters["shortlists_built"], built);
  for (const Json& role : explained(snapshot, analyst.vetoed())) EXPECT_EQ(role["skim"], "shortlist") << role;

  Json other = analyst.vetoed();
  other["vetoes"] = {{{"events", "energy > 3"}, {"window", {"prompt - 9 ms", "prompt"}}}};
  const Json roles = explained(snapshot, other);
  EXPECT_EQ(roles[0]["why"], "a wider search left a shortlist");
  EXPECT_EQ(roles.back()["skim"], nullptr);
}

TEST(Shortlists, TheyWidenUntilASweepStaysInside) {
  TestSnapshot snapshot(runs_of(quiet_events(3)), [] { return 60'000; });
  Analyst analyst(3, 0.25);
  auto built_by = [&](int searches) {
    const int64_t before = snapshot.counters["shortlists_built"];
    for (int turn = 0; turn < searches; ++turn)
      snapshot.search({{"search", analyst.vetoed()}, {"output", "count"}});
    return snapshot.counters["shortlists_built"] - before;
  };
  const int64_t at_first = built_by(20);
  EXPECT_LT(built_by(100), at_first / 2);
}

TEST(Shortlists, NoneServesOnceANeighbourOrTheWatermarkHasChanged) {
  std::vector<TestEvent> events = quiet_events(4);
  for (TestEvent& event : events) event.run = 1 + (event.time - events[0].time) / 300'000'000;
  const auto whole_runs = [] { return 10'000; };
  TestSnapshot snapshot(runs_of(events), whole_runs, events[40'000].time);
  const Json search = Analyst(0, 0).vetoed();
  EXPECT_GT(expect_as_from_bands(snapshot, search), 10);
  snapshot.replace_runs(runs_of(events), whole_runs, events[40'100].time);
  expect_as_from_bands(snapshot, search);
  snapshot.replace_runs(runs_of(events), whole_runs);
  expect_as_from_bands(snapshot, search);

  // Odd runs lose their muons and some rows, so the lists of even runs lack pairs, and number rows wrongly.
  std::erase_if(events, [](const TestEvent& event) { return event.run % 2 == 1 && event.flags != 0; });
  snapshot.replace_runs(runs_of(events), whole_runs);
  expect_as_from_bands(snapshot, search);
}

TEST(Shortlists, ABurstIsLeftOutAndCostsOnlyItsOwnRows) {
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
  EXPECT_EQ(snapshot.search({{"search", analyst.pairs()}, {"output", "count"}}, {.hurried = true}).report,
            snapshot.search({{"search", analyst.pairs()}, {"output", "count"}, {"skims", false}}).report);
  const Json prompt = explained(snapshot, analyst.pairs())[0];
  EXPECT_THAT(prompt["why"].get<std::string>(), testing::HasSubstr("too many pairs"));
  EXPECT_GT(prompt["layers"]["shortlist"], 0);

  // Isolation empties the burst, so that list has no gap.
  expect_same_rows(snapshot.search({{"search", analyst.vetoed()}}).rows,
                   snapshot.search({{"search", analyst.vetoed()}, {"skims", false}}).rows);
  EXPECT_EQ(explained(snapshot, analyst.vetoed())[0]["why"], "a search like it left a shortlist");
}

TEST(Shortlists, AnswersAreRightWhileThreadsEvictEachOthersLists) {
  const std::vector<Table> runs = runs_of(quiet_events(6));
  for (const size_t cache_bytes : {0, 400'000}) {
    TestSnapshot snapshot(runs, [] { return 9000; }, std::numeric_limits<Nanos>::max(), cache_bytes);
    std::vector<std::jthread> threads;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      threads.emplace_back([&snapshot, seed] {
        Analyst analyst(seed, 0.1);
        for (int turn = 0; turn < 4; ++turn)
          expect_as_from_bands(snapshot, analyst.any(), {.page_bytes = 4000});
      });
    }
    threads.clear();
    EXPECT_GT(snapshot.counters["derived_evicted"], 0);
    EXPECT_LE(snapshot.counters["derived_bytes"], cache_bytes);
  }
}

TEST(Shortlists, LiveTimeListsTheEventsOfItsVetoes) {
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
  const int64_t tested = snapshot.counters["band_rows_searched"];
  live_time("(flags & 1) != 0 and energy > 0.26", 400'000, true);
  EXPECT_LT(snapshot.counters["band_rows_searched"] - tested, 20'000);
}

TEST(Shortlists, ListsThatDoNotFitAreNotMadeAgainAndAgain) {
  TestSnapshot snapshot(
      runs_of(random_events({400'000, 1e6, 20000}, 9)), [] { return 200'000; },
      std::numeric_limits<Nanos>::max(), 300'000);
  const Json search = {{"prompt", "energy > 2"}, {"delayed", "energy > 0.5"}, {"window", {0, "3 ms"}}};
  const Json first = snapshot.search({{"search", search}, {"output", "count"}}).report;
  const int64_t built = snapshot.counters["shortlists_built"];
  EXPECT_GT(snapshot.counters["derived_evicted"], 0);
  EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}}).report, first);
  EXPECT_EQ(snapshot.counters["shortlists_built"], built);
}

TEST(Shortlists, AMarginStopsShortOfAWall) {
  std::vector<TestEvent> events = random_events({200'000, 1e6, 20000}, 10);
  for (TestEvent& event : events) event.x = event.event % 40 == 0 ? 1000 : 10'300;
  TestSnapshot snapshot(runs_of(events), [] { return 200'000; });
  const Json search = {{"prompt", "x < 10 m"}};
  const Json count = snapshot.search({{"search", search}, {"output", "count"}}).report["count"];
  EXPECT_EQ(explained(snapshot, search)[0]["layers"], Json({{"shortlist", count}}));
}

TEST(Shortlists, ASearchWaitsForTheListThatALikeOneIsMaking) {
  TestSnapshot snapshot(runs_of(quiet_events(11)), [] { return 15'000; });
  const Search first({{"search", Analyst(0, 0).vetoed()}}, snapshot.timeline());
  const Search second({{"search", Analyst(1, 0.02).vetoed()}}, snapshot.timeline());
  const Slice slice = first.slices().front();
  const PageLimits patient{1 << 20, Clock::time_point::max(), {}, {}, true};
  bool waited = false;
  auto meanwhile = [&] {
    if (!waited && snapshot.counters["derived_bytes"] > 0) {
      waited = true;
      for (const Slice& each : second.slices())
        EXPECT_EQ(second.run(each, patient, snapshot.cache()).resume, each.from);
    }
  };
  first.run(slice, {1 << 20, Clock::time_point::max(), {}, meanwhile}, snapshot.cache());
  EXPECT_TRUE(waited);
  const int64_t built = snapshot.counters["shortlists_built"];
  const Page page = second.run(slice, patient, snapshot.cache());
  EXPECT_FALSE(page.resume);
  EXPECT_GT(page.rows.rows, 0);
  EXPECT_EQ(snapshot.counters["shortlists_built"], built);
}

TEST(Shortlists, ASmallScopeMakesNone) {
  const std::vector<TestEvent> events = quiet_events(7);
  TestSnapshot snapshot(runs_of(events), [] { return 60'000; });
  Json search = Analyst(0, 0).pairs();
  search["times"] = {{events[100].time, events[2100].time}};
  EXPECT_GT(expect_as_from_bands(snapshot, search), 0);
  EXPECT_EQ(snapshot.counters["shortlists_built"], 0);
}

}  // namespace
}  // namespace corrow
