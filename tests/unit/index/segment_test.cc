#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "index/layers.h"
#include "index/segment_cache.h"
#include "index/segment_rows.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

const Schema kStandard = {{"time", Type::kInt64},     {"run", Type::kUInt32},   {"event", Type::kUInt64},
                          {"energy", Type::kFloat32}, {"x", Type::kFloat32},    {"y", Type::kFloat32},
                          {"z", Type::kFloat32},      {"flags", Type::kUInt32}, {"address", Type::kAddress}};

// 1 kHz in a cube of 30 m, with a few flagged rows and raw records of 55 to 71 kB in packs of 64 MiB.
Table detector_rows(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::exponential_distribution<double> exponential;
  std::uniform_real_distribution<float> place(-15000, 15000);
  Table table = Table::zeros(kStandard, count);
  Nanos time = 1'700'000'000'000'000'000;
  Address address{.volume = 7};
  for (size_t i = 0; i < count; ++i) {
    table.columns[0].values<Nanos>()[i] = time += static_cast<Nanos>(1e6 * exponential(random));
    table.columns[1].values<uint32_t>()[i] = 4100;
    table.columns[2].values<uint64_t>()[i] = 1000 + i;
    table.columns[3].values<float>()[i] = 0.1 + 0.2 * exponential(random);
    for (size_t c = 4; c < 7; ++c) table.columns[c].values<float>()[i] = random() % 500 ? place(random) : NAN;
    table.columns[7].values<uint32_t>()[i] = random() % 250 == 0;
    address.offset += address.length;
    if (address.offset > 64 << 20) address = {.volume = 7, .object = address.object + 1};
    address.length = 55000 + random() % 16000;
    address.checksum = random();
    table.columns[8].values<Address>()[i] = address;
  }
  return table;
}

// A column of every type, each filled in one of the ways that pick a different encoding.
Table hostile_rows(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  Schema schema(kStandard.begin(), kStandard.end() - 1);
  for (uint8_t type = 0; type <= std::to_underlying(Type::kAddress); ++type)
    schema.push_back({std::format("c{}", type), Type{type}});
  Table table = Table::zeros(schema, count);
  for (Column& column : table.columns) {
    uint64_t word = random();
    uint64_t base = random();
    uint64_t mask = ~uint64_t{0} >> random() % 64;
    uint64_t style = random() % 5;
    size_t size = std::min<size_t>(width(column.field.type), 8);
    for (size_t at = 0; at < column.data.size(); at += size) {
      if (style == 0) word = base + (random() & mask);
      if (style == 1) word += random() & mask;
      if (style == 2) word = random() % 20 ? base : random();
      if (style == 3) word += random() % 20 ? 1 : random();
      uint64_t stored = column.field.type == Type::kBool ? word & 1 : word;
      std::memcpy(column.data.data() + at, &stored, size);
    }
  }
  std::ranges::sort(table.columns[0].values<Nanos>());
  return table;
}

void expect_same(const Table& got, const Table& want) {
  ASSERT_EQ(got.schema(), want.schema());
  for (size_t c = 0; c < want.columns.size(); ++c)
    EXPECT_TRUE(got.columns[c].data == want.columns[c].data) << want.columns[c].field.name;
}

TEST(Segment, AnyRangeOfAnyValuesComesBackUnchanged) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    size_t count = 1 + random() % (seed % 20 == 0 ? 30000 : seed % 2 ? 400 : 4);
    Table rows = hostile_rows(count, seed);
    MemorySegments store;
    SegmentInfo info = store.add(rows);
    expect_same(read_rows(store, info, 0, count), rows);
    size_t first = random() % count;
    size_t length = random() % (count - first + 1);
    expect_same(read_rows(store, info, first, length), rows.slice(first, length));
    std::span<const Nanos> times = rows.columns[0].values<Nanos>();
    EXPECT_EQ(rows_before(store, info, times[first]),
              std::ranges::lower_bound(times, times[first]) - times.begin());
    EXPECT_TRUE(encode_segment(rows).bytes == store.objects[0]);
  }
}

