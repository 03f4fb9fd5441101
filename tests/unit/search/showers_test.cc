// A burst all over the detector is paired and vetoed in the sketch, with the exact engine's answer.

#include <gmock/gmock.h>

#include "snapshot.h"
#include "support/detector_events.h"

namespace corrow {
namespace {

Json drawn_search(Dice& dice) {
  auto time = [&] { return 15'625 * static_cast<Nanos>(1 + dice.below(100)); };
  auto size = [&] { return std::format("energy > {}", static_cast<double>(8 + dice.below(90)) / 32); };
  Json search = {{"prompt", size()},
                 {"delayed", size() + " and (flags & 2) == 0"},
                 {"window", {dice.pick({0, 1, 15'625}), 15'625 + time()}},
                 {"where", std::format("distance <= {} mm", 50 * (10 + dice.below(60)))}};
  for (uint64_t vetoes = dice.below(3); vetoes > 0; --vetoes) {
    Json veto = {
        {"events", dice.one_in(4) ? "(flags & 4) != 0" : size() + " and energy * energy > 5 + z / 10 m"},
        {"around", dice.pick({"prompt", "delayed", "either"})},
        {"window", {-time(), dice.one_in(2) ? time() / 4 : 0}}};
    if (dice.one_in(3)) veto["where"] = "distance(member) < 6 m";
    search["vetoes"].push_back(veto);
  }
  return search;
}

TEST(Showers, ChangeNoAnswer) {
  int with_pairs = 0;
  for (const uint64_t seed : seeds(6)) {
    DetectorEvents events(3 * seed + 1, 8000, true);
    events.add_shower(30'000);
    Dice dice(seed);
    TestSnapshot snapshot({events.table()}, [&] { return 9000 + dice.below(30'000); });
    for (int turn = 0; turn < 25 && !HasFailure(); ++turn) {
      const Json search = drawn_search(dice);
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
      const Driving driving = turn % 4 == 0 ? Driving{.page_bytes = 20'000, .slice_rows = 7001} : Driving{};
      const Answer want = snapshot.search({{"search", search}, {"skims", false}});
      expect_same_rows(snapshot.search({{"search", search}}, driving).rows, want.rows);
      EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}}, driving).report["count"],
                want.rows.rows);
      with_pairs += want.rows.rows > 10;
    }
  }
  EXPECT_GT(with_pairs, 60);
}

TEST(Showers, InDeadTimeAreTestedForTheVetoAlone) {
  DetectorEvents events(1, 300'000, true);
  events.add_shower(200'000);
  TestSnapshot snapshot({events.table()}, [] { return 500'000; });
  snapshot.search({{"output", "count"}, {"search", Json::parse(R"json({
      "prompt": "energy > 0.7", "delayed": "1.9 <= energy <= 2.5", "window": ["1 us", "1 ms"],
      "where": "distance <= 1 m",
      "vetoes": [{"events": "energy > 0.7", "window": ["prompt - 1 ms", "delayed + 1 ms"]}]})json")}});
  EXPECT_THAT(snapshot.counters["sketch_rows_searched"].load(),
              testing::AllOf(testing::Gt(190'000), testing::Lt(300'000)));
}

}  // namespace
}  // namespace corrow
