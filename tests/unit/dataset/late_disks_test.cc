// Disks that turn up after a recovery has read old images of them, with writes that it never saw.
#include "snapshots/records.h"
#include "true_disks.h"

namespace corrow::dataset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(TrueDisks, BeforeTheAgreementAllComesBackWithItsIdsAndOutlivesTheNextRestore) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  std::vector<std::string> ids{id_of(site[0].load(make_run(2, 120)))};
  for (size_t batch = 1; batch < 30; ++batch) ids.push_back(id_of(append(writer, batch)));
  site[0].act("tag", {{"name", "paper"}});
  writer.close();
  const Writer next{site, 6};
  const Events last = make_run(6, 2);
  next.open();
  ids.push_back(id_of(next.append(last, last[0].time + 1)));
  const Answers answers(site, ids);
  const Events all = site[0].read();
  restore_and_put_back_before_agreeing();
  EXPECT_EQ(site[0].read(), all);

  EXPECT_EQ(site[0].read(ids.front()), first + make_run(2, 120) + part(live, 0, 2));
  answers.expect_in(site, ids);
  expect_whole(site);
  site.restore({});
  site.start();
  agree_to_all_doubts();
  EXPECT_THAT(late_doubts(site), IsEmpty());
  answers.expect_in(site, ids);
}

TEST_F(TrueDisks, MergedBatchesAreKeptApartFromOneThatTheRecoveryGaveAnotherId) {
  const Writer writer{site, 5};
  writer.open();
  site[0].writer.after_next_segment([&] { old = images(); });
  for (size_t batch = 0; batch < 30; ++batch) append(writer, batch);
  const std::string id = site[0].latest();
  close_and_merge(writer);
  site[0].load(make_run(6, 20));
  restore_with_a_stand_in();
  ASSERT_EQ(site[0].read(), first + part(live, 0, 2));
  const std::string meanwhile = site[0].latest();
  const Answers answers(site, {meanwhile});

  site.stop();
  site.add_disk(0, shelf[0]);
  site.start();
  EXPECT_EQ(site[0].read("latest", keep_apart(late_doubts(site))), live + make_run(6, 20));
  EXPECT_EQ(site[0].latest(), meanwhile);
  answers.expect_in(site, {meanwhile});
  EXPECT_THAT([&] { site[0].read(id); }, Fails(Fault::kInput, "has no snapshot"));
}

TEST_F(TrueDisks, AfterTheAgreementNothingIsAppliedThoughNothingHasBeenWrittenSince) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  site[0].act("tag", {{"name", "paper"}});
  append(writer, 1);
  site[0].load(make_run(2, 20));
  restore_on_old_images();
  agree_to_delete(site);
  const Answers answers(site, {"latest"});

  const auto doubts = put_back();
  EXPECT_THAT(doubts, ElementsAre(HasSubstr("the tag 'paper'"), HasSubstr("writes to runs [2, 5]")));
  EXPECT_EQ(site[0].read("latest", keep_apart(doubts)), make_run(2, 20) + part(live, 2, 4));
  answers.expect_in(site, {"latest"});
  restore_again();
  answers.expect_in(site, {"latest"});
}

TEST_F(TrueDisks, BeforeTheAgreementATryThatFailedGivesWayToTheOneThatWasCommitted) {
  record_after_a_failed_try();
  const Answers answers(site, {"latest"});
  sweep(site);
  for (const size_t node : {3, 4, 5}) site.disks[node].wipe();
  restore_and_put_back_before_agreeing();
  answers.expect_in(site, {"latest"});
}

