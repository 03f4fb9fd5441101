#include "snapshots/snapshot_id.h"
#include "writer.h"

namespace corrow::dataset {
namespace {

// Puts back what the catalog held, as restoring a backup does, and starts the nodes anew.
void restore(Site& site, const Kv::Listing& backup) {
  const auto is_dataset_key = [](const std::string& key) {
    return std::ranges::any_of(
        std::array{"dataset/", "change/", "version/", "segment/", "receipt/", "untidy/"},
        [&](const char* prefix) { return key.starts_with(prefix); });
  };
  for (size_t node = 0; node < 3; ++node) site[node].datasets.reset();
  std::vector<Kv::Change> changes;
  for (const Kv::Entry& entry : site.kv.list().entries) {
    if (is_dataset_key(entry.key)) changes.push_back({entry.key, std::nullopt});
  }
  for (const Kv::Entry& entry : backup.entries) {
    if (is_dataset_key(entry.key)) changes.push_back({entry.key, entry.value});
  }
  site.kv.commit({}, changes);
  for (size_t node = 0; node < 3; ++node) {
    site[node].catalog.sync();
    site[node].restart();
  }
}

TEST(Snapshots, AForgedIdIsRefused) {
  Site site;
  site[0].load(make_run(1, 10));
  site[0].load(make_run(1, 10), {{"dataset", "other"}});
  Writer writer{site, 2};
  writer.open();
  const Events events = make_run(2, 12);
  const SnapshotId id = SnapshotId::parse(id_of(writer.append(part(events, 0, 10), events[10].time))).value();
  const auto refuses = [&](const std::string& text) {
    EXPECT_THAT([&] { site[1].timeline(text); }, Fails(Fault::kInput, "has no snapshot"));
  };
  refuses(SnapshotId{id.revision - 1, id.watermark, id.live_rows, id.digest}.text());
  refuses(SnapshotId{id.revision + 1, id.watermark, id.live_rows, id.digest}.text());
  refuses(SnapshotId{0, id.watermark, id.live_rows, id.digest}.text());
  refuses(SnapshotId{id.revision, id.watermark - 1, id.live_rows, id.digest}.text());
  refuses(SnapshotId{id.revision, id.watermark, id.live_rows - 1, id.digest}.text());
  refuses(SnapshotId{id.revision, id.watermark, id.live_rows, id.digest ^ 1}.text());
  refuses(site[0].act("snapshot", {{"dataset", "other"}})["id"]);
  for (const char* text : {"", "---", "1-2-3", "no such tag"}) refuses(text);
}

TEST(Snapshots, ACatalogThatLostHistoryRefusesItsIds) {
  Site site;
  site[0].load({{1, 1, 0}});
  Writer writer{site, 2};
  writer.open();
  const std::string kept = id_of(writer.append({{10, 2, 0}}, 20));
  ASSERT_TRUE(site.settle());
  const Kv::Listing backup = site.kv.list();
  const auto go_on = [&](float energy) {
    const std::string appended = id_of(writer.append({{25, 2, 1, energy}}, 30));
    return std::array{appended, id_of(site[0].reprocess({{1, 1, 0, energy}}))};
  };
  const auto lost = go_on(5);
  ASSERT_TRUE(site.settle());
  restore(site, backup);
  for (const std::string& id : lost) EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
  go_on(6);
  for (const std::string& id : lost) EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
  EXPECT_EQ(site[1].read(kept), (Events{{1, 1, 0}, {10, 2, 0}}));
}

TEST(Snapshots, ALaggingNodeAnswersOnlyForWhatItHolds) {
  Site site;
  Writer writer{site, 1};
  writer.open();
  const std::string known = id_of(writer.append({{10, 1, 0}}, 20));
  site[0].act("tag", {{"snapshot", known}, {"name", "paper"}});
  site[1].catalog.sync();
  site[1].link.cut(true);
  const std::string unknown = id_of(writer.append({{25, 1, 1}}, 30));
  EXPECT_EQ(site[1].timeline(known)->rows(), 1);
  EXPECT_EQ(site[1].timeline("paper"), site[1].timeline(known));
  EXPECT_THAT([&] { site[1].timeline(unknown); }, Fails(Fault::kRetry, ""));
  EXPECT_THAT([&] { site[1].timeline("latest"); }, Fails(Fault::kRetry, ""));
  site[1].link.cut(false);
  EXPECT_EQ(site[1].timeline(unknown)->rows(), 2);
}

TEST(Snapshots, AnIdThatIsOnItsWayIsAwaitedWithoutAskingTheStore) {
  constexpr uint64_t kBatches = 20;
  Site site;
  const Writer writer{site, 1};
  writer.open();
  // Each commit holds up the next on node 1.
  const auto slow =
      site[1].catalog.subscribe("version/", [](const auto&) { std::this_thread::sleep_for(5ms); });
  const size_t before = site[1].link.reads();
  for (uint64_t row = 0; row < 2 * kBatches; row += 2) {
    const auto time = static_cast<Nanos>(row);
    writer.append({{time, 1, row}}, time + 1);
    const Json answer = writer.append({{time + 1, 1, row + 1}}, time + 2);
    EXPECT_EQ(site[1].timeline(id_of(answer))->rows(), row + 2);
  }
  EXPECT_LT(site[1].link.reads() - before, kBatches / 2);
}

TEST(Snapshots, ATimelineThatSharesRunsEqualsOneLaidOutAfresh) {
  Site site({.segment_rows = 1, .upkeep_period = 1h});
  std::vector<std::pair<std::string, Events>> history;
  std::map<uint32_t, Events> runs;
  // New last, first and middle runs, and then new versions with other lengths.
  for (const auto& [run, rows] :
       {std::pair{2, 100}, {4, 100}, {5, 100}, {1, 60}, {3, 7}, {4, 30}, {5, 130}}) {
    const Events events = make_run(run, rows);
    const Json answer =
        runs.contains(run) ? site[0].reprocess(events, {{"drop_events", true}}) : site[0].load(events);
    runs[run] = events;
    history.emplace_back(id_of(answer),
                         Events(std::from_range, runs | std::views::values | std::views::join));
    EXPECT_EQ(site[0].read(), history.back().second);
  }
  for (const auto& [id, events] : history | std::views::reverse) EXPECT_EQ(site[1].read(id), events);
}

TEST(Snapshots, ATagNeverMoves) {
  Site site;
  const std::string first = id_of(site[0].load(make_run(1, 3)));
  for (size_t node : {0, 1}) site[node].act("tag", {{"name", "v1/é"}});
  site[0].load(make_run(2, 3));
  EXPECT_THAT([&] { site[2].act("tag", {{"name", "v1/é"}}); }, Fails(Fault::kConflict, "never moves"));
  for (const std::string& name : {std::string("latest"), first, std::string()}) {
    EXPECT_THAT([&] { site[2].act("tag", {{"name", name}}); }, Fails(Fault::kInput, "tag"));
  }
  EXPECT_EQ(site[2].act("tags")["tags"], Json({{"v1/é", first}}));
  EXPECT_EQ(site[2].read("v1/é"), make_run(1, 3));
  EXPECT_EQ(site[2].datasets->status()[0]["rows"], 6);
}

}  // namespace
}  // namespace corrow::dataset
