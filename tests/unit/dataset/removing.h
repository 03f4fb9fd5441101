#pragma once

#include "recovering.h"
#include "snapshots/losses.h"

// What the tests of deleting share.
namespace corrow::dataset {

inline Json expire_all(Gateway& gateway) { return gateway.act("expire", {{"older_than", 0}, {"yes", true}}); }

inline Json delete_runs(Gateway& gateway, const std::vector<uint32_t>& runs) {
  return gateway.act("delete", {{"runs", runs}, {"yes", true}});
}

// Waits until all that has expired is released, as every node sees it.
inline void await_freeing(Site& site) {
  EXPECT_TRUE(eventually(
      [&] { return site[0].act("usage")["to_free"] == 0 && site[0].count_keys("freeing/") == 0; }));
  for (size_t node = 0; node < site.disks.size(); ++node) site[node].catalog.sync();
}

// Those that are committed, and not released.
inline std::set<ObjectId> live_packs(Gateway& gateway) {
  std::set<ObjectId> packs;
  const CatalogView view = gateway.catalog.view();
  cluster::all_volumes(view)([&](uint64_t id, const cluster::VolumePtr&) {
    if (cluster::tier_of(id) == cluster::kRaw) packs.insert_range(live_objects_in(view, id));
  });
  return packs;
}

inline std::set<ObjectId> packs_of(Gateway& gateway, const std::string& snapshot = "latest") {
  std::set<ObjectId> packs;
  const auto timeline = gateway.timeline(snapshot);
  for (const Timeline::Segment& segment : timeline->segments)
    packs.insert_range(records_by_pack(gateway.reader(), segment.stored) | std::views::keys);
  return packs;
}

// Adds the events' energies to the friend "mine", as `psd`. Returns the first segment of that addition.
inline ObjectId add_scores(Gateway& gateway, const Events& events) {
  Batch batch = make_batch(events, false);
  std::erase_if(batch.table.columns, [](const Column& column) { return column.field.name == "time"; });
  batch.timestamps = {};
  batch.table.columns[0].field.name = "psd";
  gateway.send("add_columns", upload_of({batch}), {{"dataset", "mine"}, {"of", "main"}});
  return object_of(gateway.datasets->resolve("mine", "latest")->segments[0].stored);
}

inline auto HasExpired() { return Fails(Fault::kInput, "expired"); }

}  // namespace corrow::dataset