TEST_F(TrueDisks, TheLateWritesOfTwoRestoresGetADatasetEach) {
  old = images();
  site[0].reprocess(make_run(1, 20, 2));
  restore_on_old_images();
  write_elsewhere();
  const auto others = site.disks | std::views::drop(3);
  Images before = old;
  before.append_range(others | std::views::transform(&MemoryFileSystem::image));
  site[0].reprocess(make_run(1, 20, 3));
  site.stop();
  shelf.append_range(others | std::views::transform(&MemoryFileSystem::image));
  mount(before);
  restore_again();
  ASSERT_EQ(site[0].read(), first);

  const auto doubts = put_back();
  ASSERT_EQ(doubts.size(), 2);
  keep_apart(doubts);
  const auto read = [&](const std::string& doubt) { return site[0].read("latest", offered_in({doubt})); };
  EXPECT_THAT((std::vector{read(doubts[0]), read(doubts[1])}),
              testing::UnorderedElementsAre(make_run(1, 20, 2), make_run(1, 20, 3)));
  EXPECT_EQ(site[0].read(), first);
}

TEST_F(TrueDisks, MergedBatchesDoNotFollowOneThatWasNeverCommitted) {
  const Events other = record_after_a_failed_try();
  restore_with_a_stand_in();
  ASSERT_EQ(site[0].read(), first + other);

  EXPECT_EQ(site[0].read("latest", keep_apart(put_back())), live);
  EXPECT_EQ(site[0].read(), first + other);
}

TEST_F(TrueDisks, ATryThatWasNeverCommittedDoesNotTakeTheIdOfTheOneThatWas) {
  record_after_a_failed_try();
  sweep(site);
  restore_on_old_images();
  const std::string id = site[0].latest();
  const Events meanwhile = site[0].read(id);
  put_back();
  EXPECT_EQ(site[0].read(id), meanwhile);
}

TEST_F(TrueDisks, AFailedTryWithAnotherIdDoesNotGetThatOfTheOneThatWasCommitted) {
  const Writer writer{site, 5};
  writer.open();
  fail_a_try(writer);
  const std::string id = id_of(append(writer, 0));
  site[0].act("tag", {{"name", "paper"}});
  restore_with_a_stand_in();

  EXPECT_THAT(put_back(), testing::Contains(HasSubstr("'paper'")));
  EXPECT_THAT([&] { site[0].read(id); }, Fails(Fault::kInput, "has no snapshot"));
}

TEST_F(TrueDisks, TheirWritesAreNotAppliedIfTheyReturnWithASecondRestore) {
  old = images();
  site[0].reprocess(make_run(1, 20, 2));
  restore_on_old_images();
  write_elsewhere();
  site[0].act("tag", {{"name", "since"}});
  mount(shelf);
  restore_again();

  EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("writes to runs [1]")));
  EXPECT_EQ(site[0].read(), first);
}

TEST_F(TrueDisks, RunsAreKeptApartFromLaterOnesAndOutliveTheirFiles) {
  old = images();
  const std::string lost = id_of(site[0].load(make_run(2, 20) + make_run(3, 20) + make_run(4, 20)));
  site[0].send("reprocess", upload_of(make_batches(make_run(1, 20, 2), 7)));
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  restore_on_old_images();
  agree_to_delete(site);
  write_elsewhere();
  const std::string later = id_of(site[0].load(make_run(3, 10) + make_run(4, 20) + make_run(7, 20)));

  const auto doubts = put_back();
  EXPECT_THAT(doubts, ElementsAre(HasSubstr("writes to runs [1, 2, 3, 4, 5]")));
  EXPECT_TRUE(disk_awaits_review(site[0].catalog.view(), 5));
  EXPECT_THAT([&] { agree_to_delete(site); }, Fails(Fault::kConflict, "are in doubt"));
  const std::string apart = keep_apart(doubts);
  agree_to_delete(site);
  for (size_t node = 0; node < site.disks.size(); ++node) {
    site[node].act("tag", {{"name", std::to_string(node)}});
    ASSERT_TRUE(eventually([&] { return site[node].salvage().memos().kept().earlier().empty(); }));
  }
  for (int restores = 0; restores < 2; ++restores) {
    delete_unknown(site);
    restore_again();
    EXPECT_THAT(late_doubts(site), IsEmpty());
    EXPECT_EQ(site[0].latest(), later);
    EXPECT_EQ(site[0].read(later), first + make_run(3, 10) + make_run(4, 20) + make_run(7, 20));
    EXPECT_THAT([&] { site[0].read(lost); }, Fails(Fault::kInput, "lost"));
    EXPECT_EQ(site[0].read("latest", apart),
              make_run(1, 20, 2) + make_run(2, 20) + make_run(3, 20) + make_run(4, 20) + part(live, 0, 2));
  }
}

