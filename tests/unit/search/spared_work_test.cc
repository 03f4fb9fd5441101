// Work that a search is spared, by what it reads and tests.

#include "random_events.h"
#include "search/pipeline/plan.h"
#include "snapshot.h"

namespace corrow {
namespace {

TEST(SparedWork, APageReadsNothingThatThePageBeforeItHas) {
  const std::vector<TestEvent> events = random_events({600'000, 1e6, 20000}, 1);
  TestSnapshot snapshot(runs_of(events), [] { return 1 << 20; }, kAllTime.end, 0);
  const Json request = {
      {"search", {{"prompt", "energy > 0.1"}, {"delayed", "energy > 0.2"}, {"window", {0, 3'000'000}}}},
      {"output", "count"},
      {"skims", false}};
  Counter& bytes = snapshot.counters["index_bytes_searched"];
  const Json count = snapshot.search(request).report["count"];
  const int64_t in_one_page = bytes.exchange(0);
  EXPECT_EQ(snapshot.search(request, {.hurried = true}).report["count"], count);
  EXPECT_LE(bytes, in_one_page * 101 / 100);
}

TEST(SparedWork, ALimitOnThePairsMidpointLimitsEachMember) {
  TestSnapshot snapshot(runs_of(random_events({20'000, 1e6, 20000}, 2)), [] { return 1 << 20; });
  const std::string across = "((prompt.x + delayed.x) / 2)**2 + ((prompt.y + delayed.y) / 2)**2",
                    along = "((prompt.z + delayed.z) / 2)**2";
  for (const auto& [volume, length] :
       {std::pair{std::format("sqrt({} + {}) < 9 m", across, along), expr::Source::kR},
        std::pair{std::format("{} <= (9 m)**2", across), expr::Source::kRho}}) {
    Json request = {{"search",
                     {{"prompt", "true"},
                      {"delayed", "true"},
                      {"window", {0, 100'000'000}},
                      {"where", "distance < 4 m and " + volume}}},
                    {"output", "count"}};
    const Plan plan(request, snapshot.timeline());
    for (const size_t role : {Plan::kPromptRole, Plan::kDelayedRole})
      EXPECT_NEAR(implied(plan.roles[role].cut, {length}).hull().high, 11'000, 1) << volume;
    const Json count = snapshot.search(request).report["count"];
    EXPECT_GT(count, 100);
    request["output"] = "cut_flow";  // It takes the members as they are written.
    EXPECT_EQ(snapshot.search(request).report["cut_flow"].back()["count"], count) << volume;
  }
}

}  // namespace
}  // namespace corrow
