#include "index/sketch.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include "index/segment_rows.h"
#include "support/errors.h"
#include "support/hostile_events.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

struct Stored {
  Stored(uint64_t seed, size_t rows, size_t cache_bytes = 64 << 20, uint32_t skim_after = 0)
      : events(seed, rows), info(store.add(events.all())), cache(store, cache_bytes, skim_after, counters) {}

  Sketch sketch(bool counts = true) { return {cache, cache.footer(info), nullptr, counts}; }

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
      const CodeColumn& codes = sketch.layer(sketch.whole()).codes(column);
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

// A skim is made from a wider one if that is in memory, so they are asked for in any order.
TEST(Sketch, ASkimHasExactlyTheRowsFromItsCodeOn) {
  size_t skims = 0, exact_times = 0;
  for (const uint64_t seed : seeds(12)) {
    Dice dice(seed);
    Stored stored(seed, seed % 6 == 0 ? 140'000 : 5000, dice.pick({100'000, 2 << 20, 64 << 20, 64 << 20}));
    for (int turn = 0; turn < 20; ++turn) {
      SCOPED_TRACE(std::format("seed {}, turn {}", seed, turn));
      Sketch sketch = stored.sketch();
      const std::vector<size_t> columns = coded_columns(sketch.footer());
      const size_t by = columns[dice.below(2) * 4], other = columns[dice.below(columns.size())];
      const size_t least = dice.below(sketch.book(by).size());
      const Skim skim = sketch.skim_from(by, least);
      ASSERT_LE(skim.least, least);
      skims += skim.least > 0;
      Layer &layer = sketch.layer(skim), &all = sketch.layer(sketch.whole());
      uint32_t entry = 0;
      for (uint32_t row = 0; row < all.size(); ++row) {
        if (row % 61 == 0) {
          ASSERT_EQ(layer.entry_from(row), entry);
        }
        if (all.codes(by)[row] < skim.least) continue;
        const Nanos time = stored.events.times()[row];
        ASSERT_EQ(layer.row(entry), row);
        ASSERT_EQ(layer.codes(other)[entry], all.plain_codes(other)[row]);
        ASSERT_TRUE(layer.ticks()[entry].low <= time && time <= layer.ticks()[entry].high);
        if (std::optional<Buffer> exact = layer.exact_times({&entry, 1})) {
          ASSERT_EQ(exact->as<Nanos>()[0], time);
          ++exact_times;
        }
        ++entry;
      }
      ASSERT_EQ(entry, layer.size());
    }
  }
  EXPECT_GT(skims, 50);
  EXPECT_GT(exact_times, 10'000);
}

TEST(Sketch, ASkimIsMadeOnlyOnceItIsOftenWantedAndHasRoom) {
  for (const size_t cache_bytes : {64 << 20, 30'000}) {
    Stored stored(3, 20'000, cache_bytes, 3);
    const uint32_t wait = 3 + stored.info.footer.checksum % 4;
    for (uint32_t page = 0; page < 16; ++page) {
      Sketch sketch = stored.sketch(page % 2 == 1);
      const Skim skim =
          sketch.skim_from(kFirstSelectionColumn, sketch.book(kFirstSelectionColumn).last_code());
      EXPECT_EQ(skim.least > 0, page / 2 >= wait && cache_bytes > 30'000) << page;
      sketch.layer(skim).ticks();
    }
  }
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
  EXPECT_THROW(sketch.layer(sketch.whole()).ticks(), SketchLost);
  EXPECT_TRUE(stored.cache.preload(stored.info));
  const Table rows = read_rows(stored.store, stored.info, 0, stored.info.rows);
  for (const auto& [got, want] : std::views::zip(rows.columns, stored.events.all().columns))
    EXPECT_TRUE(got.data == want.data) << want.field.name;
}

TEST(Sketch, PreloadingUsesOnlyFreeRoomAndSparesTheReads) {
  Stored roomy(1, 20'000), tight(1, 20'000, 150'000);
  EXPECT_FALSE(tight.cache.preload(tight.info));
  EXPECT_TRUE(roomy.cache.preload(roomy.info));
  const int64_t read = roomy.counters["index_bytes_searched"];
  Sketch sketch = roomy.sketch();
  Layer& all = sketch.layer(sketch.whole());
  all.ticks();
  for (const char* name : {"energy", "x", "y", "z", "flags"})
    all.codes(roomy.events.all().find(name) - roomy.events.all().columns.data());
  EXPECT_EQ(roomy.counters["index_bytes_searched"], read);
}

TEST(Units, AnyRowsComeBackAndAFewCostOnlyTheirUnits) {
  for (const uint64_t seed : seeds(10)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Stored stored(seed, 2 * kBlockRows + dice.pick({0, 1, 63, 64, 65, 4000}));
    const auto footer = stored.cache.footer(stored.info);
    const PieceReader read = [&](const PiecePlace& piece) {
      return std::make_shared<const Buffer>(stored.cache.read(*footer, piece));
    };
    const auto source = row_source(*footer, read, read);
    for (const uint64_t share : {3000, 500, 100, 1}) {
      std::vector<uint32_t> rows;
      for (uint32_t row = 0; row < stored.info.rows; ++row)
        if (dice.one_in(share) || row + 1 == stored.info.rows) rows.push_back(row);
      for (const auto& [number, column] : std::views::enumerate(stored.events.all().columns)) {
        const size_t size = width(column.field.type);
        Bytes got(rows.size() * size, 0), want;
        source->gather(rows, {{{static_cast<size_t>(number), got.data()}}});
        for (const uint32_t row : rows) want += column.data.substr(row * size, size);
        ASSERT_TRUE(got == want) << column.field.name;
      }
      if (share == 3000) {
        EXPECT_LT(stored.counters["index_bytes_searched"], stored.store.objects[0].size() / 10);
      }
    }
  }
}

TEST(Units, DamageToOneIsRefusedAndSparesTheOthers) {
  Stored stored(1, 5000);
  const auto footer = stored.cache.footer(stored.info);
  stored.store.objects[0][footer->block_places[0].offset + 20] ^= 1;
  const PieceReader read = [&](const PiecePlace& piece) { return stored.cache.piece(*footer, piece); };
  const auto source = row_source(*footer, read, read);
  EXPECT_EQ(fault_of([&] { time_of_row(*source, kUnitRows - 1); }), Fault::kRetry);
  EXPECT_EQ(time_of_row(*source, kUnitRows), stored.events.times()[kUnitRows]);
}

}  // namespace
}  // namespace corrow
