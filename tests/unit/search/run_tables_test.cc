#include <gtest/gtest.h>

#include <random>

#include "snapshot.h"

namespace corrow {
namespace {

constexpr uint32_t kRuns = 60;

// Runs of 20 events, a microsecond apart. Their numbers are not in the order of their times.
TestSnapshot many_runs() {
  std::mt19937 random(kRuns);
  std::vector<TestEvent> events;
  for (uint32_t row = 0; row < 20 * kRuns; ++row) {
    events.push_back({.time = 1000 * Nanos{row},
                      .run = row / 20 * 7 % kRuns,
                      .event = row,
                      .energy = std::exponential_distribution<float>()(random),
                      .x = static_cast<float>(random() % 2000)});
  }
  return {runs_of(events), [] { return 13; }};
}

Json by_run(uint32_t runs_each, const std::function<Json(uint32_t)>& value) {
  Json table = {{"by", "run"}};
  for (uint32_t run = 0; run < kRuns; run += runs_each)
    table["values"][std::format("{}-{}", run, run + runs_each - 1)] = value(run);
  return table;
}

Json search_with_tables(uint32_t runs_each) {
  Json search = Json::parse(R"({
    "prompt": "energy * scale > 0.5 and x < edge and good == 1", "delayed": "energy * map * by_period > 0.3",
    "window": [1, 5000], "define": {"e": "energy * scale"},
    "vetoes": [{"events": "e > 5", "around": "prompt", "window": [-50000, -1]}],
    "tables": {"by_period": {"by": "period", "values": {"0": 1.0, "1": 0.5, "2": 2.0}}}})");
  Json& tables = search["tables"];
  tables["scale"] =
      by_run(runs_each, [](uint32_t run) { return run == 12 ? Json() : Json(0.5 + run % 7 / 7.0); });
  tables["good"] = by_run(runs_each, [](uint32_t run) { return run % 5 > 0 ? 1 : 0; });
  tables["period"] = by_run(runs_each, [](uint32_t run) { return run / 20; });
  tables["edge"] = by_run(runs_each, [](uint32_t run) { return 1 + run % 11 / 10.0; });
  tables["edge"]["unit"] = "m";
  tables["map"] = by_run(runs_each, [](uint32_t run) { return Json::array({1.0, 0.1 * (run % 13)}); });
  tables["map"].update({{"by", Json::array({"run", "x"})}, {"edges", Json::array({"0 m", "1 m", "2 m"})}});
  return search;
}

TEST(RunTables, TheRowsOfEachSliceGiveTheSameAnswers) {
  TestSnapshot snapshot = many_runs();
  for (const uint32_t runs_each : {1, 3, 12}) {
    for (const char* output : {"rows", "count", "cut_flow", "explain"}) {
      const Json request = {{"output", output}, {"search", search_with_tables(runs_each)}};
      const Answer whole = snapshot.search(request);
      const Answer narrowed = snapshot.search(request, {.narrowed = true});
      EXPECT_GT(whole.report[request["output"] == "explain" ? "entries" : "count"], 300);
      EXPECT_EQ(narrowed.report, whole.report);
      for (const auto& [found, expected] : std::views::zip(narrowed.rows.columns, whole.rows.columns))
        EXPECT_TRUE(found.data == expected.data) << found.field.name;
    }
  }
}

TEST(RunTables, ASliceHearsOfFewRuns) {
  // The client asks for `explain` beside every large result, and a gateway copies the request for each call.
  for (const char* output : {"rows", "explain"}) {
    Json request = {{"output", output}, {"search", search_with_tables(1)}};
    const size_t whole = request.dump().size();
    const Search search(request, many_runs().timeline());
    const Search::PutTables put = search.take_tables(request, 10);
    ASSERT_TRUE(put) << output;
    EXPECT_LT(put(request.dump(), std::array{search.slices()[50]}).size(), whole / 3) << output;
  }
}

}  // namespace
}  // namespace corrow
