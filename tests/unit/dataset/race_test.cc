#include <barrier>

#include "volumes/volume.h"
#include "writer.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// The objects that the catalog says must be kept.
size_t kept_objects(Gateway& gateway) {
  gateway.catalog.sync();
  size_t count = 0;
  cluster::all_volumes(gateway.catalog.view())([&](uint64_t, const cluster::VolumePtr& volume) {
    count += cluster::numbers_in(cluster::live_objects(*volume)).size();
  });
  return count;
}

TEST(Races, AnUploadThatIsCutOffLeavesNothing) {
  Site site;
  const auto cut_off = [] { fail(Fault::kRetry, "cut off"); };
  EXPECT_THAT([&] { site[0].send("load", upload_of(make_batches(make_run(1, 2000)), cut_off)); },
              Fails(Fault::kRetry, "cut off"));
  ASSERT_TRUE(site.settle());
  EXPECT_GT(site[0].writer.written().size(), 10);
  EXPECT_EQ(kept_objects(site[1]), 0);
  EXPECT_EQ(site[1].count_keys("dataset/") + site[1].count_keys("staged/"), 0);
}

TEST(Races, OnlyWhatIsPublishedIsKept) {
  Site site;
  const Events events = make_run(1, 1000);
  site[0].send("load", upload_of(make_batches({events.rbegin(), events.rend()}, 100)));
  site[1].load(events);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[0].counters["runs_merged"], 1);
  EXPECT_EQ(kept_objects(site[2]), 10 /* packs */ + 20 /* segments */ + kNote);
}

TEST(Races, ALoaderWhoseStagingWasReclaimedCannotPublish) {
  Site site({.segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms, .abandon_after = 200ms});
  std::atomic<bool> has_staged = false;
  const auto watch = site[0].catalog.subscribe("staged/", [&](const std::string&) { has_staged = true; });
  const auto reclaimed = [&] { return site[1].count_keys("staging/") == 0; };
  const auto pause = [&] {
    EXPECT_TRUE(eventually([&] { return has_staged.load(); }));
    site[0].link.cut(true);
    EXPECT_TRUE(eventually(reclaimed));
    site[0].link.cut(false);
  };
  EXPECT_THAT([&] { site[0].send("load", upload_of(make_batches(make_run(1, 10)), pause)); },
              Fails(Fault::kRetry, "reclaimed"));
  EXPECT_EQ(kept_objects(site[1]), 0);
  until_answered([&] { return site[2].load(make_run(1, 10)); });
  EXPECT_EQ(site[1].read(), make_run(1, 10));
}

TEST(Races, ASlowLoaderShowsSignsOfLife) {
  Site site({.upkeep_period = 5ms, .abandon_after = 2s});
  const auto dawdle = [] { std::this_thread::sleep_for(2500ms); };
  site[0].send("load", upload_of(make_batches(make_run(1, 10)), dawdle));
  EXPECT_EQ(site[1].read(), make_run(1, 10));
}

TEST(Races, ObjectsInAVolumeThatWasSealedBeforeTheCommitAreWrittenAgain) {
  Site site;
  site[0].writer.after_next_segment([&] { seal_written_volumes(site[0]); });
  site[0].load(make_run(1, 10));
  EXPECT_EQ(site[0].writer.written().size(), 3 + kNote);
  Writer writer{site, 2, "writer", 1};
  writer.open();
  site[1].writer.after_next_segment([&] { seal_written_volumes(site[1]); });
  writer.append(make_run(2, 10), make_run(3, 1)[0].time);
  EXPECT_EQ(site[1].writer.written().size(), 4 + kNote);
  EXPECT_EQ(site[2].read(), make_run(1, 10) + make_run(2, 10));
  EXPECT_EQ(kept_objects(site[2]), 4 + 2 * kNote);
}

TEST(Races, ABatchIsStoredWhileItWaitsForItsTurnAndAgainIfItsVolumeIsSealed) {
  for (const bool sealed : {false, true}) {
    Site site;
    const Events events = make_run(1, 31);
    const Writer writer{site, 1};
    writer.open();
    writer.append(part(events, 0, 10), events[10].time);
    std::promise<void> stored;
    site[1].writer.after_next_segment([&] {
      if (sealed) seal_written_volumes(site[1]);
      stored.set_value();
    });
    auto third = std::async(std::launch::async, [&] {
      Writer{site, 1, "writer", 1}.append(part(events, 20, 30), events[30].time,
                                          {{"after", events[20].time}});
    });
    stored.get_future().wait();
    EXPECT_EQ(site[2].read(), part(events, 0, 10));
    writer.append(part(events, 10, 20), events[20].time);
    third.get();
    EXPECT_EQ(site[2].read(), part(events, 0, 30));
    EXPECT_EQ(site[1].writer.written().size(), sealed ? 4 : 2);
  }
}