// The file is encode_segment(hostile_rows(250, 3)) as the first release wrote it. Never write it again.
TEST(Segment, ThreadsThatShareTheEncodingGiveTheSameBytes) {
  Table rows = detector_rows(600'000, 1);
  ThreadPool helpers(8);
  const Bytes alone = encode_segment(rows).bytes;
  for (int turn = 0; turn < 3; ++turn) EXPECT_TRUE(encode_segment(rows, &helpers).bytes == alone);

  std::ranges::fill(rows.columns.back().data, 0);
  const Bytes without_records = encode_segment(rows).bytes;
  rows.columns.back().data.clear();
  EXPECT_TRUE(encode_segment(rows, &helpers).bytes == without_records);
}

TEST(Segment, VersionOneStillOpens) {
  Table rows = hostile_rows(250, 3);
  std::ifstream file(CORROW_TESTS_FOLDER "/data/segment-v1.bin", std::ios::binary);
  MemorySegments store;
  const Bytes& bytes =
      store.objects.emplace_back(std::istreambuf_iterator(file), std::istreambuf_iterator<char>());
  std::span<const Nanos> times = rows.columns[0].values<Nanos>();
  SegmentInfo info{.rows = 250,
                   .first_time = times.front(),
                   .last_time = times.back(),
                   .footer = {.length = static_cast<uint32_t>(bytes.size()), .checksum = checksum(bytes)}};
  expect_same(read_rows(store, info, 0, rows.rows), rows);
}

TEST(Segment, StandardColumnsFitTheirBudget) {
  constexpr size_t kRows = 300'000;
  MemorySegments store;
  Footer footer = read_footer(store, store.add(detector_rows(kRows, 1)));
  double skims = 0;
  for (const auto& layer : footer.layers) {
    ASSERT_TRUE(layer);
    for (const PiecePlace& piece : layer->pieces)
      skims += layer->kind > LayerKind::kHighBand ? piece.length : 0;
  }
  double bands = store.objects[0].size() - skims;
  EXPECT_LE(bands / kRows, 26);
  EXPECT_LE(skims / bands, 0.15);
}

TEST(Segment, NeighbourSkimHoldsBothEventsOfEveryClosePair) {
  Table rows = detector_rows(20000, 2);
  std::span<Nanos> times = rows.columns[0].values<Nanos>();
  std::fill(times.begin() + 5000, times.begin() + 5200, times[5000]);  // A crowd.
  std::vector<LayerRows> layers = choose_layers(rows);
  auto skim = std::ranges::find(layers, LayerKind::kNeighbours, &LayerRows::kind);
  ASSERT_NE(skim, layers.end());
  auto apart = [&](size_t column, size_t a, size_t b) {
    return double{rows.columns[column].values<float>()[a]} - rows.columns[column].values<float>()[b];
  };
  size_t pairs = 0;
  for (uint32_t a = 0; a < rows.rows; ++a) {
    for (uint32_t b = a + 1; b < rows.rows && times[b] - times[a] <= kNeighbourTime; ++b) {
      if (!(std::hypot(apart(4, a, b), apart(5, a, b), apart(6, a, b)) <= kNeighbourDistance)) continue;
      ++pairs;
      EXPECT_TRUE(std::ranges::binary_search(skim->rows, a) && std::ranges::binary_search(skim->rows, b));
    }
  }
  EXPECT_GT(pairs, 100);
  EXPECT_EQ(skim->rows.front(), 0);
  EXPECT_EQ(skim->rows.back(), rows.rows - 1);
}

// With checksums off, damage reaches the decoder. It must refuse or return, and the sanitizers watch it.
// The rule of docs/formats/segment.md, for rows that all have the same `y` and `z`.
std::vector<uint32_t> neighbours_by_plain_loop(std::span<const Nanos> times, std::span<const float> x) {
  std::set<uint32_t> kept;
  for (uint32_t a = 0; a < times.size(); ++a) {
    const auto in_time = [&](uint32_t b) {
      return b < times.size() && times[b] - times[a] <= kNeighbourTime;
    };
    if (times[a] - times.front() <= kNeighbourTime || in_time(times.size() - 1)) kept.insert(a);
    for (uint32_t b = a + 1; in_time(b); ++b)
      if (in_time(a + 48) || std::abs(x[a] - x[b]) <= kNeighbourDistance) kept.insert({a, b});
  }
  return {kept.begin(), kept.end()};
}

TEST(Segment, PairsAndCrowdsAreFoundAcrossTheRangesThatThreadsShare) {
  constexpr size_t kEdgeEvery = 1 << 16;
  Table rows = Table::zeros(kStandard, 8 * kEdgeEvery + 200);
  const std::span<Nanos> times = rows.columns[0].values<Nanos>();
  const std::span<float> x = rows.columns[4].values<float>();
  ThreadPool helpers(4);
  std::mt19937 random(1);
  // Near each edge, a window holds from a few rows to more than make a crowd.
  for (const Nanos rows_in_window : {2, 44, 47, 48, 120}) {
    for (size_t row = 1; row < rows.rows; ++row) {
      const bool near_edge = (row + 150) % kEdgeEvery < 300;
      times[row] = times[row - 1] +
                   (near_edge ? random() % (2 * kNeighbourTime / rows_in_window) : 2 * kNeighbourTime);
      x[row] = static_cast<float>(random() % (200 * rows_in_window)) * 100;
    }
    const std::vector<LayerRows> layers = choose_layers(rows, &helpers);
    const auto skim = std::ranges::find(layers, LayerKind::kNeighbours, &LayerRows::kind);
    ASSERT_NE(skim, layers.end());
    EXPECT_EQ(skim->rows, neighbours_by_plain_loop(times, x)) << rows_in_window;
  }
}

TEST(Segment, ItsSeldomReadBytesAreTheLowBandUnlessThatIsAll) {
  Table rows = detector_rows(50'000, 1);
  const EncodedSegment segment = encode_segment(rows);
  const Footer footer = parse_footer(segment.bytes.substr(segment.info.footer.offset), segment.info);
  const PiecePlace& last = footer.layer(LayerKind::kLowBand)->pieces.back();
  EXPECT_EQ(segment.seldom_read, last.offset + last.length);
  rows.columns[3].field.name = "charge";
  EXPECT_EQ(encode_segment(rows).seldom_read, 0);
}

TEST(Segment, DecoderSurvivesMalformedBytes) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    MemorySegments store;
    store.verify = false;
    size_t count = seed % 5 == 0 ? 3000 : 60;
    SegmentInfo info = store.add(seed % 2 ? hostile_rows(count, seed) : detector_rows(count, seed));
    const Bytes sound = store.objects[0];
    for (int trial = 0; trial < 300; ++trial) {
      Bytes& bytes = store.objects[0] = sound;
      size_t reach = trial % 2 ? bytes.size() : info.footer.length;
      for (size_t hits = 1 + random() % 6; hits > 0; --hits)
        bytes[bytes.size() - 1 - random() % reach] = static_cast<char>(random());
      try {
        EXPECT_EQ(read_rows(store, info, 0, count).rows, count);
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 1000);
}

TEST(Segment, SkimsGuidesAndEdgesSurviveMalformedBytes) {
  MemorySegments store;
  store.verify = false;
  const SegmentInfo info = store.add(detector_rows(12'000, 1));
  const Bytes sound = store.objects[0];
  const Footer whole = read_footer(store, info);
  const PiecePlace& last_piece = whole.layers.back().value().pieces.back();  // The core's.
  const size_t annex = last_piece.offset + last_piece.length;
  const size_t skims = whole.layer(LayerKind::kNeighbours)->pieces.front().offset;
  const std::array<std::pair<size_t, size_t>, 3> targets = {
      {{annex, info.footer.offset + whole.tail.size()}, {annex, sound.size()}, {skims, annex}}};

  std::mt19937_64 random(1);
  size_t refused = 0;
  constexpr size_t kTrials = 1500;
  for (size_t trial = 0; trial < kTrials; ++trial) {
    Bytes& bytes = store.objects[0] = sound;
    const auto [start, end] = targets[trial % targets.size()];
    for (size_t hits = 1 + random() % 4; hits > 0; --hits)
      bytes[start + random() % (end - start)] = static_cast<char>(random());
    try {
      for (auto part : {Resident::Part::kSkims, Resident::Part::kStart, Resident::Part::kEnd})
        read_resident(store, {info, part});
      const Footer footer = read_footer(store, info);
      for (const auto& layer : footer.layers) {
        if (!layer || is_band(layer->kind) || layer->rows == 0) continue;
        for (size_t column = 0; column < footer.block_columns(); ++column)
          read_piece(store, {footer, *layer, 0, column});
      }
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, kTrials / 10);
  EXPECT_LT(refused, kTrials);
}

TEST(SegmentCache, ThreadsGetTheRightPiecesWhileTheyEvictEachOther) {
  MemorySegments store;
  std::vector<Table> tables;
  std::vector<SegmentInfo> segments;
  for (uint64_t seed = 0; seed < 20; ++seed)
    segments.push_back(store.add(tables.emplace_back(detector_rows(2000, seed))));
  Counters counters;
  SegmentCache cache(store, 512 << 10, counters);
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t turn = 0; turn < 300; ++turn) {
        size_t which = turn * (thread + 1) % segments.size();
        cache.keep_resident(std::array{Resident{segments[which]}});
        const Nanos time = tables[which].columns[0].values<Nanos>()[turn];
        auto count = [&] {
          return rows_before(*cache.footer(segments[which]), time,
                             [&](const PieceId& piece) { return cache.piece(piece); });
        };
        EXPECT_EQ(cache.rows_before(segments[which], time, count), turn);
      }
    });
  }
}

TEST(SegmentCache, ResidentSkimsOutlastAnyScanAndKeepToTheirShare) {
  constexpr int64_t kCapacity = 1 << 20;
  MemorySegments store;
  Table rows = detector_rows(50'000, 3);
  std::vector<Resident> wanted;
  for (int i = 0; i < 30; ++i) wanted.push_back({store.add(rows)});
  Counters counters;
  SegmentCache cache(store, kCapacity, counters);
  auto is_resident = [&](const Resident& what) { return cache.footer(what.segment)->memory != nullptr; };
  cache.keep_resident(wanted);
  EXPECT_LE(counters["index_cache_bytes"], kCapacity / 4 * 3);
  const auto fitted = std::ranges::count_if(wanted, is_resident);
  EXPECT_GT(fitted, 2);
  EXPECT_FALSE(is_resident(wanted.back()));
  for (const Resident& what : wanted) {
    auto footer = cache.footer(what.segment);
    for (const auto& layer : footer->layers)
      for (size_t column = 0; column <= footer->row_column(); ++column)
        cache.piece({*footer, *layer, 0, column});
  }
  EXPECT_LE(counters["index_cache_bytes"], kCapacity);
  EXPECT_TRUE(std::ranges::all_of(std::span(wanted).first(fitted), is_resident));

  std::ranges::reverse(wanted);
  cache.keep_resident(wanted);
  EXPECT_TRUE(std::ranges::all_of(std::span(wanted).first(fitted), is_resident));
  EXPECT_FALSE(is_resident(wanted.back()));
  cache.keep_resident({});
  EXPECT_FALSE(is_resident(wanted.front()));
}

TEST(SegmentCache, ScanningTheBandsLeavesSkimsInMemory) {
  constexpr int64_t kCapacity = 8 << 20;
  MemorySegments store;
  Table rows = detector_rows(100'000, 3);
  std::vector<SegmentInfo> segments;
  for (int i = 0; i < 10; ++i) segments.push_back(store.add(rows));
  Counters counters;
  SegmentCache cache(store, kCapacity, counters);
  auto read_all = [&](LayerKind kind) {
    for (const SegmentInfo& segment : segments) {
      auto footer = cache.footer(segment);
      const Layer& layer = *footer->layer(kind);
      for (size_t block = 0; block < layer.blocks.size(); ++block)
        for (size_t column = 0; column <= footer->row_column(); ++column)
          cache.piece({*footer, layer, block, column});
    }
  };
  read_all(LayerKind::kFlagged);
  read_all(LayerKind::kLowBand);
  read_all(LayerKind::kHighBand);
  int64_t read = counters["index_bytes_searched"];
  read_all(LayerKind::kFlagged);
  EXPECT_EQ(counters["index_bytes_searched"], read);
  EXPECT_LE(counters["index_cache_bytes"], kCapacity);
}

}  // namespace
}  // namespace corrow
