#include "index/sketch.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include "index/read_ahead.h"
#include "index/segment_rows.h"
#include "support/errors.h"
#include "support/hostile_events.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

struct Stored {
  Stored(uint64_t seed, size_t rows, size_t cache_bytes = 64 << 20)
      : events(seed, rows), info(store.add(events.all())), cache(store, cache_bytes, counters) {}

  Sketch sketch() { return {cache, cache.footer(info), nullptr}; }

  // Columns are numbered as in Footer::sketch.
  long double value(size_t column, size_t row) const {
    const std::vector<Column>& columns = events.all().columns;
    if (column < columns.size()) return events.value(columns[column].field.name, row);
    auto square = [&](const char* axis) { return std::pow(static_cast<double>(events.value(axis, row)), 2); };
    return std::sqrt(square("x") + square("y") + (column == columns.size() ? square("z") : 0));
  }

  HostileEvents events;
  MemorySegments store;
  SegmentInfo info;
  Counters counters;
  SegmentCache cache;
};

std::vector<size_t> coded_columns(const Footer& footer) {
  return {std::from_range, std::views::iota(size_t{0}, footer.rho_column() + 1) |
                               std::views::filter([&](size_t column) { return footer.has_codes(column); })};
}

// The three things that book.h lets readers rely on.
TEST(Sketch, EachBookIsTrueOfItsRows) {
  for (const uint64_t seed : seeds(60)) {
    Dice dice(seed);
    Stored stored(seed, dice.pick({2, 65, 700, 5000}));
    Sketch sketch = stored.sketch();
    const Schema& schema = sketch.footer().schema;
    ASSERT_EQ(coded_columns(sketch.footer()).size(), schema.size() - 2);
    for (const size_t column : coded_columns(sketch.footer())) {
      SCOPED_TRACE(std::format("seed {}, column {}", seed, column));
      const Book& book = sketch.book(column);
      const CodeColumn& codes = sketch.layer().codes(column);
      std::map<long double, uint8_t> code_of;
      std::vector<uint32_t> rows(book.size());
      for (size_t row = 0; row < stored.info.rows; ++row) {
        const long double value = stored.value(column, row);
        ++rows.at(codes[row]);
        ASSERT_EQ(codes[row] == 0, std::isnan(value));
        if (codes[row] > 0) {
          ASSERT_EQ(code_of.try_emplace(value, codes[row]).first->second, codes[row]);
        }
        for (size_t node = book.size() + codes[row]; node > 0; node /= 2) {
          const Book::Entry& entry = book.tree()[node];
          ASSERT_TRUE(std::isnan(value) ? entry.nans > 0 : entry.least <= value && value <= entry.greatest);
          if (column >= schema.size() || is_float(schema[column].type)) continue;
          const auto bits = static_cast<uint64_t>(static_cast<__int128>(value));
          ASSERT_TRUE((bits & ~entry.bits) == 0 && (~bits & entry.ones) == 0);
        }
        const size_t other = dice.below(stored.info.rows);
        if (const int apart = codes[row] - codes[other]; book.step() > 0 && apart >= 0 && codes[other] > 0) {
          ASSERT_TRUE(apart == 0 || value - stored.value(column, other) > (apart - 1 - 1e-9) * book.step());
          ASSERT_TRUE(codes[other] == 1 || codes[row] == book.last_code() ||
                      value - stored.value(column, other) < (apart + 1 + 1e-9) * book.step());
        }
      }
      for (size_t code = 0; code < book.size(); ++code) ASSERT_EQ(book[code].rows, rows[code]);
    }
  }
}

TEST(Sketch, ARareFlagIsSeldomInDoubtThoughCodesRunOut) {
  Table rows = HostileEvents(1, 200'000).all();
  Dice dice(1);
  const size_t column = rows.find("flags") - rows.columns.data();
  for (uint32_t& flags : rows.columns[column].values<uint32_t>()) {
    flags = 0;
    for (int bit = 0; bit < 30; ++bit) flags |= uint32_t{dice.one_in(bit < 28 ? 50 : 5000)} << bit;
  }
  MemorySegments store;
  const SegmentInfo info = store.add(rows);
  Counters counters;
  SegmentCache cache(store, 64 << 20, counters);
  Sketch sketch(cache, cache.footer(info), nullptr);
  const Book& book = sketch.book(column);
  ASSERT_EQ(book.size(), Book::kCodes);
  size_t in_doubt = 0;
  for (const Book::Entry& entry : book.tree().subspan(book.size()))
    in_doubt += (entry.bits & ~entry.ones & 1 << 29) != 0 ? entry.rows : 0;
  EXPECT_LT(in_doubt, 100);
}

TEST(Sketch, EveryInstructionSetWritesTheSameBytes) {
  for (const uint64_t seed : seeds(8)) {
    const HostileEvents events(seed, 5000);
    const Bytes best = encode_segment(events.all()).bytes;
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(encode_segment(events.all()).bytes == best) << hwy::TargetName(target);
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

TEST(Sketch, ItsLossLeavesEveryValue) {
  Stored stored(1, 5000);
  Sketch sketch = stored.sketch();
  stored.store.objects[0][sketch.footer().ticks.offset] ^= 1;
  EXPECT_THROW(sketch.layer().ticks(), SketchLost);
  EXPECT_EQ(read_ahead(stored.cache, stored.info, Depth::kSketch), 0);
  const Table rows = read_rows(stored.store, stored.info, 0, stored.info.rows);
  for (const auto& [got, want] : std::views::zip(rows.columns, stored.events.all().columns))
    EXPECT_TRUE(got.data == want.data) << want.field.name;
}

TEST(Sketch, ReadingAheadSparesTheReadsAndTellsItsBytes) {
  Stored roomy(1, 20'000);
  size_t bytes = 0;
  for (uint8_t depth = 0; Depth{depth} <= Depth::kSketch; ++depth)
    bytes += read_ahead(roomy.cache, roomy.info, Depth{depth});
  EXPECT_NEAR(bytes, roomy.counters["index_cache_bytes"], bytes / 3.0);
  int64_t read = roomy.counters["index_bytes_searched"];
  Sketch sketch = roomy.sketch();
  for (const Skim& skim : sketch.skims().all) sketch.layer(&skim).ticks();
  sketch.layer().ticks();
  EXPECT_EQ(roomy.counters["index_bytes_searched"], read);

  const SegmentInfo without_skims = roomy.store.add(roomy.events.all(), kLevel7 - 1);
  read_ahead(roomy.cache, without_skims, Depth::kBooks);
  read = roomy.counters["index_bytes_searched"];
  Sketch older(roomy.cache, roomy.cache.footer(without_skims), nullptr);
  older.layer().ticks();
  for (const char* name : {"energy", "x", "y", "z", "flags"})
    older.layer().codes(roomy.events.all().find(name) - roomy.events.all().columns.data());
  EXPECT_EQ(roomy.counters["index_bytes_searched"], read);
}

}  // namespace
}  // namespace corrow
