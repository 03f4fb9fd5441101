#include "recovering.h"
#include "snapshots/records.h"
#include "support/memory_segments.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

constexpr Duration kUpkeepPeriod = 2ms;

class Conversion : public testing::Test {
 protected:
  // Meanwhile the nodes write old segments, and convert none.
  std::atomic<bool> is_old = false;

  DatasetOptions options{
      .segment_rows = 50,
      .encode = [this](const Table& rows, ThreadPool*,
                       const Bytes&) { return is_old ? encode_old_segment(rows) : encode_segment(rows); },
      .sort_rows = 200,
      .upkeep_period = kUpkeepPeriod,
      .has_spare_room = [this] { return !is_old; }};
};

uint64_t rows_left(Site& site) {
  site[0].catalog.sync();
  return site[0].datasets->to_convert()["rows"];
}

bool converts(Site& site) {
  return eventually([&] { return rows_left(site) == 0; });
}

// What a cluster holds before an upgrade: loaded, replaced, closed and live runs.
struct OldData {
  OldData(Site& site, std::atomic<bool>& is_old) {
    is_old = true;
    keep(site, id_of(site[0].load(make_run(1, 170) + make_run(2, 60))));
    keep(site, id_of(site[1].reprocess(make_run(1, 170, 9), Json::object(), false)));
    for (const uint32_t run : {3, 4}) {
      const Writer writer{site, run};
      const Events events = make_run(run, 12);
      writer.open();
      for (size_t row = 0; row < 12; row += 4)
        keep(site, id_of(writer.append(part(events, row, row + 4), events[row + 3].time + 1)));
      if (run == 4) break;
      writer.close();
      // A slow read that began before the merge would outlast the short grace of the merged segments.
      EXPECT_TRUE(eventually([&] { return site[0].count_keys("untidy/") == 0; }));
      site[1].catalog.sync();
      std::this_thread::sleep_for(kUpkeepPeriod);  // For so long a layout may lag.
    }
  }

  void keep(Site& site, const std::string& id) { snapshots[id] = site[1].read(id); }

  // Each node reads the footers to which its own layout leads.
  void expect_converted(Site& site) const {
    for (size_t node = 0; node < site.disks.size(); ++node) {
      site[node].catalog.sync();
      std::this_thread::sleep_for(kUpkeepPeriod);  // For so long a layout may lag.
      for (const auto& [id, events] : snapshots) {
        EXPECT_EQ(site[node].read(id), events);
        for (const Timeline::Segment& segment : site[node].timeline(id)->segments)
          EXPECT_FALSE(read_footer(site[node].reader(), segment.stored).old);
      }
    }
  }

  static constexpr uint64_t kRows = 170 + 60 + 170 + 12 + 12;
  std::map<std::string, Events> snapshots;
};

TEST_F(Conversion, RewritesEveryVersionOnceAndReleasesTheOld) {
  Site site(options, 5);
  const OldData data(site, is_old);
  ASSERT_TRUE(site.has_a_round());
  EXPECT_EQ(rows_left(site), OldData::kRows);
  std::set<ObjectId> old;
  for (const auto& [id, events] : data.snapshots) {
    for (const Timeline::Segment& segment : site[0].timeline(id)->segments)
      old.insert(object_of(segment.stored));
  }

  const std::string latest = site[0].latest();
  is_old = false;
  ASSERT_TRUE(converts(site));
  EXPECT_EQ(site[0].latest(), latest);
  data.expect_converted(site);
  for (const ObjectId& object : old)
    EXPECT_FALSE(std::ranges::contains(live_objects_in(site[0].catalog.view(), object.volume), object));
  EXPECT_TRUE(eventually([&] { return site.total("rows_converted") == OldData::kRows; }));

  site.kv.repeat_commits();
  data.expect_converted(site);
}

