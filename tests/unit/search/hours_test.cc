// Looks whose windows span many blocks, and several segments.

#include "outcomes.h"

namespace corrow {
namespace {

constexpr size_t kEvents = 360'000, kSegmentRows = 90'000;

// An hour at 100 Hz. One event in 200 has a flag, and a track. Some of those are wild.
std::vector<Table> history(uint64_t seed) {
  std::vector<TestEvent> events = random_events({kEvents, 1e7, 24000}, seed);
  for (auto [index, event] : std::views::enumerate(events)) {
    event.run = 1 + index / (2 * kSegmentRows);
    event.flags = index % 200 == 0;
    if (index % 9'973 == 0 || index % 50'000 == 0) event.x = index % 3 == 0 ? INFINITY : -1e30F;
  }
  std::vector<Table> runs = runs_of(events);
  std::mt19937_64 random(seed);
  for (Table& run : runs)
    for (const char* name : {"ux", "uy", "uz"})
      set_column<float>(run, {name, Type::kFloat32}, [&](size_t) {
        return random() % 300 == 0 ? std::array{NAN, INFINITY, 1e-30F}[random() % 3] : random() % 7 - 3.0F;
      });
  return runs;
}

Json request_for(const char* search, const char* output = "count") {
  return {{"search", Json::parse(search)}, {"output", output}};
}

Json without_sketches(Json request) {
  request["skims"] = false;
  return request;
}

const char* const kNeutronVeto = R"j({"prompt": "energy >= 3.5",
    "classes": {"neutron": {"events": "energy > 0.7", "with": "flags == 1", "window": ["-100 ms", "-1 ns"]}},
    "vetoes": [{"events": "neutron", "window": ["-30 min", "0 s"], "where": "distance(prompt) <= 1.5 m"}]})j";

class Hours : public testing::Test {
 protected:
  std::vector<Table> runs_ = history(1);
  TestSnapshot snapshot_{runs_, [] { return kSegmentRows; }};

  void expect_exact_answer(const Json& request, const Driving& driving = {}) {
    const Answer want = snapshot_.search(without_sketches(request)), got = snapshot_.search(request, driving);
    EXPECT_GT(want.report["count"], 100);
    EXPECT_EQ(got.report, want.report);
    expect_same_rows(got.rows, want.rows);
  }
};

TEST_F(Hours, AgreeWithALoopOverAllEvents) {
  std::vector<std::array<double, 9>> muons, prompts;
  for (const Table& run : runs_)
    for (size_t row = 0; row < run.rows; ++row) {
      std::array<double, 9> event{
          static_cast<double>(run.columns[0].values<Nanos>()[row] - 1'700'000'000'000'000'000),
          static_cast<double>(run.columns[2].values<uint64_t>()[row])};
      for (size_t at = 2; const char* name : {"energy", "x", "y", "z", "ux", "uy", "uz"})
        event[at++] = run.find(name)->values<float>()[row];
      if (run.find("flags")->values<uint32_t>()[row] == 1) muons.push_back(event);
      if (event[2] >= 3.5) prompts.push_back(event);
    }
  int64_t far_from_points = 0, far_from_lines = 0;
  for (const auto& prompt : prompts) {
    bool by_point = false, by_line = false;
    for (const auto& [time, number, energy, x, y, z, ux, uy, uz] : muons) {
      if (time > prompt[0] || time < prompt[0] - 1200e9 || (time == prompt[0] && number == prompt[1]))
        continue;
      const double dx = prompt[3] - x, dy = prompt[4] - y, dz = prompt[5] - z;
      const double cx = dy * uz - dz * uy, cy = dz * ux - dx * uz, cz = dx * uy - dy * ux;
      by_point |= std::sqrt(dx * dx + dy * dy + dz * dz) <= 1500;
      by_line |= std::sqrt(cx * cx + cy * cy + cz * cz) / std::sqrt(ux * ux + uy * uy + uz * uz) <= 500;
    }
    far_from_points += !by_point, far_from_lines += !by_line;
  }
  Json request = request_for(R"j({"prompt": "energy >= 3.5",
      "vetoes": [{"events": "flags == 1", "window": ["-20 min", "0 s"]}]})j");
  for (const auto& [where, want] :
       {std::pair("distance(prompt) <= 1.5 m", far_from_points),
        std::pair("line_distance(prompt, x, y, z, ux, uy, uz) <= 0.5 m", far_from_lines)}) {
    request["search"]["vetoes"][0]["where"] = where;
    EXPECT_THAT(want, testing::AllOf(testing::Gt(300), testing::Lt(std::ssize(prompts) - 300)));
    EXPECT_EQ(snapshot_.search(request).report["count"], want) << where;
    EXPECT_EQ(snapshot_.search(without_sketches(request)).report["count"], want) << where;
  }
}

