#include <gtest/gtest.h>

#include "index/choose_skims.h"
#include "index/directory.h"
#include "index/segment_cache.h"
#include "rows.h"
#include "support/detector_events.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

struct Stored {
  Stored(Table table, size_t cache_bytes, bool is_here = true, Level level = kLevel8)
      : rows(std::move(table)),
        info(store.add(rows, level)),
        cache(store, cache_bytes, counters, [is_here](const SegmentInfo&) { return is_here; }) {}

  LayerReader reader(size_t layer = 0) { return {cache, cache.index(info), layer}; }
  // The bytes that reading all of a column takes from the store.
  int64_t cost_of_scan(size_t column, size_t layer = 0) {
    LayerReader own = reader(layer);
    const int64_t before = counters["index_bytes_searched"];
    for (size_t block = 0; block < own.layer().blocks.size(); ++block) own.block(column, block);
    return counters["index_bytes_searched"] - before;
  }

  Table rows;
  MemorySegments store;
  SegmentInfo info;
  Counters counters;
  SegmentCache cache;
};

std::vector<uint32_t> some_entries(uint32_t entries, std::mt19937_64& random) {
  const uint32_t first = random() % entries, reach = 1 + random() % (entries - first);
  std::vector<uint32_t> some(random() % (1 << random() % 12));
  for (uint32_t& entry : some) entry = first + random() % reach;
  std::ranges::sort(some);
  return some;
}

// The times lie on those of entries, or just beside, in one block and beyond it.
void expect_located(LayerReader& reader, std::span<const Nanos> times, std::mt19937_64& random) {
  const size_t block = random() % reader.layer().blocks.size(), first = block * kBlockRows;
  const std::span own = times.subspan(first, reader.layer().entries_in(block));
  std::vector<Nanos> keys(random() % (1 << random() % 8));
  for (Nanos& key : keys) {
    const size_t entry = random() % 2 ? random() % own.size() : random() % 10 * kTileRows - random() % 2;
    key = shifted(times[std::min(first + entry, times.size() - 1)], static_cast<Nanos>(random() % 3) - 1);
  }
  std::ranges::sort(keys);
  std::vector<uint32_t> got(keys.size());
  reader.locate(block, keys, got.data());
  for (const auto [key, entry] : std::views::zip(keys, got))
    ASSERT_EQ(entry, first + (std::ranges::lower_bound(own, key) - own.begin()));
}

// Asks for drawn things in a drawn order, and holds on to what was lent.
void expect_layer(LayerReader reader, const Table& want, std::mt19937_64& random) {
  ASSERT_EQ(reader.layer().entries, want.rows);
  const std::span times = want.columns[kTimeColumn].values<Nanos>();
  std::vector<std::pair<Lent, std::string_view>> lent;
  for (int turn = 0; turn < 60 && want.rows > 0; ++turn) {
    const size_t number = random() % want.columns.size();
    const size_t column = number == reader.index().schema.size() ? kRowColumn : number;
    const size_t bytes = width(want.columns[number].field.type);
    const std::string_view all = want.columns[number].data;
    for (uint32_t first = random() % want.rows, count = 0; first < want.rows && random() % 8;
         first += count) {
      count = std::min<size_t>(kBlockRows - first % kBlockRows, want.rows - first);
      if (random() % 3 == 0) count = random() % count;
      lent.emplace_back(reader.values(column, first, count), all.substr(first * bytes, count * bytes));
    }
    const std::vector<uint32_t> entries = some_entries(want.rows, random);
    Bytes got(entries.size() * bytes, 0), expected;
    for (const uint32_t entry : entries) expected += all.substr(entry * bytes, bytes);
    reader.gather(column, entries, got.data());
    ASSERT_TRUE(got == expected) << "column " << number;
    const Nanos time = shifted(times[random() % want.rows], static_cast<Nanos>(random() % 3) - 1);
    ASSERT_EQ(reader.entries_before(time), std::ranges::lower_bound(times, time) - times.begin());
    if (reader.is_packed(0)) expect_located(reader, times, random);
    if (random() % 4 == 0) reader.forget_before(random() % (want.rows + 1));
  }
  for (const auto& [values, expected] : lent)
    ASSERT_TRUE(std::string_view(static_cast<const char*>(values.get()), expected.size()) == expected);
}

Table with_row_numbers(const Table& table, std::span<const uint32_t> rows) {
  Table layer = table.take(rows);
  layer.columns.push_back({{"row", Type::kUInt32}, Bytes(bytes_of(rows))});
  return layer;
}

