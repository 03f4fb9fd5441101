#include "snapshots/size_bounds.h"

#include <random>

#include "removing.h"

namespace corrow::dataset {
namespace {

TEST(SizeBounds, ABoundThatIsMeasuredOnceStaysAboveWhatTheDatasetTakes) {
  Site site({.segment_rows = 50, .sort_rows = 200, .upkeep_period = 1h});
  site[0].load(make_run(1, 120));
  const auto taken = [&] {
    const Json usage = site[0].act("usage");
    return usage["index_bytes"].get<uint64_t>() + usage["raw_bytes"].get<uint64_t>();
  };
  SizeBounds bounds;
  RunTables tables;
  int measured = 0;
  const uint64_t at_first = taken();
  const auto bound = [&] {
    const CatalogView view = site[0].catalog.view();
    return bounds.of(view, "main", *tables.latest(view, "main"), {}, [&] { return ++measured, at_first; });
  };
  EXPECT_EQ(bound(), at_first);

  // Some changes go by unseen. Until anything is shared or freed, the bound is exact.
  std::mt19937 random(1);
  for (uint32_t run = 2; run < 12; ++run) {
    const Events events = make_run(run, 60);
    if (run % 2 == 0) {
      site[0].load(events);
    } else {
      const Writer writer{site, run};
      writer.open();
      writer.append(part(events, 0, 20), events[20].time);
      if (random() % 2 == 0) {
        EXPECT_EQ(bound(), taken());
      }
      writer.append(part(events, 20, 60), events.back().time + 1);
      writer.close();
    }
    if (random() % 2 == 0) {
      EXPECT_EQ(bound(), taken());
    }
  }
  site[0].reprocess(make_run(2, 60, 5), Json::object(), /*with_raw=*/false);
  EXPECT_GE(bound(), taken());
  delete_runs(site[0], {1});
  expire_all(site[0]);
  EXPECT_GT(bound(), taken());
  EXPECT_EQ(measured, 1);
}

TEST(SizeBounds, AQuotaGoesByWhatIsTakenAndNotByTheBound) {
  Site site;
  Caller owner{.user = "ana", .datasets = {"main"}, .quota = 1 << 30};
  const auto load = [&](uint32_t run) {
    site[0].send("load", upload_of(make_batches(make_run(run, 100))), Json::object(), owner);
  };
  load(1);
  load(2);
  const Json usage = site[0].act("usage");
  owner.quota = (usage["index_bytes"].get<uint64_t>() + usage["raw_bytes"].get<uint64_t>()) * 5 / 4;
  for (uint32_t run = 3; run < 6; ++run) {
    EXPECT_THAT([&] { load(run); }, Fails(Fault::kConflict, "quota"));
    delete_runs(site[0], {run - 2});
    expire_all(site[0]);
    load(run);
  }
}

}  // namespace
}  // namespace corrow::dataset