TEST_F(Hours, EveryKindOfLookAgreesWithTheExactEngine) {
  for (
      const char* search :
      {kNeutronVeto,
       R"j({"prompt": "energy >= 3.5 and tagged", "classes": {"tagged": {"events": "true", "with": "flags == 1",
             "window": ["-5 min", "10 min"], "where": "distance < 2 m and other.energy < 1", "at_least": 2}}})j",
       R"j({"prompt": "energy >= 3.5", "where": "mu_count > 0", "near": {"mu": {"events": "flags == 1",
             "window": ["-40 min", "0 s"], "where": "line_distance(prompt, x, y, z, ux, uy, uz) < 0.5 m",
             "columns": {"gap": "dt(prompt)"}, "sums": {"all": "energy"}}}})j",
       R"j({"prompt": "energy >= 3.5", "near": {"mu": {"events": "flags == 1", "window": ["-15 min", "0 s"],
             "where": "distance(prompt) <= 1 m", "pick": "all"}}})j",
       R"j({"prompt": "energy >= 3.5", "near": {"mu": {"events": "flags == 1", "window": ["-15 min", "1 min"],
             "pick": "closest", "columns": {"size": "energy"}}}})j",
       R"j({"prompt": "energy >= 3", "delayed": "energy > 2", "window": ["0 s", "20 ms"], "shifts": ["0 s", "1 s"],
             "vetoes": [{"events": "flags == 1 or energy >= 3.5", "around": "either", "window": ["-10 min", "0 s"],
                         "where": "distance(member) <= 1 m"}]})j"}) {
    SCOPED_TRACE(search);
    expect_exact_answer(request_for(search, "rows"), {.page_bytes = 30'000});
    expect_exact_answer(request_for(search, "cut_flow"), {.hurried = true, .slice_rows = 33'333});
  }
}

TEST_F(Hours, SearchesThatDifferInOneNumberShareNoEvents) {
  Json request = request_for(kNeutronVeto);
  request["search"]["tables"]["scale"] = {
      {"by", "z"}, {"edges", {"0 m", "9 m", "30 m"}}, {"values", {1, 1.5}}};
  request["search"]["classes"]["neutron"]["events"] = "energy * scale > 0.7";
  std::set<Json> counts;
  for (const auto& [place, value] : std::vector<std::pair<std::string, Json>>{
           {"/prompt", "energy >= 3.5"},
           {"/tables/scale/values/1", 2},
           {"/tables/scale/edges/1", "12 m"},
           {"/classes/neutron/events", "energy * scale > 0.9"},
           {"/classes/neutron/with", "flags == 1 and energy > 0"},
           {"/classes/neutron/window/0", "-200 ms"},
           {"/classes/neutron/where", "distance < 20 m"},
           {"/vetoes/0/where", "distance(prompt) <= 1 m"},
           {"/vetoes/0/where", "distance(prompt) <= 1 m and energy < 3"}}) {
    request["search"][Json::json_pointer(place)] = value;
    const Json count = snapshot_.search(request).report["count"];
    EXPECT_EQ(count, snapshot_.search(without_sketches(request)).report["count"]) << place;
    EXPECT_TRUE(counts.insert(count).second) << place;
  }
}

TEST_F(Hours, AClassFollowsANeighbourThatIsReprocessed) {
  Json request = request_for(kNeutronVeto);
  request["search"]["runs"] = {2};
  request["search"]["classes"]["neutron"] = {
      {"events", "energy >= 3.25"}, {"with", "flags == 2"}, {"window", {"-10 min", "0 s"}}};
  const Json before = snapshot_.search(request).report["count"];
  set_column<uint32_t>(runs_[0], {"flags", Type::kUInt32},
                       [&](size_t row) { return 2 * (row + 1 == runs_[0].rows); });
  snapshot_.replace_runs(runs_, [] { return kSegmentRows; });
  expect_exact_answer(request);
  EXPECT_LT(snapshot_.search(request).report["count"], before);
}

TEST_F(Hours, NoEventBeyondTheWatermarkIsRemembered) {
  Json request = request_for(kNeutronVeto);
  request["search"]["vetoes"][0]["window"] = {"-20 min", "20 min"};
  expect_exact_answer(request);
  snapshot_.replace_runs(runs_, [] { return kSegmentRows; }, runs_[1].columns[0].values<Nanos>()[130'000]);
  expect_exact_answer(request);
}

TEST_F(Hours, NeedNoCache) {
  TestSnapshot bare(runs_, [] { return kSegmentRows; }, kAllTime.end, 0);
  EXPECT_EQ(bare.search(request_for(kNeutronVeto)).report,
            snapshot_.search(request_for(kNeutronVeto)).report);
}

}  // namespace
}  // namespace corrow
