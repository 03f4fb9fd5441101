// Restores of a cluster that has changed since its backup, or that does so meanwhile.
#include "base/plain.h"
#include "catalog/node_keys.h"
#include "membership/hold.h"
#include "recovering.h"
#include "repair/salvage.h"
#include "snapshots/records.h"
#include "volumes/label.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const DatasetOptions kOptions{.segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms};

void agree_to_all_doubts(Site& site) {
  for (auto doubts = outcome(site); !doubts.empty();) doubts = agree(site, doubts);
}

cluster::Findings survey(Site& site) {
  return site[0].salvage().survey([](size_t) {});
}

uint64_t recoverer(Site& site) { return last_restore(site[1].catalog.view())->restore().recoverer(); }

TEST(Restores, DataIsFoundThoughAllHoldersInTheBackupAreGone) {
  Site site(kOptions, 8);
  site.restore({});
  site.listed = {{0, 3}, {1, 3}, {2, 3}};
  site.start({3, 4, 5, 6, 7});
  agree_to_all_doubts(site);
  const Events events = make_run(1, 120);
  site[0].load(events);
  const Kv::Listing backup = site.kv.list();
  site.stop();
  site.start();
  for (const NodeId node : {0, 1, 2}) site[3].act("drain", {{"node", node}});
  ASSERT_TRUE(eventually([&] {
    bool held = false;
    cluster::all_volumes(site[3].catalog.view())([&](uint64_t, const cluster::VolumePtr& volume) {
      for (const NodeId node : {0, 1, 2}) held |= has_live_objects(*volume) && slot_of(*volume, node);
    });
    return !held;
  }));

  site.restore(backup);
  site.start({0, 1, 2});
  agree_to_all_doubts(site);
  EXPECT_EQ(site[0].read(), events);
}

// As after a repair that knew only of the backup's objects.
TEST(Restores, CodedRecordsAreFoundOnNodesThatHaveOtherSlots) {
  Site site(kOptions, 12);
  Kv::Listing backup = site.kv.list();
  const Events events = make_run(1, 40);
  site[0].load(events);
  const uint64_t id = site[0].writer.written().front().volume;
  cluster::Volume volume = *cluster::find_volume(site[0].catalog.view(), id);
  ASSERT_GT(volume.data_fragments(), 1);
  volume.clear_committed();
  std::ranges::rotate(*volume.mutable_slots(), volume.mutable_slots()->begin() + 1);
  backup.entries.push_back({cluster::volume_key(id), volume.SerializeAsString()});

  recover(site, backup);
  EXPECT_EQ(site[1].read(), events);
}

TEST(Restores, ADiskThatIsLostAfterItWasListedIsRefilled) {
  Site site(kOptions, 3);
  const Events events = make_run(1, 40);
  site[0].load(events);
  const cluster::Findings listed = survey(site);
  const std::set objects(std::from_range, site[0].writer.written());
  site.restore({});
  site.disks[2].wipe();
  site.start({}, [&] {
    EXPECT_TRUE(eventually([&] { return site[2].counters.read().contains("scrub_bytes_read"); }));
    site[0].salvage().adopt(listed, objects, [](Transaction&) {});
  });
  ASSERT_THAT(outcome(site), IsEmpty());
  ASSERT_TRUE(eventually([&] { return site[2].counters["repair_bytes_written"] > 0; }));
  expect_whole(site);

  site.stop();
  site.disks[0].wipe();
  site.disks[1].wipe();
  site.start();
  EXPECT_EQ(site[0].read(), events);
}

TEST(Restores, AClusterWithoutAWriteStaysFinalised) {
  Site site(kOptions, 4);
  ASSERT_TRUE(eventually([&] { return site[0].salvage().memos().kept().revision() != 0; }));
  recover(site, {});
  EXPECT_EQ(level_in_force(site[0].catalog.view()), this_release().level);
}

class OldLists : public testing::TestWithParam<NodeId> {};
INSTANTIATE_TEST_SUITE_P(OnOneNodeOrAll, OldLists, testing::Values(1, 3));

