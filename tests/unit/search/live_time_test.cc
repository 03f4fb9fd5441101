#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <regex>

#include "base/error.h"
#include "live_time/exposure.h"
#include "live_time/inquiry.h"
#include "snapshot.h"
#include "support/dice.h"

namespace corrow {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Json live_time_request(const char* search, const char* options = "{}") {
  return {{"search", Json::parse(search)}, {"output", "live_time"}, {"options", Json::parse(options)}};
}

// Three runs: the second starts as the first ends, and the third after a gap.
std::vector<TestEvent> three_runs() {
  std::mt19937 random(2);
  std::vector<TestEvent> events;
  for (auto [run, start, end] : {std::tuple{1U, 0, 4000}, {2U, 4000, 7000}, {3U, 7030, 9000}}) {
    for (Nanos time = start; time < end - 1; time += random() % 40)
      events.push_back(
          {time, run, events.size(), static_cast<float>(random() % 4), 0, 0, 0, random() % 9 == 0});
    events.push_back({end - 1, run, events.size(), 0, 0, 0, 0, 1});
  }
  return events;
}

TEST(LiveTime, IsExactForWholeDetectorVetoesHoweverRowsAreSplit) {
  const std::vector<TestEvent> events = three_runs();
  Json request = live_time_request(
      R"({"window": [7, 20], "gap_margin": 15, "times": [[-5, 2003], [2010, 2011], [3990, 8500]],
    "vetoes": [{"events": "flags", "around": "either", "window": [-50, 0]},
               {"window": ["prompt + 3 ns", "delayed + 2 ns"], "where": "energy == 3"},
               {"window": ["delayed - 1 ns", "prompt"]}]})",
      R"({"dt": 7})");
  Json expected = Json::array();
  for (auto [run, start, end] : {std::tuple{1, 15, 4000}, {2, 4000, 7000}, {3, 7045, 8500}}) {
    int recorded = 0, live = 0;
    for (Nanos time = start; time < end; ++time) {
      if (time >= 2003 && time < 3990 && time != 2010) continue;
      ++recorded;
      live += std::ranges::none_of(events, [&](const TestEvent& event) {
        Nanos after = event.time - time;
        return (event.flags && after >= -50 && after <= 7) || (event.energy == 3 && after >= 3 && after <= 9);
      });
    }
    expected.push_back({{"run", run}, {"recorded", recorded}, {"live", live}, {"error", 0}});
  }
  for (size_t segment_rows : {1, 13, 1000}) {
    TestSnapshot snapshot(runs_of(events), [&] { return segment_rows; });
    for (uint64_t slice_rows : {0, 1, 5})
      EXPECT_EQ(snapshot.search(request, {.hurried = true, .slice_rows = slice_rows}).report["live_time"],
                expected);
  }
}

TEST(LiveTime, NothingIsExposedBeyondTheLastTime) {
  const Json one = Json::array({100});
  const Shifts shifts({one, "shifts"});
  EXPECT_EQ(Exposure(shifts, {{0, kAllTime.end}}).of({{kAllTime.end - 50, kAllTime.end - 10}}), 0);
}

TEST(LiveTime, ExposureIsTheSumOverEachShift) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    auto below = [&](Nanos limit) { return static_cast<Nanos>(random() % limit); };
    // Times on a coarse grid tie in their phase.
    const Nanos tick = round % 3 == 0 ? 1000 : 1, scale = Nanos{2} << below(24);
    const Nanos origin = round % 2 ? 1'700'000'000'000'000'000 : -50 * scale * tick;
    auto draw = [&](Nanos count) {
      TimeSet times;
      for (Nanos end = origin + below(100 * scale) * tick; count-- > 0;) {
        const Nanos start = end + (1 + below(scale)) * tick;
        times.push_back({start, end = start + (1 + below(scale)) * tick});
      }
      return times;
    };
    const TimeSet prompts = draw(below(300)), later = draw(below(600));
    const Json steps{
        {"from", below(20 * scale)}, {"step", (1 + below(2 * scale)) * tick}, {"count", 1 + below(300)}};
    const Shifts shifts({steps, "shifts"});
    Nanos expected = 0;
    for (Nanos shift : shifts.all()) {
      TimeSet moved = prompts;
      for (Interval& each : moved) each = {each.start + shift, each.end + shift};
      expected += total_time(common_times(moved, later));
    }
    ASSERT_EQ(Exposure(shifts, later).of(prompts), expected) << steps;
  }
}