class TrueDisksOfEachRelease : public TrueDisks, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ThisOrEarlier, TrueDisksOfEachRelease, testing::Bool());

TEST_P(TrueDisksOfEachRelease, AVersionThatComesBackAloneHasTheRecordsThatItInherited) {
  Events events = with_own_checksum("a");
  events[0].run = 0;
  site[0].load(events);
  old = images();
  events[0].raw = with_own_checksum("b")[0].raw;
  events[0].energy = 3;
  site[0].reprocess(events);
  const ObjectId skipped = index_of(site).front();
  events[0].energy = 2;
  site[0].reprocess(events, Json::object(), false);
  if (GetParam()) note_as_before_0_6_1(site);
  lose(site, {skipped});
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(2, 20));
  const auto doubts = put_back();
  EXPECT_THAT(doubts, testing::Contains(HasSubstr("writes to runs [0] that are incomplete")));
  EXPECT_EQ(site[0].read("latest", keep_apart(doubts)), events);
}

TEST_F(TrueDisks, ARevertIsADoubtWhileTheWriteThatItUndidIsMissing) {
  old = images();
  const std::set<ObjectId> before = notes_in(site[0].catalog.view());
  site[0].reprocess(make_run(1, 20, 2));
  std::vector notes(std::from_range, notes_in(site[0].catalog.view()));
  std::erase_if(notes, [&](ObjectId note) { return before.contains(note); });
  revert(1);
  lose(site, notes);
  restore_on_old_images();

  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("changes [2] that are on no disk")));
}

TEST_F(TrueDisks, EveryVersionOfARunIsKept) {
  old = images();
  site[0].load(make_run(2, 20) + make_run(3, 20));
  site[0].reprocess(make_run(2, 20, 2) + make_run(3, 20, 2));
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(3, 20, 2));

  const std::string apart = keep_apart(put_back());
  EXPECT_EQ(site[0].read("latest", apart), make_run(2, 20, 2) + make_run(3, 20, 2));
  site[0].act("revert", {{"dataset", apart}, {"run", 2}, {"version", 1}});
  EXPECT_EQ(site[0].read("latest", apart), make_run(2, 20) + make_run(3, 20, 2));
  EXPECT_EQ(site[0].read(), first + make_run(3, 20, 2));
}

TEST_F(TrueDisks, AVersionThatTurnsUpAfterALaterOneIsOfferedToo) {
  old = images();
  site[0].load(make_run(2, 20));
  const ObjectId loaded = index_of(site).back();
  site[0].reprocess(make_run(2, 20, 2));
  site.stop();
  const Images whole = images();
  lose(site, {loaded});
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(3, 20));
  EXPECT_EQ(site[0].read("latest", keep_apart(put_back())), make_run(2, 20, 2));

  mount(whole);
  site.start();
  EXPECT_EQ(site[0].read("latest", keep_apart(late_doubts(site))), make_run(2, 20));
}

TEST_F(TrueDisks, ALiveRunThatWasClosedAndReprocessedStaysLive) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  writer.close();
  const Events reprocessed = part(make_run(5, 60, 2), 0, 2);
  site[0].reprocess(reprocessed);
  site[0].load(make_run(6, 20));
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(2, 20));

  const auto doubts = put_back();
  EXPECT_EQ(site[0].read("latest", keep_apart(doubts)), reprocessed + make_run(6, 20));
  EXPECT_EQ(site[0].read(), first + make_run(2, 20) + part(live, 0, 2));
}