TEST_P(OldLists, NodesThatJoinedAfterTheBackupAreAwaited) {
  Site site(kOptions, 4);
  site.loses_memos = GetParam() == 1;
  site[0].load(make_run(1, 20));
  site.restore({});
  for (NodeId node = 0; node < GetParam(); ++node) site.listed[node] = 3;
  site.start({3});
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("node 3 does not answer")));
}

void remove_node_5(Site& site) {
  site.stop();
  site.kv.MemoryKv::commit({}, {{cluster::alive_key(5), std::nullopt}});
  site.start({5});
  site[0].act("remove_node", {{"node", 5}});
}

TEST(Restores, RemovedNodesAreNotAwaited) {
  Site site(kOptions, 6);
  const Kv::Listing backup = site.kv.list();
  remove_node_5(site);
  site[0].load(make_run(1, 20));
  for (const Kv::Listing& each : {backup, Kv::Listing(), Kv::Listing()}) {
    site.restore(each);
    site.start({5});
    EXPECT_THAT(outcome(site), IsEmpty());
    site[0].act("tag", {{"name", "paper"}});
  }
}

TEST(Restores, TheBackupsDrainsAreUndoneIfLaterRemovalsLeaveTooFewMachines) {
  for (const bool removes : {false, true}) {
    Site site(kOptions, 6);
    site[0].act("drain", {{"node", 0}});
    const Kv::Listing backup = site.kv.list();
    site[0].act("drain", {{"node", 0}, {"undo", true}});
    if (removes) remove_node_5(site);
    site[0].load(make_run(1, 20));
    site.restore(backup);
    site.start(removes ? std::set<NodeId>{3, 4, 5} : std::set<NodeId>());
    agree_to_all_doubts(site);
    EXPECT_EQ(site[0].catalog.view().get<cluster::Member>(cluster::member_key(0))->draining(), !removes);
    site[1].load(make_run(2, 20));
  }
}

TEST(Restores, TheBackupsHoldDoesNotComeBack) {
  Site site(kOptions, 5);
  site[0].act("hold", {{"node", 4}, {"for", 1h / 1ns}});
  ASSERT_TRUE(cluster::held_node(site[0].catalog.view()));
  recover(site, site.kv.list());
  EXPECT_FALSE(cluster::held_node(site[0].catalog.view()));
}

// As that of an addition to a friend, which is written again whenever another job has come first.
TEST(Restores, ADraftOfAVersionInTheBackupYieldsToItsNote) {
  Site site;
  site[0].load(make_run(1, 120));
  ASSERT_TRUE(site.settle());
  const Answers answers(site, {"latest"});
  const VersionId id = id_of(change_at(site[0].catalog.view(), "main", 1)->runs(0));
  pb::Version draft = *version_of(site[0].catalog.view(), id);
  draft.clear_recorded();
  Kv::Listing backup = site.kv.list();
  std::erase_if(backup.entries, [](const Kv::Entry& entry) {
    return entry.key == key::head("main") || entry.key == key::noted("main") ||
           entry.key.starts_with(key::changes("main"));
  });
  backup.entries.push_back({key::version(id), draft.SerializeAsString()});
  backup.entries.push_back({key::staging(id.write), pb::Staging().SerializeAsString()});
  recover(site, backup);
  ASSERT_TRUE(site.settle());
  answers.expect_in(site, {"latest"});
}

// Whether node 5 is removed and locked out, once node 4 is back with the only memo that shows its removal.
bool follows_a_late_removal(const std::set<NodeId>& away_from_the_restore) {
  Site site(kOptions, 6);
  const Kv::Listing backup = site.kv.list();
  remove_node_5(site);
  site[0].load(make_run(1, 20));
  EXPECT_TRUE(eventually([&] { return site[4].salvage().memos().kept().removed_members().contains(5); }));
  site.restore(backup);
  for (const size_t node : {0, 1, 2, 3}) site.disks[node].remove("objects/memo");
  site.start(away_from_the_restore);
  agree_to_all_doubts(site);
  site.stop();
  site.start({5});
  const CatalogView view = site[0].catalog.view();
  const bool is_removed = view.get<cluster::Member>(cluster::member_key(5))->removed();
  EXPECT_EQ(is_retired(view, 5), is_removed);
  return is_removed;
}

