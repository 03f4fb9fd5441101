#include <random>

#include "site.h"

namespace corrow::dataset {
namespace {

const DatasetOptions kOptions{.segment_rows = 20'000, .sort_rows = 20'000, .upkeep_period = 5ms};

TEST(HeldRecords, TinyRecordsMakeOnePackForEachSegmentRatherThanEachBatch) {
  Site site(kOptions);
  const Events events = make_run(1, 40'000);
  site[0].send("load", upload_of(make_batches(events, 5000)));
  EXPECT_EQ(site[0].writer.written().size(), 4 + kNote);
  EXPECT_EQ(site[1].read(), events);
  // The same records in packs of their batches are the same content.
  EXPECT_EQ(id_of(site[2].load(events)), site[0].latest());
}

TEST(HeldRecords, StayWithTheirRowsInAnyOrderAndBesideLargerOnes) {
  Site site(kOptions);
  Events events = make_run(1, 30'000) + make_run(2, 30'000);
  for (size_t row = 0; row < events.size(); row += 11) events[row].raw = "";
  events[45'000].raw = std::string(1 << 20, 'x');
  Events sent = events;
  std::ranges::shuffle(sent.begin(), sent.begin() + 30'000, std::mt19937(1));
  site[0].send("load", upload_of(make_batches(sent, 9000)));
  EXPECT_EQ(site.total("runs_merged"), 1);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[1].read(), events);
}

}  // namespace
}  // namespace corrow::dataset