TEST_F(TrueDisks, ARevertThatCannotComeBackIsADoubt) {
  site[0].reprocess(make_run(1, 20, 2));
  old = images();
  revert(1);
  restore_on_old_images();
  write_elsewhere();
  site[0].reprocess(make_run(1, 20, 3));

  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("writes to runs [1]")));
  EXPECT_EQ(site[0].read(), make_run(1, 20, 3));
}

TEST_F(TrueDisks, ATagWhoseNameHasBeenGivenAgainIsADoubt) {
  old = images();
  const std::string tagged = id_of(site[0].load(make_run(2, 20)));
  site[0].act("tag", {{"name", "paper"}});
  restore_on_old_images();
  write_elsewhere();
  site[0].act("tag", {{"name", "paper"}});

  EXPECT_THAT(put_back(), ElementsAre(testing::AllOf(HasSubstr("'paper'"), HasSubstr(tagged)),
                                      HasSubstr("writes to runs [2]")));
  EXPECT_EQ(site[0].read("paper"), first);
}

TEST_F(TrueDisks, ALiveRunThatHasGoneOnStaysAsItIs) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  append(writer, 1);
  site[0].load(make_run(2, 20));
  restore_on_old_images();
  write_elsewhere();
  append(writer, 2);

  const std::string apart = keep_apart(put_back());
  EXPECT_EQ(site[0].read(), first + part(live, 0, 2) + part(live, 4, 6));
  EXPECT_EQ(site[0].read("latest", apart), make_run(2, 20) + part(live, 2, 4));
  EXPECT_EQ(site[0].act("runs", {{"dataset", apart}})["runs"][1]["recorded"],
            Json::array({Json::array({live[0].time + 1, live[2].time + 1})}));
}

TEST_F(TrueDisks, BatchesDoNotJoinADatasetThatHasHadALoad) {
  const Writer writer{site, 5};
  writer.open();
  old = images();
  append(writer, 0);
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(2, 20));

  EXPECT_EQ(site[0].read("latest", keep_apart(put_back())), part(live, 0, 2));
  EXPECT_EQ(site[0].read(), first + make_run(2, 20));
}

TEST_F(TrueDisks, ARunThatTheBackupHasClosedGetsNoBatchOfALaterHistory) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  site[0].datasets.reset();
  const std::string id = id_of(Writer{.site = site, .run = 5, .node = 1}.close());
  site[0].catalog.transact([&](Transaction& transaction) {  // As if it were yet to be merged.
    const auto opening = transaction.get<pb::Change>(key::change("main", 2));
    claim_compaction(transaction, "main", id_of(opening->runs(0)), 0);
  });
  const Kv::Listing backup = site.kv.list();
  restore_on_old_images();
  append(writer, 1);
  writer.close();

  site.restore(backup);
  site.start();
  agree_to_all_doubts();
  EXPECT_EQ(site[0].read(id), first + part(live, 0, 2));
  EXPECT_EQ(site[0].read("latest", keep_apart(late_doubts(site))), part(live, 2, 4));
}

TEST_F(TrueDisks, BatchesAreKeptApartThoughTheBackupHasMergedAwayTheOneBefore) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  site[0].writer.after_next_segment([&] { old = images(); });
  for (size_t batch = 1; batch < 30; ++batch) append(writer, batch);
  close_and_merge(writer);
  const std::string id = site[0].latest();
  const Kv::Listing backup = site.kv.list();
  restore_with_a_stand_in();
  ASSERT_EQ(site[0].read(), first + part(live, 0, 4));
  const Events later = part(make_run(5, 60, 2), 4, 8);
  writer.open();
  writer.append(part(later, 0, 2), later[0].time + 1);
  writer.append(part(later, 2, 4), later[2].time + 1);

  site.restore(backup);
  for (size_t node = 0; node < shelf.size(); ++node) site.add_disk(node, shelf[node]);
  site.start();
  agree_to_all_doubts();
  const auto doubts = late_doubts(site);
  EXPECT_THAT(doubts, testing::Contains(HasSubstr("runs [5] that are incomplete")));
  ASSERT_THAT(doubts, testing::Contains(HasSubstr("kept apart")));
  const std::string apart = keep_apart(doubts);
  delete_unknown(site);
  site.start();
  EXPECT_EQ(site[0].read("latest", apart), later);
  EXPECT_EQ(site[0].act("runs", {{"dataset", apart}})["runs"][0]["recorded"],
            Json::array({Json::array({later[0].time, later[2].time + 1})}));
  EXPECT_EQ(site[0].latest(), id);
  EXPECT_EQ(site[0].read(), first + live);
}

