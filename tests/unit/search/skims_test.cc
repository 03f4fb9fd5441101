// A search that skims serve gives what the exact engine gives alone, and tests few rows.

#include <gmock/gmock.h>


#include "snapshot.h"
#include "support/detector_events.h"

namespace corrow {
namespace {

// Its limits lie on the values of DetectorEvents, and its windows on both sides of the skims' spans.
class Analyst {
 public:
  Analyst(uint64_t seed, bool has_positions) : dice_(seed), has_positions_(has_positions) {}

  Json search() {
    Json search = {{"prompt", dice_.one_in(8) ? "(flags & 1) != 0" : member()},
                   {"delayed", member()},
                   {"window", {dice_.pick({0, 0, 1, 15'625}), 15'625 + time()}},
                   {"classes",
                    {{"follower",
                      {{"events", size()},
                       {"with", dice_.pick({"(flags & 1) != 0", "energy > 40"})},
                       {"window", {-time(), dice_.pick({0, 0, -1})}}}},
                     {"crowded", {{"with", size()}, {"window", {-time(), time()}}}}}}};
    if (dice_.one_in(4))
      search["classes"]["follower"]["with"] = "(flags & 1) != 0 or (energy > 3 and crowded)";
    if (!dice_.one_in(6))
      search["where"] = has_positions_ ? "distance <= " + length() : "prompt.module == delayed.module";
    if (dice_.one_in(4))
      search["delayed"] = std::format("({}) and not {}", member(), dice_.pick({"follower", "crowded"}));
    for (uint64_t vetoes = dice_.below(4); vetoes > 0; --vetoes) search["vetoes"].push_back(veto());
    if (dice_.one_in(5)) {
      search["near"]["other"] = {{"events", size()}, {"window", span()}};
      search["where"] =
          (search.contains("where") ? search["where"].get<std::string>() + " and " : "") + "other_count < 2";
    }
    return search;
  }

 private:
  Nanos time() { return 15'625 * static_cast<Nanos>(1 + dice_.below(dice_.pick({4, 40, 140, 400}))); }
  std::string length() { return std::format("{} mm", 50 * (1 + dice_.below(dice_.pick({20, 40, 100})))); }
  std::string size() {
    return std::format("energy {} {}", dice_.pick({">", ">="}),
                       static_cast<double>(dice_.below(dice_.pick({20, 75}))) / 32);
  }
  std::string member() {
    const std::string size = this->size();
    return dice_.pick<std::string>({size, size + " and energy < 12 and (flags & 3) == 0",
                                    std::format("({} or (flags & 4) != 0)", size), "2 <= energy <= 2.5"});
  }
  Json span() { return {std::format("prompt - {} ns", time()), std::format("delayed + {} ns", time())}; }
  Json veto() {
    const char* around = dice_.pick({"prompt", "delayed", "either", "both"});
    return dice_.pick<Json>(
        {{{"events", size()}, {"window", span()}},
         {{"events", dice_.pick({"(flags & 1) != 0", "(flags & 2) != 0"})},
          {"around", around},
          {"window", {-time(), 0}}},
         {{"events", "(flags & 4) != 0"}, {"around", around}, {"window", {-100 * time(), 2000}}},
         {{"events", dice_.pick({"follower", "crowded"})},
          {"around", around},
          {"window", {-dice_.pick({1, 100}) * time(), 0}},
          {"where", has_positions_ ? "distance(member) < 4 m" : "module == member.module"}}});
  }

  Dice dice_;
  const bool has_positions_;
};

TEST(Skims, ChangeNoAnswer) {
  int with_pairs = 0;
  for (const uint64_t seed : seeds(9)) {
    const DetectorEvents events(seed, 40'000);
    const Table rows = events.table();
    Dice dice(seed);
    TestSnapshot snapshot(
        {rows}, [&] { return 9000 + dice.below(20'000); },
        dice.one_in(2) ? rows.columns[0].values<Nanos>()[36'000] : kAllTime.end);
    Analyst analyst(seed, events.has_positions);
    for (int turn = 0; turn < 50 && !HasFailure(); ++turn) {
      const Json search = analyst.search();
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
      const Driving driving = turn % 4 == 0 ? Driving{.page_bytes = 20'000, .slice_rows = 7001} : Driving{};
      const Answer want = snapshot.search({{"search", search}, {"output", "count"}, {"skims", false}});
      EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}}, driving).report, want.report);
      with_pairs += want.report["count"] > 0;
      if (want.report["count"] > 20'000) continue;
      expect_same_rows(snapshot.search({{"search", search}}, driving).rows,
                       snapshot.search({{"search", search}, {"skims", false}}).rows);
      if (turn % 3 == 0) {
        EXPECT_EQ(snapshot.search({{"search", search}, {"output", "cut_flow"}}, driving).report,
                  snapshot.search({{"search", search}, {"output", "cut_flow"}, {"skims", false}}).report);
      }
    }
  }
  EXPECT_GT(with_pairs, 60);
}

const Json kStandard = Json::parse(R"json({
    "prompt": "0.7 <= energy <= 12 and (flags & 3) == 0", "delayed": "1.9 <= energy <= 2.5",
    "window": ["1 us", "1 ms"], "where": "distance <= 1 m",
    "classes": {"neutron": {"events": "energy > 1.5", "with": "(flags & 1) != 0", "window": ["-2 ms", "-20 us"]}},
    "vetoes": [{"events": "(flags & 1) != 0", "around": "either", "window": ["-1.5 ms", "0 ns"]},
               {"events": "energy > 0.3", "window": ["prompt - 1 ms", "delayed + 1 ms"]},
               {"events": "neutron", "around": "prompt", "window": ["-300 ms", "0 ns"], "where": "distance(member) < 3 m"}]})json");

Table quiet_events() { return DetectorEvents(1, 600'000, true).table(); }

TEST(Skims, SpareAStandardSearchTheSketch) {
  TestSnapshot snapshot({quiet_events()}, [] { return 200'000; });
  EXPECT_GT(snapshot.search({{"search", kStandard}}).rows.rows, 20);
  EXPECT_EQ(snapshot.counters["sketch_rows_searched"], 0);
  EXPECT_LT(snapshot.counters["skim_rows_searched"], 600'000 / 3);
  EXPECT_LT(snapshot.counters["exact_rows_searched"], 600'000 / 50);
}

}  // namespace
}  // namespace corrow
