// Pairs whose leading member puts off parts of its cut, against a plain loop.
#include "search/pipeline/late_tests.h"

#include <gmock/gmock.h>

#include "random_events.h"
#include "support/dice.h"

namespace corrow {
namespace {

struct Cut {
  std::string text;
  bool (*passes)(const TestEvent&);
};

const auto kSizes = std::to_array<Cut>({
    {"energy >= 3.5", [](const TestEvent& each) { return each.energy >= 3.5; }},
    {"2.5 < energy < 3.5", [](const TestEvent& each) { return each.energy > 2.5 && each.energy < 3.5; }},
    {"not energy < 3.25", [](const TestEvent& each) { return !(each.energy < 3.25); }},
    {"flags == 1", [](const TestEvent& each) { return each.flags == 1; }},
});
const auto kOthers = std::to_array<Cut>({
    {"x + y < 30 m", [](const TestEvent& each) { return double{each.x} + each.y < 30'000; }},
    {"not z > 15 m", [](const TestEvent& each) { return !(each.z > 15'000); }},
    {"event % 3 > 0 and y <= 18 m",
     [](const TestEvent& each) { return each.event % 3 > 0 && each.y <= 18'000; }},
});

struct Member {
  explicit Member(Dice& dice)
      : size(kSizes[dice.below(kSizes.size())]), other(kOthers[dice.below(kOthers.size())]) {}
  std::string text() const { return other.text + " and " + size.text; }
  bool passes(const TestEvent& event) const { return size.passes(event) && other.passes(event); }

  Cut size;
  Cut other;
};

TEST(LateTests, ChangeNoPair) {
  int64_t found = 0;
  for (const uint64_t seed : seeds(3)) {
    Dice dice(seed);
    std::vector<TestEvent> events = random_events({300'000, 1e6, 20000}, seed);
    for (TestEvent& event : events)
      if (dice.one_in(400)) event.energy = dice.pick({NAN, INFINITY, -INFINITY});
    TestSnapshot snapshot(runs_of(events), [&] { return 20'000 + dice.below(120'000); });
    for (int turn = 0; turn < 25 && !HasFailure(); ++turn) {
      const Member prompt(dice), delayed(dice);
      const Nanos low = dice.pick({0, 1, 250'000, 40'000'000}),
                  high = low + dice.pick({0, 250'000, 2'000'000});
      const Nanos dead = dice.pick<Nanos>({0, 3'000'000, 2'000'000'000});
      Json search = {{"prompt", prompt.text()}, {"delayed", delayed.text()}, {"window", {low, high}}};
      if (dead > 0)
        search["vetoes"] = {{{"events", "energy < -1"}, {"around", "prompt"}, {"window", {-dead, -1}}}};
      std::vector<Nanos> vetoing;
      for (const TestEvent& event : events)
        if (dead > 0 && event.energy < -1) vetoing.push_back(event.time);

      std::vector<std::pair<uint64_t, uint64_t>> wanted;
      for (size_t first = 0; first < events.size(); ++first) {
        const Nanos time = events[first].time;
        if (!prompt.passes(events[first]) ||
            std::ranges::lower_bound(vetoing, time - dead) != std::ranges::lower_bound(vetoing, time))
          continue;
        for (size_t second = first + 1; second < events.size() && events[second].time <= time + high;
             ++second)
          if (events[second].time >= time + low && delayed.passes(events[second]))
            wanted.emplace_back(first, second);
      }
      SCOPED_TRACE(std::format("seed {}: {}", seed, search.dump()));
      const Driving driving{.page_bytes = dice.pick<size_t>({3000, 1 << 20}), .hurried = dice.one_in(3)};
      const Table rows = snapshot.search({{"search", search}, {"skims", false}}, driving).rows;
      const std::vector<std::pair<uint64_t, uint64_t>> got(
          std::from_range, std::views::zip(rows.find("prompt_event")->values<uint64_t>(),
                                           rows.find("delayed_event")->values<uint64_t>()));
      EXPECT_EQ(got, wanted);
      for (const char* output : {"count", "cut_flow"})
        EXPECT_EQ(snapshot.search({{"search", search}, {"output", output}, {"skims", false}}, driving)
                      .report["count"],
                  wanted.size());
      found += std::ssize(wanted);
    }
  }
  EXPECT_GT(found, 1000);
}

// Partners seem rare, but each delayed event has five. So its pairs are found by a walk back.
TEST(LateTests, AreMadeBeforeAWalkBack) {
  constexpr int64_t kRows = 400'000;
  std::vector<TestEvent> events = random_events({kRows, 1e6, 20000}, 1);
  int64_t wanted = 0;
  for (auto [row, event] : std::views::enumerate(events)) {
    const int64_t place = row % 1000;
    event.run = 1, event.time = row * 1'000'000, event.energy = place < 5 ? 1 : place == 5 ? 999 : 500;
    wanted += place == 5 && double{event.x} + event.y < 20'000 ? 5 : 0;
  }
  TestSnapshot snapshot(runs_of(events), [] { return kRows; });
  const Json search = {
      {"prompt", "energy < 2"}, {"delayed", "x + y < 20 m and energy > 998"}, {"window", {0, 5'000'000}}};
  EXPECT_EQ(
      snapshot.search({{"search", search}, {"output", "count"}, {"skims", false}}, {.slice_rows = 100'000})
          .report["count"],
      wanted);
}

// Each member's size leaves two rows in a tile, and few of those have a partner.
TEST(LateTests, SpareTheOtherColumnsOfMembersWithoutPartners) {
  constexpr int64_t kRows = 1'500'000;
  std::vector<TestEvent> events = random_events({kRows, 1e6, 20000}, 1);
  Dice dice(1);
  for (TestEvent& event : events) event.run = 1, event.energy = static_cast<float>(dice.between(0, 1000));
  TestSnapshot snapshot(runs_of(events), [] { return kRows; });
  const Json search = {{"prompt", "r < 30 m and energy < 2"},
                       {"delayed", "r < 30 m and energy > 998"},
                       {"window", {0, 2'000'000}}};
  // Its steps are then short, however fast the machine is.
  const Driving driving{.slice_rows = 100'000};
  EXPECT_GT(
      snapshot.search({{"search", search}, {"output", "count"}, {"skims", false}}, driving).report["count"],
      0);
  EXPECT_LT(snapshot.counters["index_bytes_searched"], 12 * kRows);
}

}  // namespace
}  // namespace corrow
