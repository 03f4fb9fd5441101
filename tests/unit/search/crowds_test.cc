// What the sketch settles in a burst, so that few exact values are read.

#include "outcomes.h"

namespace corrow {
namespace {

constexpr size_t kEvents = 200'000;
constexpr uint64_t kAllPassed = 0x4463804100439114;

// 100 kHz. A tenth of the events have any bits at all in their cleaning mask.
TestSnapshot& burst() {
  static TestSnapshot snapshot(
      [] {
        std::vector<TestEvent> events = random_events({kEvents, 1e4, 12000}, 3);
        for (TestEvent& event : events) event.run = 1;
        std::vector<Table> runs = runs_of(events);
        std::mt19937_64 random(3);
        set_column<uint64_t>(runs[0], {"passed", Type::kUInt64},
                             [&](size_t row) { return row % 10 == 0 ? random() & kAllPassed : kAllPassed; });
        return runs;
      }(),
      [] { return kEvents; });
  return snapshot;
}

// Returns the share of the rows that it read.
double expect_exact_count(const char* search, int64_t at_least) {
  SCOPED_TRACE(search);
  Json request = {{"search", Json::parse(search)}, {"output", "count"}};
  const int64_t before = burst().counters["exact_rows_searched"];
  const Json report = burst().search(request).report;
  const int64_t read = burst().counters["exact_rows_searched"] - before;
  request["skims"] = false;
  EXPECT_EQ(report, burst().search(request).report);
  EXPECT_GE(report["count"], at_least);
  return static_cast<double>(read) / kEvents;
}

TEST(Crowds, MembersThatAreVetoedMakeNoPairs) {
  EXPECT_LT(expect_exact_count(
                R"j({"prompt": "energy > 0.7", "delayed": "energy > 0.7", "window": ["0.2 s", "0.4 s"],
      "vetoes": [{"around": "either", "window": ["1 ns", "1 ms"]}]})j",
                0),
            0.01);
}

TEST(Crowds, TheOtherMemberVetoesNoPair) {
  for (
      const char* search :
      {R"j({"prompt": "energy > 2", "delayed": "energy > 2", "window": ["0 s", "30 ms"], "where": "distance < 5 m",
            "vetoes": [{"events": "energy > 2", "around": "either", "window": ["-100 ms", "100 ms"],
                        "where": "distance(member) <= 0 m"}]})j",
       R"j({"prompt": "energy > 0.7", "delayed": "energy >= 3.5", "window": ["0 s", "10 ms"],
            "vetoes": [{"events": "energy >= 3.5", "around": "prompt", "window": ["0 s", "2 ms"]}]})j",
       R"j({"prompt": "energy > 0.7", "delayed": "energy >= 3.5", "window": ["0 s", "10 ms"],
            "vetoes": [{"events": "energy >= 3.5", "around": "prompt", "window": ["-2 ms", "300 us"]}]})j"})
    expect_exact_count(search, 1000);
}

TEST(Crowds, TheUsualWordOfAWideMaskIsSure) {
  EXPECT_LT(expect_exact_count(R"j({"prompt": "(passed & 0x114) == 0x114"})j", kEvents / 2), 0.15);
}

}  // namespace
}  // namespace corrow
