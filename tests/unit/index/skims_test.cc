// Each skim has the rows that its kind promises, worked out here the slow way.

#include <gtest/gtest.h>

#include <map>

#include "index/sketch.h"
#include "support/detector_events.h"
#include "support/hostile_events.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

class Segment {
 public:
  explicit Segment(Table rows)
      : rows_(std::move(rows)),
        times_(rows_.columns[0].values<Nanos>()),
        cache_(store_, 64 << 20, counters_),
        sketch(cache_, cache_.footer(store_.add(rows_)), nullptr),
        rarities_(rows_.rows) {
    for (const auto& [column, of_code] : sketch.skims().rarities)
      for (size_t row = 0; row < rows_.rows; ++row)
        rarities_[row] = std::max(rarities_[row], of_code[code(column, row)]);
  }

  void expect_true(const Skim& skim) {
    Layer& layer = sketch.layer(&skim);
    std::vector<bool> has(rows_.rows);
    for (uint32_t entry = 0; entry < layer.size(); ++entry) {
      const uint32_t row = layer.row(entry);
      has[row] = true;
      ASSERT_EQ(layer.entry_from(row), entry);
      ASSERT_TRUE(layer.ticks()[entry].low <= times_[row] && times_[row] <= layer.ticks()[entry].high);
      for (size_t column = 0; column <= sketch.footer().rho_column(); ++column) {
        ASSERT_TRUE(!sketch.footer().has_codes(column) ||
                    layer.plain_codes(column)[entry] == code(column, row));
      }
      std::optional<Buffer> exact = layer.exact_times({&entry, 1});
      ASSERT_TRUE(!exact || exact->as<Nanos>()[0] == times_[row]);
    }
    const std::vector<bool> due = due_in(skim);
    for (size_t row = 0; row < rows_.rows; ++row) ASSERT_TRUE(has[row] || !due[row]) << "row " << row;
  }

  size_t stored_bytes() const { return store_.objects[0].size(); }

 private:
  uint8_t code(size_t column, size_t row) { return sketch.layer().codes(column)[row]; }
  bool within(size_t earlier, size_t later, Nanos span) const {
    return time_between(times_[earlier], times_[later]) <= static_cast<uint64_t>(span);
  }

  bool is_in_reach(size_t prompt, size_t delayed, uint32_t reach) {
    if (reach == Skim::kAnyReach) return true;
    if (const uint32_t key = sketch.skims().key; key != Skims::kNoKey)
      return code(key, prompt) == code(key, delayed);
    uint32_t squares = 0;
    for (const size_t axis : position_columns(sketch.footer().schema).value()) {
      if (code(axis, prompt) == 0 || code(axis, delayed) == 0) return false;
      const int apart = std::max(std::abs(code(axis, prompt) - code(axis, delayed)) - 1, 0);
      squares += apart * apart;
    }
    return squares <= reach;
  }

  std::vector<bool> due_in(const Skim& skim) {
    const size_t size = rows_.rows;
    std::vector<bool> due(size), members(size);
    for (size_t row = 0; row < size; ++row) {
      const bool is_rare = rarities_[row] >= skim.least;
      if (skim.kind == Skim::kOfCodes) due[row] = code(skim.column, row) >= skim.least;
      if (skim.kind == Skim::kOfRarity) due[row] = is_rare;
      if (skim.kind == Skim::kOfFollowers) members[row] = is_rare || row == 0 || row + 1 == size;
      auto holds = [&](const Skims::Burst& burst) { return burst.first <= row && row < burst.end; };
      if (skim.kind != Skim::kOfPairs || !is_rare || std::ranges::any_of(sketch.skims().bursts, holds))
        continue;
      if (within(row, size - 1, skim.span)) members[row] = true;
      for (size_t other = row + 1; other < size && within(row, other, skim.span); ++other)
        if (rarities_[other] >= skim.least_delayed && is_in_reach(row, other, skim.reach))
          members[row] = members[other] = true;
    }
    for (size_t row = 0; row < size; ++row) {
      if (!members[row]) continue;
      for (size_t other = row; other < size && within(row, other, skim.span); ++other) due[other] = true;
      const Nanos before = skim.kind == Skim::kOfPairs ? skim.span : 0;
      for (size_t other = row; other > 0 && within(other - 1, row, before); --other) due[other - 1] = true;
    }
    for (size_t row = 0; skim.kind == Skim::kOfPairs && row < size; ++row)
      due[row] = due[row] && rarities_[row] >= skim.least_around();
    return due;
  }

  const Table rows_;
  const std::span<const Nanos> times_;
  MemorySegments store_;
  Counters counters_;
  SegmentCache cache_;

 public:
  Sketch sketch;

 private:
  std::vector<Rarity> rarities_;
};

TEST(Skims, EachHasTheRowsThatItsKindPromises) {
  std::map<Skim::Kind, int> kinds;
  size_t bursts = 0;
  for (const uint64_t seed : seeds(40)) {
    const size_t rows = seed % 8 < 2 ? 70'000 : 6000;
    Segment segment(seed % 2 == 0 ? DetectorEvents(seed, rows).table() : HostileEvents(seed, rows).all());
    bursts += segment.sketch.skims().bursts.size();
    for (const Skim& skim : segment.sketch.skims().all) {
      SCOPED_TRACE(std::format("seed {}, kind {}, {} rows", seed, int{skim.kind}, skim.rows));
      ++kinds[skim.kind];
      ASSERT_NO_FATAL_FAILURE(segment.expect_true(skim));
    }
  }
  EXPECT_GT(bursts, 3);
  for (const Skim::Kind kind : {Skim::kOfCodes, Skim::kOfRarity, Skim::kOfFollowers, Skim::kOfPairs})
    EXPECT_GT(kinds[kind], 10) << int{kind};
}

TEST(Skims, TakeAboutEightBytesForEachRowAtMost) {
  for (const uint64_t seed : seeds(6)) {
    const Table rows = DetectorEvents(seed, 200'000).table();
    const size_t added = Segment(rows).stored_bytes() - MemorySegments::encode(rows, kLevel6).bytes.size();
    EXPECT_GT(added, rows.rows);
    EXPECT_LT(added, 8.5 * rows.rows);
  }
}

}  // namespace
}  // namespace corrow