TEST_F(TrueDisks, BatchesThatWereKeptApartDoNotDisplaceLaterOnesInTheNextRestore) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  writer.append(part(live, 2, 8), live[6].time + 1);
  site[0].act("tag", {{"name", "shift"}});
  restore_on_old_images();
  write_elsewhere();
  const std::string id = id_of(append(writer, 10));
  const std::string apart = keep_apart(put_back());

  restore_again();
  EXPECT_EQ(site[0].latest(), id);
  EXPECT_EQ(site[0].read(), first + part(live, 0, 2) + part(live, 20, 22));
  EXPECT_EQ(site[0].read("latest", apart), part(live, 2, 8));
}

TEST_F(TrueDisks, OtherRecordsWithTheSameChecksumsAreADoubt) {
  Events events = with_own_checksum("a");
  events[0].run = 0;
  old = images();
  site[0].load(events);
  restore_on_old_images();
  write_elsewhere();
  events[0].raw = with_own_checksum("b")[0].raw;
  site[0].load(events);

  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("writes to runs [0]")));
}

class TrueDisksOfARunThatWasSentAgain : public TrueDisks, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(MergedOrNot, TrueDisksOfARunThatWasSentAgain, testing::Bool());

TEST_P(TrueDisksOfARunThatWasSentAgain, KeepJustTheBatchesThatItLacks) {
  const bool is_merged = GetParam();
  Events events = part(live, 0, 8);
  events[5].raw = with_own_checksum("a")[0].raw;
  const Writer writer{site, 5};
  const auto send = [&](size_t from, size_t end) {
    writer.append(part(events, from, end), events[end - 1].time + 1);
  };
  writer.open();
  send(0, 2);
  old = images();
  for (const size_t from : {2, 4}) send(from, from + 2);
  if (is_merged) close_and_merge(writer);
  restore_on_old_images();
  write_elsewhere();
  const Events late = part(events, 2, 6);
  events[5].raw = with_own_checksum("b")[0].raw;
  send(2, 8);

  const std::string apart = keep_apart(put_back());
  close_and_merge(writer);
  delete_unknown(site);
  site.start();
  EXPECT_EQ(site[0].read("latest", apart), late);
  EXPECT_EQ(site[0].read(), first + events);
}

TEST_F(TrueDisks, TheSameEventsDoNotStandForAVersionWithOtherLiveTime) {
  old = images();
  site[0].reprocess(first, {{"live", {{first.front().time - 1, first.back().time + 1}}}});
  restore_on_old_images();
  write_elsewhere();
  revert(1);

  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("writes to runs [1]")));
}

TEST_F(TrueDisks, TheyAreReadAfterImagesThatCameLateThemselves) {
  old = images();
  site[0].load(make_run(2, 20));
  site.restore({});
  shelf = images();
  site.start({0, 1, 2});
  agree_to_all_doubts();
  mount(old);
  site.start();
  EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("writes to runs [1]")));

  EXPECT_EQ(site[0].read("latest", keep_apart(put_back())), first + make_run(2, 20));
}

TEST_F(TrueDisks, ASecondRestoreReadsWhatTheFirstHadToDoWithout) {
  site[0].load(make_run(2, 20));
  site.restore({});
  site.start({0, 1, 2});
  agree_to_all_doubts();
  site.restore({});
  site.start();
  agree_to_all_doubts();
  EXPECT_EQ(site[0].read("latest", keep_apart(late_doubts(site))), first + make_run(2, 20));
}

