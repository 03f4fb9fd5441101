#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "index/segment_cache.h"
#include "index/segment_rows.h"
#include "rows.h"
#include "support/memory_segments.h"

namespace corrow {
namespace {

void expect_same(const Table& got, const Table& want) {
  ASSERT_EQ(got.schema(), want.schema());
  for (size_t c = 0; c < want.columns.size(); ++c)
    EXPECT_TRUE(got.columns[c].data == want.columns[c].data) << want.columns[c].field.name;
}

TEST(Segment, AnyRangeOfAnyValuesComesBackUnchanged) {
  for (uint64_t seed = 0; seed < 180; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    size_t count = 1 + random() % (seed % 20 == 0 ? 200'000 : seed % 2 ? 400 : 4);
    Table rows = hostile_rows(count, seed);
    MemorySegments store;
    const Level level = seed % 3 == 0 ? kLevel7 : kLevel8;
    SegmentInfo info = store.add(rows, level);
    expect_same(read_rows(store, info, 0, count), rows);
    size_t first = random() % count;
    size_t length = random() % (count - first + 1);
    expect_same(read_rows(store, info, first, length), rows.slice(first, length));
    std::span<const Nanos> times = rows.columns[0].values<Nanos>();
    EXPECT_EQ(rows_before(store, info, times[first]),
              std::ranges::lower_bound(times, times[first]) - times.begin());
    store.add(rows, level);
    EXPECT_TRUE(store.objects[1] == store.objects[0]);
  }
}

TEST(Segment, AFewRowsCostLittleMoreThanTheirTiles) {
  for (const size_t count : {50'000, 200'000}) {
    MemorySegments store;
    const SegmentInfo info = store.add(detector_rows(count, 1));
    size_t bytes = 0;
    store.before_read = [&](const Address& piece) { bytes += piece.length; };
    read_rows(store, info, 20'000, 1000);
    EXPECT_LT(bytes, 100'000);
  }
}

TEST(Segment, EveryProcessorWritesAndReadsTheSame) {
  const Table rows = hostile_rows(5000, 7);
  const Bytes best = encode_segment(rows).bytes;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    MemorySegments store;
    expect_same(read_rows(store, store.add(rows), 0, rows.rows), rows);
    EXPECT_TRUE(store.objects[0] == best) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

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

// Each file is encode_segment(hostile_rows(250, 3)) as a release wrote it. Never write one again.
SegmentInfo add_old(MemorySegments& store, int version) {
  Table rows = hostile_rows(250, 3);
  std::ifstream file(std::format(CORROW_TESTS_FOLDER "/data/segment-v{}.bin", version), std::ios::binary);
  const Bytes& bytes =
      store.objects.emplace_back(std::istreambuf_iterator(file), std::istreambuf_iterator<char>());
  std::span<const Nanos> times = rows.columns[0].values<Nanos>();
  return {.rows = 250,
          .first_time = times.front(),
          .last_time = times.back(),
          .footer = {.length = static_cast<uint32_t>(bytes.size()), .checksum = checksum(bytes)}};
}

class OldSegment : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(BandsAndUnits, OldSegment, testing::Values(1, 3));

TEST_P(OldSegment, StillOpens) {
  MemorySegments store;
  const SegmentInfo info = add_old(store, GetParam());
  expect_same(read_rows(store, info, 0, info.rows), hostile_rows(250, 3));
}

TEST(Segment, StandardColumnsFitTheirBudget) {
  constexpr size_t kRows = 300'000;
  MemorySegments store;
  store.add(encode_bare_segment(detector_rows(kRows, 1)));
  store.add(detector_rows(kRows, 1));
  EXPECT_LE(static_cast<double>(store.objects[0].size()) / kRows, 28);
  EXPECT_LE(static_cast<double>(store.objects[1].size()) / kRows, 48);
}

// With checksums off, damage reaches the decoder. It must refuse or return, and the sanitizers watch it.
TEST(Segment, DecoderSurvivesMalformedBytes) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    MemorySegments store;
    store.verify = false;
    size_t count = seed % 5 == 0 ? 3000 : 60;
    SegmentInfo info =
        store.add(seed % 2 ? hostile_rows(count, seed) : detector_rows(count, seed), kLevel8 - seed / 20);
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
  EXPECT_GT(refused, 2000);
}

TEST_P(OldSegment, SurvivesMalformedBytes) {
  MemorySegments store;
  store.verify = false;
  const SegmentInfo info = add_old(store, GetParam());
  const Bytes sound = store.objects[0];
  const size_t contents = sound.size() - read_footer(store, info).tail.size();
  std::mt19937_64 random(1);
  size_t refused = 0;
  constexpr size_t kTrials = 1500;
  for (size_t trial = 0; trial < kTrials; ++trial) {
    Bytes& bytes = store.objects[0] = sound;
    for (size_t hits = 1 + random() % 4; hits > 0; --hits)
      bytes[bytes.size() - 1 - random() % (trial % 3 ? contents : bytes.size())] =
          static_cast<char>(random());
    try {
      EXPECT_EQ(read_rows(store, info, 0, info.rows).rows, info.rows);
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
  SegmentCache cache(store, 256 << 10, counters);
  std::vector<std::jthread> threads;
  for (size_t thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t turn = 0; turn < 300; ++turn) {
        size_t which = turn * (thread + 1) % segments.size();
        const Nanos time = tables[which].columns[0].values<Nanos>()[turn];
        EXPECT_EQ(LayerReader(cache, cache.index(segments[which]), 0).entries_before(time), turn);
        EXPECT_LE(counters["index_cache_bytes"], 256 << 10);
      }
    });
  }
}

}  // namespace
}  // namespace corrow
