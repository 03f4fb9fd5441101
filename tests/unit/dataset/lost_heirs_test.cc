// A version that inherited its records loses its index, after those before it have expired.

#include "removing.h"

namespace corrow::dataset {
namespace {

// How many events the heir has, and how many of its segments survive.
class LostHeir : public testing::TestWithParam<std::tuple<size_t, size_t>> {};
INSTANTIATE_TEST_SUITE_P(OfExpiredVersions, LostHeir,
                         testing::Combine(testing::Values(120, 110), testing::Values(0, 1)));

TEST_P(LostHeir, HandsOnTheRecordsOfTheVersionThatStoredThem) {
  const auto events = [](float energy) { return part(make_run(1, 120, energy), 0, std::get<0>(GetParam())); };
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(make_run(1, 120, 20), {}, false);
  site[0].reprocess(events(30), {{"drop_events", true}}, false);
  expire_all(site[0]);
  await_freeing(site);
  write_off(site, {std::from_range, index_of(site) | std::views::drop(std::get<1>(GetParam()))});
  site[0].reprocess(events(40), {}, false);
  EXPECT_EQ(site[0].read(), events(40));
}

}  // namespace
}  // namespace corrow::dataset
