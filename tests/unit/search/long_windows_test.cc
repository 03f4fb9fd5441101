// In a burst, a long window is not read again for each prompt, nor vetoed pair by pair.

#include "outcomes.h"

namespace corrow {
namespace {

constexpr size_t kBurstEvents = 330'000;

// 100 kHz. Every thousandth event of the first 40,000 has a flag.
TestSnapshot& burst() {
  static TestSnapshot snapshot(runs_of([] {
                                 std::vector<TestEvent> events = random_events({kBurstEvents, 1e4, 12000}, 1);
                                 for (TestEvent& event : events) {
                                   event.run = 1;
                                   event.flags = event.event % 1000 == 0 && event.event < 40'000;
                                 }
                                 return events;
                               }()),
                               [] { return kBurstEvents; });
  return snapshot;
}

// Returns the count, and how many times the burst's rows were read.
std::pair<int64_t, double> count_and_reads(const Json& search) {
  const int64_t before = burst().counters["exact_rows_searched"];
  const Json report = burst().search({{"search", search}, {"output", "count"}}, {.hurried = true}).report;
  return {report["count"],
          static_cast<double>(burst().counters["exact_rows_searched"] - before) / kBurstEvents};
}

TEST(LongWindows, PromptsShareAWindowThatExceedsAChunk) {
  const auto [count, reads] = count_and_reads({{"prompt", "flags == 1"}, {"window", {"0 s", "2.8 s"}}});
  EXPECT_GT(count, 40 * 270'000);
  EXPECT_LT(reads, 4);

  Json close = {{"prompt", "flags == 1"}, {"window", {"0 s", "2.8 s"}}, {"where", "distance <= 0 mm"}};
  const int64_t on_time = count_and_reads(close).first;
  close["shifts"] = {"0 s", "1 h"};
  const auto [shifted_count, shifted_reads] = count_and_reads(close);
  EXPECT_EQ(shifted_count, on_time);
  EXPECT_LT(shifted_reads,
            25);  // The group is halved several times before it is clear that no chunk will do.
}

TEST(LongWindows, PromptsShareItForTheRowsOfANearThatPicksAll) {
  const Json search =
      Json::parse(R"({"prompt": "flags == 1", "window": ["0 s", "2.8 s"], "where": "distance <= 0 mm",
      "near": {"all": {"around": "prompt", "window": ["0 s", "50 us"], "pick": "all"}}})");
  const int64_t before = burst().counters["exact_rows_searched"];
  const Answer answer = burst().search({{"search", search}}, {.hurried = true});
  EXPECT_LT(burst().counters["exact_rows_searched"] - before, 5 * kBurstEvents);
  EXPECT_GT(answer.rows.rows, 1000);
  EXPECT_EQ(answer.rows.rows, count_and_reads(search).first);
}

TEST(LongWindows, DeadPromptsAreDroppedThoughEachPageEndsAtOnce) {
  const auto [count, reads] =
      count_and_reads(Json::parse(R"j({"prompt": "flags == 1", "window": ["0 s", "2 s"],
      "where": "not distance > 3 m",
      "vetoes": [{"around": "prompt", "window": ["-1 ms", "1 ms"], "where": "not distance(prompt) > 50 m"}]})j"));
  EXPECT_EQ(count, 0);
  EXPECT_LT(reads, 4);
}

// Each pause point stands for a batch of pairs.
TEST(LongWindows, TheEventsBetweenCloseShiftsMakeNoPairs) {
  Json request =
      Json::parse(R"({"output": "count", "search": {"prompt": "energy > 3.25", "window": ["0 s", "5 us"],
      "shifts": {"from": "0 s", "step": "0.5 s", "count": 4}}})");
  for (const bool skims : {false, true}) {
    request["skims"] = skims;
    size_t pauses = 0;
    const Json count = burst().search(request, {.give_way = [&] { ++pauses; }}).report["count"];
    EXPECT_LT(pauses, 3000);
    int64_t sum = 0;
    for (const char* shift : {"0 s", "0.5 s", "1 s", "1.5 s"}) {
      Json one = request;
      one["search"]["shifts"] = {shift};
      sum += burst().search(one).report["count"].get<int64_t>();
    }
    EXPECT_GT(sum, 1000);
    EXPECT_EQ(count, sum);
  }
}

TEST(LongWindows, APageOfThirdEventsKeepsNearItsBytes) {
  constexpr size_t kPageBytes = 20'000;
  for (const char* before : {"-2 ms", "-1 s"}) {
    const Json near = {{"around", "prompt"}, {"window", {before, "0 s"}}, {"pick", "all"}};
    const Search search({{"search", {{"near", {{"all", near}}}}}}, burst().timeline());
    const Page page =
        search.run({{200'000}, 201'000}, {kPageBytes, Clock::time_point::max()}, burst().cache());
    EXPECT_THAT(page.rows.bytes(), testing::AllOf(testing::Ge(kPageBytes), testing::Lt(3 * kPageBytes)));
  }
}

// A chunk also ends after some hundreds of segments, so here small windows take several.
TEST(LongWindows, GiveTheSameAnswersInAnyNumberOfChunks) {
  std::vector<TestEvent> events = random_events({700, 1e6, 6000}, 2);
  for (TestEvent& event : events | std::views::drop(500)) event.time += 20'000'000'000;
  const std::vector<Table> runs = runs_of(events);
  TestSnapshot whole(runs, [] { return 700; }), split(runs, [] { return 1; });
  for (
      const char* text :
      {R"({"prompt": "energy > 0.7", "window": ["0 s", "400 ms"], "where": "distance < 1.5 m"})",
       R"({"prompt": "energy > 2", "window": ["20 ms", "300 ms"], "shifts": ["0 s", "100 ms"], "where": "distance < 2 m"})",
       R"({"prompt": "energy > 2", "window": ["0 s", "400 ms"],
               "vetoes": [{"events": "flags == 1", "around": "either", "window": ["-40 ms", "0 s"]}]})",
       R"({"prompt": "energy > 2", "window": ["0 s", "400 ms"], "shifts": ["0 s", "20.3 s"], "where": "distance < 2 m"})",
       R"({"prompt": "energy > 3", "window": ["0 s", "400 ms"], "where": "distance < 1.5 m",
               "near": {"all": {"around": "delayed", "window": ["0 s", "2 ms"], "pick": "all"}}})",
       R"({"prompt": "energy > 3.25", "window": ["0 s", "400 ms"], "shifts": ["0 s", "1 ms"], "where": "distance < 1.5 m",
               "near": {"all": {"around": "prompt", "window": ["-200 ms", "0 s"], "pick": "all"}}})"}) {
    SCOPED_TRACE(text);
    for (const char* output : {"rows", "count", "cut_flow"}) {
      const Json request = {{"search", Json::parse(text)}, {"output", output}};
      const Answer want = whole.search(request);
      EXPECT_GT(want.report["count"], 30);
      for (const Driving& driving :
           {Driving{}, Driving{.page_bytes = 20'000, .hurried = true}, Driving{.page_bytes = 60'000}}) {
        const Answer got = split.search(request, driving);
        EXPECT_EQ(got.report, want.report);
        expect_same_rows(got.rows, want.rows);
      }
    }
  }
}

}  // namespace
}  // namespace corrow
