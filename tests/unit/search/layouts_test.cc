// An answer or a refusal depends on the snapshot alone: not on how compaction has cut it into segments, on
// how it is sliced, or on whether sketches are used.

#include "outcomes.h"
#include "support/dice.h"

namespace corrow {
namespace {

using testing::HasSubstr;

constexpr Nanos kStart = 1'700'000'000'000'000'000, kMillisecond = 1'000'000;

// Three runs, of which the last is live. They differ in their columns, and have a few events that some search
// can't judge.
class Draw {
 public:
  Draw(uint64_t seed, size_t run_rows) : dice_(seed) {
    for (Nanos time = kStart; events_.size() < 3 * run_rows;) {
      const auto run = static_cast<uint32_t>(1 + events_.size() / run_rows);
      time += kMillisecond * (events_.size() % run_rows == 0 ? 1 : dice_.pick({0, 1, 1, 1, 1, 1, 2, 30}));
      events_.push_back({time, run, events_.size(), static_cast<float>(dice_.exponential())});
    }
    for (size_t row = visible(); row < events_.size(); ++row) events_[row].time += 100 * kMillisecond;
    for (size_t left = 3; left > 0; --left) events_[odd_.emplace_back(dice_.below(visible()))].flags = 2;
    runs = runs_of(events_);
    const size_t negative = odd_.emplace_back(dice_.below(run_rows));
    set_column<int8_t>(runs[0], {"module", Type::kInt8},
                       [&](size_t row) { return row == negative ? -1 : 1; });
    set_column<uint64_t>(runs[1], {"module", Type::kUInt64}, [](size_t row) { return row % 3; });
    set_column<uint8_t>(runs[2], {"module", Type::kUInt8}, [](size_t row) { return row % 3; });
    set_column<uint8_t>(runs[2], {"psd", Type::kUInt8}, [](size_t) { return 1; });
    for (size_t first = 0; Table& run : runs) {
      set_column<int64_t>(run, {"start", Type::kInt64},
                          [&](size_t row) { return events_[first + row].flags == 0 ? kStart : 0; });
      first += run.rows;
    }
  }

  Nanos watermark() const { return events_[visible()].time; }

  Json request() {
    Json search = {{"prompt", dice_.pick({"energy > 2", "energy > 0.5 and module == 2", "true"})}};
    if (dice_.one_in(2)) search["window"] = {0, dice_.pick({0, 2, 9}) * kMillisecond};
    if (dice_.one_in(2))
      search["vetoes"] = {
          {{"events", "energy > 4"}, {"around", "prompt"}, {"window", {-5 * kMillisecond, 0}}}};
    if (!dice_.one_in(3)) {
      search["tables"]["gain"] = dice_.one_in(3) ? Json{{"by", "run"}, {"values", {{"1", 1.5}, {"2", 0.5}}}}
                                                 : Json{{"by", "flags"}, {"values", {{"0", 1.5}}}};
      const bool by_veto = search.contains("vetoes") && dice_.one_in(2);
      (by_veto ? search["vetoes"][0]["events"] : search["prompt"]) = "energy * gain > 3";
    }
    const char* output = dice_.pick({"rows", "rows", "count", "cut_flow", "live_time", "rates"});
    const uint64_t scope = dice_.below(6);
    for (size_t left = scope < 4 ? 2 : 0; left > 0; --left) search["times"].push_back(interval());
    if (scope == 4) search["runs"] = {1 + dice_.below(3)};
    for (size_t left = scope == 5 ? 3 : 0; left > 0; --left) {
      const TestEvent& picked = events_[std::min(visible() - 1, odd_[dice_.below(4)] + dice_.below(6))];
      search["events"].push_back({picked.run, picked.event});
    }
    return {{"search", search}, {"output", output}, {"options", {{"dt", 0}}}};
  }

  // One that rounds the time of the odd events, and may be a histogram.
  Json rounding_request() {
    Json drawn = request();
    Json& search = drawn["search"];
    search.erase("tables");
    search.erase("vetoes");
    search["prompt"] = "energy > 2";
    if (drawn["output"] == "rows" && dice_.one_in(2)) {
      drawn["output"] = "histogram";
      drawn["options"] = {{"axes",
                           {{{"of", "prompt.time - prompt.start + prompt.energy * 1 ns / 1 MeV"},
                             {"edges", {"0 s", "0.3 s", "9 s"}}}}}};
    } else if (dice_.one_in(2)) {
      search["prompt"] = "energy > 2 and time - start + energy * 1 ns / 1 MeV > 0";
    } else {
      search["vetoes"] = {{{"events", "energy > 4"},
                           {"window", {"prompt - 5 ms", "prompt"}},
                           {"where", "prompt.time - start + energy * 1 ns / 1 MeV > 0"}}};
    }
    return drawn;
  }

  std::vector<Table> runs;

 private:
  size_t visible() const { return events_.size() * 5 / 6; }

