#include "friends/parts.h"
#include "removing.h"
#include "support/errors.h"

namespace corrow::dataset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Events with_other_records(Events events) {
  for (Event& event : events) event.raw = std::format("another {}", event.event);
  return events;
}

Address first_record(Gateway& gateway) {
  return read_rows(gateway.reader(), gateway.timeline()->segments[0].stored, 0, 1)
      .find("address")
      ->values<Address>()[0];
}

void fetch(Gateway& gateway, const Address& address) {
  std::string room(address.length, '\0');
  const std::span<char> out(room);
  gateway.reader().read_many({&address, 1}, {&out, 1}, {});
}

TEST(Removal, ADeletedRunStaysInOlderSnapshotsUntilTheyExpire) {
  Site site;
  site[0].load(make_run(1, 120));
  const Address record = first_record(site[0]);
  const ObjectId segment = index_of(site).front();
  const std::string both = id_of(site[0].load(make_run(2, 120)));
  delete_runs(site[1], {1});
  const std::string latest = site[2].latest();
  EXPECT_EQ(site[2].read(), make_run(2, 120));
  EXPECT_EQ(site[2].read(both), make_run(1, 120) + make_run(2, 120));

  expire_all(site[1]);
  await_freeing(site);
  EXPECT_EQ(site[2].latest(), latest);
  EXPECT_EQ(site[2].read(), make_run(2, 120));
  EXPECT_THAT([&] { site[2].read(both); }, HasExpired());
  EXPECT_THAT([&] { fetch(site[2], record); }, HasExpired());
  EXPECT_TRUE(is_released(site[0].catalog.view(), segment));
  EXPECT_EQ(live_packs(site[0]), packs_of(site[0]));
}

TEST(Removal, InheritedRecordsOutliveTheVersionThatStoredThem) {
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(make_run(1, 120, 5), {}, false);
  const Json report = site[0].act("expire", {{"older_than", 0}});
  EXPECT_EQ(report["raw_bytes"], 0);
  EXPECT_GT(report["index_bytes"], 0);
  expire_all(site[0]);
  await_freeing(site);
  EXPECT_EQ(site[1].read(), make_run(1, 120, 5));
  EXPECT_THAT([&] { site[1].act("revert", {{"run", 1}, {"version", 1}}); }, HasExpired());

  site[1].reprocess(make_run(1, 120, 9), {}, false);
  EXPECT_EQ(site[1].read(), make_run(1, 120, 9));
  delete_runs(site[1], {1});
  expire_all(site[1]);
  await_freeing(site);
  EXPECT_THAT(live_packs(site[0]), IsEmpty());
}

TEST(Removal, APackThatSpansRunsStaysWhileAnyOfThemNeedsIt) {
  Site site;
  site[0].load(make_run(1, 10) + make_run(2, 10));
  ASSERT_EQ(live_packs(site[0]).size(), 1);
  // The version of run 2 that is left is no longer of the write that run 1 shares.
  site[0].reprocess(make_run(2, 10, 5), {}, false);
  expire_all(site[0]);
  await_freeing(site);
  delete_runs(site[0], {1});
  expire_all(site[0]);
  await_freeing(site);
  EXPECT_EQ(site[1].read(), make_run(2, 10, 5));
}

TEST(Removal, ARunThatIsLoadedAgainInheritsNothingFromTheDeletedOne) {
  Site site;
  site[0].load(make_run(1, 20));
  delete_runs(site[0], {1});
  site[0].send("load", upload_of(make_batches(make_run(1, 20), 64, false)));
  EXPECT_EQ(site[0].reprocess(make_run(1, 20, 5), {}, false)["runs"][0]["version"], 2);
  EXPECT_THAT(site[0].read(), testing::Each(testing::Field(&Event::raw, std::nullopt)));
}

TEST(Removal, AReprocessingStartsAgainIfAVersionThatItInheritedFromExpires) {
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(with_other_records(make_run(1, 100)));
  // Only the first version has records for the last events.
  site[1].writer.after_next_segment([&] {
    expire_all(site[0]);
    await_freeing(site);
  });
  EXPECT_THAT([&] { site[1].reprocess(make_run(1, 120, 5), {}, false); },
              Fails(Fault::kRetry, "expired during"));
  EXPECT_EQ(site[1].read(), with_other_records(make_run(1, 100)));
}