TEST(Restores, ARemovalThatOnlyALateMemoShowsHoldsUnlessTheNodeHasRunSince) {
  EXPECT_TRUE(follows_a_late_removal({4, 5}));
  EXPECT_FALSE(follows_a_late_removal({4}));
}

TEST(Restores, AMachineThatWentWithTheCatalogCanBeRemoved) {
  Site site(kOptions, 6);
  site.restore({});
  site.start({5});
  agree_to_all_doubts(site);
  site[0].act("remove_node", {{"node", 5}});
  EXPECT_TRUE(site[0].catalog.view().get<cluster::Member>(cluster::member_key(5))->removed());
}

TEST(Restores, ANodeThatCameBackAfterItsRemovalIsAwaited) {
  Site site(kOptions, 6);
  remove_node_5(site);
  const Kv::Listing backup = site.kv.list();
  site[0].act("drain", {{"node", 5}, {"undo", true}});
  site.stop();
  site.start();
  site[0].load(make_run(1, 20));
  site.restore(backup);
  site.start({5});
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("node 5 does not answer")));
}

TEST(Restores, LateDisksBringBackTheRowsOfARunThatWasMergedAfterTheBackup) {
  Site site(kOptions, 8, 500ms);
  const Writer writer{site, 1};
  const Events live = make_run(1, 8);
  writer.open();
  for (size_t row = 0; row < 6; row += 2) writer.append(part(live, row, row + 2), live[row].time + 1);
  const std::string id = site[0].latest();
  const auto small = site[0].timeline();
  const Kv::Listing backup = site.kv.list();
  writer.append(part(live, 6, 8), live[6].time + 1);
  writer.close();
  ASSERT_TRUE(eventually([&] {
    const cluster::Findings findings = survey(site);
    return std::ranges::none_of(small->segments,
                                [&](const auto& each) { return findings.has(object_of(each.stored)); });
  }));
  const uint64_t merged = site[0].timeline()->segments.front().stored.footer.volume;
  const cluster::VolumePtr volume = cluster::find_volume(site[0].catalog.view(), merged);

  site.restore(backup);
  site.start({std::from_range, volume->slots() | std::views::transform(&cluster::Slot::node)});
  agree_to_all_doubts(site);
  EXPECT_THAT([&] { site[0].read(id); }, Fails(Fault::kRetry, "out of reach"));
  site.stop();
  site.start();
  agree_to_delete(site);
  std::this_thread::sleep_for(kOptions.upkeep_period);  // For so long a layout may lag.
  EXPECT_EQ(site[0].read(id), part(live, 0, 6));
}

TEST(Restores, WritesThatFollowAWriteOffComeBack) {
  Site site(kOptions, 3);
  site[0].load(make_run(1, 20));
  site[0].act("tag", {{"name", "before"}});
  const Writer writer{site, 9};
  const Events live = make_run(9, 4);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  site.stop();
  for (MemoryFileSystem& disk : site.disks) disk.wipe();
  site.start();
  site[0].act("write_off");

  writer.append(part(live, 2, 4), live[2].time + 1);
  site[1].load(make_run(2, 20));
  const Json runs = site[0].act("runs");
  const Json tags = site[0].act("tags");
  site.restore({});
  site.start();
  agree_to_all_doubts(site);
  EXPECT_EQ(site[0].act("runs"), runs);
  EXPECT_EQ(site[0].act("tags"), tags);
}

