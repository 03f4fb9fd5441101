// Deletions, expiries and untags that only late disks show. They hold if those come before the agreement.
#include "removing.h"
#include "true_disks.h"

namespace corrow::dataset {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LateRemovals : public TrueDisks {
 protected:
  // The files go too, as the sweepers would have it.
  void free_expired() {
    expire_all(site[0]);
    await_freeing(site);
    delete_unknown(site);
    start_without({3, 4, 5});
  }
  void free_run(uint32_t run) {
    delete_runs(site[0], {run});
    free_expired();
  }
  void record(const Writer& writer, size_t batches) {
    writer.open();
    for (size_t batch = 0; batch < batches; ++batch) append(writer, batch);
  }
  void add_friend(const std::string& name = "psd") {
    Batch batch = make_batch(first, false);
    std::erase_if(batch.table.columns, [](const Column& column) { return column.field.name == "time"; });
    batch.timestamps = {};
    batch.table.columns[0].field.name = name;
    site[0].send("add_columns", upload_of({batch}), {{"dataset", "mine"}, {"of", "main"}});
  }
  void expect_all_to_come_back() {
    site[0].act("tag", {{"name", "paper"}});
    const Answers answers(site, {"paper", "latest"});
    const std::set<ObjectId> packs = live_packs(site[0]);
    restore_and_put_back_before_agreeing();
    answers.expect_in(site, {"paper", "latest"});
    EXPECT_EQ(live_packs(site[0]), packs);
    expect_whole(site);
    restore_again();
    EXPECT_THAT(late_doubts(site), IsEmpty());
    answers.expect_in(site, {"paper", "latest"});
  }
  // Run 5 was live, and the late disks show that it was deleted with run 1.
  void miss_a_deletion() {
    site[0].load(second);
    record(writer, 2);
    close_and_merge(writer);
    site[0].act("tag", {{"name", "draft"}});
    old = images();
    site[0].act("untag", {{"name", "draft"}});
    delete_runs(site[0], {1, 5});
    restore_on_old_images();
  }
  // Beside those that stood in.
  std::vector<std::string> add_disks(const Images& disks) {
    site.stop();
    for (NodeId node = 0; node < disks.size(); ++node) site.add_disk(node, disks[node]);
    site.start();
    return late_doubts(site);
  }
  void expect_nothing_to_be_taken() {
    EXPECT_THAT(add_disks(shelf),
                Contains(HasSubstr(R"(deleted runs [1, 5]; they removed the tags ["draft"])")));
    EXPECT_EQ(site[0].read(), first + second + part(live, 0, 4));
    EXPECT_EQ(site[0].read("draft"), site[0].read());
  }