TEST_F(Conversion, SpreadsOverTheNodesAndEachTakesItsNewestCurrentRunsFirst) {
  Site site(options, 5);
  is_old = true;
  for (uint32_t run = 1; run <= 100; ++run) site[run].load(make_run(run, 4));
  const std::string replaced = site[0].latest();
  site[0].reprocess(make_run(100, 4, 9));
  ASSERT_TRUE(site.has_a_round());  // One that had begun would still take the replaced version for current.
  is_old = false;
  ASSERT_TRUE(converts(site));

  std::this_thread::sleep_for(kUpkeepPeriod);
  std::vector<ObjectId> expected;
  for (const Timeline::Segment& segment : site[0].timeline()->segments)
    expected.insert(expected.begin(), object_of(segment.stored));
  expected.push_back(object_of(site[0].timeline(replaced)->segments.back().stored));
  for (size_t node = 0; node < 5; ++node) {
    std::vector<ptrdiff_t> places;
    for (const ObjectId& object : site[node].writer.written()) {
      if (const auto found = std::ranges::find(expected, object); found != expected.end())
        places.push_back(found - expected.begin());
    }
    EXPECT_LT(places.size(), 70U);
    EXPECT_TRUE(std::ranges::is_sorted(places));
  }
}

TEST_F(Conversion, TakesTheSegmentsOfALoadThatBeganBeforeFinalising) {
  Site site(options);
  is_old = true;
  const Events events = make_run(1, 600);
  site[0].writer.after_next_segment([&] { is_old = false; });
  site[0].load(events);
  ASSERT_TRUE(converts(site));
  EXPECT_TRUE(eventually([&] { return site.total("rows_converted") > 0; }));
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[1].read(), events);
}

TEST_F(Conversion, OthersTakeTheShareOfANodeThatDoesNotGetOn) {
  options.abandon_after = 1s;
  Site site(options);
  is_old = true;
  const Events events = make_run(1, 2000);
  site[0].load(events);
  const uint64_t volume = site[0].timeline()->segments.front().stored.footer.volume;
  const NodeId idle = site[0].reader().holders({&volume, 1}).front().front();
  site[idle].datasets.reset();
  is_old = false;
  ASSERT_TRUE(eventually([&] { return site[idle + 1].datasets->to_convert()["rows"] == 0; }));
  EXPECT_EQ(site[idle + 1].read(), events);
}

TEST_F(Conversion, WaitsForRoom) {
  std::atomic<int> asked = 0;
  std::atomic<bool> room = false;
  options.has_spare_room = [&] { return ++asked, room.load(); };
  Site site(options);
  const OldData data(site, is_old);
  is_old = false;
  ASSERT_TRUE(eventually([&] { return asked > 10; }));
  EXPECT_EQ(rows_left(site), OldData::kRows);
  room = true;
  EXPECT_TRUE(converts(site));
}

TEST_F(Conversion, DoesNothingInAClusterWithoutOldSegments) {
  Site site(options);
  site[0].load(make_run(1, 170));
  EXPECT_EQ(rows_left(site), 0U);
  ASSERT_TRUE(site.has_a_round());
  EXPECT_EQ(site.total("rows_converted"), 0);
  EXPECT_EQ(site[0].count_keys("layout/"), 0U);
}

TEST_F(Conversion, GoesOnAfterAStopAtAnyCommit) {
  Site site(options, 3, 200ms);
  const OldData data(site, is_old);
  is_old = false;
  for (int64_t commits = 1; rows_left(site) > 0; ++commits) {
    site.kv.commits_left = commits;
    EXPECT_TRUE(eventually([&] { return site.kv.commits_left < 0 || rows_left(site) == 0; }));
    site.stop();
    site.kv.commits_left = INT64_MAX;
    site.start();
  }
  data.expect_converted(site);
}

TEST_F(Conversion, AnyBackupOrNoneRecoversTheNewSegmentsOnceTheOldAreDeleted) {
  for (const bool has_backup : {true, false}) {
    Site site(options, 5, 500ms);
    const OldData data(site, is_old);
    const Kv::Listing backup = has_backup ? site.kv.list() : Kv::Listing();
    const SegmentInfo last_to_go = site[0].timeline(data.snapshots.begin()->first)->segments.front().stored;
    is_old = false;
    ASSERT_TRUE(converts(site));
    ASSERT_TRUE(eventually([&] {
      return testing::Value([&] { read_footer(site[0].reader(), last_to_go); }, Fails(Fault::kRetry, ""));
    }));
    recover(site, backup);
    ASSERT_TRUE(converts(site));
    data.expect_converted(site);
  }
}

}  // namespace
}  // namespace corrow::dataset
