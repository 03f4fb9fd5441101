#include "worker/warming.h"

#include <gmock/gmock.h>

#include <ranges>
#include <semaphore>

#include "base/error.h"
#include "support/eventually.h"

namespace corrow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Segment N has row N and lies in volume N. The even ones are its own, and it is the last spare of 7 and 9.
class WarmingTest : public testing::Test {
 protected:
  ~WarmingTest() override { may_read.release(100); }

  std::vector<std::shared_ptr<const Timeline>> snapshots() const {
    auto timeline = std::make_shared<Timeline>();
    for (uint64_t row = 0; row < segments; ++row)
      timeline->segments.push_back({.first_row = row, .rows = 1, .stored = {.footer = {.volume = row}}});
    return {timeline};
  }

  // A read is noted as ten times the segment's number plus its depth.
  size_t read_ahead(const SegmentInfo& segment, Depth depth) {
    const uint64_t part = 10 * segment.footer.volume + std::to_underlying(depth);
    const bool is_new = !std::ranges::contains(read(), part);
    if (is_new && depth == Depth::kShortSkims) may_read.acquire();
    std::lock_guard lock(mutex);
    if (is_new) asked.push_back(part);
    EXPECT_LE(++uses[part], 2) << "a part is read once, and touched once";
    last_used = part;
    if (segment.footer.volume == unreadable) fail(Fault::kRetry, "out of reach");
    return depth == Depth::kRules ? 1 : part_bytes.load();
  }

  std::vector<uint64_t> read() {
    std::lock_guard lock(mutex);
    return asked;
  }
  bool has_read(size_t parts) {
    return eventually([&] { return read().size() >= parts && counters["segments_to_warm"] == 0; });
  }

  std::vector<uint64_t> declined() const {
    std::vector<Slice> slices = {{{0}, 1}, {{1}, 2}, {{2}, 3}, {{4}, 5}};
    std::vector<uint64_t> rows;
    for (const Slice& slice : warming.take_cold(slices, *snapshots().front()))
      rows.push_back(slice.from.prompt);
    EXPECT_EQ(rows.size() + slices.size(), 4);
    return rows;
  }

  std::atomic<uint64_t> segments = 6;
  std::atomic<uint64_t> last_used = 0;
  std::map<uint64_t, int> uses;
  std::atomic<size_t> part_bytes = 1;
  std::atomic<uint64_t> unreadable = 100;
  std::counting_semaphore<> may_read{0};
  std::mutex mutex;
  std::vector<uint64_t> asked;
  Counters counters;
  Warming warming{{.snapshots = [this] { return snapshots(); },
                   .ranks =
                       [] {
                         return std::map<uint64_t, size_t>{{0, 0}, {2, 0}, {4, 0}, {6, 0},
                                                           {7, 1}, {8, 0}, {9, 2}, {10, 0}};
                       },
                   .cache_bytes = 1000,
                   .read_ahead = std::bind_front(&WarmingTest::read_ahead, this),
                   .is_own = [](const SegmentInfo& segment) { return segment.footer.volume % 2 == 0; }},
                  counters};
};

TEST_F(WarmingTest, ANodeTakesEachSegmentBackOnceItHasReadItAndInTheEndAnyWork) {
  EXPECT_THAT(declined(), ElementsAre(0, 1, 2, 4));
  may_read.release();
  ASSERT_TRUE(eventually([&] { return declined().size() == 3; }));
  EXPECT_THAT(declined(), ElementsAre(1, 2, 4));
  EXPECT_EQ(counters["segments_to_warm"], 3);
  may_read.release(2);
  ASSERT_TRUE(has_read(12));
  EXPECT_THAT(declined(), IsEmpty());
  EXPECT_THAT(read(), ElementsAre(0, 20, 40, 1, 21, 41, 2, 22, 42, 3, 23, 43));
  EXPECT_TRUE(eventually([&] { return last_used == 0; }));
}

TEST_F(WarmingTest, LaterSegmentsAreReadOnceAndNeverDeclined) {
  may_read.release(3);
  ASSERT_TRUE(has_read(12));
  segments = 7;
  ASSERT_TRUE(eventually([&] { return counters["segments_to_warm"] == 1; }));
  EXPECT_THAT(declined(), IsEmpty());
  may_read.release();
  ASSERT_TRUE(has_read(16));
  EXPECT_THAT(std::vector(std::from_range, read() | std::views::drop(12)), ElementsAre(60, 61, 62, 63));
}

TEST_F(WarmingTest, WhereMemoryIsTightItsOwnSkimsComeBeforeThoseOfALastSpare) {
  may_read.release(100);
  ASSERT_TRUE(has_read(12));
  part_bytes = 200;
  segments = 9;
  ASSERT_TRUE(has_read(19));
  EXPECT_THAT(std::vector(std::from_range, read() | std::views::drop(12)),
              ElementsAre(60, 80, 61, 81, 70, 62, 82));
}

TEST_F(WarmingTest, NeitherAFullCacheNorALostSegmentKeepsANodeCold) {
  ASSERT_TRUE(eventually([&] { return read().size() == 3; }));
  unreadable = 0;
  part_bytes = 1000;
  may_read.release(3);
  ASSERT_TRUE(has_read(5));
  EXPECT_THAT(declined(), IsEmpty());
  EXPECT_THAT(read(), ElementsAre(0, 20, 40, 1, 21));
}

}  // namespace
}  // namespace corrow