TEST(Removal, AReprocessingOfARunThatIsDeletedMeanwhileIsRefused) {
  Site site;
  site[0].load(make_run(1, 20));
  site[1].writer.after_next_segment([&] { delete_runs(site[0], {1}); });
  EXPECT_THAT([&] { site[1].reprocess(make_run(1, 20, 5), {}, false); }, Fails(Fault::kInput, "no run 1"));
}

TEST(Removal, AReprocessingOfAVersionThatIsFreedMeanwhileIsAConflict) {
  Site site;
  const Events events = make_run(1, 20);
  site[0].load(events, {{"live", Json::array({Json::array({events[0].time, events.back().time + 1})})}});
  const auto meanwhile = [&] {
    site[0].reprocess(make_run(1, 20, 3));
    expire_all(site[0]);
    await_freeing(site);
  };
  EXPECT_THAT([&] { site[1].send("reprocess", upload_of(make_batches(make_run(1, 20, 5)), meanwhile)); },
              Fails(Fault::kConflict, "during this upload"));
}

TEST(Removal, ARefusalIsNotFinalIfAnEarlierTryIsSavedMeanwhile) {
  Site site;
  const Events events = make_run(1, 20);
  site[0].load(events);
  const Json request = {{"request", "the same"}};
  const auto refused = [&] {
    site[0].reprocess(make_run(1, 20, 5), request);
    fail(Fault::kConflict, "as by a full disk");
  };
  EXPECT_THAT([&] { site[1].send("reprocess", upload_of({}, refused), request); },
              Fails(Fault::kRetry, "just been saved"));
  EXPECT_EQ(site[1].reprocess(make_run(1, 20, 5), request)["runs"][0]["version"], 2);
}

TEST(Removal, AReaderOfAFriendsVersionThatWasFreedIsToldToAskAgain) {
  Site site;
  site[0].load(make_run(1, 20));
  add_scores(site[0], make_run(1, 20));
  const VersionId id = RunTables().latest(site[0].catalog.view(), "mine")->find(1)->id;
  site[0].act("delete", {{"dataset", "mine"}, {"all", true}, {"yes", true}});
  ASSERT_TRUE(eventually([&] { return version_of(site[0].catalog.view(), id)->freed(); }));
  EXPECT_EQ(fault_of([&] { parts_of(site[0].catalog.view(), id); }), Fault::kRetry);
}

TEST(Removal, APackThatHoldsOnlyRecordsOfUnchangedRunsIsReleased) {
  Site site({.upkeep_period = 5ms});
  site[0].load(make_run(1, 20));
  Events bare = make_run(2, 3);
  for (Event& event : bare) event.raw.reset();
  site[0].load(make_run(1, 20) + bare);
  ASSERT_TRUE(site.settle());
  site[0].catalog.sync();
  EXPECT_EQ(live_packs(site[0]), packs_of(site[0]));
}

TEST(Losses, AFriendsIncludeThoseOfItsEarlierAdditions) {
  Site site;
  const Events events = make_run(1, 20);
  site[0].load(events);
  const ObjectId first = add_scores(site[0], part(events, 0, 7));
  add_scores(site[0], part(events, 7, 20));
  write_off(site, {first});
  EXPECT_EQ(site[0].act("losses", {{"dataset", "mine"}, {"run", 1}})["events"], 7);
}

TEST(Removal, ATagEitherKeepsItsSnapshotOrIsRefused) {
  Site site;
  site[0].load(make_run(1, 10));
  for (int round = 0; round < 40; ++round) {
    const std::string old = site[0].latest();
    const Events events = site[0].read();
    site[0].reprocess(with_other_records(make_run(1, 10, static_cast<float>(round + 2))));
    site.kv.commit_time = 1ms;
    auto expiry = std::async(std::launch::async, [&] { expire_all(site[1]); });
    std::this_thread::sleep_for(round % 4 * 200us);
    const std::string name = std::to_string(round);
    bool is_tagged = true;
    try {
      site[2].act("tag", {{"name", name}, {"snapshot", old}});
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("expired"));
      is_tagged = false;
    }
    expiry.get();
    site.kv.commit_time = 0ms;
    await_freeing(site);
    if (is_tagged) {
      EXPECT_EQ(site[0].read(name), events);
    }
  }
}