// A lone event at the centre every 1000 ns. It vetoes all for 100 ns, and 1/8 of the volume for 400 ns more.
constexpr const char* kByDistance =
    R"({"prompt": "energy > 1 and x*x + y*y + z*z < (2 m)**2", "window": [0, 10],
  "vetoes": [{"window": ["prompt - 99 ns", "prompt"]},
             {"window": ["prompt - 900 ns", "prompt"], "where": "distance(delayed) < 1 m and dt(prompt) < 500 ns"}]})";

std::vector<Table> steady_run() {
  std::vector<TestEvent> events;
  for (uint64_t i = 0; i <= 300; ++i) events.push_back({.time = static_cast<Nanos>(i * 1000), .event = i});
  return runs_of(events);
}

TEST(LiveTime, ProbesGiveTheRightValueWithinTheirError) {
  TestSnapshot snapshot(steady_run(), [] { return 1000; });
  double squared_pulls = 0;
  constexpr int kSeeds = 40;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Json request = live_time_request(kByDistance, R"({"probes": 20000})");
    request["options"]["seed"] = seed;
    Json run = snapshot.search(request).report["live_time"][0];
    EXPECT_LT(run["error"], 600);
    squared_pulls += std::pow((run["live"].get<double>() - 300 * 850) / run["error"].get<double>(), 2);
  }
  EXPECT_THAT(squared_pulls / kSeeds, testing::AllOf(testing::Gt(0.4), testing::Lt(1.6)));
}

TEST(LiveTime, ProbesDoNotDependOnHowRowsAreSplit) {
  Json request = live_time_request(kByDistance);
  request["search"]["times"] = Json::parse("[[500, 70300], [70400, 70401], [90000, 400000]]");
  Json whole = TestSnapshot(steady_run(), [] { return 1000; }).search(request).report;
  EXPECT_EQ(TestSnapshot(steady_run(), [] { return 7; }).search(request, {.slice_rows = 2}).report, whole);
}

TEST(LiveTime, APartOfTheScopeGivesTheSameProbes) {
  Json request = live_time_request(R"({"prompt": "r < 2 m", "window": [0, 10], "gap_margin": 15,
    "vetoes": [{"events": "flags", "window": ["prompt - 9 ns", "prompt"]},
               {"window": ["prompt - 20 ns", "prompt"], "where": "distance(prompt) < 1 m"}]})",
                                   R"({"probes": 5000})");
  for (Nanos start = -50; start < 8800; start += 90)
    request["search"]["times"].push_back({start, start + 70});
  for (const Json& runs : {Json(), Json({1, 3})}) {
    request["search"]["runs"] = runs;
    for (size_t segment_rows : {1, 13, 1000}) {
      TestSnapshot snapshot(runs_of(three_runs()), [&] { return segment_rows; });
      Json whole = snapshot.search(request).report;
      EXPECT_GT(whole["live_time"][0]["error"], 0);
      EXPECT_EQ(snapshot.search(request, {.narrowed = true}).report, whole);
    }
  }
}

TEST(LiveTime, SeesLoneEvents) {
  std::vector<TestEvent> events;
  for (uint64_t i = 0; i <= 20000; ++i)
    events.push_back({.time = static_cast<Nanos>(i * 5'000'000), .event = i, .energy = 3});
  TestSnapshot snapshot(runs_of(events), [] { return 30000; });
  Json run =
      snapshot
          .search(live_time_request(R"({"prompt": "r < 1 m", "window": [0, 10], "where": "distance < 1 m",
    "vetoes": [{"window": ["prompt - 1 ms", "prompt"], "where": "distance(prompt) < 2 m"}]})"))
          .report["live_time"][0];
  EXPECT_NEAR(run["live"].get<double>() / run["recorded"].get<double>(), 0.8, 0.01);
}

// Three parts with a mean gap of 3 us each. Part 1 is off from 9 to 13 ms, and part 2 for the last 10 ms.
std::vector<Table> with_outages() {
  std::mt19937 random(3);
  std::exponential_distribution gap(1e-3);
  std::vector<TestEvent> events;
  for (Nanos time = 0; time < 60'000'000; time += static_cast<Nanos>(gap(random)))
    if (const uint32_t part = random() % 3;
        part == 0 || (part == 1 ? time < 9'000'000 || time >= 13'000'000 : time < 50'000'000))
      events.push_back({.time = time, .event = events.size(), .flags = part});
  return runs_of(events);
}

