#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "snapshot.h"

namespace corrow {
namespace {

TEST(Histogram, BinsThePairsOfTheResult) {
  std::mt19937 random(1);
  std::vector<TestEvent> events;
  for (uint64_t i = 0; i < 3000; ++i)
    events.push_back({.time = static_cast<Nanos>(i * 10 + random() % 10),
                      .event = i,
                      .energy = i % 50 == 0 ? NAN : static_cast<float>(random() % 60) / 4,
                      .flags = i % 97 == 0});
  TestSnapshot snapshot(runs_of(events), [&] { return 1 + random() % 700; });
  Json request = Json::parse(R"j({
    "search": {"window": [0, 60], "vetoes": [{"events": "flags", "window": ["prompt - 20 ns", "prompt"]}],
               "near": {"mu": {"events": "flags", "window": ["prompt - 500 ns", "prompt"], "columns": {"gap": "dt(prompt)"}}}},
    "options": {"axes": [{"of": "delayed.energy", "bins": 30, "range": ["500 keV", 12.5]},
                         {"of": "mu_gap", "edges": [50, "0.1 us", 101, 400]}]}})j");
  Table rows = snapshot.search(request).rows;
  request["output"] = "histogram";

  for (const Driving& driving : {Driving{}, Driving{.hurried = true, .slice_rows = 7}}) {
    Json histogram = snapshot.search(request, driving).report["histogram"];
    EXPECT_EQ(histogram["axes"][0]["unit"], "MeV");
    EXPECT_EQ(histogram["axes"][1]["edges"], Json({50, 100, 101, 400}));
    auto cell = [&](size_t axis, double value) {
      return std::ranges::count_if(histogram["axes"][axis]["edges"],
                                   [&](const Json& edge) { return !(value < edge.get<double>()); });
    };
    std::vector<int64_t> expected(32 * 5);
    const Column& gap = *rows.find("mu_gap");
    for (size_t row = 0; row < rows.rows; ++row)
      ++expected[5 * cell(0, rows.find("delayed_energy")->values<float>()[row]) +
                 cell(1, gap.valid[row] ? gap.values<Nanos>()[row] : NAN)];
    EXPECT_GT(rows.rows, 10000);
    EXPECT_EQ(histogram["counts"], Json(expected));
  }
}

TEST(Histogram, IsTheSameIfOnlySomeNodesKnowOfAMergeInTheLiveRun) {
  std::vector<TestEvent> events(100);
  for (uint32_t i = 0; i < events.size(); ++i) events[i] = {.time = i, .event = i, .flags = i % 3};
  TestSnapshot before(runs_of(events), [] { return 50; }, 50), after(runs_of(events), [] { return 100; }, 50);
  const Json request = Json::parse(R"({"search": {}, "output": "histogram", "options": {
    "axes": [{"of": "prompt.x", "bins": 1, "range": [0, 1]}], "per": "10 ns", "by": "flags"}})");
  const Search of_gateway = plan_search(request, before.timeline()),
               of_node = plan_search(request, after.timeline());
  const Page page =
      of_node.run(of_gateway.slices().at(0), {1 << 20, Clock::time_point::max()}, after.cache());
  Tally total;
  add(total, page.tally);
  EXPECT_EQ(of_gateway.report(total), before.search(request).report);
}

TEST(Histogram, HasMoreBinsThanAPageHasEvents) {
  std::vector<TestEvent> events;
  std::vector<int64_t> expected(302 * 302);
  for (uint64_t i = 0; i < 20'000; ++i) {
    const uint64_t x = i * i % 300, y = i * 7 % 291;
    events.push_back(
        {.time = static_cast<Nanos>(i), .event = i, .x = static_cast<float>(x), .y = static_cast<float>(y)});
    ++expected[(x + 1) * 302 + y + 1];
  }
  const Json request = Json::parse(R"({"search": {}, "output": "histogram", "options": {"axes": [
    {"of": "prompt.x", "bins": 300, "range": [0, 300]}, {"of": "prompt.y", "bins": 300, "range": [0, 300]}]}})");
  EXPECT_EQ(Search(request, std::make_shared<Timeline>()).bins(), expected.size());
  EXPECT_EQ(TestSnapshot(runs_of(events), [] { return 3000; }).search(request).report["histogram"]["counts"],
            Json(expected));
}

}  // namespace
}  // namespace corrow
