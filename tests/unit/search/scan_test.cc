// Scans, and the lists that are taken from them, against the events that were stored.
#include "search/pipeline/scan.h"

#include <gmock/gmock.h>

#include "random_events.h"
#include "support/dice.h"

namespace corrow {
namespace {

class ScanTrial {
 public:
  explicit ScanTrial(uint64_t seed)
      : dice_(seed),
        events_(random_events({seed % 2 == 0 ? 150'000U : 3000U, 1e6, 20000}, seed)),
        snapshot_(runs_of(events_),
                  [&] { return seed % 2 == 0 ? 9000 + dice_.below(80'000) : 1 + dice_.below(60); }) {}

  // Returns how many events it found.
  size_t check_one() {
    const float least = dice_.pick({0.0F, 0.25F, 0.75F, 3.25F});
    const bool by_place = dice_.one_in(2);
    const std::string cut =
        std::format("energy >= {}{}", least, by_place ? " and flags == 0 and r < 12 m" : "");
    const Plan plan(Json{{"search", {{"prompt", cut}}}, {"skims", !dice_.one_in(3)}}, snapshot_.timeline());
    const PageLimits limits{};
    Reader reader(plan, snapshot_.cache(), plan.timeline->segments.front(), limits);
    const TimeSet times = drawn_windows();
    const RowRange rows =
        dice_.one_in(2) ? RowRange{} : RowRange{dice_.below(events_.size() / 2), dice_.below(events_.size())};
    auto passes = [&](uint64_t row) {
      const TestEvent& event = events_[row];
      const double x = event.x, y = event.y, z = event.z;
      return rows.first <= row && row < rows.end && event.energy >= least &&
             (!by_place || (event.flags == 0 && x * x + y * y + z * z < 144e6));
    };

    std::vector<uint64_t> found, wanted;
    for (Scan scan(reader, Plan::kPromptRole, times, rows); !scan.done();) {
      const uint64_t least_row = scan.row();
      const Nanos least_time = scan.time();
      const Events chunk = scan.next(dice_.pick({1, 500, 1 << 18}));
      check_lists(chunk);
      for (const uint64_t row : std::span(chunk.rows(), chunk.size())) {
        EXPECT_TRUE(passes(row) && row >= least_row && events_[row].time >= least_time) << row;
        if (holds(times, events_[row].time)) found.push_back(row);
      }
    }
    for (uint64_t row = 0; row < events_.size(); ++row)
      if (passes(row) && holds(times, events_[row].time)) wanted.push_back(row);
    EXPECT_EQ(found, wanted) << cut;
    EXPECT_EQ(reader.held_events(), 0);
    return found.size();
  }

 private:
  // Their ends lie on events' times, or just beside.
  TimeSet drawn_windows() {
    TimeSet times;
    const uint64_t apart = dice_.pick({3, 100, 2000, 40'000}), length = dice_.pick({1, 5, 300, 30'000});
    auto time_at = [&](uint64_t row) {
      return events_[std::min(row, events_.size() - 1)].time + dice_.pick({0, 1});
    };
    for (uint64_t row = dice_.below(apart); row < events_.size(); row += dice_.below(apart)) {
      const Nanos start = time_at(row);
      if (const Nanos end = time_at(row += 1 + dice_.below(length)); start < end)
        times.push_back({start, end});
    }
    return united(std::move(times));
  }

  // Whichever list reads a column first, each has its own events' values.
  void check_lists(const Events& chunk) {
    std::vector lists{chunk};
    while (lists.size() < 4 && lists.back().size() > 0) {
      const size_t size = lists.back().size(), first = dice_.below(size);
      Indices indices(dice_.below(dice_.pick({size / 8 + 2, 2 * size})));
      for (uint32_t& index : indices) index = dice_.below(size);
      if (dice_.one_in(2)) std::ranges::sort(indices);
      lists.push_back(dice_.one_in(3) ? lists.back().part(first, dice_.below(size - first + 1))
                                      : lists.back().take(indices));
    }
    for (int turn = 0; turn < 4; ++turn) {
      const Events& list = lists[dice_.below(lists.size())];
      const auto* numbers = static_cast<const uint64_t*>(list.values(kEventColumn));
      for (size_t at = 0; at < list.size(); at += 1 + dice_.below(50))
        ASSERT_TRUE(numbers[at] == list.row(at) && list.times()[at] == events_[numbers[at]].time);
    }
  }

  Dice dice_;
  const std::vector<TestEvent> events_;  // Each one's number is its row.
  TestSnapshot snapshot_;
};

TEST(Scans, GiveEachEventInTheirWindowsOnceAndInOrder) {
  size_t found = 0;
  for (const uint64_t seed : seeds(6)) {
    SCOPED_TRACE(seed);
    ScanTrial trial(seed);
    for (int turn = 0; turn < 40 && !HasFailure(); ++turn) found += trial.check_one();
  }
  EXPECT_GT(found, 100'000);
}

// Each pair lies across the edge of a block, or of a segment, and all other events are far apart.
TEST(Scans, LeaveOutOnlyEventsWithoutAPartner) {
  std::vector<TestEvent> events(10 * kBlockRows);
  for (size_t row = 1; row < events.size(); ++row) {
    const bool is_delayed = row % kBlockRows == 0, is_prompt = (row + 1) % kBlockRows == 0;
    events[row] = {events[row - 1].time + (is_delayed ? 1000 : 1'000'000), 1, row,
                   is_prompt    ? 5.0F
                   : is_delayed ? 2.0F
                                : 3.0F};
  }
  TestSnapshot snapshot(runs_of(events), [] { return 5 * kBlockRows; });
  for (const auto& [prompt, delayed] :
       {std::pair("energy > 1", "energy > 1"), {"energy > 1", "energy < 2.5"}}) {
    const Json search = {{"prompt", prompt}, {"delayed", delayed}, {"window", {0, 1000}}};
    EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}, {"skims", false}}).report["count"],
              9);
  }
}

// An event lies a nanosecond beyond each end of each dead time.
TEST(Scans, PassOverDeadTimeToTheNanosecond) {
  constexpr size_t kEvents = 200'000, kMuonEvery = 5000;
  std::vector<TestEvent> events = random_events({kEvents, 1e6, 20000}, 1);
  for (size_t row = 0; row < kEvents; ++row) {
    events[row].run = 1, events[row].time = static_cast<Nanos>(row) * 1'000'000;
    if (row % kMuonEvery == 0) events[row].energy = 500;
  }
  TestSnapshot snapshot(runs_of(events), [] { return kEvents; });
  const Json search = {
      {"vetoes", {{{"events", "energy > 100"}, {"window", {"-4000999999 ns", "-10000001 ns"}}}}}};
  EXPECT_EQ(snapshot.search({{"search", search}, {"output", "count"}}).report["count"],
            kEvents / kMuonEvery * (kMuonEvery - 3990));
  EXPECT_LT(snapshot.counters["exact_rows_searched"], kEvents / 2);
}

}  // namespace
}  // namespace corrow
