#include "index/cached_rows.h"

#include <gtest/gtest.h>

#include <thread>

#include "index/segment_rows.h"
#include "support/errors.h"
#include "support/hostile_events.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

using Rows = std::vector<uint32_t>;

// Its records follow each other, with one length in the first half and any in the second.
Table with_addresses(Table table, uint64_t seed) {
  Dice dice(seed);
  Column& column =
      table.columns.emplace_back(Field{"record", Type::kAddress}, Bytes(table.rows * sizeof(Address), 0));
  for (uint32_t row = 0, end = 0; Address& address : column.values<Address>()) {
    const uint32_t length = ++row < table.rows / 2 ? 100 : dice.pick({0, 1, 70'000});
    address = {seed << 40, row / 1000, row % 3, std::exchange(end, end + length), length, row * 2654435761U};
  }
  return table;
}

struct Stored {
  Stored(uint64_t seed, size_t rows, size_t cache_bytes = 64 << 20)
      : table(with_addresses(HostileEvents(seed, rows).all(), seed)),
        cache(store, cache_bytes, counters),
        footer(cache.footer(store.add(table, kLevel6))),
        all_columns(std::from_range, std::views::iota(size_t{0}, table.columns.size())) {}

  std::unique_ptr<RowSource> source(bool is_local = true) {
    return cached_rows(cache, *footer, is_local, [] { return nullptr; });
  }

  Rows one_in(uint64_t share, Dice& dice) const {
    Rows rows;
    for (uint32_t row = 0; row < table.rows; ++row)
      if (dice.one_in(share) || row + 1 == table.rows) rows.push_back(row);
    return rows;
  }

  // Returns the bytes that it took.
  int64_t expect_true_values(RowSource& from, const Rows& rows, const std::vector<size_t>& columns) {
    const int64_t before = counters["index_bytes_searched"];
    const Table truth = table.take(rows);
    Table got = Table::zeros(table.schema(), rows.size());
    std::vector<WantedColumn> wanted;
    for (const size_t column : columns) wanted.push_back({column, got.columns[column].data.data()});
    from.gather(rows, wanted);
    for (const size_t column : columns)
      EXPECT_TRUE(got.columns[column].data == truth.columns[column].data) << got.columns[column].field.name;
    return counters["index_bytes_searched"] - before;
  }
  int64_t cost_of(const Rows& rows, const std::vector<size_t>& columns) {
    return expect_true_values(*source(), rows, columns);
  }

  // Most are for some of the same rows, as searches are.
  void ask_at_random(uint64_t seed) {
    Dice dice(seed), same(0);
    const Rows favourites = one_in(200, same);
    const auto from = source(!dice.one_in(4));
    for (int turn = 0; turn < 20; ++turn) {
      Rows rows = dice.one_in(3) ? one_in(dice.pick({3000, 500, 30, 6, 2, 1}), dice) : favourites;
      std::erase_if(rows, [&](uint32_t) { return dice.one_in(3); });
      std::vector<size_t> columns = all_columns;
      std::erase_if(columns, [&, share = dice.pick({1, 2, 8})](size_t) { return !dice.one_in(share); });
      expect_true_values(*from, rows, columns);
    }
  }

  const Table table;
  MemorySegments store;
  Counters counters;
  SegmentCache cache;
  const std::shared_ptr<const Footer> footer;
  const std::vector<size_t> all_columns;
};

TEST(CachedRows, AnyColumnsOfAnyRowsComeBackWhateverIsKept) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE(seed);
    const size_t cache_bytes = std::array{0, 60'000, 200'000, 64 << 20}[seed % 4];
    Stored stored(seed, 9 * kBlockRows + Dice(seed).pick({0, 1, 63, 64, 65, 4000}), cache_bytes);
    std::vector<std::jthread> threads;
    for (const uint64_t own : {0, 1, 2})
      threads.emplace_back([&, own] { stored.ask_at_random(3 * seed + own); });
    threads.clear();
    EXPECT_LE(stored.counters["index_cache_bytes"], cache_bytes);
  }
}

TEST(CachedRows, EachColumnComesBackAloneAndAFewRowsOfAllCostLittle) {
  for (const uint64_t seed : seeds(10)) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Stored stored(seed, 2 * kBlockRows + dice.pick({0, 1, 63, 64, 65, 4000}));
    EXPECT_LT(stored.cost_of(stored.one_in(3000, dice), stored.all_columns),
              stored.store.objects[0].size() / 10);
    for (const uint64_t share : {3000, 500, 100, 1}) {
      const Rows rows = stored.one_in(share, dice);
      for (const size_t column : stored.all_columns)
        stored.expect_true_values(*stored.source(), rows, {column});
    }
  }
}

TEST(CachedRows, AFewCostOnlyTheirUnitsAndThenNothing) {
  Dice dice(1);
  Stored stored(1, 9 * kBlockRows);
  const Rows rows = stored.one_in(3000, dice), others = stored.one_in(3000, dice);
  EXPECT_LT(stored.cost_of(rows, {kEventColumn}), stored.store.objects[0].size() / 10);
  EXPECT_GT(stored.cost_of(others, stored.all_columns), 0);
  EXPECT_EQ(stored.cost_of(rows, {kEventColumn}), 0);
  EXPECT_EQ(stored.cost_of(others, {kTimeColumn}), 0);
  EXPECT_GT(stored.cost_of(rows, stored.all_columns), 0);
  EXPECT_EQ(stored.cost_of(rows, stored.all_columns), 0);
}

TEST(CachedRows, TakeLittleOfTheCacheAndMakeWayForThoseNowWanted) {
  Dice dice(1);
  Stored stored(1, 8 * kBlockRows);
  for (int turn = 0; turn < 40; ++turn) stored.cost_of(stored.one_in(200, dice), stored.all_columns);
  EXPECT_GT(stored.counters["index_cache_bytes"], stored.table.rows);
  EXPECT_LT(stored.counters["index_cache_bytes"], 6 * stored.table.rows);
  const Rows wanted = stored.one_in(150, dice);
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0, 100),
                                  [&](int) { return stored.cost_of(wanted, stored.all_columns) == 0; }));
}

TEST(CachedRows, DamageToAUnitIsRefusedEachTimeAndSparesTheOthers) {
  Stored stored(1, 5000);
  stored.store.objects[0][stored.footer->block_places[0].offset + 20] ^= 1;
  const auto source = stored.source();
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_EQ(fault_of([&] { time_of_row(*source, kUnitRows - 1); }), Fault::kRetry);
  stored.expect_true_values(*source, {kUnitRows}, stored.all_columns);
}

}  // namespace
}  // namespace corrow