TEST(Races, TinyRecordsInAVolumeThatWasSealedAreWrittenAgain) {
  Site site({.segment_rows = 20'000, .sort_rows = 20'000, .upkeep_period = 5ms});
  const Events events = make_run(1, 10'000);
  site[0].writer.after_next_pack([&] { seal_written_volumes(site[0]); });
  site[0].send("load", upload_of(make_batches(events, 5000)));
  EXPECT_EQ(site[0].writer.written().size(), 3 + kNote);
  EXPECT_EQ(site[1].read(), events);
}

TEST(Races, APackOfTinyRecordsIsCommittedBeforeTheNextIsWritten) {
  constexpr size_t kRows = kPackBytes / sizeof(Address) + 100;
  Site site({.segment_rows = 2 * kRows, .sort_rows = 2 * kRows, .upkeep_period = 5ms});
  Events events = make_run(1, kRows);
  for (Event& event : events) event.raw = std::format("{:{}}", event.event, sizeof(Address));
  WatchedWriter& writer = site[0].writer;
  writer.after_next_pack([&] { writer.after_next_pack([&] { seal_written_volumes(site[0]); }); });
  site[0].send("load", upload_of(make_batches(events, kRows / 2)));
  EXPECT_EQ(writer.written().size(), 4 + kNote);  // Only the second pack is written twice.
}

TEST(Races, ASwapNeedsTheVersionThatItBeganOn) {
  Site site;
  site[0].load(make_run(1, 10));
  const auto overtake = [&] { site[1].reprocess(make_run(1, 10, 3)); };
  EXPECT_THAT([&] { site[0].send("reprocess", upload_of(make_batches(make_run(1, 10, 2)), overtake)); },
              Fails(Fault::kConflict, "became version 2"));
  EXPECT_EQ(site[2].read(), make_run(1, 10, 3));
}

TEST(Races, ADelayedFirstTryDoesNotUndoALaterSwap) {
  Site site;
  site[0].load(make_run(1, 10));
  const Json revert = {{"run", 1}, {"version", 1}, {"request", "b"}};
  const Json swapped = site[0].reprocess(make_run(1, 10, 2), {{"request", "a"}});
  const Json reverted = site[0].act("revert", revert);
  const std::string last = id_of(site[0].reprocess(make_run(1, 10, 3), {{"request", "c"}}));
  EXPECT_EQ(site[1].reprocess(make_run(1, 10, 2), {{"request", "a"}}), swapped);
  EXPECT_EQ(site[2].act("revert", revert), reverted);
  EXPECT_EQ(site[0].latest(), last);
}

TEST(Races, TwoTriesOfOneBatchSaveItOnce) {
  Site site;
  const Writer first{site, 1};
  const Writer second{site, 1, first.name, 1};
  first.open();
  const Events events = make_run(1, 22);
  site[0].writer.after_next_segment([&] { second.append(part(events, 0, 10), events[10].time); });
  first.append(part(events, 0, 20), events[20].time);
  EXPECT_EQ(site[2].read(), part(events, 0, 20));
}

TEST(Races, ABatchCannotLandAfterItsRunIsClosed) {
  Site site;
  const Writer writer{site, 1};
  writer.open();
  writer.append({{10, 1, 0}}, 20);
  site[0].writer.after_next_segment([&] { Writer(site, 1, writer.name, 1).close(); });
  EXPECT_THAT([&] { writer.append({{25, 1, 1}}, 30); }, Fails(Fault::kConflict, "closed"));
  EXPECT_EQ(site[2].timeline()->watermark, 20);
}

TEST(Races, OfOverlappingLoadsExactlyOneIsPublished) {
  Site site;
  constexpr int kLoaders = 6;
  std::barrier together(kLoaders);
  std::atomic<int> refused = 0;
  {
    std::vector<std::jthread> loaders;
    for (uint32_t run = 0; run < kLoaders; ++run) {
      loaders.emplace_back([&, run] {
        try {
          site[run].send("load", upload_of({make_batch({{run, run, 0}, {100, run, 1}})},
                                           [&] { together.arrive_and_wait(); }));
        } catch (const Error& error) {
          refused += error.fault() == Fault::kConflict;
        }
      });
    }
  }
  EXPECT_EQ(refused, kLoaders - 1);
  EXPECT_EQ(site[0].read().size(), 2);
}

TEST(Races, CommitsThatTimeOutOrLandLateTakeEffectOnce) {
  Site site;
  for (size_t node = 0; node < 3; ++node) site[node].link.lose_commits(0.3);
  constexpr uint32_t kLive = 13;
  const Events live = make_run(kLive, 202);
  {
    std::vector<std::jthread> clients;
    for (uint32_t run = 1; run < kLive; ++run) {
      clients.emplace_back([&, run] {
        until_answered(
            [&] { return site[run].load(make_run(run, 120), {{"request", std::format("load {}", run)}}); });
        until_answered([&] {
          return site[run + 1].reprocess(make_run(run, 110, 2), {{"request", std::format("swap {}", run)}},
                                         false);
        });
      });
    }
    Writer writer{site, kLive};
    until_answered([&] { return writer.open(); });
    for (size_t end = 4; end <= 200; end += 4) {
      ++writer.node;
      until_answered([&] { return writer.append(part(live, end - 4, end), live[end].time); });
    }
    until_answered([&] { return writer.close(); });
  }
  ASSERT_TRUE(site.settle());
  site.kv.repeat_commits();
  ASSERT_TRUE(site.settle());
  Events expected;
  for (uint32_t run = 1; run < kLive; ++run) expected.append_range(make_run(run, 110, 2));
  EXPECT_EQ(site[0].read(), expected + part(live, 0, 200));
  for (const Timeline::Run& run : site[0].timeline()->runs)
    EXPECT_EQ(run.version, run.number == kLive ? 1 : 2);
}

}  // namespace
}  // namespace corrow::dataset