TEST(Removal, ALateTryTakesNothingThatCameAfterItsCall) {
  Site site;
  site[0].load(make_run(1, 10));
  const Json asked = {{"dataset_revision", 1U}, {"yes", true}};
  const std::string second = id_of(site[0].reprocess(make_run(1, 10, 5)));
  site[0].reprocess(make_run(1, 10, 9));
  const auto with = [&](Json request) {
    request.update(asked);
    return request;
  };
  EXPECT_THAT([&] { site[1].act("delete", with({{"runs", {1}}})); }, Fails(Fault::kConflict, "just become"));
  EXPECT_THAT([&] { site[1].act("delete", with({{"all", true}})); }, Fails(Fault::kConflict, "just changed"));
  site[1].act("expire", with({{"older_than", 0}}));
  EXPECT_EQ(site[1].read(second), make_run(1, 10, 5));

  const Json deletion = {{"runs", {1}}, {"yes", true}, {"request", "once"}, {"dataset_revision", 3U}};
  site[1].act("delete", deletion);
  site[0].load(make_run(1, 10));
  site[2].act("delete", deletion);
  recover(site, {});
  site[2].act("delete", deletion);
  site.kv.repeat_commits();
  EXPECT_EQ(site[0].read(), make_run(1, 10));
}

TEST(Removal, AgeCountsFromWhenASnapshotWasSuperseded) {
  std::atomic<Nanos> now = wall_clock();
  const auto clock = [&] { return now.load(); };
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .cluster_clock = clock, .agreed_clock = clock});
  const std::string first = id_of(site[0].load(make_run(1, 10)));
  const std::string second = id_of(site[0].load(make_run(2, 10)));
  now = wall_clock() + 1h / 1ns;
  const std::string third = id_of(site[0].load(make_run(3, 10)));
  site[0].act("expire", {{"older_than", 1h / 1ns}, {"yes", true}});
  EXPECT_THAT([&] { site[0].read(first); }, HasExpired());
  EXPECT_EQ(site[0].read(second).size(), 20);
  now += 1000h / 1ns;
  site[0].act("expire", {{"older_than", 1h / 1ns}, {"yes", true}});
  EXPECT_THAT([&] { site[0].read(second); }, HasExpired());
  EXPECT_EQ(site[0].latest(), third);
}

// The second of two snapshots has no date that counts, so the first ages from the next expiry.
void expect_no_date(Site& site, const std::string& first) {
  const Json request = {{"older_than", 1}, {"yes", true}};
  site[0].act("expire", request);
  EXPECT_EQ(site[0].read(first).size(), 10);
  site[0].act("expire", request);
  EXPECT_THAT([&] { site[0].read(first); }, HasExpired());
}

TEST(Removal, ADateByOneNodesClockDoesNotCount) {
  Site site;
  const std::string first = id_of(site[0].load(make_run(1, 10)));
  site[0].load(make_run(2, 10));
  site[0].catalog.transact([](Transaction& transaction) {
    for (const uint64_t revision : {1, 2}) {
      pb::Change change = *transaction.get<pb::Change>(key::change("main", revision));
      change.set_time(kEpoch);
      change.clear_time_is_agreed();
      transaction.put(key::change("main", revision), std::move(change));
    }
  });
  expect_no_date(site, first);
}

TEST(Removal, AFirstDateBeforeTheDatasetsEventsDoesNotCount) {
  std::atomic<bool> is_slow = true;
  const auto clock = [&] { return is_slow ? kEpoch / 2 : wall_clock(); };
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .agreed_clock = clock});
  const std::string first = id_of(site[0].load(make_run(1, 10)));
  site[0].load(make_run(2, 10));
  is_slow = false;
  expect_no_date(site, first);
}

TEST(Removal, AChangeIsMadeThoughTooFewNodesTellTheTime) {
  std::atomic<bool> is_told = false;
  Site site({.upkeep_period = 5ms, .agreed_clock = [&] {
               if (!is_told) fail(Fault::kRetry, "too few nodes answer");
               return wall_clock();
             }});
  const std::string first = id_of(site[0].load(make_run(1, 10)));
  site[0].load(make_run(2, 10));
  is_told = true;
  expect_no_date(site, first);
}