  // Most end or start beside an odd event, or lie in the live run's quiet end.
  Json interval() {
    if (dice_.one_in(4)) return {watermark() - 50 * kMillisecond, watermark()};
    const Nanos edge = events_[odd_[dice_.below(4)]].time + dice_.pick({-9, -2, 0, 1, 4, 7}) * kMillisecond;
    const Nanos length = dice_.pick({1, 10, 10, 500, 100'000}) * kMillisecond;
    return dice_.one_in(2) ? Json{edge, edge + length} : Json{edge - length, edge};
  }

  Dice dice_;
  std::vector<TestEvent> events_;
  std::vector<size_t> odd_;
};

// Returns how many of the searches were refused.
int expect_layouts_to_agree(uint64_t seed, size_t run_rows, size_t small_segment, int searches,
                            Json (Draw::*next)() = &Draw::request) {
  Draw draw(seed, run_rows);
  Dice dice(seed);
  TestSnapshot whole(draw.runs, [&] { return run_rows; }, draw.watermark());
  TestSnapshot small(draw.runs, [&] { return small_segment; }, draw.watermark());
  TestSnapshot mixed(draw.runs, [&] { return 1 + dice.below(run_rows); }, draw.watermark());
  int refused = 0;
  for (; searches > 0 && !testing::Test::HasFailure(); --searches) {
    Json request = (draw.*next)();
    SCOPED_TRACE(std::format("seed {}: {}", seed, request.dump()));
    Answer want;
    const bool is_refused = fault_of([&] { want = small.search(request); }).has_value();
    refused += is_refused;
    for (TestSnapshot* snapshot : {&whole, &mixed}) {
      for (const bool skims : {false, true}) {
        request["skims"] = skims;
        const Driving driving{.hurried = dice.one_in(2), .slice_rows = dice.pick<size_t>({0, run_rows / 7})};
        Answer got;
        EXPECT_EQ(fault_of([&] { got = snapshot->search(request, driving); }),
                  is_refused ? std::optional(Fault::kInput) : std::nullopt);
        EXPECT_EQ(got.report, want.report);
        expect_same_rows(got.rows, want.rows);
      }
    }
  }
  return refused;
}

TEST(Layouts, AgreeInSmallSegments) {
  for (const uint64_t seed : seeds(8))
    EXPECT_THAT(expect_layouts_to_agree(seed, 120, 10, 60), testing::AllOf(testing::Gt(3), testing::Lt(50)));
}

TEST(Layouts, AgreeInSegmentsOfManyBlocks) {
  for (const uint64_t seed : seeds(1))
    EXPECT_THAT(expect_layouts_to_agree(seed, 20'000, 5000, 30),
                testing::AllOf(testing::Gt(3), testing::Lt(27)));
}

TEST(Layouts, AgreeOnWhetherATimeIsRounded) {
  for (const uint64_t seed : seeds(4))
    EXPECT_THAT(expect_layouts_to_agree(seed, 120, 10, 40, &Draw::rounding_request),
                testing::AllOf(testing::Gt(8), testing::Lt(36)));
  for (const uint64_t seed : seeds(1))
    EXPECT_THAT(expect_layouts_to_agree(seed, 20'000, 5000, 16, &Draw::rounding_request), testing::Gt(0));
}

class MissingKey : public testing::Test {
 protected:
  // An event each millisecond. The table lacks the flags of the one in the middle.
  static std::vector<Table> runs() {
    std::vector<TestEvent> events;
    for (uint64_t row = 0; row < 100; ++row)
      events.push_back({.time = static_cast<Nanos>(row) * kMillisecond, .event = row, .flags = row == 50});
    return runs_of(events);
  }
  TestSnapshot snapshot{runs(), [] { return 100; }};
  Json request = Json::parse(R"({"output": "count", "search": {
      "tables": {"gain": {"by": "flags", "values": {"0": 2}}},
      "vetoes": [{"events": "energy * gain > 1", "window": ["-5 ms", "0 ms"]}]}})");
};

// The gateway may have cut the slices before a compaction.
TEST_F(MissingKey, IsFoundByASliceThatStartsWithinASegment) {
  const Search search(request, snapshot.timeline());
  EXPECT_THAT(refusal([&] { search.run({{40}, 60}, {1000, Clock::time_point::max()}, snapshot.cache()); }),
              HasSubstr("no value for flags 1"));
}

TEST_F(MissingKey, RefusesEveryOutputThatReachesIt) {
  for (const char* output : {"rows", "count", "cut_flow", "live_time", "rates"}) {
    request["output"] = output;
    for (const auto& [first, end, reaches] :
         {std::tuple(0, 50, false), {0, 51, true}, {55, 99, true}, {56, 99, false}}) {
      request["search"]["times"] = Json::array({{first * kMillisecond, end * kMillisecond}});
      EXPECT_THAT(refusal_of(snapshot, request), HasSubstr(reaches ? "no value for flags 1" : "(accepted)"))
          << request;
    }
  }
}

TEST(LiveRun, ItsQuietEndIsInReach) {
  std::vector<Table> runs = runs_of({{0, 1, 0}, {100, 2, 1}, {200, 2, 2}});
  set_column<uint8_t>(runs[1], {"psd", Type::kUInt8}, [](size_t) { return 1; });
  TestSnapshot snapshot(runs, [] { return 1; }, 190);
  Json request = Json::parse(R"({"search": {"times": [[0, 1], [150, 190]]}})");
  EXPECT_TRUE(snapshot.search(request).rows.find("prompt_psd"));
}

TEST(TinyPositions, AreAsCloseInTheSketchAsTheyAreWorkedOut) {
  std::vector<Table> runs = runs_of(random_events({3000, 1e6, 12000}, 1));
  for (const double size : {1e-200, 1e-162, 1e-160}) {
    Dice dice(1);
    for (Table& run : runs)
      for (const char* axis : {"x", "y", "z"})
        set_column<double>(run, {axis, Type::kFloat64}, [&](size_t) { return dice.between(-size, size); });
    TestSnapshot snapshot(runs, [] { return 3000; });
    for (const double radius : {0.0, size}) {
      Json request = {
          {"output", "count"},
          {"search",
           {{"window", {0, 9 * kMillisecond}}, {"where", std::format("distance <= {} mm", radius)}}}};
      const Json by_sketch = snapshot.search(request).report;
      request["skims"] = false;
      EXPECT_EQ(by_sketch, snapshot.search(request).report) << request;
    }
  }
}

}  // namespace
}  // namespace corrow