// Three lacking machines make the first recovery give the last batch another appender.
TEST(Restores, ABackupFromBeforeAnEarlierRestoreKeepsWhatFollowedIt) {
  Site site(kOptions, 6);
  site.loses_memos = true;
  site.stop();
  site.start({3, 4, 5});
  for (const NodeId node : {3, 4, 5})
    site.kv.MemoryKv::commit({}, {{cluster::alive_key(node), std::nullopt}});
  const Writer writer{site, 1};
  const Events live = make_run(1, 6);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  writer.append(part(live, 2, 4), live[2].time + 1);
  const Kv::Listing backup = site.kv.list();
  const auto restore = [&](const Kv::Listing& from) {
    site.restore(from);
    site.start({3, 4, 5});
    EXPECT_THAT(agree(site, outcome(site)), IsEmpty());
  };
  restore({});
  std::vector<std::string> ids{site[0].latest()};
  restore(backup);
  ASSERT_EQ(site[0].latest(), ids.front());
  writer.append(part(live, 4, 6), live[4].time + 1, {{"since", live[2].time + 1}});
  writer.close();
  ids.push_back(id_of(site[0].load(make_run(2, 20))));
  const Answers answers(site, ids);
  for (int again = 0; again < 2; ++again) {
    restore(backup);
    answers.expect_in(site, ids);
  }
}

TEST(Restores, WhatHasBeenReadIsNotReadAgainAfterACrash) {
  constexpr size_t kSegments = 100;
  Site site(kOptions, 3);
  const Events events = make_run(1, kSegments * kOptions.segment_rows);
  site[0].load(events);
  site.restore({});
  size_t saved = 0;
  for (int64_t commits = 1; saved == 0; ++commits) {
    site.stop();
    site.kv.commits_left = INT64_MAX;
    site.start({}, [&] { site.kv.commits_left = commits; });
    ASSERT_TRUE(eventually([&] { return site.kv.commits_left < 0; }));
    saved = site[0].count_keys("segment/");
  }
  EXPECT_LT(saved, kSegments);
  site.stop();
  site.kv.commits_left = INT64_MAX;
  site.start();
  ASSERT_THAT(outcome(site), IsEmpty());
  EXPECT_EQ(site[1].read(), events);
}

TEST(Restores, ANodeThatRestartsLeavesTheRecoveryToASteadyOne) {
  Site site(kOptions, 4);
  site.restore({});
  site.start({3});
  const auto doubts = outcome(site);
  const uint64_t first = recoverer(site);
  site[0].restart();
  ASSERT_TRUE(eventually([&] { return recoverer(site) != first && recoverer(site) != 0; }));
  site[0].datasets.reset();
  agree_to_all_doubts(site);
}

TEST(Restores, ANodeThatIsCutOffFromItsPeersLeavesTheRecoveryToThem) {
  Site site(kOptions, 5);
  site.restore({});
  site.network.cap_timeouts(2s);
  site.network.isolate(0, true);
  site.start();
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("node 0 does not answer")));
}

// A recovery rests for a multiple of that time.
TEST(Restores, TheWaitForASilentNodeDoesNotCountAsListing) {
  constexpr Duration kTimeout = 3s;
  Site site(kOptions, 4);
  site.network.cap_timeouts(kTimeout);
  site.network.isolate(3, true);
  const cluster::Findings findings = survey(site);
  ASSERT_THAT(findings.absent, ElementsAre(3));
  EXPECT_GT(findings.listing_time, 0s);
  EXPECT_LT(findings.listing_time, kTimeout);
}

// The disks may have been copied before they had caught up.
std::vector<std::string> beside_new_disks(std::vector<std::string> doubts) {
  std::erase_if(doubts, [](const std::string& doubt) { return doubt.contains("came back empty"); });
  return doubts;
}

