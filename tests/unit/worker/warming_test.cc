#include "worker/warming.h"

#include <gmock/gmock.h>

#include <semaphore>

#include "base/error.h"
#include "support/eventually.h"

namespace corrow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Segment N has row N and lies in volume N. The even ones are at home here, and it is a spare for 7 and 9.
class WarmingTest : public testing::Test {
 protected:
  ~WarmingTest() override { may_read.release(100); }

  std::vector<std::shared_ptr<const Timeline>> snapshots() const {
    auto timeline = std::make_shared<Timeline>();
    for (uint64_t row = 0; row < segments; ++row)
      timeline->segments.push_back({.first_row = row, .rows = 1, .stored = {.footer = {.volume = row}}});
    return {timeline};
  }

  bool preload(const SegmentInfo& segment) {
    may_read.acquire();
    std::lock_guard lock(mutex);
    asked.push_back(segment.footer.volume);
    if (segment.footer.volume == unreadable) fail(Fault::kRetry, "out of reach");
    return asked.size() <= room;
  }

  std::vector<uint64_t> read() {
    std::lock_guard lock(mutex);
    return asked;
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
  std::atomic<double> free_share = 0.5;
  std::atomic<size_t> room = 100;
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
                   .free_share = [this] { return free_share.load(); },
                   .preload = std::bind_front(&WarmingTest::preload, this),
                   .is_home = [](const SegmentInfo& segment) { return segment.footer.volume % 2 == 0; }},
                  counters};
};

TEST_F(WarmingTest, ANodeTakesEachSegmentBackOnceItHasReadItAndInTheEndAnyWork) {
  EXPECT_THAT(declined(), ElementsAre(0, 1, 2, 4));
  may_read.release();
  ASSERT_TRUE(eventually([&] { return counters["segments_to_warm"] == 2; }));
  EXPECT_THAT(declined(), ElementsAre(1, 2, 4));
  may_read.release(2);
  ASSERT_TRUE(eventually([&] { return declined().empty(); }));
  EXPECT_THAT(read(), ElementsAre(0, 2, 4));
}

TEST_F(WarmingTest, LaterSegmentsAreReadOnceAndNeverDeclined) {
  may_read.release(3);
  ASSERT_TRUE(eventually([&] { return declined().empty(); }));
  segments = 7;
  ASSERT_TRUE(eventually([&] { return counters["segments_to_warm"] == 1; }));
  EXPECT_THAT(declined(), IsEmpty());
  may_read.release();
  ASSERT_TRUE(eventually([&] { return counters["segments_to_warm"] == 0; }));
  EXPECT_THAT(read(), ElementsAre(0, 2, 4, 6));
}

TEST_F(WarmingTest, SparesComeLastAndOnlyWhileMemoryIsAmple) {
  may_read.release(100);
  ASSERT_TRUE(eventually([&] { return declined().empty(); }));
  free_share = 0.9;
  segments = 9;
  ASSERT_TRUE(eventually([&] { return read().size() == 6; }));
  free_share = 0.5;
  segments = 11;
  ASSERT_TRUE(eventually([&] { return read().size() > 6 && counters["segments_to_warm"] == 0; }));
  EXPECT_THAT(read(), ElementsAre(0, 2, 4, 6, 8, 7, 10));
}

TEST_F(WarmingTest, NeitherAFullCacheNorALostSegmentKeepsANodeCold) {
  unreadable = 0;
  room = 1;
  may_read.release(3);
  ASSERT_TRUE(eventually([&] { return declined().empty(); }));
  EXPECT_THAT(read(), ElementsAre(0, 2));
}

}  // namespace
}  // namespace corrow