TEST(Removal, NothingIsFreedWhileAKeptVersionCantShowWhatItNames) {
  Site site;
  site[0].load(make_run(1, 20));
  const std::set<ObjectId> packs = live_packs(site[0]);
  site[0].reprocess(make_run(1, 20, 5), {}, false);
  const std::vector<ObjectId> index = index_of(site);
  write_off(site, index);
  lose(site, index);
  site.start();
  expire_all(site[0]);
  ASSERT_TRUE(site.has_a_round());
  EXPECT_EQ(site[0].act("usage")["to_free"], 1);
  EXPECT_EQ(live_packs(site[0]), packs);
}

// The backup may be from any moment, and the files may or may not be gone.
TEST(Removal, ARestoreNeitherFindsWhatWasFreedNorMissesIt) {
  for (size_t age = 0; age < 12; ++age) {
    SCOPED_TRACE(age);
    Site site;
    std::vector<Kv::Listing> backups(1);
    const auto back_up = [&] { backups.push_back(site.kv.list()); };
    site[0].load(make_run(1, 120) + make_run(2, 10));
    site[0].act("tag", {{"name", "gone"}});
    const Writer writer{site, 3};
    writer.open();
    const Events live = make_run(3, 40);
    writer.append(part(live, 0, 20), live[20].time);
    back_up();
    const std::string old = id_of(writer.append(part(live, 20, 40), live.back().time + 1));
    writer.close();
    site[0].reprocess(make_run(2, 10, 5), {}, false);
    back_up();
    delete_runs(site[0], {1, 3});
    site[0].act("untag", {{"name", "gone"}});
    back_up();
    site[0].writer.after_next_segment(back_up);  // The note of the expiry, or that of the freeing.
    expire_all(site[1]);
    await_freeing(site);
    back_up();
    const std::string latest = site[0].latest();
    if (age % 2 == 0) delete_unknown(site);

    recover(site, backups.at(age / 2));
    EXPECT_EQ(site[1].latest(), latest);
    EXPECT_EQ(site[1].read(), make_run(2, 10, 5));
    EXPECT_THAT([&] { site[1].read(old); }, HasExpired());
    EXPECT_THAT([&] { site[1].act("tag", {{"name", "gone"}}); }, Fails(Fault::kConflict, "never used again"));
    await_freeing(site);
    EXPECT_EQ(live_packs(site[0]), packs_of(site[0]));
    EXPECT_EQ(site[0].count_keys("unread/"), 0);
    expect_whole(site);
    // Its notes are now of versions that were freed.
    recover(site, {});
    EXPECT_EQ(site[1].read(latest), make_run(2, 10, 5));
  }
}

TEST(Removal, LoadsLeaveRoomForTheLiveRunAndForRepair) {
  constexpr NodeId kNodes = 5;
  Site site({.segment_rows = 50, .upkeep_period = 5ms}, kNodes);
  Events heavy = make_run(1, 2000);
  for (Event& event : heavy) event.raw = std::string(4000, 'r');
  const Json first = site[0].load(heavy, {{"request", "first"}});
  site.stop();
  site.set_sweep_grace(200ms);  // Only now, since so large a load can outlast it.
  site.start();
  // Each disk is 70% full. Three of them could not take over from the other two.
  for (NodeId node = 0; node < kNodes; ++node)
    site.disks[node].set_capacity(std::ranges::fold_left(site.disks[node].files() | std::views::values,
                                                         uint64_t{1} << 20, std::plus()) *
                                  10 / 7);
  ASSERT_TRUE(eventually([&] { return site[0].count_keys("short_of_room/") >= 3; }));
  site[0].catalog.sync();
  EXPECT_THAT([&] { site[0].load(make_run(2, 10)); }, Fails(Fault::kConflict, "live run and repair"));
  EXPECT_EQ(id_of(site[0].load(heavy, {{"request", "first"}})), id_of(first));
  const Writer writer{site, 9};
  writer.open();
  writer.append(make_run(9, 10), make_run(9, 10).back().time + 1);
  writer.close();
  EXPECT_EQ(site[0].act("trim", {{"run", 9}, {"until", make_run(9, 10)[4].time}})["runs"][0]["rows"], 4);

  delete_runs(site[0], {1});
  expire_all(site[0]);
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { site[0].load(make_run(2, 10)); }); }));
}

