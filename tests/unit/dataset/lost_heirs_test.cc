// A version that inherited its records loses its index, after those before it have expired.

#include "removing.h"
#include "support/errors.h"

namespace corrow::dataset {
namespace {

void lose_the_third_version(Site& site, const Events& events, size_t surviving_segments) {
  site[0].load(make_run(1, 120));
  site[0].reprocess(make_run(1, 120, 20), {}, false);
  site[0].reprocess(events, {{"drop_events", true}}, false);
  expire_all(site[0]);
  await_freeing(site);
  write_off(site, {std::from_range, index_of(site) | std::views::drop(surviving_segments)});
}

TEST(LostHeir, HandsOnTheRecordsOfTheVersionThatStoredThem) {
  for (const size_t surviving_segments : {0, 1}) {
    Site site;
    lose_the_third_version(site, make_run(1, 120, 30), surviving_segments);
    site[0].reprocess(make_run(1, 120, 40), {}, false);
    EXPECT_EQ(site[0].read(), make_run(1, 120, 40));
  }
}

// Returns the packs that are still needed.
std::set<ObjectId> free_the_source(Site& site) {
  Events other = make_run(1, 120);
  other[0].raw = "replaced";
  site[0].load(other);
  site[0].reprocess(make_run(1, 120));
  site[0].reprocess(make_run(1, 120, 20), {}, false);
  expire_all(site[0]);
  await_freeing(site);
  return live_packs(site[0]);
}

TEST(LostHeir, ARestoreWithoutItsIndexKeepsJustThePacksThatItHasInherited) {
  Site site;
  const std::set<ObjectId> packs = free_the_source(site);
  const std::vector<ObjectId> index = index_of(site);
  lose(site, index);
  recover(site, {});
  EXPECT_EQ(live_packs(site[0]), packs);
  write_off(site, index);
  site[0].reprocess(make_run(1, 120, 40), {}, false);
  EXPECT_EQ(site[0].read(), make_run(1, 120, 40));
}

TEST(LostHeir, HandsOnItsRecordsAfterAnEarlierRestore) {
  Site site;
  free_the_source(site);
  recover(site, {});
  write_off(site, index_of(site));
  site[0].reprocess(make_run(1, 120, 40), {}, false);
  EXPECT_EQ(site[0].read(), make_run(1, 120, 40));
}

// Their numbers may since have gone to other events.
TEST(LostHeir, HandsOnNoRecordOfAnEventThatItMayHaveDropped) {
  Site site;
  lose_the_third_version(site, part(make_run(1, 120, 30), 0, 110), 0);
  EXPECT_THAT([&] { site[0].reprocess(make_run(1, 120, 40), {}, false); },
              Fails(Fault::kConflict, "include 'raw'"));
}

}  // namespace
}  // namespace corrow::dataset
