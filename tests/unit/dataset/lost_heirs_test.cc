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

TEST(LostHeir, HandsOnTheRecordsOfTheEventsThatItKept) {
  for (const size_t surviving_segments : {0, 1}) {
    const auto kept = [](int calibration) {
      Events events = make_run(1, 120, calibration);
      std::erase_if(events, [](const Event& each) { return each.event % 7 == 0 || each.event > 100; });
      return events;
    };
    Site site;
    lose_the_third_version(site, kept(30), surviving_segments);
    site[0].reprocess(kept(40), {}, false);
    EXPECT_EQ(site[0].read(), kept(40));
  }
}

TEST(LostHeir, HandsOnThoseThatItKeptAfterARestoreWithoutItsIndex) {
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(part(make_run(1, 120), 0, 110), {}, false);
  expire_all(site[0]);
  await_freeing(site);
  const std::vector<ObjectId> index = index_of(site);
  lose(site, index);
  recover(site, {});
  write_off(site, index);
  site[0].reprocess(part(make_run(1, 120, 40), 0, 110), {}, false);
  EXPECT_EQ(site[0].read(), part(make_run(1, 120, 40), 0, 110));
}

TEST(LostHeir, HandsOnNoRecordOfAnEventThatItDroppedFromItsMiddle) {
  Site site;
  Events kept = make_run(1, 120, 30);
  kept.erase(kept.begin() + 60);
  lose_the_third_version(site, kept, 0);
  EXPECT_THAT([&] { site[0].reprocess(make_run(1, 120, 40), {{"trust_numbers", true}}, false); },
              Fails(Fault::kConflict, "no number that it had dropped"));
}

// Their numbers may since have gone to other events.
TEST(LostHeir, HandsOnNoRecordOfAnEventThatItDroppedFromItsEnd) {
  Site site;
  lose_the_third_version(site, part(make_run(1, 120, 30), 0, 110), 0);
  Events events = make_run(1, 120, 40);
  site[0].reprocess(events, {}, false);
  for (Event& event : events | std::views::drop(110)) event.raw.reset();
  EXPECT_EQ(site[0].read(), events);
}

TEST(LostHeir, HandsOnNoRecordToAnEventThatHadTakenADroppedOnesNumber) {
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(part(make_run(1, 120), 0, 110), {}, false);
  expire_all(site[0]);
  await_freeing(site);
  site[0].reprocess(make_run(1, 120, 30), {}, false);
  expire_all(site[0]);
  await_freeing(site);
  write_off(site, index_of(site));
  EXPECT_THAT([&] { site[0].reprocess(make_run(1, 120, 30), {{"trust_numbers", true}}, false); },
              Fails(Fault::kConflict, "include 'raw'"));

  site[0].reprocess(make_run(1, 120, 40), {{"set", {"saved_time = where(event < 110, time, time + 1 s)"}}},
                    false);
  Events expected = make_run(1, 120, 40);
  for (Event& event : expected | std::views::drop(110)) event.raw.reset();
  EXPECT_EQ(site[0].read(), expected);
}

}  // namespace
}  // namespace corrow::dataset