TEST(Restores, ALoadThatOnlyThreeOldDisksHadIsMissed) {
  Site site(kOptions, 5);
  site[0].load(make_run(1, 20));
  const std::vector old(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  site[0].load(make_run(2, 20));
  const auto note = cluster::find_volume(site[0].catalog.view(), site[0].writer.written().back().volume);
  site.restore({});
  for (const cluster::Slot& slot : note->slots()) site.disks[slot.node()].restore(old[slot.node()]);
  site.start();
  const auto doubts = outcome(site);
  EXPECT_THAT(beside_new_disks(doubts), ElementsAre(HasSubstr("had changes up to number 2")));
  EXPECT_THAT(agree(site, doubts), IsEmpty());
  recover(site, {});
}

TEST(Restores, ALastBatchThatOnlyThreeOldDisksHadIsMissed) {
  Site site(kOptions, 5);
  const Writer writer{site, 1};
  const Events live = make_run(1, 6);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  const std::vector old(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  writer.append(part(live, 2, 4), live[2].time + 1);
  const auto label = cluster::find_volume(site[0].catalog.view(), site[0].writer.written().back().volume);
  site.restore({});
  for (const cluster::Slot& slot : label->slots()) site.disks[slot.node()].restore(old[slot.node()]);
  site.start();
  EXPECT_THAT(beside_new_disks(outcome(site)), ElementsAre(HasSubstr("a batch is missing from the disks")));
}

TEST(Restores, TheReviewShowsThatALastBatchWhichOnlyThreeMachinesSawIsMissing) {
  Site site(kOptions, 5);
  const Writer writer{site, 1};
  const Events live = make_run(1, 6);
  writer.open();
  const std::string before = id_of(writer.append(part(live, 0, 2), live[0].time + 1));
  site.stop();
  site.start({3, 4});
  const std::vector old(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  const std::string last = id_of(writer.append(part(live, 2, 4), live[2].time + 1));
  site.restore({});
  const std::vector shelf(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  for (const NodeId node : {0, 1, 2}) site.disks[node].restore(old[node]);
  site.start();
  const auto review = review_of(site);
  EXPECT_EQ(snapshots_in(review)["main"], before);
  EXPECT_THAT(review, Contains(HasSubstr("with the watermark 2023-11-14T22:13:21.000000001Z")));
  EXPECT_THAT(review, Contains(HasSubstr("users, drains and write-offs are as in the backup")));
  EXPECT_THAT([&] { writer.append(part(live, 4, 6), live[4].time + 1); }, Fails(Fault::kRetry, "agreed"));

  // An agreement that is overtaken by the true disks does not cover what they show.
  site.stop();
  for (const NodeId node : {0, 1, 2}) site.disks[node].restore(shelf[node]);
  site.start({}, [&] { send_agreement(site, review); });
  EXPECT_EQ(snapshots_in(review_of(site))["main"], last);
  agree_to_all_doubts(site);
  EXPECT_EQ(site[0].read(last), part(live, 0, 4));
}

TEST(Restores, ABatchThatAQuotaRefusedAtItsCommitStaysAway) {
  Site site({.segment_rows = 50, .upkeep_period = 5ms}, 5);
  const Caller owner{.user = "ana", .datasets = {"main"}, .quota = 1};
  const Events live = make_run(5, 4);
  const Writer writer{site, 5};
  writer.open();
  site[0].writer.after_next_pack([&] { site[1].load(make_run(1, 20)); });
  Json request = writer.identity();
  request["until"] = live.back().time + 1;
  const auto append = [&] { site[0].send("append", upload_of(make_batches(live)), request, owner); };
  EXPECT_THAT(append, Fails(Fault::kConflict, "quota"));

  recover(site, {});
  EXPECT_EQ(site[0].read(), make_run(1, 20));
  writer.append(live, live.back().time + 1);
  recover(site, {});
  EXPECT_EQ(site[0].read(), make_run(1, 20) + live);
}

class ForeignMemos : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(NamedOrNot, ForeignMemos, testing::Values("trial", ""));

TEST_P(ForeignMemos, NeitherExpelANodeNorKeepOthersOut) {
  Site site(kOptions, 6);
  cluster::Memo memo;
  memo.set_cluster(GetParam());
  memo.set_epoch(1);
  memo.set_revision(1'000'000);
  (*memo.mutable_removed_members())[5].set_removed(true);
  const Bytes bytes = memo.SerializeAsString();
  const std::array head{static_cast<uint32_t>(bytes.size()), checksum(bytes)};
  site.stop();
  site.disks[0].wipe();
  site.disks[0].make_directory("objects");
  site.disks[0]
      .open_to_write("objects/memo")
      ->write(0, Bytes(bytes_of(std::span<const uint32_t>(head))) + bytes);
  site.start();
  EXPECT_THAT(site[0].salvage().memos().kept().removed_members(), IsEmpty());
  site[0].load(make_run(1, 20));
  site.restore({});
  site.start({5});
  EXPECT_THAT(outcome(site), Contains(HasSubstr("node 5 does not answer")));
}

TEST(Restores, ALongerTryThatFailedIsNoDoubtWhenTwoDisksReturn) {
  Site site(kOptions, 5);
  const Writer writer{site, 1};
  const Events live = make_run(1, 6);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
  EXPECT_THROW(writer.append(part(live, 2, 6), live[4].time + 1), Error);
  const std::string id = id_of(writer.append(part(live, 2, 4), live[2].time + 1));
  site.restore({});
  site.start({3, 4});
  agree_to_all_doubts(site);
  site.stop();
  site.start();
  EXPECT_THAT(late_doubts(site), IsEmpty());
  EXPECT_EQ(site[0].latest(), id);
}

TEST(Restores, SpareCopiesDoNotWidenAVolume) {
  Site site(kOptions, 6);
  site[0].load(make_run(1, 20));
  const ObjectId note = site[0].writer.written().back();
  cluster::Findings findings = survey(site);
  auto& holdings = findings.volumes.at(note.volume).holdings;
  const cluster::Findings::Holding copy = holdings.front();
  holdings.assign(4, copy);
  for (NodeId node = 0; node < 4; ++node) holdings[node].node = node;
  site.restore({});
  site.start({}, [&] {
    site[0].salvage().adopt(findings, {note}, [](Transaction&) {});
    EXPECT_EQ(cluster::find_volume(site[0].catalog.view(), note.volume)->slots_size(), 3);
  });
}

TEST(Restores, TheIdOfAnAppendOutlivesALoadThatWasCutShortBeforeItsNote) {
  Site site;
  const Writer writer{site, 9};
  const Events live = make_run(9, 4);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  site[1].writer.after_next_segment(
      [&] { site[1].writer.after_next_segment([] { fail(Fault::kRetry, "died"); }); });
  EXPECT_THROW(site[1].load(make_run(1, 20)), Error);
  const std::string id = id_of(writer.append(part(live, 2, 4), live[2].time + 1));
  ASSERT_EQ(site[0].read(id), make_run(1, 20) + live);
  EXPECT_EQ(site[0].catalog.view().get<pb::Noted>(key::noted("main"))->revision(), 2);
  recover(site, {});
  EXPECT_EQ(site[0].read(id), make_run(1, 20) + live);
}

TEST(Restores, ANoteThatIsTooLargeForAListingIsReadOnceInPieces) {
  Site site;
  Bytes label(20 << 20, 'x');
  label.back() = 'y';
  Bytes object;
  cluster::append_label(object, label);
  const ObjectId id = site[0].writer.write_segment(object, {});
  EXPECT_TRUE(survey(site).labels.at(id) == label);
  EXPECT_EQ(site.total("repair_bytes_read"), label.size());
}

TEST(Restores, TheRunsOfALargeLoadGoInSeveralNotes) {
  constexpr uint32_t kRuns = 50;
  Site site;
  Events events;
  for (uint32_t run = 1; run <= kRuns; ++run) events.append_range(make_run(run, 1));
  Batch batch = make_batch(events);
  for (int column = 0; column < 900; ++column)
    batch.table.columns.push_back(
        make_column(std::format("c{:0127}", column), Type::kUInt8, std::vector<uint8_t>(kRuns)));
  const std::string id = id_of(site[0].send("load", upload_of({batch})));
  const cluster::Findings findings = survey(site);
  for (const Bytes& label : findings.labels | std::views::values) EXPECT_LT(label.size(), 5 << 20);
  recover(site, {});
  EXPECT_EQ(site[1].latest(), id);
}

}  // namespace
}  // namespace corrow::dataset