TEST(Layer, GivesTheValuesThatWereStored) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const size_t count =
        seed % 2 ? kChunkRows - 1 + random() % (seed % 4 == 1 ? 3 : 150'000) : 1 + random() % 9000;
    const bool is_old = seed % 5 == 0;
    Stored stored(seed % 3 ? hostile_rows(count, seed) : detector_rows(count, seed), random() % 3 << 20,
                  random() % 4 > 0, is_old ? kLevel7 : kLevel8);
    std::vector<std::vector<uint32_t>> layers{{std::from_range, std::views::iota(0U, stored.info.rows)}};
    if (!is_old) layers.append_range(choose_skims(stored.rows).rows);
    ASSERT_EQ(stored.reader().index().layers.size(), layers.size());
    for (size_t layer = 0; layer < layers.size(); ++layer)
      expect_layer(stored.reader(layer), with_row_numbers(stored.rows, layers[layer]), random);
  }
}

// A tile's times are stored as offsets of 32 bits, which the next tile's lie beyond.
TEST(Layer, LocatesATimeInALongGapAfterATile) {
  constexpr Nanos kWrap = Nanos{1} << 32;
  Table rows = detector_rows(2 * kChunkRows, 1);
  const std::span times = rows.columns[kTimeColumn].values<Nanos>();
  for (Nanos& time : times.subspan(kTileRows)) time += 2 * kWrap;
  const Nanos key = times[5] + kWrap;
  Stored stored(std::move(rows), 64 << 20);
  LayerReader reader = stored.reader();
  ASSERT_TRUE(reader.is_packed(0));
  uint32_t entry = 0;
  reader.locate(0, {&key, 1}, &entry);
  EXPECT_EQ(entry, kTileRows);
}

TEST(Layer, AScanOfAllRowsReadsOnlyItsColumnInLargePiecesAndKeepsNone) {
  constexpr int64_t kRows = 500'000;
  Stored stored(detector_rows(kRows, 1), 64 << 20);
  EXPECT_LT(stored.cost_of_scan(kFirstSelectionColumn), kRows * 4 * 101 / 100);
  EXPECT_EQ(stored.cost_of_scan(kFirstSelectionColumn), kRows * 4);
  EXPECT_LT(stored.counters["index_cache_bytes"], kRows / 4);
  for (const size_t column : {kRunColumn, kEventColumn}) EXPECT_LT(stored.cost_of_scan(column), kRows / 100);
}