// Their segments were adopted to be checked, but no run has them until the doubt is agreed.
class TrueDisksThatLeaveAgain : public TrueDisks {
 protected:
  TrueDisksThatLeaveAgain() {
    old = images();
    site[0].load(make_run(2, 20));
    const Writer writer{site, 5};
    writer.open();
    append(writer, 0);
    append(writer, 1);
    restore_on_old_images();
    write_elsewhere();
    site[0].load(make_run(3, 20));
    EXPECT_THAT(put_back(), ElementsAre(HasSubstr("runs [2, 5] that it lacks")));
  }

  void expect_their_writes_once_they_are_back() {
    const auto doubts = put_back();
    ASSERT_THAT(doubts, ElementsAre(HasSubstr("runs [2, 5] that it lacks")));
    EXPECT_EQ(site[0].read("latest", keep_apart(doubts)), make_run(2, 20) + part(live, 0, 4));
    EXPECT_EQ(site[0].read(), first + make_run(3, 20));
    expect_whole(site);
  }
};

TEST_F(TrueDisksThatLeaveAgain, LoseNoWriteToARestoreWithoutThem) {
  site.restore(site.kv.list());
  now += time_to_restore;
  mount(old);
  site.start();
  agree_to_all_doubts();
  expect_their_writes_once_they_are_back();
}

TEST_F(TrueDisksThatLeaveAgain, LoseNoWriteToAReadingOfOtherDisks) {
  mount(old);
  site.start();
  late_doubts(site);
  expect_whole(site);
  expect_their_writes_once_they_are_back();
}

TEST_F(TrueDisks, GivingUpSomeWritesOfARunDoesNotGiveUpThoseThatTurnUpLater) {
  const Writer writer{site, 5};
  writer.open();
  append(writer, 0);
  old = images();
  append(writer, 1);
  append(writer, 2);
  const Images middle = images();
  append(writer, 3);
  restore_on_old_images();
  write_elsewhere();
  append(writer, 4);
  mount(middle);
  site.start();
  const auto shown = late_doubts(site);
  ASSERT_THAT(shown, ElementsAre(HasSubstr("writes to runs [5]")));
  agree(site, shown);
  mount(middle);
  site.start();
  EXPECT_THAT(late_doubts(site), IsEmpty());

  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("writes to runs [5]")));
  agree(site, shown);
  EXPECT_THAT([&] { agree_to_delete(site); }, Fails(Fault::kConflict, "are in doubt"));
}

TEST_F(TrueDisks, ADoubtStaysAsTheyReturnOneByOneThoughTheirImagesHidAnEarlierRestore) {
  time_to_restore = 0;
  old = images();
  site.restore({});
  site.start({3, 4, 5});
  agree_to_all_doubts();
  site[0].load(make_run(2, 1000) + make_run(3, 20));  // Its note shares a volume with some segment.
  restore_on_old_images();
  write_elsewhere();
  site[0].load(make_run(3, 10));
  for (size_t node = 0; node < shelf.size(); ++node) {
    site.stop();
    site.disks[node].restore(shelf[node]);
    site.start();
    EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("writes to runs [2, 3]"))) << node;
    EXPECT_EQ(site[0].read(), first + make_run(3, 10));
  }
}

TEST_F(TrueDisks, AHiddenRestoresWritesDoNotDisplaceLaterOnesInTheNext) {
  const Events all = fork_history();
  const std::string id = site[0].latest();
  EXPECT_THAT(put_back(), ElementsAre(HasSubstr("writes to runs [3, 5]")));
  // So its memos give way to new ones, however many commits it had.
  EXPECT_GT(epoch_of(site[0].catalog.view()), 1);

  for (int restores = 0; restores < 2; ++restores) {
    site.restore({});
    site.start();
    ASSERT_THAT(outcome(site), IsEmpty());
    EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("writes to runs [3, 5]")));
    EXPECT_EQ(site[0].read(), all);
    EXPECT_EQ(site[0].latest(), id);
  }
}

