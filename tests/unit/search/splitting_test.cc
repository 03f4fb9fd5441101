#include <cmath>
#include <random>

#include "random_events.h"

namespace corrow {
namespace {

const Json kSearches = Json::parse(R"json([
  {"prompt": "0.7 <= energy <= 12", "delayed": "1.75 <= energy <= 2.5", "window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m"},
  {"window": ["0 ns", "2 ms"], "where": "distance <= 3 m"},
  {"window": ["0 ns", "2.25 ms"], "where": "distance < 3.1 m and delayed.energy > prompt.energy"},
  {"prompt": "energy > 0.7", "window": ["250 us", "1 ms"], "where": "not (distance > 1.5 m)"},
  {"prompt": "energy > 0.7", "delayed": "energy >= 3.5", "window": ["20 ms", "40 ms"], "where": "distance <= 6 m"},
  {"prompt": "(flags & 1) != 0", "delayed": "energy > 1", "window": ["0 ns", "5 ms"]},
  {"prompt": "energy > 1", "where": "prompt.x < 5 m", "vetoes": [{"events": "flags != 0", "window": ["prompt - 9 ms", "prompt"]}]},
  {"prompt": "energy > 0.7 and not muon", "delayed": "energy > 0.3 or neutron", "window": ["0 ns", "1 ms"], "where": "distance <= 2 m",
   "classes": {"muon": {"events": "(flags & 1) != 0"},
               "neutron": {"events": "energy < 2", "with": "muon", "window": ["-2 ms", "-20 us"]},
               "twin": {"events": "energy > 1", "with": "neutron", "window": ["-2 ms", "2 ms"], "where": "distance <= 3 m"}},
   "vetoes": [{"events": "muon", "around": "either", "window": ["-1 ms", "0 ns"]},
              {"events": "twin", "around": "both", "window": ["-90 ms", "0 ns"], "where": "distance(member) <= 9 m"},
              {"events": "energy > 0.4", "window": ["prompt - 2 ms", "prompt + 2 ms"], "where": "distance(prompt) <= 3 m"},
              {"events": "energy > 3", "window": ["prompt - 1 ms", "delayed + 1 ms"]}]},
  {"prompt": "energy > 0.7", "delayed": "energy > 0.7", "window": ["0 ns", "3 ms"], "where": "mu_count < 2 and distance <= 9 m",
   "near": {"mu": {"events": "(flags & 1) != 0", "window": ["prompt - 50 ms", "prompt"], "pick": "last", "columns": {"gap": "dt(prompt)"}},
            "any": {"around": "either", "window": ["-1 ms", "1 ms"], "pick": "first", "columns": {"id": "event"}}}}
])json");

void expect_any_split_to_agree(Shape shape, uint64_t seed, size_t largest_segment) {
  std::vector<TestEvent> events = random_events(shape, seed);
  Nanos watermark = events[events.size() * 9 / 10].time;
  std::mt19937_64 random(seed);
  TestSnapshot whole(runs_of(events), [&] { return shape.count; }, watermark);
  TestSnapshot split(runs_of(events), [&] { return 1 + random() % largest_segment; }, watermark);
  for (Json search : kSearches) {
    if (seed % 2 == 1)
      search["times"] = {{events[5].time, events[shape.count / 3].time},
                         {events[shape.count / 2].time, watermark + 9}};
    SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
    Answer plain = whole.search({{"search", search}, {"skims", false}});
    Json flow = whole.search({{"search", search}, {"skims", false}, {"output", "cut_flow"}}).report;
    EXPECT_EQ(flow["cut_flow"].back()["count"], plain.rows.rows);
    Driving fussy{.page_bytes = shape.count, .hurried = true, .slice_rows = 1 + random() % (shape.count / 4)};
    for (auto [snapshot, driving] : {std::pair(&whole, fussy), {&whole, {}}, {&split, {}}}) {
      Answer answer = snapshot->search({{"search", search}}, driving);
      expect_same_rows(answer.rows, plain.rows);
      EXPECT_EQ(answer.report, plain.report);
      EXPECT_EQ(snapshot->search({{"search", search}, {"output", "count"}}, driving).report, plain.report);
      EXPECT_EQ(snapshot->search({{"search", search}, {"output", "cut_flow"}}, driving).report, flow);
    }
  }
}

TEST(Splitting, TinySegmentsGiveTheUnsplitAnswer) {
  for (uint64_t seed = 0; seed < 4; ++seed) expect_any_split_to_agree({400, 1e6, 12000}, seed, 1 + 20 * seed);
}

TEST(Splitting, ManyBlocksGiveTheUnsplitAnswer) {
  expect_any_split_to_agree({120'000, 1e6, 40000}, 1, 30000);
}

TEST(Splitting, CrowdsGiveTheUnsplitAnswer) { expect_any_split_to_agree({2500, 2e4, 12000}, 2, 900); }

TEST(Splitting, PairsAndVetoesAgreeWithAPlainLoop) {
  std::vector<TestEvent> events = random_events({120'000, 1e5, 12000}, 7);
  auto distance = [](const TestEvent& a, const TestEvent& b) {
    double dx = double{a.x} - b.x, dy = double{a.y} - b.y, dz = double{a.z} - b.z;
    return std::sqrt(dx * dx + dy * dy + dz * dz);
  };
  auto vetoed = [&](size_t p, size_t d) {
    for (size_t v = p - std::min<size_t>(p, 500); v < std::min(d + 500, events.size()); ++v)
      if (v != p && v != d && events[v].energy > 2 && events[v].time >= events[p].time - 5'000'000 &&
          events[v].time <= events[d].time && distance(events[v], events[d]) <= 4000)
        return true;
    return false;
  };
  std::vector<uint64_t> expected;
  for (size_t p = 0; p < events.size(); ++p)
    for (size_t d = p + 1; d < events.size() && events[d].time - events[p].time <= 1'000'000; ++d)
      if (events[p].energy >= 0.5 && events[d].energy >= 3.25 && distance(events[p], events[d]) <= 1500 &&
          !vetoed(p, d))
        expected.insert(expected.end(), {p, d});

  TestSnapshot snapshot(runs_of(events), [] { return 17'000; });
  Table rows = snapshot
                   .search(Json::parse(R"({"search": {
      "prompt": "energy >= 0.5", "delayed": "energy >= 3.25", "window": ["0 ns", "1 ms"], "where": "distance <= 1.5 m",
      "vetoes": [{"events": "energy > 2", "window": ["prompt - 5 ms", "delayed"], "where": "distance(delayed) <= 4 m"}]}})"))
                   .rows;
  std::vector<uint64_t> found;
  for (size_t row = 0; row < rows.rows; ++row)
    for (const char* name : {"prompt_event", "delayed_event"})
      found.push_back(rows.find(name)->values<uint64_t>()[row]);
  EXPECT_GT(expected.size(), 100);
  EXPECT_EQ(found, expected);
}

// More events lie in one window than a chunk holds, so each prompt and each veto takes several.
TEST(Splitting, AWindowMayExceedAChunk) {
  constexpr int64_t kCount = 1'200'000;
  std::vector<TestEvent> events(kCount);
  for (int64_t i = 0; i < kCount; ++i) events[i] = {.time = i / 700'000, .event = static_cast<uint64_t>(i)};
  events[1].flags = events[2].flags = 1;
  TestSnapshot snapshot(runs_of(events), [] { return 500'000; });
  Json pairs = Json::parse(R"({"output": "count", "search": {"prompt": "flags == 1", "window": [0, 1]}})");
  EXPECT_EQ(snapshot.search(pairs).report["count"], (kCount - 2) + (kCount - 3));
  Table rows = snapshot
                   .search(Json::parse(R"({"search": {"prompt": "flags == 1",
      "near": {"all": {"window": ["prompt", "prompt + 1 ns"], "pick": "last", "columns": {"id": "event"}}}}})"))
                   .rows;
  EXPECT_EQ(rows.find("all_count")->values<int64_t>()[0], kCount - 1);
  EXPECT_EQ(rows.find("all_id")->values<uint64_t>()[1], kCount - 1);
}

TEST(Splitting, RowsBeyondTheWatermarkBringNoRunIntoReach) {
  std::vector<Table> runs = runs_of({{0, 1, 0}, {100, 2, 1}, {200, 2, 2}});
  runs[1].columns.insert(runs[1].columns.begin() + 3, {{"extra", Type::kUInt8}, Bytes(2, 1)});
  for (const size_t segment_rows : {1, 2}) {
    TestSnapshot snapshot(runs, [&] { return segment_rows; }, 101);
    const Table rows = snapshot.search(Json::parse(R"({"search": {"times": [[0, 1], [150, 250]]}})")).rows;
    EXPECT_EQ(rows.rows, 1);
    EXPECT_FALSE(rows.find("prompt_extra")) << segment_rows;
  }
}

TEST(Splitting, PicksFindTheirEventsInAnyOrderOfNumbers) {
  std::vector<TestEvent> events(20'000);
  for (uint32_t i = 0; i < events.size(); ++i)
    events[i] = {
        .time = i, .run = 1 + i / 10'000, .event = i < 10'000 ? i : 2 * (30'000 - i), .energy = i % 9 * 1.0F};
  TestSnapshot snapshot(runs_of(events), [] { return 9000; });
  Json search = Json::parse(R"({"events": [[2, 20002], [1, 8], [1, 9999], [2, 20003], [2, 40000]]})");
  Table rows = snapshot.search({{"search", search}}).rows;
  EXPECT_TRUE(
      std::ranges::equal(rows.find("prompt_time")->values<Nanos>(), std::array{8, 9999, 10'000, 19'999}));
}

}  // namespace
}  // namespace corrow