Json inquired(TestSnapshot& snapshot, const Json& request, const Driving& driving = {}) {
  const Ask ask = [&](const Json& step, const std::function<void(const Table&)>& on_rows) {
    const Answer answer = snapshot.search(step, driving);
    if (on_rows) on_rows(answer.rows);
    return answer.report;
  };
  try {
    return inquire(request, snapshot.timeline(), ask);
  } catch (const Error& error) {
    return error.what();
  }
}

Json with_quality(const char* output, const char* quality, const char* search = "{}") {
  Json request{{"search", Json::parse(search)}, {"output", output}};
  request["search"]["quality"] = Json::parse(quality);
  return request;
}

// The entries that a refusal shows.
Json advised(const Json& refusal) {
  static const std::regex kEntry(R"(\[\[off\]\]\ntimes = (.*)\n(?:flags = (\d+))?)");
  const std::string text = refusal.is_string() ? refusal.get<std::string>() : "";
  Json entries = Json::array();
  for (auto match = std::sregex_iterator(text.begin(), text.end(), kEntry); match != std::sregex_iterator();
       ++match) {
    entries.push_back({{"times", Json::parse(match->str(1))}});
    if ((*match)[2].matched) entries.back()["flags"] = std::stoi(match->str(2));
  }
  return entries;
}

constexpr const char* kThreeParts = R"({"longest_gap": "100 us", "parts": {"flags": [0, 1, 2]}})";