TEST_F(TrueDisks, ARestoreThatIsTheFirstToSeeAHiddenOneKeepsTheLater) {
  const Events all = fork_history(1h);
  site.stop();
  site.add_disk(0, shelf[0]);
  restore_again();
  EXPECT_THAT(late_doubts(site), ElementsAre(HasSubstr("writes to runs [3, 5]")));
  EXPECT_EQ(site[0].read(), all);
}

TEST_F(TrueDisks, ARestoreThatIsTheFirstToSeeAHiddenOneAsksIfTheClockStoodStill) {
  fork_history();
  mount({shelf[0]});  // The others keep the second restart.
  site.restore({});
  site.start();
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("two histories")));
}

// As after the upgrade of a node that a recovery has read under release 0.5.0.
TEST_F(TrueDisks, ThoseThatAreOnlyReadAgainDoNotReopenTheReview) {
  old = images();
  restore_on_old_images();
  site[0].act("agree_to_restore", {{"id", site[0].review.status({0})["id"]}, {"users", true}});
  site[0].datasets.reset();  // So the reading never ends.
  site[0].catalog.transact([&](Transaction& transaction) {
    edit_restore(transaction, [](proto::Lineage::Restore& restore) {
      for (const NodeId node : {0, 1, 2, 3, 4, 5}) {
        restore.add_nodes_agreed(node);
        restore.add_unlabelled(node);
      }
      restore.clear_heard();
      return true;
    });
  });
  ASSERT_TRUE(
      eventually([&] { return last_restore(site[0].catalog.view())->restore().unlabelled().empty(); }));
  EXPECT_TRUE(disk_awaits_review(site[0].catalog.view(), 0));
  EXPECT_EQ(site[0].review.status({0, 1, 2}), nullptr);
}

TEST_F(TrueDisks, ANodeThatTheirReadingMissesKeepsItsReview) {
  old = images();
  restore_on_old_images();
  agree_to_delete(site);
  const auto restore = [&] { return last_restore(site[0].catalog.view())->restore(); };

  mount(shelf);
  site.start({}, [&] {
    site.network.cap_timeouts(200ms);
    site.network.isolate(5, true);
  });
  ASSERT_TRUE(eventually(
      [&] { return std::ranges::contains(restore().unheard(), 5U, &proto::Lineage::Witness::node); }));
  site.network.isolate(5, false);
  site.network.cap_timeouts(1min);
  ASSERT_TRUE(eventually([&] {
    const auto state = restore();
    return state.unheard().empty() && state.late() == 0;
  }));
  EXPECT_THAT(site[0].review.status({0, 1, 2, 3, 4, 5})["nodes"], ElementsAre(0, 1, 2));
}

TEST_F(TrueDisks, OneThatWasFullGetsItsLabelOnceItHasRoom) {
  old = images();
  site.disks[5].set_capacity(0);
  restore_on_old_images();
  const auto is_known_by_its_label = [&] {
    std::string label(16, ' ');
    site.disks[5].open("objects/label")->read(0, label);
    return std::ranges::contains(last_restore(site[0].catalog.view())->restore().heard(),
                                 std::stoull(label, nullptr, 16));
  };
  EXPECT_FALSE(is_known_by_its_label());
  site.disks[5].set_capacity(1 << 30);
  EXPECT_TRUE(eventually(is_known_by_its_label));
}

TEST_F(TrueDisks, ARestartIsNoReturn) {
  old = images();
  restore_on_old_images();
  agree_to_delete(site);
  site.stop();
  for (MemoryFileSystem& disk : site.disks) disk.cut_power();
  site.start();
  EXPECT_FALSE(disk_awaits_review(site[0].catalog.view(), 0));
}

}  // namespace
}  // namespace corrow::dataset
