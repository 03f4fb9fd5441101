#include "index/ticks.h"

#include <gtest/gtest.h>

#include <numeric>

#include "support/hostile_events.h"

namespace corrow {
namespace {

Ticks ticks_of(std::span<const Nanos> times) {
  Buffer stored(Ticks::stored_bytes(times.size()));
  Ticks::encode(times, stored.as<char>().data());
  return {std::move(stored), times.size()};
}

// Gaps of every length, with ties, from the first nanosecond to the last.
std::vector<Nanos> wild_times(Dice& dice) {
  std::vector<Nanos> times(1 + dice.below(400));
  const uint64_t widest = dice.below(64);
  auto time = static_cast<uint64_t>(dice.pick<Nanos>({kAllTime.start, -1000, 1 << 30}));
  for (Nanos& each : times) {
    time += dice.one_in(5) ? 0 : dice.bits() >> (63 - dice.below(dice.one_in(50) ? 64 : widest + 1));
    each = std::min(static_cast<Nanos>(time), kAllTime.end - 1);
  }
  std::ranges::sort(times);
  return times;
}

void expect_true_of(const Ticks& ticks, std::span<const Nanos> times, Dice& dice) {
  for (size_t entry = 0; entry < times.size(); ++entry) {
    ASSERT_LE(ticks[entry].low, times[entry]);
    ASSERT_GE(ticks[entry].high, times[entry]);
    ASSERT_LE(ticks.start_of(entry / kWordEntries), ticks[entry].low);
    ASSERT_TRUE(entry == 0 || ticks[entry - 1].low <= ticks[entry].low);
  }
  for (int turn = 0; turn < 100; ++turn) {
    const size_t entry = dice.below(times.size()), word = entry / kWordEntries;
    const Nanos time =
        shifted(dice.pick({times[entry], ticks[entry].low, ticks[entry].high}), dice.pick({-1, 0, 1}));
    const size_t first = ticks.first_from(time, dice.below(parts_for(times.size(), kWordEntries)));
    for (size_t before = 0; before < first; ++before) ASSERT_LT(times[before], time);
    ASSERT_EQ(entry % kWordEntries < ticks.count_before(word, time), ticks[entry].high < time);
    ASSERT_TRUE(entry % kWordEntries < ticks.count_up_to(word, time) || times[entry] > time);
  }
}

TEST(Ticks, AreTrueOfAnyTimesAndOfAnyChoiceAmongThem) {
  for (const uint64_t seed : seeds(300)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    std::vector times =
        seed % 2 ? wild_times(dice) : std::vector(std::from_range, HostileEvents(seed, 3000).times());
    Ticks ticks = ticks_of(times);
    for (int depth = 0; depth < 4; ++depth) {
      ASSERT_NO_FATAL_FAILURE(expect_true_of(ticks, times, dice));
      const uint64_t share = dice.pick({1, 3, 30});
      std::vector<uint32_t> chosen;
      for (uint32_t entry = 0; entry < times.size(); ++entry) {
        if (!dice.one_in(share) && !(chosen.empty() && entry + 1 == times.size())) continue;
        chosen.push_back(entry);
      }
      const Bytes wide = Ticks::encode_wide(times, chosen);
      Buffer stored(wide.size());
      wide.copy(stored.as<char>().data(), wide.size());
      ticks = Ticks(std::move(stored), chosen.size());
      for (size_t at = 0; at < chosen.size(); ++at) times[at] = times[chosen[at]];
      times.resize(chosen.size());
    }
  }
}

TEST(Ticks, AGapCoarsensOnlyTheWordThatSpansIt) {
  std::vector<Nanos> times(3 * kWordEntries);
  for (size_t entry = 0; entry < times.size(); ++entry)
    times[entry] = static_cast<Nanos>(1000 * entry) + (entry > 100 ? Nanos{1} << 50 : 0);
  const Ticks ticks = ticks_of(times);
  for (size_t entry = 0; entry < times.size(); ++entry)
    EXPECT_EQ(ticks[entry].low == ticks[entry].high, entry / kWordEntries != 1) << entry;
}

}  // namespace
}  // namespace corrow