TEST(LiveTime, ARefusalShowsTheEntriesThatGiveTheTrueRate) {
  TestSnapshot snapshot(with_outages(), [] { return 10'000; });
  Json request = with_quality("rates", kThreeParts);
  const Json refusal = inquired(snapshot, request);
  EXPECT_THAT(refusal.dump(), HasSubstr("flags 1 has no event for 0.004"));
  ASSERT_EQ((request["search"]["quality"]["off"] = advised(refusal)).size(), 2);
  EXPECT_NEAR(inquired(snapshot, request)["rates"][0]["rate"].get<double>(), 1e6, 2e4);
  request["search"]["quality"]["parts"]["flags"] = {1, 2};
  EXPECT_THAT(inquired(snapshot, request).dump(), HasSubstr("parts = { flags = [0, 1, 2] }"));
}

TEST(LiveTime, SilencesAreExactFromFootersAndFromScans) {
  const Table run = with_outages()[0];
  const auto times = run.columns[0].values<Nanos>();
  const auto parts = run.columns[7].values<uint32_t>();
  for (const Nanos limit : {15'000, 30'000, 5'000'000}) {
    Json expected{{"flags", Json::array()}, {"start", Json::array()}, {"end", Json::array()}};
    for (uint32_t part = 0; part < 4; ++part) {
      Nanos last = times.front();
      auto reach = [&](Nanos time, Nanos end) {
        if (time - last > limit)
          expected["flags"].push_back(part), expected["start"].push_back(last),
              expected["end"].push_back(end);
        last = time;
      };
      for (size_t row = 0; row < run.rows; ++row)
        if (parts[row] == part) reach(times[row], times[row] + 1);
      reach(times.back() + 1, times.back() + 1);
    }
    Json request = with_quality("silences", R"({"parts": {"flags": [0, 1, 2, 3]}})");
    request["search"]["quality"]["longest_gap"] = limit;
    for (const Level level : {kLevel7, kLevel8})
      for (const size_t segment_rows : {700, 10'000}) {
        TestSnapshot snapshot(
            {run}, [&] { return segment_rows; }, kAllTime.end, 256 << 20, [&] { return level; });
        for (const uint64_t slice_rows : {0, 333})
          EXPECT_EQ(inquired(snapshot, request, {.slice_rows = slice_rows})["silences"], expected) << limit;
      }
  }
}

TEST(LiveTime, AnOutageIsSeenThroughShortRunsAndFromAShortScope) {
  std::vector<TestEvent> events;
  for (uint32_t run = 1; run <= 10; ++run)
    for (Nanos time = 0; time < 1000; ++time)
      events.push_back({.time = run * 2000 + time,
                        .run = run,
                        .event = events.size(),
                        .flags = run > 5 ? 0U : static_cast<uint32_t>(time % 2)});
  TestSnapshot snapshot(runs_of(events), [] { return 400; });
  Json request = with_quality("silences", R"({"longest_gap": 1500, "parts": {"flags": [0, 1]}})");
  EXPECT_EQ(inquired(snapshot, request)["silences"]["end"], Json({11000, 13000, 15000, 17000, 19000, 21000}));
  request["search"]["quality"]["longest_gap"] = 500;
  request["search"]["times"] = Json::parse("[[12100, 12200]]");
  EXPECT_EQ(inquired(snapshot, request)["silences"]["start"], Json({12100}));
}

// Events each 1 us for 0.1 s, of which one in 50 has an energy. `change` may alter or add some.
std::vector<Table> with_signal(const std::function<void(std::vector<TestEvent>&)>& change) {
  std::mt19937 random(4);
  std::vector<TestEvent> events;
  for (Nanos time = 0; time < 100'000'000; time += 1000)
    events.push_back({.time = time, .energy = random() % 50 == 0 ? 2.F : 0.F});
  change(events);
  std::ranges::sort(events, {}, &TestEvent::time);
  for (uint64_t number = 0; TestEvent& event : events) event.event = number++;
  return runs_of(events);
}

TEST(LiveTime, MembersThatFallSilentAreRefusedUntilDeclared) {
  for (const Nanos end : {20'000'000, 98'000'000}) {
    TestSnapshot snapshot(with_signal([&](std::vector<TestEvent>& events) {
                            for (TestEvent& event : events)
                              event.energy *= event.time < 10'000'000 || event.time >= end;
                          }),
                          [] { return 30'000; });
    Json request = with_quality("rates", R"({"longest_gap": "10 us"})", R"({"prompt": "energy > 1"})");
    const Json refusal = inquired(snapshot, request);
    EXPECT_THAT(refusal.dump(), HasSubstr("fall silent"));
    Json named = request;
    named["options"]["efficiency"] = {"prompt"};
    EXPECT_EQ(inquired(snapshot, named)["rates"][0]["live"], 99'999'001);
    request["search"]["quality"]["off"] = advised(refusal);
    const Json row = inquired(snapshot, request)["rates"][0];
    EXPECT_NEAR(row["rate"].get<double>(), 2e4, 3 * row["error"].get<double>());
  }
}

// The prompts need all rows, but the larger ones lie in a short list. Either kind may fall silent.
TEST(LiveTime, WitnessesSpareMostRowsAndChangeNoVerdict) {
  Dice dice(7);
  int refused = 0, spared = 0;
  for (const auto [start, length, least_silent, has_parts] :
       std::views::cartesian_product(std::array{10'000'000, 49'000'000}, std::array{1'900'000, 2'100'000},
                                     std::array{0.F, 1.F}, std::array{false, true})) {
    std::vector<TestEvent> events;
    for (Nanos time = 0; time < 100'000'000; time += 1000) {
      TestEvent& event = events.emplace_back(TestEvent{.time = time, .event = events.size()});
      event.energy = static_cast<float>(dice.exponential() / 2), event.flags = dice.below(2);
      if (start <= time && time < start + length && event.energy > least_silent &&
          (event.flags || !has_parts))
        event.energy = 0;
    }
    TestSnapshot snapshot(runs_of(events), [] { return 50'000; });
    Json request = with_quality("live_time", R"({"longest_gap": "2 ms"})", R"({"prompt": "energy > 0.1"})");
    if (has_parts) request["search"]["quality"]["parts"]["flags"] = {0, 1};
    const Json answer = inquired(snapshot, request);
    refused += answer.is_string(), spared += snapshot.counters["exact_rows_searched"] == 0;
    request["skims"] = false;
    EXPECT_EQ(answer, inquired(snapshot, request)) << start << " " << length << " " << least_silent;
  }
  EXPECT_EQ(refused, 4);
  EXPECT_GE(spared, 4);
}

TEST(LiveTime, ABurstRaisesNoAlarm) {
  TestSnapshot snapshot(with_signal([](std::vector<TestEvent>& events) {
                          for (Nanos time = 0; time < 1'000'000; time += 10)
                            events.push_back({.time = 50'000'001 + time, .energy = 2});
                        }),
                        [] { return 30'000; });
  const Json request =
      with_quality("live_time", R"({"longest_gap": "10 us"})", R"({"prompt": "energy > 1"})");
  EXPECT_EQ(inquired(snapshot, request)["live_time"][0]["live"], 99'999'001);
}

TEST(LiveTime, AVetoWithoutEventsIsRefusedUntilDeclared) {
  TestSnapshot snapshot(steady_run(), [] { return 1000; });
  Json request = with_quality("live_time", R"({"longest_gap": "10 us"})",
                              R"({"vetoes": [{"name": "muon", "events": "flags", "window": [-5, 0]}]})");
  const Json refusal = inquired(snapshot, request);
  EXPECT_THAT(refusal.dump(), HasSubstr("muon.events"));
  request["search"]["quality"]["quiet"] = advised(refusal);
  EXPECT_EQ(inquired(snapshot, request)["live_time"][0]["live"], 300'001);
}

TEST(LiveTime, WithoutDtTheErrorCoversTheWindow) {
  TestSnapshot snapshot(steady_run(), [] { return 1000; });
  for (const char* search :
       {R"({"window": [0, 300], "vetoes": [{"window": ["prompt - 99 ns", "delayed"]}]})",
        R"({"window": [0, 300], "prompt": "time % 1 us < 500 ns", "delayed": "time % 1 us >= 400 ns"})"}) {
    Json request = live_time_request(search);
    const Json open = snapshot.search(request).report["live_time"][0];
    for (const Nanos dt : {0, 150, 300}) {
      request["options"]["dt"] = dt;
      EXPECT_NEAR(snapshot.search(request).report["live_time"][0]["live"].get<double>(),
                  open["live"].get<double>(), open["error"].get<double>());
    }
    EXPECT_NEAR(open["error"].get<double>(), 45'000, 20'000);
  }
}

TEST(LiveTime, IsTheMeanOverEveryDtOfDrawnSearches) {
  TestSnapshot snapshot(runs_of(three_runs()), [] { return 200; });
  std::mt19937 random(5);
  auto pick = [&]<class T>(std::initializer_list<T> all) { return all.begin()[random() % all.size()]; };
  for (int round = 0; round < 150; ++round) {
    const int low = pick({0, 3, 200}), high = low + pick({2, 12, 40});
    Json request = live_time_request("{}", pick({"{}", R"({"per": 500})"}));
    Json& search = request["search"] = {{"window", {low, high}}, {"vetoes", Json::array()}};
    search["prompt"] = pick({"true", "true", "time % 90 ns < 70 ns"});
    search["delayed"] = pick({"true", "true", "run != 2", "time % 20 ns >= 3 ns"});
    if (random() % 4 == 0)
      search["shifts"] = {300, 1000};
    else
      search["where"] = pick({"true", "prompt.run == delayed.run"});
    for (int vetoes = pick({0, 1, 1, 2, 3}); vetoes > 0; --vetoes) {
      const int start = pick({-30, -4, 0, 5});
      search["vetoes"].push_back(
          {{"events", pick({"flags", "energy == 3"})},
           {"window",
            {std::format("{} {:+} ns", pick({"prompt", "delayed"}), start),
             std::format("{} {:+} ns", pick({"prompt", "delayed", "delayed"}), start + pick({1, 8, 35}))}}});
    }
    const Json open = snapshot.search(request).report["live_time"];
    const bool tries_each = high - low < 16;
    std::vector<double> means(open.size());
    for (int dt = low; dt <= high; ++dt) {
      search["window"][0] = request["options"]["dt"] = dt;
      const Json exact = snapshot.search(request).report["live_time"];
      for (const auto& [row, mean] : std::views::zip(open.get_ref<const Json::array_t&>(), means)) {
        const char* key = row.contains("run") ? "run" : "start";
        const auto same =
            std::ranges::find_if(exact, [&](const Json& each) { return each[key] == row[key]; });
        const double live = same == exact.end() ? 0 : (*same)["live"].get<double>();
        mean += live / (high - low + 1);
        if (!tries_each && dt != low && dt != high) continue;
        ASSERT_NEAR(live, row["live"].get<double>(), row["error"].get<double>()) << request << row;
      }
    }
    const double slack = std::ranges::fold_left(means, 0.0, std::plus()) / 1000;
    for (const auto& [row, mean] : std::views::zip(open.get_ref<const Json::array_t&>(), means))
      ASSERT_NEAR(row["live"].get<double>(), mean,
                  2 + slack + (tries_each ? 0 : row["error"].get<double>() / 2))
          << request << row;
  }
}

TEST(LiveTime, TheErrorIsNoMoreThanTheVetoesThatSlideCost) {
  TestSnapshot snapshot(steady_run(), [] { return 1000; });
  auto error_of = [&](const char* search) {
    return snapshot.search(live_time_request(search)).report["live_time"][0]["error"].get<double>();
  };
  EXPECT_LE(error_of(R"({"window": [0, 200], "vetoes": [{"window": ["delayed - 400 ns", "delayed"]}]})"),
            200);
  EXPECT_LE(error_of(R"({"window": [2000, 4000], "vetoes": [{"around": "either", "window": [-9, 0]}]})"),
            300 * 10 + 2 * 2000);
}

TEST(LiveTime, ReadsNoEventWhereFootersShowNoSilence) {
  for (const Level level : {kLevel7, kLevel8}) {
    TestSnapshot snapshot(
        {with_outages()[0].slice(15'000, 30'000)}, [] { return 10'000; }, kAllTime.end, 256 << 20,
        [&] { return level; });
    EXPECT_EQ(inquired(snapshot, with_quality("live_time", kThreeParts))["live_time"].size(), 1);
    EXPECT_EQ(snapshot.counters["exact_rows_searched"] + snapshot.counters["skim_rows_searched"] > 0,
              level < kLevel8);
  }
}

TEST(LiveTime, AMeanOverTheWindowWaitsForTheUpgrade) {
  const TestSnapshot snapshot(steady_run(), [] { return 1000; });
  Json request = live_time_request(R"({"window": [0, 10]})");
  request[kLevelKey] = kLevel8;
  EXPECT_THROW(plan_search(request, snapshot.timeline()), NeedsUpgrade);
  request["options"]["dt"] = 0;
  EXPECT_NO_THROW(plan_search(request, snapshot.timeline()));
}

TEST(LiveTime, TheErrorOfSharedEventsDoesNotDependOnHowRowsAreSplit) {
  const Json request =
      with_quality("rates", R"({"longest_gap": "1 s"})", R"({"window": [0, 60], "shifts": [0, 900]})");
  TestSnapshot whole(runs_of(three_runs()), [] { return 1000; }),
      split(runs_of(three_runs()), [] { return 7; });
  const auto declared = [&](TestSnapshot& snapshot, const Driving& driving) {
    Json own = request;
    own["search"].update({{"times", {{100, 3000}}}, {"scope_of", "prompt"}});
    return inquired(snapshot, own, driving).at("rates");
  };
  const Json rates = declared(whole, {});
  EXPECT_GT(rates[0]["error"].get<double>(),
            2 * rates[0]["rate"].get<double>() / std::sqrt(rates[0]["count"].get<double>()));
  EXPECT_EQ(declared(split, {.hurried = true, .slice_rows = 2}), rates);
}

TEST(LiveTime, RefusesWhatProbesCannotAnswer) {
  TestSnapshot snapshot(steady_run(), [] { return 1000; });
  const char* unbounded =
      R"({"prompt": "rho < 1 m", "vetoes": [{"window": [-5, 0], "where": "distance(prompt) < 1 m"}]})";
  EXPECT_THAT([&] { snapshot.search(live_time_request(unbounded)); },
              ThrowsMessage<Error>(HasSubstr("no cut limits its z")));
  EXPECT_NO_THROW(snapshot.search(live_time_request(unbounded, R"({"volume": "2 m < z < 3 m"})")));
  EXPECT_THAT(
      [&] { snapshot.search(live_time_request(unbounded, R"({"volume": "2 m < z < 3 m and r < 1 m"})")); },
      ThrowsMessage<Error>(HasSubstr("next to no volume")));
  EXPECT_THAT(
      [&] {
        snapshot.search(
            live_time_request(R"({"vetoes": [{"window": [-5, 0], "where": "energy > prompt.energy"}]})"));
      },
      ThrowsMessage<Error>(HasSubstr("cut flow")));
}

}  // namespace
}  // namespace corrow