  const Events second = make_run(2, 20);
  const Writer writer{site, 5};
};

TEST_F(LateRemovals, AFreedRunOfTheBackupGoes) {
  old = images();
  site[0].load(second);
  free_run(1);
  site[0].load(make_run(3, 20));
  expect_all_to_come_back();
}

TEST_F(LateRemovals, ALoadThatWasFreedIsPassedOverThoughAnotherTookItsTime) {
  site[0].act("tag", {{"name", "draft"}});
  old = images();
  site[0].load(second);
  site[0].act("untag", {{"name", "draft"}});
  delete_runs(site[0], {1, 2});
  Events other = first;
  for (Event& event : other) event.run = 7;
  site[0].load(other);
  free_expired();
  expect_all_to_come_back();
}

TEST_F(LateRemovals, AnHeirKeepsTheRecordsOfALiveRunThatWasFreed) {
  old = images();
  record(writer, 3);
  close_and_merge(writer);
  site[0].reprocess(part(make_run(5, 60, 2), 0, 6), Json::object(), false);
  free_expired();
  expect_all_to_come_back();
}

TEST_F(LateRemovals, TheLiveRunOfTheBackupGoes) {
  record(writer, 2);
  old = images();
  append(writer, 2);
  close_and_merge(writer);
  free_run(5);
  site[0].load(second);
  expect_all_to_come_back();
}

TEST_F(LateRemovals, LiveRunsComeBackFromBetweenALoadAndItsFreeing) {
  old = images();
  site[0].load(second);
  record(writer, 30);
  close_and_merge(writer);
  const Writer next{site, 6};
  next.open();
  next.append(make_run(6, 4), make_run(6, 4).back().time + 1);
  free_run(2);
  expect_all_to_come_back();
}

TEST_F(LateRemovals, ADatasetThatWasDeletedAndMadeAgainComesBack) {
  old = images();
  site[0].act("delete", {{"all", true}, {"yes", true}});
  site[0].load(make_run(1, 20, 2));
  free_expired();
  expect_all_to_come_back();
}

TEST_F(LateRemovals, AnExpiryFollowsTheUntagOfAFriend) {
  add_friend();
  site[0].act("tag", {{"dataset", "mine"}, {"name", "draft"}});
  old = images();
  site[0].act("untag", {{"dataset", "mine"}, {"name", "draft"}});
  site[0].load(second);
  free_run(1);
  expect_all_to_come_back();
}

TEST_F(LateRemovals, AfterTheAgreementATrimIsNotApplied) {
  old = images();
  site[0].act("trim", {{"run", 1}, {"until", first[10].time}});
  restore_on_old_images();
  EXPECT_THAT(add_disks(shelf), Contains(HasSubstr("kept apart")));
  EXPECT_EQ(site[0].read(), first);
}

TEST_F(LateRemovals, ARecoveryEndsThoughADoubtOfBeforeIsAgreedToMeanwhile) {
  miss_a_deletion();
  site[0].load(first);
  const auto doubts = add_disks(shelf);
  site.roll_back(site.kv.list());
  site.start({}, [&] {
    site[0].act("agree_to_restore", {{"id", site[0].review.status({0})["id"]}, {"doubts", doubts}});
  });
  agree_to_all_doubts();
  EXPECT_EQ(site[0].read(), first + second + part(live, 0, 4));
}

TEST_F(LateRemovals, AfterTheAgreementTheyAreOnlyListedAlsoByTheNextRestore) {
  miss_a_deletion();
  expect_nothing_to_be_taken();
  now += time_to_restore;
  restore_again();
  expect_nothing_to_be_taken();
}

// One history has freed run 2. The next has lost that, and has salvaged the run beside run 3.
class FreedInAnotherHistory : public LateRemovals {
 protected:
  FreedInAnotherHistory() {
    old = images();
    site[0].load(second);
    site[0].load(third);
    const Images loaded = images();
    delete_runs(site[0], {2});
    expire_all(site[0]);
    await_freeing(site);
    backup = site.kv.list();
    site.stop();
    at_backup = all_images();
    restore_on_old_images();
    shelf = loaded;
    apart = keep_apart(put_back());
    site.restore(backup);
    now += time_to_restore;
  }
  Images all_images() {
    return {std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image)};
  }

  const Events third = make_run(3, 20);
  Kv::Listing backup;
  Images at_backup;
  std::string apart;
};

TEST_F(FreedInAnotherHistory, TheReviewNamesTheRunAndTheRestIsReadOnceItIsDeleted) {
  site.start();
  const auto doubts = outcome(site);
  ASSERT_THAT(doubts, Contains(testing::AllOf(HasSubstr(apart), HasSubstr("has freed its runs [2]"))));
  EXPECT_THAT(agree(site, doubts), IsEmpty());
  EXPECT_THAT([&] { site[0].read("latest", apart); }, HasExpired());
  site[0].act("delete", {{"dataset", apart}, {"runs", {2}}, {"yes", true}});
  EXPECT_EQ(site[0].read("latest", apart), third);
  EXPECT_EQ(site[0].read(), first + third);
}

TEST_F(FreedInAnotherHistory, NoSalvageIsMadeOfTheRun) {
  const Images salvaged = all_images();
  mount(at_backup);
  site.start();
  agree_to_all_doubts();
  const auto doubts = add_disks(salvaged);
  EXPECT_THAT(doubts, Contains(HasSubstr("writes to runs [2] that are incomplete")));
  keep_apart(doubts);
  EXPECT_EQ(site[0].read("latest", offered_in(doubts, apart)), third);
}

TEST_F(LateRemovals, ALateKeyIsListed) {
  old = images();
  site[0].load(first, {{"key", {"energy"}}});
  restore_on_old_images();
  EXPECT_THAT(add_disks(shelf), testing::ElementsAre(HasSubstr(R"(it was given the key ["energy"])")));
}

}  // namespace
}  // namespace corrow::dataset
