// A count that takes its sure pairs from masks is that of the exact engine.

#include <hwy/targets.h>

#include "outcomes.h"
#include "search/coarse/pairing.h"
#include "search/exact/reader.h"
#include "support/dice.h"

namespace corrow {
namespace {

constexpr size_t kEvents = 120'000;

// Many events have a follower: at any time and distance up to the limits, or just at either side of one.
// There are pauses, which coarsen the ticks, crowds, wild fits and NaN.
std::vector<Table> radon(Dice& dice, Offsets window, float radius) {
  std::vector<TestEvent> events;
  const auto length = static_cast<double>(window.high);
  const double mean_gap = length * dice.pick({0.5, 3.0, 50.0});
  const bool pairs_are_large = dice.one_in(2);  // Then a skim has them.
  auto place = [&] {
    return static_cast<float>(dice.one_in(3000) ? dice.pick<double>({NAN, 1e5, 2e5, -1e5, -3e5})
                                                : dice.between(-5000, 5000));
  };
  auto energy = [&](bool of_pair) {
    return static_cast<float>(of_pair || !pairs_are_large ? dice.between(0.5, 4) : dice.between(0.1, 0.3));
  };
  Nanos time = dice.pick<Nanos>({1'700'000'000'000'000'000, 0});
  while (events.size() < kEvents) {
    const double pace = events.size() % 5000 < 60 ? 0.01 : dice.one_in(2000) ? dice.pick({1e3, 1e5}) : 1;
    time += static_cast<Nanos>(dice.exponential() * mean_gap * pace);
    const bool is_pair = dice.one_in(12);
    TestEvent event{time, 1, 0, energy(is_pair), place(), place(), place(), dice.one_in(2000)};
    events.push_back(event);
    if (!is_pair) continue;
    const Nanos beside = static_cast<Nanos>(dice.below(3)) - 1;
    event.time += dice.one_in(6) ? dice.pick({window.low, window.high}) + beside
                                 : static_cast<Nanos>(dice.between(0, length));
    const auto apart = static_cast<float>(dice.one_in(6) ? dice.between(0.98, 1.02) : dice.between(0, 0.5));
    const float slant = dice.one_in(2) ? 0 : 1 / std::numbers::sqrt3_v<float>;
    event.x += radius * apart * (slant > 0 ? slant : 1), event.y -= radius * apart * slant,
        event.z += radius * apart * slant;
    event.energy = energy(true);
    events.push_back(event);
  }
  std::ranges::stable_sort(events, {}, &TestEvent::time);
  for (size_t row = 0; row < events.size(); ++row) events[row].event = row;
  std::vector<Table> runs = runs_of(events);
  // Some modules share a code.
  set_column<int32_t>(runs[0], {"module", Type::kInt32},
                      [&](size_t) { return static_cast<int32_t>(dice.one_in(4) ? dice.below(2000) : 7); });
  return runs;
}

Json draw_search(Dice& dice, Offsets window, float radius) {
  auto cut = [&] {
    return dice.pick({"energy > 0.6", "0.55 < energy < 3.9 and (flags & 1) == 0",
                      "energy * (1 + r / 200 m) > 0.6 and r < 8 m",
                      "energy > 0.6 and (energy > 1 or z > 0 m)", "energy > 0.6 and not late",
                      "energy > 0.6 and (late or z < 4 m)"});
  };
  const Nanos reach = window.high * dice.pick({1, 50, 2000});
  Json search = {{"prompt", cut()}, {"delayed", cut()}, {"window", {window.low, window.high}}};
  search["classes"]["late"] = {{"events", "energy > 0"}, {"with", "flags == 1"}, {"window", {-reach, 0}}};
  search["where"] =
      dice.pick<std::string>({"", std::format("distance < {} mm", radius),
                              std::format("distance <= {} mm", radius), "prompt.module == delayed.module"});
  if (dice.one_in(2))
    search["vetoes"].push_back({{"events", "flags == 1"},
                                {"around", dice.pick({"prompt", "delayed", "either"})},
                                {"window", {-reach, dice.pick({Nanos{0}, reach})}}});
  return search;
}

// Those of the first segment's pairs that are never formed.
size_t counted_from_masks(TestSnapshot& snapshot, const Json& request) {
  const Plan plan(request, snapshot.timeline());
  const PageLimits limits{1, Clock::now()};
  const Timeline::Segment& segment = plan.timeline->segments.front();
  PageReads reads(snapshot.cache(), *plan.timeline, segment);
  Reader reader(plan, reads, limits);
  coarse::Pairing pairing(*reader.coarse(segment), false);
  coarse::Pairing::Candidates formed;
  for (uint32_t end = 4096; end <= pairing.prompts().size(); end += 4096)
    pairing.add(end - 4096, end, 1 << 20, formed);
  return pairing.take_counted();
}

TEST(SurePairs, ChangeNoCount) {
  size_t searches = 0, served = 0;
  for (const uint64_t seed : seeds(16)) {
    hwy::SetSupportedTargetsForTest(
        seed % 2 == 0
            ? 0
            : hwy::SupportedTargets() & (seed % 4 == 1 ? HWY_AVX2 | HWY_STATIC_TARGET : HWY_STATIC_TARGET));
    Dice dice(seed);
    const Nanos high = dice.pick<Nanos>({3000, 700'001, 1'200'000});
    const Offsets window{dice.pick<Nanos>({0, 400, high / 4}), high};
    const float radius = dice.pick<float>({400, 1000, 2500});
    TestSnapshot snapshot(radon(dice, window, radius), [] { return kEvents * 3 / 4; });
    for (int draw = 0; draw < 8; ++draw, ++searches) {
      Json request = {{"search", draw_search(dice, window, radius)}, {"output", "count"}};
      served += counted_from_masks(snapshot, request) > 0;
      const Json report =
          snapshot.search(request, {.slice_rows = dice.pick<uint64_t>({0, 0, 50'001})}).report;
      request["skims"] = false;
      EXPECT_EQ(report, snapshot.search(request).report) << "seed " << seed << ": " << request;
    }
    hwy::SetSupportedTargetsForTest(0);
  }
  EXPECT_GT(served, searches / 2);
}

TEST(SurePairs, AMuonInAnotherSegmentVetoesThem) {
  std::vector<TestEvent> events;
  for (size_t row = 0; row < kEvents; ++row)
    events.push_back(
        {.time = static_cast<Nanos>(1000 * row), .event = row, .flags = row == 0 || row + 1 == kEvents});
  size_t made = 0;
  TestSnapshot snapshot(runs_of(events), [&] { return made++ == 1 ? kEvents - 2 : 1; });
  const Json request =
      Json::parse(R"({"output": "count", "search": {"prompt": "flags == 0", "delayed": "flags == 0",
      "window": [0, 1500], "vetoes": [{"events": "flags == 1", "around": "prompt", "window": ["-20 ms", "5 ms"]}]}})");
  EXPECT_EQ(snapshot.search(request).report["count"], kEvents - 20'001 - 5'001);
}

}  // namespace
}  // namespace corrow