TEST(Removal, ATryOfALoadThatWasFreedGetsTheSameAnswer) {
  Site site;
  const Json request = {{"request", "first"}};
  const Json answer = site[0].load(make_run(1, 20), request);
  site[0].reprocess(with_other_records(make_run(1, 20)));
  expire_all(site[0]);
  await_freeing(site);
  EXPECT_EQ(site[0].load(make_run(1, 20), request), answer);
  EXPECT_THAT([&] { site[0].load(make_run(1, 20, 2), request); }, Fails(Fault::kInput, "another upload"));
  EXPECT_EQ(site[0].read(), with_other_records(make_run(1, 20)));
}

TEST(Removal, SharedRecordsAreCountedAgainOnceAWriteOffIsUndone) {
  Site site;
  const Events events = make_run(1, 40);
  site[0].load(events);
  site[0].reprocess(part(events, 0, 30), {{"drop_events", true}}, false);
  site[0].act("tag", {{"name", "paper"}});
  site[0].reprocess(part(events, 10, 40), {{"drop_events", true}}, false);
  expire_all(site[0]);
  await_freeing(site);
  const Json whole = site[0].act("usage")["raw_bytes"];
  write_off(site, index_of(site));
  EXPECT_LT(site[1].act("usage")["raw_bytes"], whole);
  site[0].act("write_off", {{"undo", true}});
  EXPECT_EQ(site[1].act("usage")["raw_bytes"], whole);
}

TEST(Removal, NothingIsReleasedBeforeItsListHasANote) {
  Site site;
  site[0].load(make_run(1, 20));
  const std::set<ObjectId> packs = live_packs(site[0]);
  delete_runs(site[0], {1});
  std::atomic<bool> was_intact = false;
  site[0].writer.after_next_segment([&] { was_intact = live_packs(site[0]) == packs; });
  expire_all(site[1]);
  await_freeing(site);
  EXPECT_TRUE(was_intact);
}

TEST(Removal, AnExpiryThatTurnsUpLateTakesNothing) {
  Site site;
  const std::string first = id_of(site[0].load(make_run(1, 20)));
  site[0].reprocess(with_other_records(make_run(1, 20)));
  const Kv::Listing backup = site.kv.list();
  std::vector<MemoryFileSystem::Image> old;
  for (MemoryFileSystem& disk : site.disks) old.push_back(disk.image());
  expire_all(site[0]);
  await_freeing(site);

  site.restore(backup);
  std::vector<MemoryFileSystem::Image> true_disks;
  for (auto [disk, image] : std::views::zip(site.disks, old)) {
    true_disks.push_back(disk.image());
    disk.wipe();
    disk.restore(image);
  }
  site.start();
  ASSERT_THAT(outcome(site), IsEmpty());
  site[0].act("tag", {{"name", "since"}, {"snapshot", first}});
  site.stop();
  for (NodeId node = 0; node < true_disks.size(); ++node) site.add_disk(node, true_disks[node]);
  site.start();
  EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("deleted, expired or untagged")));
  EXPECT_EQ(site[1].read("since"), make_run(1, 20));
}

TEST(Removal, ADatasetOfLateWritesKeepsTheRecordsThatItHasInherited) {
  Site site;
  site[0].load(make_run(1, 20));
  const Kv::Listing backup = site.kv.list();
  std::vector<MemoryFileSystem::Image> old;
  for (MemoryFileSystem& disk : site.disks) old.push_back(disk.image());
  site[0].reprocess(make_run(1, 20, 5), {}, false);

  site.restore(backup);
  std::vector<MemoryFileSystem::Image> true_disks;
  for (auto [disk, image] : std::views::zip(site.disks, old)) {
    true_disks.push_back(disk.image());
    disk.wipe();
    disk.restore(image);
  }
  site.start();
  ASSERT_THAT(outcome(site), IsEmpty());
  delete_runs(site[0], {1});
  site.stop();
  for (NodeId node = 0; node < true_disks.size(); ++node) site.add_disk(node, true_disks[node]);
  site.start();
  const std::vector<std::string> doubts = late_doubts(site);
  ASSERT_THAT(doubts, ElementsAre(HasSubstr("kept apart")));
  expire_all(site[0]);
  ASSERT_TRUE(site.has_a_round());
  EXPECT_EQ(site[0].act("usage")["to_free"], 1);

  agree(site, doubts);
  EXPECT_THAT(late_doubts(site), IsEmpty());
  await_freeing(site);
  EXPECT_EQ(site[1].read("latest", site[1].datasets->status()[1]["name"].get<std::string>()),
            make_run(1, 20, 5));
}

}  // namespace
}  // namespace corrow::dataset
