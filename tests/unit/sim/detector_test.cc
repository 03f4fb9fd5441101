#include "sim/detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "sim/draw.h"
#include "sim/physics.h"
#include "sim/raw.h"
#include "sim/truth.h"

namespace corrow::sim {
namespace {

template <class T>
std::span<const T> values(const Table& table, std::string_view name) {
  return table.find(name)->values<T>();
}

bool same(const Table& a, const Table& b) {
  return std::ranges::equal(a.columns, b.columns, {}, &Column::data, &Column::data);
}

TEST(Detector, RatesAreThoseOfTheModel) {
  const Detector detector{.run_seconds = 1000};
  const Table table = generate_run(detector, 3);
  const auto energy = values<float>(table, "energy");
  const auto x = values<float>(table, "x");
  const auto y = values<float>(table, "y");
  const auto z = values<float>(table, "z");
  const auto flags = values<uint32_t>(table, "flags");
  const auto hz = [&](auto passes) {
    double count = 0;
    for (size_t row = 0; row < table.rows; ++row) count += passes(row);
    return count / 1000;
  };
  const auto inside = [&](size_t i) { return std::hypot(x[i], y[i], z[i]) < 17'200; };
  constexpr double kNeutronsHz = 1.8;
  EXPECT_NEAR(hz([](size_t) { return true; }), 1000, 5);
  EXPECT_NEAR(hz([&](size_t i) { return (flags[i] & kMuon) != 0; }), 3.9, 0.3);
  EXPECT_NEAR(hz([&](size_t i) { return flags[i] == 0 && energy[i] >= 0.7; }), 59 + kNeutronsHz, 1);
  EXPECT_NEAR(hz([&](size_t i) { return flags[i] == 0 && energy[i] >= 0.7 && inside(i); }), 7.2 + kNeutronsHz,
              0.6);
  EXPECT_NEAR(hz([&](size_t i) { return flags[i] == 0 && std::isnan(x[i]); }), 1, 0.2);
}

TEST(Detector, HowTimeIsCutIntoRunsAndPiecesChangesNoEvent) {
  const Detector whole{
      .run_seconds = 40, .reactor_per_day = 1e7, .showers = {19}, .burst_seconds = 2, .burst_hz = 5000};
  Detector halves = whole;
  halves.run_seconds = 20;
  Table pieces = generate_run(halves, 1);
  for (RunGenerator run(halves, 2); !run.done();) pieces.append(run.next(7));
  const Table expected = generate_run(whole, 1);
  EXPECT_TRUE(std::ranges::is_sorted(values<Nanos>(expected, "time")));
  for (const char* name : {"time", "energy", "x", "flags", "uz"})
    EXPECT_TRUE(pieces.find(name)->data == expected.find(name)->data) << name;
}

TEST(Detector, TheSeedDecidesTheData) {
  const auto run = [](uint64_t seed) { return generate_run({.seed = seed, .run_seconds = 2}, 1); };
  EXPECT_TRUE(same(run(5), run(5)));
  EXPECT_FALSE(same(run(5), run(6)));
}

TEST(Detector, ALaterCalibrationMovesTheSameEvents) {
  const Table first = generate_run({.run_seconds = 2}, 1);
  const Table second = generate_run({.run_seconds = 2, .calibration = 2}, 1);
  EXPECT_TRUE(first.find("time")->data == second.find("time")->data);
  EXPECT_NEAR(values<float>(second, "energy")[0] / values<float>(first, "energy")[0], 1.01, 0.0051);
}

TEST(Detector, ABurstIsAHundredTimesTheRate) {
  const Detector detector{.run_seconds = 1, .source_bursts = {1}, .showers = {2}, .burst_seconds = 1};
  EXPECT_NEAR(generate_run(detector, 1).rows, 1000, 150);
  EXPECT_NEAR(generate_run(detector, 2).rows, 101'000, 1500);
  EXPECT_NEAR(generate_run(detector, 3).rows, 101'000, 1500);
  EXPECT_NEAR(generate_run(detector, 4).rows, 1000, 150);
}

TEST(Drawn, AnyRunOfAnyDetectorCanBeMadeAlone) {
  for (int number = 0; number < 40; ++number) {
    Detector whole = detector_named(std::to_string(number));
    whole.run_seconds = 20;
    Detector halves = whole;
    halves.run_seconds = 10;
    const Table both = generate_run(whole, 1);
    const Table second = generate_run(halves, 2);
    EXPECT_NEAR(both.rows / 20.0, steady_hz(whole), 60) << number;
    EXPECT_TRUE(std::ranges::is_sorted(values<Nanos>(both, "time")));
    for (const Column& column : second.columns) {
      const std::string& name = column.field.name;
      EXPECT_TRUE(name == "run" || name == "event" || both.find(name)->data.ends_with(column.data)) << name;
    }
  }
}

TEST(Drawn, TheHarshDetectorHasADozenFlagsOnATenthOfItsEvents) {
  Detector detector = detector_named("harsh");
  detector.run_seconds = 1000;
  const Table table = generate_run(detector, 1);
  const auto flags = values<uint32_t>(table, "flags");
  const auto checks = values<uint64_t>(table, "checks");
  double flagged = 0;
  uint32_t seen_flags = 0;
  uint64_t seen_checks = 0;
  for (size_t row = 0; row < table.rows; ++row) {
    flagged += flags[row] >= 32 || checks[row] != 0;
    seen_flags |= flags[row];
    seen_checks |= checks[row];
  }
  EXPECT_NEAR(flagged / table.rows, 0.1, 0.005);
  EXPECT_EQ(std::popcount(seen_flags >> 5) + std::popcount(seen_checks), 12);
}

TEST(Drawn, TheHarshDetectorHasAShowerADay) {
  const Detector detector = detector_named("harsh");
  std::vector<int64_t> seconds;
  for (int64_t second = 0; second < 3 * 86'400; ++second)
    if (!bursts_in(detector, second).empty()) seconds.push_back(second);
  ASSERT_EQ(seconds.size(), 30U);
  EXPECT_NEAR(events_in(detector, seconds.back()).size(), 101'000, 1500);
  EXPECT_TRUE(std::ranges::any_of(muons_in(detector, seconds.front()),
                                  [](const Event& muon) { return (muon.flags & kShower) != 0; }));
}

TEST(Drawn, NeutronsComeInClusters) {
  const Detector detector = detector_named("harsh");
  ptrdiff_t most = 0;
  for (int64_t second = 0; second < 2000; ++second)
    most = std::max(most, std::ranges::count_if(events_in(detector, second), &Event::heavy));
  EXPECT_GT(most, 80);
}

TEST(Drawn, AnUnknownNameIsRefused) {
  for (const char* name : {"", "kind", "12x", "-1"}) EXPECT_THROW(detector_named(name), Error) << name;
}

TEST(Truth, ListsPairsThatAreInTheData) {
  const Detector detector{
      .run_seconds = 60, .gap_seconds = 10, .low_energy_hz = 0, .reactor_per_day = 864'000};
  const Table events = generate_run(detector, 2);
  const Table truth = planted_pairs(detector, 2);
  EXPECT_NEAR(truth.rows, 500, 80);
  const auto times = values<Nanos>(events, "time");
  const auto flags = values<uint32_t>(events, "flags");
  for (size_t pair = 0; pair < truth.rows; ++pair) {
    EXPECT_TRUE(std::ranges::binary_search(times, values<Nanos>(truth, "prompt_time")[pair]));
    const Nanos delayed = values<Nanos>(truth, "delayed_time")[pair];
    ASSERT_TRUE(std::ranges::binary_search(times, delayed));
    Nanos since = std::numeric_limits<Nanos>::max();
    for (size_t row = 0; row < events.rows && times[row] <= delayed; ++row)
      if ((flags[row] & kMuon) != 0 && delayed - times[row] <= 2 * kSecond) since = delayed - times[row];
    EXPECT_EQ(values<Nanos>(truth, "since_muon")[pair], since);
  }
}

TEST(Raw, RecordsDifferAndAverageTheSizeAsked) {
  Bytes all;
  for (uint64_t event = 0; event < 1000; ++event) append_raw_record(7, event, 100, all);
  EXPECT_NEAR(all.size(), 100'000, 3000);
  Bytes other_run;
  append_raw_record(8, 0, 100, other_run);
  EXPECT_FALSE(all.starts_with(other_run.substr(0, 8)));
}

}  // namespace
}  // namespace corrow::sim
