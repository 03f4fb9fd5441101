// Every output of a drawn search on hostile events is the same on skims as on all rows of other segments, in
// an older format.

#include <gmock/gmock.h>
#include <hwy/highway.h>

#include <thread>

#include "drawn_search.h"
#include "snapshot.h"
#include "support/errors.h"

namespace corrow {
namespace {

struct Conditions {
  size_t rows = 3000;
  size_t largest_segment = rows;
  bool has_old_segments = false;
  size_t cache_bytes = 256 << 20;
};

// One seed's events, stored twice.
class Trial {
 public:
  Trial(uint64_t seed, const Conditions& conditions)
      : seed_(seed),
        dice_(~seed),
        events_(seed, conditions.rows),
        runs_(events_.runs()),
        watermark_(dice_.one_in(3) ? events_.times()[conditions.rows * 3 / 4] + 1 : kAllTime.end),
        exact_(
            runs_, [&] { return conditions.rows; }, watermark_, 256 << 20, [] { return kLevel7; }),
        skimmed(
            runs_,
            [&] {
              return dice_.one_in(2) ? conditions.largest_segment
                                     : 1 + dice_.below(conditions.largest_segment);
            },
            watermark_, conditions.cache_bytes,
            [&] { return conditions.has_old_segments ? dice_.pick<Level>({kLevel7, kLevel8}) : kLevel8; }) {}