TEST(Layer, AScatteredValueCostsOneTile) {
  Stored stored(detector_rows(200'000, 1), 64 << 20);
  float value = 0;
  stored.reader().gather(kFirstSelectionColumn, {{5U}}, &value);
  const int64_t before = stored.counters["index_bytes_searched"];
  stored.reader().gather(kFirstSelectionColumn, {{150'000U}}, &value);
  EXPECT_EQ(stored.counters["index_bytes_searched"] - before, kTileRows * sizeof value);
}

TEST(Layer, ALongSkimOrABurstIsKeptOnceItIsReadMuch) {
  DetectorEvents events(1, 8 * kChunkRows, true);
  events.add_shower(4 * kChunkRows);
  Stored stored(events.table(), 1 << 30);
  const auto index = stored.cache.index(stored.info);
  const auto in_burst =
      static_cast<uint32_t>((index->skims.edges.at(0).row + index->skims.edges.at(1).row) / 2);
  ASSERT_GT(index->layers.back().entries, kChunkRows);
  for (const auto& [layer, entry, is_kept] :
       {std::tuple(index->layers.size() - 1, 5U, true), {0, in_burst, true}, {0, 5, false}}) {
    std::vector<int64_t> bytes;
    std::set<float> values;
    for (int turn = 0; turn < 40; ++turn) {
      const int64_t before = stored.counters["index_bytes_searched"];
      float value = 0;
      stored.reader(layer).gather(kFirstSelectionColumn, {&entry, 1}, &value);
      bytes.push_back(stored.counters["index_bytes_searched"] - before), values.insert(value);
    }
    EXPECT_EQ(values.size(), 1);
    EXPECT_GT(bytes[1], 0);
    EXPECT_LE(bytes[1], kTileRows * sizeof(float) + 64);
    EXPECT_EQ(bytes.back() == 0, is_kept) << layer;
  }
}

TEST(Layer, AChunkThatTheCacheWouldRefuseIsNotRead) {
  Stored stored(DetectorEvents(1, 12 * kChunkRows, true).table(), kChunkRows * sizeof(float));
  const auto index = stored.cache.index(stored.info);
  ASSERT_GT(index->layers.back().entries, kChunkRows);
  const int64_t before = stored.counters["index_bytes_searched"];
  for (int turn = 0; turn < 40; ++turn) {
    float value = 0;
    stored.reader(index->layers.size() - 1).gather(kFirstSelectionColumn, {{5}}, &value);
  }
  EXPECT_LT(stored.counters["index_bytes_searched"] - before, kChunkRows * sizeof(float));
}

TEST(Layer, AReaderHoldsItsLatestReadsAndNoMore) {
  constexpr uint32_t kRows = 1'000'000, kStep = 100'000;
  Stored stored(detector_rows(kRows, 1), 64 << 20);
  LayerReader reader = stored.reader();
  // Scattered entries, and then their blocks.
  auto cost_of_step = [&](uint32_t first) {
    const int64_t before = stored.counters["index_bytes_searched"];
    for (size_t column = kFirstSelectionColumn; column < kFirstSelectionColumn + 4; ++column) {
      const std::span all = stored.rows.columns[column].values<uint32_t>();
      for (uint32_t row = first, value = 0; row < first + kStep; row += 3000) {
        reader.gather(column, {&row, 1}, &value);
        EXPECT_EQ(value, all[row]);
      }
      for (size_t block = first / kBlockRows; block * kBlockRows < first + kStep; ++block)
        EXPECT_EQ(std::memcmp(reader.block(column, block).get(), &all[block * kBlockRows],
                              reader.layer().entries_in(block) * sizeof all[0]),
                  0);
    }
    return stored.counters["index_bytes_searched"] - before;
  };
  int64_t cost = 0;
  for (uint32_t first = 0; first < kRows; first += kStep) {
    cost += cost_of_step(first);
    EXPECT_EQ(cost_of_step(first), 0);
  }
  EXPECT_LT(cost, kRows * 16 * 101 / 100);
  EXPECT_GT(cost_of_step(0), 0);
}

TEST(Layer, AReaderUsesTheMemoryOfWhatItForgetsAgainAndReadsNothingTwice) {
  constexpr int64_t kRows = 500'000;
  Stored stored(detector_rows(kRows, 1), 64 << 20);
  LayerReader reader = stored.reader();
  std::set<const void*> places;
  for (size_t block = 0; block < reader.layer().blocks.size(); ++block) {
    reader.forget_before(block * kBlockRows);
    for (const size_t column : {kFirstSelectionColumn, kFirstSelectionColumn + 1})
      places.insert(reader.block(column, block).get());
  }
  EXPECT_LT(places.size(), 20);
  EXPECT_LT(stored.counters["index_bytes_searched"], kRows * 8 * 101 / 100);
}

TEST(Layer, AnotherNodesSegmentIsReadOnce) {
  Stored stored(detector_rows(200'000, 1), 64 << 20, false);
  EXPECT_GT(stored.cost_of_scan(kTimeColumn), 0);
  EXPECT_EQ(stored.cost_of_scan(kTimeColumn), 0);
}

TEST(Layer, OnlyTheEndsOfAnotherNodesSegmentAreReadForItsFirstAndLastRows) {
  constexpr uint32_t kRows = 2 * kChunkRows;
  Stored stored(detector_rows(kRows, 1), 64 << 20, false);
  const std::span all = stored.rows.columns[kFirstSelectionColumn].values<uint32_t>();
  auto cost = [&] {
    LayerReader reader = stored.reader();
    const int64_t before = stored.counters["index_bytes_searched"];
    for (uint32_t value = 0; const uint32_t row : {0U, 2000U, kRows - 2000, kRows - 1}) {
      reader.gather(kFirstSelectionColumn, {&row, 1}, &value);
      EXPECT_EQ(value, all[row]);
    }
    return stored.counters["index_bytes_searched"] - before;
  };
  EXPECT_LT(cost(), 3 * kBlockRows * sizeof all[0]);
  EXPECT_EQ(cost(), 0);
}

TEST(Layer, ASmallSegmentIsOneRead) {
  Stored stored(detector_rows(1000, 1), 0);
  int reads = 0;
  stored.store.before_read = [&](const Address&) { ++reads; };
  LayerReader reader = stored.reader();
  for (size_t column = 0; column < kStandard.size(); ++column) reader.block(column, 0);
  EXPECT_EQ(reads, 1);
}

// With checksums off, damage reaches the reader. It must refuse or return, and the sanitizers watch it.
TEST(Layer, SurvivesMalformedBytes) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    std::mt19937_64 random(seed);
    Stored stored(seed % 2 ? hostile_rows(70'000, seed) : detector_rows(70'000, seed), 0);
    stored.store.verify = false;
    const auto sound = stored.cache.index(stored.info);
    for (int trial = 0; trial < 400; ++trial) {
      const size_t layer = trial % 2 ? random() % sound->layers.size() : 0;
      const size_t column = random() % sound->layers[layer].columns.size();
      const PiecePlace place = sound->layers[layer].columns[column];
      if (place.length == 0) continue;
      const size_t reach = std::min<size_t>(place.offset + place.length, place.length + 2000);
      char& byte = stored.store.objects[0][place.offset + place.length - 1 - random() % reach];
      const char was = std::exchange(byte, static_cast<char>(random()));
      try {
        LayerReader reader = stored.reader(layer);
        const std::vector<uint32_t> entries{0, reader.layer().entries - 1};
        std::array<Address, 2> room;
        reader.gather(column, entries, room.data());
        for (size_t block = 0; block < reader.layer().blocks.size(); ++block) reader.block(column, block);
        EXPECT_LE(reader.entries_before(sound->blocks[3].last_time), reader.layer().entries);
      } catch (const Error& error) {
        refused += error.fault() == Fault::kInternal;
      }
      byte = was;
    }
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace corrow