  // Returns its number of pairs, or nullopt if it is refused. Safe to call from many threads.
  std::optional<int64_t> check(uint64_t number, const std::function<void()>& give_way = {}) {
    const uint64_t form = seed_ << 16 | number;
    Dice dice(form + 1);
    Driving driving{.give_way = give_way};
    if (dice.one_in(3)) driving.page_bytes = dice.pick({3000, 50'000});
    if (dice.one_in(4)) driving.hurried = true;
    if (dice.one_in(4)) driving.slice_rows = events_.all().rows / 20 + dice.below(events_.all().rows / 2);
    DrawnSearch drawn(events_, form, ~form);
    const Json search = drawn.search();
    const Json counted = compare({{"search", search}, {"output", "count"}}, driving);
    if (counted.is_null()) return std::nullopt;
    if (counted["count"] < 20'000) compare({{"search", search}}, driving);
    compare({{"search", search}, {"output", "cut_flow"}}, driving);
    if (dice.one_in(3))
      compare({{"search", search}, {"output", "histogram"}, {"options", drawn.histogram()}}, driving);
    if (dice.one_in(3)) compare(sweep_of(search, form, dice.pick({"count", "cut_flow"})), driving);
    if (dice.one_in(3)) {
      const Json request = {{"search", DrawnSearch(events_, form, ~form).live_time_search()},
                            {"output", "live_time"},
                            {"options", {{"probes", 300}, {"volume", "r < 20 m"}, {"dt", 0}}}};
      live_times += !compare(request, driving).is_null();
    }
    return counted["count"];
  }

  std::atomic<int> live_times = 0;

 private:
  Json sweep_of(const Json& search, uint64_t form, const char* output) const {
    Json request = {{"search", search}, {"output", output}};
    for (uint64_t numbers = 0; numbers < 3; ++numbers) {
      Json changes = DrawnSearch(events_, form, form + numbers).search();
      for (const char* key : {"classes", "near", "shifts"}) changes.erase(key);
      request["sweep"].push_back(changes);
    }
    return request;
  }

  // Returns the report, or null if both refuse.
  Json compare(const Json& request, const Driving& driving) {
    SCOPED_TRACE(std::format("seed {}: {}", seed_, request.dump()));
    Json without = request;
    without["skims"] = false;
    Answer want, got;
    const std::string refused = refusal([&] { want = exact_.search(without); });
    const std::optional<Error> error = error_of([&] { got = skimmed.search(request, driving); });
    EXPECT_EQ(error ? error->what() : "(accepted)", refused);
    EXPECT_EQ(got.report, want.report);
    expect_same_rows(got.rows, want.rows);
    return want.report;
  }

  const uint64_t seed_;
  Dice dice_;
  HostileEvents events_;
  const std::vector<Table> runs_;
  const Nanos watermark_;
  TestSnapshot exact_;

 public:
  TestSnapshot skimmed;
};

// Keeps count of what the trials reached, so that no test passes by finding nothing.
class Layers : public testing::Test {
 protected:
  static constexpr uint64_t kSearches = 9;

  void run(Trial& trial, const std::function<void()>& give_way = {}) {
    for (uint64_t number = 0; number < kSearches && !HasFailure(); ++number) {
      const std::optional<int64_t> pairs = trial.check(number, give_way);
      ++searches_;
      with_pairs_ += pairs > 0;
    }
    for (const auto& [name, value] : trial.skimmed.counters.read()) totals[name] += value;
    totals["live_times"] += trial.live_times;
  }

  void TearDown() override { EXPECT_GE(with_pairs_, searches_ / 6); }

  void expect_every_path_taken() {
    for (const char* name : {"exact_rows_searched", "live_times"}) EXPECT_GT(totals[name], 0) << name;
  }

  std::map<std::string, int64_t> totals;

 private:
  int searches_ = 0;
  int with_pairs_ = 0;
};

TEST_F(Layers, AgreesInTinySegments) {
  for (const uint64_t seed : seeds(10)) {
    Trial trial(seed, {.rows = 300, .largest_segment = 1 + seed * 11 % 140});
    run(trial);
  }
}

TEST_F(Layers, AgreesInSegmentsWithSkims) {
  for (const uint64_t seed : seeds(16)) {
    Trial trial(1'000'000 + seed, {.rows = 6000});
    run(trial);
  }
  expect_every_path_taken();
}

TEST_F(Layers, AgreesInLargeSegments) {
  for (const uint64_t seed : seeds(2)) {
    Trial trial(2'000'000 + seed, {.rows = 140'000});
    run(trial);
  }
}

TEST_F(Layers, AgreesInOldSegmentsBesideNewOnes) {
  for (const uint64_t seed : seeds(6)) {
    Trial trial(3'000'000 + seed,
                {.rows = 6000, .largest_segment = seed % 2 == 0 ? 700U : 2500U, .has_old_segments = true});
    run(trial);
  }
  expect_every_path_taken();
}

TEST_F(Layers, AgreesOnEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const uint64_t seed : seeds(4)) {
      Trial trial(4'000'000 + seed, {});
      run(trial);
    }
    expect_every_path_taken();
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_F(Layers, AgreesWithLittleOrNoCache) {
  for (const uint64_t seed : seeds(9)) {
    const size_t cache_bytes = seed % 3 * 40'000 + seed % 9 / 6 * 300'000;
    Trial trial(5'000'000 + seed, {.cache_bytes = cache_bytes});
    run(trial);
    EXPECT_LE(trial.skimmed.counters["index_cache_bytes"], cache_bytes);
  }
  expect_every_path_taken();
}

TEST_F(Layers, AgreesWhenAllIsEvictedInMidSearch) {
  constexpr size_t kCapacity = 4 << 20;
  struct Flood {
    size_t bytes() const { return kCapacity - 1000; }
  };
  uint64_t pauses = 0;
  for (const uint64_t seed : seeds(8)) {
    Trial trial(6'000'000 + seed, {.cache_bytes = kCapacity});
    run(trial, [&] {
      if (++pauses % 3 == 0) trial.skimmed.cache().memory().get({.detail = pauses}, [] { return Flood(); });
    });
    Trial calm(6'000'000 + seed, {.cache_bytes = kCapacity});
    run(calm);
    EXPECT_GT(trial.skimmed.counters["index_bytes_searched"],
              2 * calm.skimmed.counters["index_bytes_searched"]);
  }
}

TEST_F(Layers, AgreesWhileThreadsEvictEachOther) {
  for (const uint64_t seed : seeds(2)) {
    Trial trial(7'000'000 + seed, {.largest_segment = 1500, .cache_bytes = 200'000});
    std::vector<std::jthread> threads;
    for (uint64_t thread = 0; thread < 3; ++thread)
      threads.emplace_back([&, thread] {
        for (uint64_t turn = 0; turn < 4; ++turn) trial.check(thread + turn);
      });
    run(trial);
  }
}

}  // namespace
}  // namespace corrow
