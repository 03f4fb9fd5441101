#include <future>

#include "recovering.h"
#include "recovery/tiling.h"
#include "snapshots/losses.h"
#include "support/errors.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const DatasetOptions kOptions{.segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms};

// Appends events [first, end) of `run`, two in a batch. Every third batch follows one without events.
void append_pairs(const Writer& writer, const Events& run, size_t first, size_t end) {
  for (size_t row = first; row < end; row += 2) {
    if (row % 6 == 2) writer.append({}, run[row].time - 2, {{"since", run[row].time - 3}});
    writer.append(part(run, row, row + 2), run[row].time + 1);
  }
}

// A backup amid a live run and a load, and after it every kind of write.
struct Story {
  explicit Story(Site& site, size_t rows = 120) {
    site[0].load(make_run(1, 70));
    const Events live = make_run(5, rows);
    const Writer writer{site, 5};
    writer.open();
    append_pairs(writer, live, 0, 10);
    site[0].act("tag", {{"name", "before"}});
    site[1].send("load", upload_of(make_batches(make_run(2, 300)), [&] {
                   EXPECT_TRUE(eventually([&] { return site[2].count_keys("staged/") > 0; }));
                   backup = site.kv.list();
                 }));
    append_pairs(writer, live, 10, rows);
    snapshots.push_back(site[0].latest());
    writer.close();
    snapshots.push_back(id_of(site[2].reprocess(make_run(1, 70, 9), Json::object(), false)));
    snapshots.push_back(id_of(site[0].reprocess(make_run(2, 250, 4))));
    site[0].act("revert", {{"run", 2}, {"version", 1}});
    site[0].act("tag", {{"name", "after"}});
    const Writer next{site, 6, "another", 1};
    next.open();
    append_pairs(next, make_run(6, 8), 0, 8);
    next.append({}, make_run(6, 8).back().time + 100);
  }

  Kv::Listing backup;
  std::vector<std::string> snapshots{"before", "after", "latest"};
};

// As a client's fetch does.
void fetch(Site& site, const Address& address) {
  Bytes record(address.length, '\0');
  const std::span<char> room = record;
  site[1].reader().read_many({&address, 1}, {&room, 1}, {});
}

class RecoveryOnNodes : public testing::TestWithParam<NodeId> {};
INSTANTIATE_TEST_SUITE_P(CopiedAndCoded, RecoveryOnNodes, testing::Values(5, 12));

TEST_P(RecoveryOnNodes, BringsBackEveryWriteWithItsId) {
  Site site(kOptions, GetParam(), 1s);
  const Story story(site);
  const Answers answers(site, story.snapshots);
  ASSERT_TRUE(
      eventually([&] { return site[0].count_keys("untidy/") == 1 && site.total("swept_bytes") > 0; }));
  recover(site, story.backup);
  answers.expect_in(site, story.snapshots);

  // Nothing that is needed lies among the files that are then deleted, for this catalog or the next.
  agree_to_delete(site);
  ASSERT_TRUE(site.settle());
  ASSERT_TRUE(eventually([&] { return site.total("swept_bytes") > 0; }));
  expect_whole(site);
  answers.expect_in(site, story.snapshots);
  recover(site, {});
  answers.expect_in(site, story.snapshots);
  expect_whole(site);
}

TEST_P(RecoveryOnNodes, WaitsForAbsentNodesAndLosesNothingWithoutTwo) {
  Site site(kOptions, GetParam());
  const Story story(site);
  const Answers answers(site, story.snapshots);
  const Address record = last_record(site);
  site.restore(story.backup);
  site.start({0, 3},
             [&] { EXPECT_THAT([&] { fetch(site, record); }, Fails(Fault::kRetry, "still recovering")); });
  const auto doubts = outcome(site);
  EXPECT_THAT(doubts, ElementsAre(HasSubstr("node 0 does not"), HasSubstr("node 3 does not")));
  EXPECT_THAT([&] { site[1].latest(); }, Fails(Fault::kRetry, "recovering"));
  EXPECT_THAT([&] { site[1].load(make_run(3, 5)); }, Fails(Fault::kRetry, "recovering"));
  EXPECT_EQ(site[1].read("before"), make_run(1, 70) + make_run(5, 10));
  EXPECT_THAT(agree(site, doubts), IsEmpty());
  answers.expect_in(site, story.snapshots);
  fetch(site, record);
  EXPECT_THAT([&] { fetch(site, {.volume = 1}); }, Fails(Fault::kInput, "names nothing"));
}

TEST_P(RecoveryOnNodes, HasNoDoubtAboutTwoDisksThatAreEmptyOrOld) {
  Site site(kOptions, GetParam());
  site[0].load(make_run(3, 20));
  const auto old = site.disks[4].image();
  const Story story(site);
  const Answers answers(site, story.snapshots);
  site.stop();
  site.disks[2].wipe();
  site.disks[4].restore(old);
  recover(site, story.backup);
  answers.expect_in(site, story.snapshots);
  expect_whole(site);
}

TEST(Recovery, DoubtsThreeMachinesThatAreEmptyOrAwayAlsoAfterAPowerCut) {
  for (const std::set<NodeId>& away : {std::set<NodeId>{}, {4}, {3, 4}}) {
    Site site(kOptions, 7);
    site[0].load(make_run(1, 20));
    const Kv::Listing backup = site.kv.list();
    site[0].reprocess(make_run(1, 20, 5));
    site.restore(backup);
    for (const NodeId node : {2, 3, 4}) {
      if (!away.contains(node)) site.disks[node].wipe();
    }
    for (int starts = 0; starts < 2; ++starts) {
      site.start(away);
      EXPECT_THAT(outcome(site), testing::Contains(HasSubstr("nodes {2, 3, 4} have disks")));
      EXPECT_THAT([&] { site[0].latest(); }, Fails(Fault::kRetry, "recovering"));
      // The next start must come to the same doubts by itself.
      site.restore(backup);
      for (MemoryFileSystem& disk : site.disks) disk.cut_power();
    }
  }
}

TEST_P(RecoveryOnNodes, CommitsThatWereLostWithADeclaredVoterComeBackWithoutAReview) {
  Site site(kOptions, GetParam());
  const Story story(site);
  const Answers answers(site, story.snapshots);
  site.roll_back(story.backup);
  site.start({1});
  EXPECT_THAT(review_of(site), IsEmpty());
  EXPECT_EQ(site[0].review.status({0, 3}), nullptr);
  answers.expect_in(site, story.snapshots);
}

TEST_P(RecoveryOnNodes, WithTwoDeclaredVotersItAsksSinceOneOldDiskCouldHideAWrite) {
  Site site(kOptions, GetParam());
  const Story story(site);
  const Answers answers(site, story.snapshots);
  site.roll_back(story.backup);
  site.start({1, 2});
  const auto doubts = outcome(site);
  EXPECT_THAT(doubts, ElementsAre(HasSubstr("nodes {1, 2} have disks that are unread")));
  EXPECT_THAT([&] { site[0].latest(); }, Fails(Fault::kRetry, "recovering"));
  EXPECT_THAT(agree(site, doubts), IsEmpty());
  answers.expect_in(site, story.snapshots);
}

TEST(Recovery, AFetchIsNeverRefusedForGoodAsItEnds) {
  Site site;
  site[0].load(make_run(1, 4));
  const Address record = last_record(site);
  for (int round = 0; round < 10; ++round) {
    site.restore({});
    std::future<Json> fetched;
    site.start({}, [&] {
      fetched = std::async(std::launch::async, until_answered, [&] { return fetch(site, record), Json(); });
    });
    EXPECT_NO_THROW(fetched.get());
    EXPECT_THAT(outcome(site), IsEmpty());
  }
}

TEST(Recovery, AWriteThatIsUnderWayWhenItBeginsDoesNotCommit) {
  Site site({.upkeep_period = 1h});
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0}}, 10);
  site[0].writer.after_next_segment([&] { RestoreReview(site[1].catalog, {.id = 1, .declaration = 7}); });
  EXPECT_THAT([&] { writer.append({{15, 1, 1}}, 20); }, Fails(Fault::kRetry, "recovering"));
}

TEST(Recovery, ATagOfAnEarlierReleaseGetsANote) {
  Site site({.upkeep_period = 5ms, .abandon_after = 200ms});
  pb::Tag tag;
  tag.set_snapshot(id_of(site[0].load(make_run(1, 5))));
  site[0].catalog.transact([&](Transaction& transaction) {
    transaction.put(key::tags("main") + "old", tag);
    pb::Noted noted;
    noted.set_revision(1);
    transaction.put(key::noted("main"), noted);
  });
  ASSERT_TRUE(eventually([&] { return site[0].catalog.view().get<pb::Noted>(key::noted("main"))->tags(); }));
  recover(site, {});
  EXPECT_EQ(site[1].read("old"), make_run(1, 5));
}

class LateDisks : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OffOrEmptyMeanwhile, LateDisks, testing::Bool());

// With eight machines away, index and records are out of reach, and no code can be told.
TEST_P(LateDisks, MachinesThatWereWrittenOffBringTheirDataBack) {
  Site site(kOptions, 12);  // Nothing is swept or recoded while the nodes are chosen.
  const Kv::Listing backup = site.kv.list();
  const Events events = make_run(1, 1000);
  site[0].load(events);
  const auto nodes_of = [&](uint64_t id) {
    const cluster::VolumePtr volume = cluster::find_volume(site[0].catalog.view(), id);
    return std::vector(std::from_range, volume->slots() | std::views::transform(&cluster::Slot::node));
  };
  // The heads of packs and one segment must be away, and the load's note must not.
  std::vector<ObjectId> segments;
  std::vector<NodeId> next_away;
  const auto timeline = site[0].timeline();
  for (const Timeline::Segment& segment : timeline->segments) {
    segments.push_back(object_of(segment.stored));
    for (const ObjectId& pack : records_by_pack(site[0].reader(), segment.stored) | std::views::keys)
      next_away.push_back(nodes_of(pack.volume).front());
  }
  next_away.append_range(std::views::iota(NodeId{0}, NodeId{12}));
  const std::vector<NodeId> with_note = nodes_of(site[0].writer.written().back().volume);
  const NodeId holder = with_note[with_note.front() == next_away.front() ? 1 : 0];
  const auto segment = std::ranges::find_if(segments, [&](const ObjectId& object) {
    return !std::ranges::contains(nodes_of(object.volume), holder);
  });
  ASSERT_TRUE(segment != segments.end());
  std::set<NodeId> away(std::from_range, nodes_of(segment->volume));
  for (const NodeId node : next_away) {
    if (node != holder && away.size() < 8) away.insert(node);
  }
  site.restore(backup);
  site.set_sweep_grace(100ms);
  std::map<NodeId, MemoryFileSystem::Image> shelf;
  for (const NodeId node : GetParam() ? std::exchange(away, {}) : std::set<NodeId>()) {
    shelf[node] = site.disks[node].image();
    site.disks[node].wipe();
  }
  site.start(away);
  ASSERT_THAT(agree(site, outcome(site)), IsEmpty());
  EXPECT_THAT([&] { site[0].read(); }, Fails(Fault::kRetry, "out of reach"));
  bool has_unknown_code = false;
  cluster::all_volumes(site[0].catalog.view())(
      [&](uint64_t, const cluster::VolumePtr& volume) { has_unknown_code |= volume->code_unknown(); });
  EXPECT_TRUE(has_unknown_code);
  EXPECT_EQ(site[0].count_keys("unread/"), 1);

  site.stop();
  for (const auto& [node, image] : shelf) site.disks[node].restore(image);
  site.start();
  agree_to_delete(site);
  if (GetParam()) {  // All copies of the recovery's own notes may have gone with the eight empty disks.
    ASSERT_TRUE(eventually([&] { return !fault_of([&] { site[0].read(); }); }));
    site[0].act("write_off");
  }
  expect_whole(site);
  EXPECT_EQ(site[0].count_keys("unread/"), 0);
  ASSERT_TRUE(eventually([&] { return site.total("swept_bytes") > 0; }));
  EXPECT_EQ(site[1].read(), events);
}

TEST_P(RecoveryOnNodes, AnEarlierBackupMayFollowARestoreThatDeletedItsNotes) {
  Site site(kOptions, GetParam(), 100ms);
  const Story story(site, 24);
  const Answers answers(site, story.snapshots);
  for (const Kv::Listing& backup : {Kv::Listing(), story.backup, Kv::Listing()}) {
    recover(site, backup);
    agree_to_delete(site);
    ASSERT_TRUE(site.settle());
    ASSERT_TRUE(eventually([&] { return site.total("swept_bytes") > 0; }));
    std::this_thread::sleep_for(1s);  // For every node to sweep.
    expect_whole(site);
    answers.expect_in(site, story.snapshots);
  }
}

TEST(Recovery, ManyRunsShareTheirCommitsAndItShowsHowFarItIs) {
  constexpr uint32_t kRuns = 300;
  Site site;
  for (uint32_t run = 1; run <= kRuns; ++run) site[0].load(make_run(run, 2));
  const Answers answers(site, {"latest"});
  site.restore({});
  site.kv.commit_time = 10ms;
  site.start({}, [&] { site.kv.commits_left = INT64_MAX; });
  EXPECT_TRUE(eventually([&] { return !site[0].review.status({})["progress"].get<std::string>().empty(); }));
  EXPECT_THAT(outcome(site), IsEmpty());
  EXPECT_LT(INT64_MAX - site.kv.commits_left, kRuns / 2);
  answers.expect_in(site, {"latest"});
}

// With one key in a commit, each step has its own.
class RecoveryCommits : public testing::TestWithParam<std::pair<size_t, int64_t>> {};
INSTANTIATE_TEST_SUITE_P(SmallAndLarge, RecoveryCommits,
                         testing::Values(std::pair(1, 20), std::pair(512, 10)));

TEST_P(RecoveryCommits, MayCrashAfterAny) {
  const auto [keys, least_commits] = GetParam();
  DatasetOptions options = kOptions;
  options.keys_in_recovery_commit = keys;
  Site site(options, 5);
  const Story story(site, 24);
  const Answers answers(site, story.snapshots);
  site.stop();
  const std::vector images(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  int64_t commits = 0;
  for (bool ended = false; !ended && !HasFailure(); ++commits) {
    SCOPED_TRACE(commits);
    site.restore(story.backup);
    for (auto [disk, image] : std::views::zip(site.disks, images)) disk.restore(image);
    site.start({}, [&] { site.kv.commits_left = commits; });
    ASSERT_TRUE(eventually([&] {
      const auto pending = pending_recovery(site[0].catalog.view());
      if (pending && !pending->restore().doubts().empty()) {
        const std::vector<std::string> review(std::from_range, pending->restore().doubts());
        EXPECT_TRUE(std::ranges::none_of(review, is_doubt));
        fault_of([&] { send_agreement(site, review); });
      }
      return (ended = !pending) || site.kv.commits_left < 0;
    }));
    EXPECT_EQ(site[1].read("before"), answers.events[0]);
    site.stop();
    for (MemoryFileSystem& disk : site.disks) disk.cut_power();
    site.kv.commits_left = INT64_MAX;
    site.start();
    ASSERT_THAT(outcome(site), IsEmpty());
    ASSERT_TRUE(site.settle());
    answers.expect_in(site, story.snapshots);
  }
  EXPECT_GT(commits, least_commits);
}

// A live run with one batch, and a backup from before it. Without memos, only the labels tell.
class LastBatches : public testing::Test {
 protected:
  explicit LastBatches(bool has_memos = false) {
    site.loses_memos = !has_memos;
    backup = site.kv.list();
    writer.open();
    writer.append(first, 20);
  }

  // The batch is synced, but its node dies before the commit.
  void store_only(const Writer& by, const Events& events, Nanos until, const Json& more = Json::object()) {
    site[by.node].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
    EXPECT_THAT([&] { by.append(events, until, more); }, Fails(Fault::kRetry, "died"));
  }

  Site site;
  Kv::Listing backup;
  const Writer writer{site, 1};
  const Events first{{10, 1, 0, 1, "a"}};
  const Events one{{25, 1, 1, 1, "b"}};
  const Events other{{25, 1, 1, 2, "c"}};
};

class AnyLastBatches : public LastBatches, public testing::WithParamInterface<bool> {
 protected:
  AnyLastBatches() : LastBatches(GetParam()) {}

  // Only a memo can confirm the id of the last batch.
  void expect_latest_or_refused(const std::string& id) {
    EXPECT_EQ(site[1].latest() == id, GetParam());
    if (GetParam()) return;
    EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
  }
};
INSTANTIATE_TEST_SUITE_P(WithMemosOrNot, AnyLastBatches, testing::Bool());

TEST_P(AnyLastBatches, OneThatWasNotAcknowledgedComesBackWholeAndMayBeSentAgain) {
  store_only(writer, one, 30);
  recover(site, backup);
  EXPECT_EQ(site[1].read(), first + one);
  writer.append(one, 30);
  writer.append({{35, 1, 2}}, 40);
  EXPECT_EQ(site[1].read(), (first + one + Events{{35, 1, 2}}));
}

TEST_P(AnyLastBatches, OneWithSomeSegmentsMissingStaysAway) {
  Events many;
  for (uint64_t event = 1; event <= 120; ++event) many.push_back({25, 1, event});
  store_only(writer, many, 30);
  recover(site, backup);
  EXPECT_EQ(site[1].read(), first);
}

TEST_P(AnyLastBatches, AFencedWritersBatchLosesToItsSuccessors) {
  store_only(writer, other, 30);
  const Writer successor{site, 1, "successor", 1};
  successor.open();
  const std::string id = id_of(successor.append(one, 30));
  recover(site, backup);
  expect_latest_or_refused(id);
  EXPECT_EQ(site[1].read(), first + one);
  EXPECT_THAT([&] { writer.append({}, 40); }, Fails(Fault::kConflict, "fenced"));
}

TEST_P(AnyLastBatches, AFencedWritersBatchStaysAwayThoughItsSuccessorHasSentNone) {
  store_only(writer, other, 30);
  Writer{site, 1, "between", 2}.open();
  const Writer successor{site, 1, "successor", 1};
  successor.open();
  recover(site, backup);
  EXPECT_EQ(site[1].read(), first);
  EXPECT_THAT([&] { writer.append({}, 40); }, Fails(Fault::kConflict, "fenced"));
  EXPECT_EQ(site[1].read(id_of(successor.append(one, 30))), first + one);
}

TEST_P(AnyLastBatches, TheLastWriterStaysAfterMoreTakeoversThanARunRemembers) {
  const Kv::Listing before_them = site.kv.list();
  store_only(writer, other, 30);
  for (int count = 0; count < 70; ++count) Writer{site, 1, std::format("between {}", count)}.open();
  const Writer successor{site, 1, "successor", 1};
  successor.open();
  sweep(site);
  recover(site, before_them);
  EXPECT_EQ(site[1].read(), first);
  EXPECT_THAT([&] { writer.append({}, 40); }, Fails(Fault::kConflict, "fenced"));
  EXPECT_EQ(site[1].read(id_of(successor.append(one, 30))), first + one);
}

TEST_P(AnyLastBatches, ALaterBatchShowsWhichOfTwoWasCommitted) {
  store_only(writer, other, 30);
  writer.append(one, 30);
  const std::string id = id_of(writer.append({}, 40));
  writer.append({{45, 1, 2}}, 50);
  recover(site, backup);
  EXPECT_EQ(site[1].read(id), first + one);
}

TEST_F(LastBatches, TwoTriesOfOneBatchGiveItAnotherId) {
  store_only(writer, one, 30);
  const std::string id = id_of(writer.append(one, 30));
  recover(site, backup);
  EXPECT_EQ(site[1].read(), first + one);
  EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
}

TEST_P(AnyLastBatches, ALaterBatchShowsWhichOfTwoTriesWasCommitted) {
  std::vector<std::string> ids;
  for (uint64_t event = 1; event <= 6; ++event) {  // Too few to be merged.
    const auto until = static_cast<Nanos>(20 + 10 * event);
    const Events batch{{until - 1, 1, event, 1, "b"}};
    store_only(writer, batch, until);
    ids.push_back(id_of(writer.append(batch, until)));
  }
  const Address record = last_record(site);
  writer.append({}, 200);
  const Answers answers(site, ids);
  recover(site, backup);
  answers.expect_in(site, ids);
  EXPECT_EQ(last_record(site), record);
}

TEST_P(AnyLastBatches, ATagShowsWhichOfTwoTriesWasCommitted) {
  store_only(writer, one, 30);
  writer.append(one, 30);
  site[0].act("tag", {{"name", "paper"}});
  const Address record = last_record(site);
  recover(site, backup);
  EXPECT_EQ(site[1].read("paper"), first + one);
  EXPECT_EQ(last_record(site), record);
}

TEST_P(AnyLastBatches, ATakeoverIsNotedOnceHoweverOftenItIsAskedFor) {
  const Writer successor{site, 1, "successor", 1};
  successor.open();
  const size_t written = site[1].writer.written().size();
  EXPECT_EQ(written, 1);
  successor.open();
  EXPECT_EQ(site[1].writer.written().size(), written);
}

TEST_P(AnyLastBatches, NoChangeIsAcknowledgedWithoutItsNote) {
  const Writer successor{site, 1, "successor"};
  const std::function<Json()> changes[] = {[&] { return site[0].act("tag", {{"name", "paper"}}); },
                                           [&] { return successor.open(); },
                                           [&] { return successor.close(); }};
  for (const auto& change : changes) {
    site[0].writer.after_next_segment([] { fail(Fault::kRetry, "the disks are full"); });
    EXPECT_THAT(change, Fails(Fault::kRetry, "full"));
    change();
  }
  const Answers answers(site, {"paper", "latest"});
  recover(site, backup);
  answers.expect_in(site, {"paper", "latest"});
}

TEST_F(LastBatches, TheirDoubtsAreShownBesideThatOfAnAbsentNode) {
  Site wide(kOptions, 5);
  wide.loses_memos = true;
  const Writer own{wide, 1};
  own.open();
  wide[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
  EXPECT_THROW(own.append(other, 30), Error);
  own.append(one, 30);
  wide.restore({});
  wide.start({4});
  EXPECT_THAT(outcome(wide),
              ElementsAre(HasSubstr("node 4 does not"), HasSubstr("different batches follow")));
}

TEST_F(LastBatches, RivalsAreLeftToTheAdministratorAndNeverComeBackLater) {
  store_only(writer, other, 30);
  const std::string id = id_of(writer.append(one, 30));
  site.restore(backup);
  site.start();
  const auto doubts = outcome(site);
  EXPECT_THAT(doubts, ElementsAre(HasSubstr("different batches follow 20")));
  EXPECT_THAT([&] { writer.append({}, 40); }, Fails(Fault::kRetry, "recovering"));
  EXPECT_THAT(agree(site, doubts), IsEmpty());
  EXPECT_EQ(site[1].read(), first);

  const Events third{{25, 1, 1, 3, "d"}};
  const std::string later = id_of(writer.append(third, 30));
  writer.append({}, 40);
  recover(site, backup);
  EXPECT_EQ(site[1].read(later), first + third);
  EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
}

TEST_F(LastBatches, TheIdOfOneThatWasGivenUpIsRefusedWithinALongerBatch) {
  store_only(writer, other, 30);
  const std::string id = id_of(writer.append(one, 30));
  site.restore(backup);
  site.start();
  ASSERT_THAT(agree(site, outcome(site)), IsEmpty());
  writer.append(Events{{35, 1, 2}}, 40);
  EXPECT_THAT([&] { site[1].timeline(id); }, Fails(Fault::kInput, "lost"));
}

TEST_F(LastBatches, ATryThatHoldsAllOfAnotherComesBack) {
  const Events longer = one + Events{{35, 1, 2, 1, "d"}};
  store_only(writer, one, 30);
  writer.append(longer, 40);
  const Address record = last_record(site);
  recover(site, backup);
  EXPECT_EQ(site[1].read(), first + longer);
  EXPECT_EQ(last_record(site), record);
}

TEST_F(LastBatches, ALongerTryWithOtherRowsIsARival) {
  store_only(writer, other + Events{{35, 1, 2}}, 40);
  writer.append(one, 30);
  site.restore(backup);
  site.start();
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("different batches follow 20")));
}

TEST_F(LastBatches, TriesWhoseRecordsOnlyHaveEqualChecksumsAreRivals) {
  const auto with_own_checksum = [](std::string record) {
    const uint32_t sum = checksum(record);
    return Events{{25, 1, 1, 1, record.append(reinterpret_cast<const char*>(&sum), sizeof(sum))}};
  };
  store_only(writer, with_own_checksum("b"), 30);
  writer.append(with_own_checksum("c"), 30);
  site.restore(backup);
  site.start();
  EXPECT_THAT(outcome(site), ElementsAre(HasSubstr("different batches follow 20")));
}

class LastBatchesWithMemos : public LastBatches, public testing::WithParamInterface<size_t> {
 protected:
  LastBatchesWithMemos() : LastBatches(true) {}
};
INSTANTIATE_TEST_SUITE_P(ThroughEitherGateway, LastBatchesWithMemos, testing::Values(0, 1));

TEST_P(LastBatchesWithMemos, TheTryThatWasAcknowledgedComesBackWithItsIdAndAddresses) {
  store_only(writer, other, 30);
  store_only(writer, one, 30);
  store_only(writer, one + Events{{35, 1, 2}}, 40);
  const std::string id = id_of(Writer{site, 1, "writer", GetParam()}.append(one, 30));
  const Address record = last_record(site);
  recover(site, backup);
  EXPECT_EQ(site[1].latest(), id);
  EXPECT_EQ(site[1].read(), first + one);
  EXPECT_EQ(last_record(site), record);
}

TEST_P(LastBatchesWithMemos, ATryThroughAnotherGatewayDoesNotCostTheUsualOnesId) {
  store_only(Writer{site, 1, "writer", 1 + GetParam()}, one, 30);
  const std::string id = id_of(writer.append(one, 30));
  const Address record = last_record(site);
  recover(site, backup);
  EXPECT_EQ(site[1].latest(), id);
  EXPECT_EQ(last_record(site), record);
}

TEST_F(LastBatches, ANoteConfirmsOneWhoseMemoTooFewNodesKeep) {
  for (const size_t node : {1, 2}) site[node].refuse_memos();
  for (const Nanos until : {30, 40}) {
    const Events batch{{until - 5, 1, static_cast<uint64_t>(until), 1, "b"}};
    store_only({site, 1, "writer", 1}, batch, until);
    writer.append(batch, until);
  }
  const std::string id = site[0].latest();
  const Address record = last_record(site);
  recover(site, backup);
  EXPECT_EQ(site[1].latest(), id);
  EXPECT_EQ(last_record(site), record);
}

TEST_P(AnyLastBatches, ThoseStoredAheadComeBackUnlessTheyWereRefused) {
  const auto send_ahead = [&](const Events& events, Nanos after) {
    std::promise<void> stored;
    site[0].writer.after_next_segment([&] { stored.set_value(); });
    auto sent =
        std::async(std::launch::async, [=, this] { writer.append(events, after + 10, {{"after", after}}); });
    stored.get_future().wait();
    return sent;
  };
  const Events second{{35, 1, 2, 1, "d"}};
  auto accepted = send_ahead(second, 30);
  auto repeats_a_number = send_ahead({{45, 1, 1}}, 40);
  writer.append(one, 30);
  accepted.get();
  EXPECT_THROW(repeats_a_number.get(), Error);
  const std::string id = site[0].latest();
  recover(site, backup);
  expect_latest_or_refused(id);
  EXPECT_EQ(site[1].read(), first + one + second);
}

TEST(Recovery, TheNotesOfBatchesWithoutEventsAreMergedAndKeepTheirTime) {
  Site site(kOptions, 3, 1s);
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0}}, 6);
  const Kv::Listing early = site.kv.list();
  Kv::Listing midway;
  for (Nanos start = 10; start < 2000; start += 10) {
    writer.append({}, start + 5, {{"since", start}});
    if (start == 300) midway = site.kv.list();
  }
  ASSERT_TRUE(eventually([&] { return site[0].count_keys("note/") < 64 && site.total("swept_bytes") > 0; }));
  const Answers answers(site, {"latest"});
  for (const Kv::Listing& backup : {midway, early}) {
    recover(site, backup);
    answers.expect_in(site, {"latest"});
    expect_whole(site);
  }
}

TEST(Recovery, AFirstBatchThatOverlappedASavedRunStaysAway) {
  Site site;
  site[0].load({{100, 1, 0}});
  const Writer writer{site, 2};
  writer.open();
  EXPECT_THAT([&] { writer.append({{50, 2, 0}}, 60); }, Fails(Fault::kConflict, "overlap"));
  recover(site, {});
  EXPECT_EQ(site[1].read(), (Events{{100, 1, 0}}));
}

TEST(Recovery, AReprocessingThatWasNotPublishedStaysAway) {
  Site site;
  const Events saved = make_run(1, 200) + make_run(2, 200);
  site[0].load(saved);
  const Upload cut_short = upload_of(make_batches(make_run(1, 600, 5) + make_run(2, 600, 5)), [&] {
    EXPECT_TRUE(eventually([&] { return site[1].count_keys("staged/") > 5; }));
    fail(Fault::kRetry, "died");
  });
  EXPECT_THAT([&] { site[0].send("reprocess", cut_short); }, Fails(Fault::kRetry, "died"));
  recover(site, {});
  EXPECT_EQ(site[1].read(), saved);
}

// As if all disks that hold the latest snapshot's segments had lost them.
void write_index_off(Site& site) {
  const auto timeline = site[0].timeline();
  for (const Timeline::Segment& segment : timeline->segments) {
    site[0].catalog.transact([&](Transaction& transaction) {
      transaction.put("write_off/last", cluster::Mark());
      cluster::edit_volume(transaction, segment.stored.footer.volume, [&](cluster::Volume& volume) {
        *volume.mutable_written_off() =
            volume.written_off() | cluster::set_of({segment.stored.footer.object});
        return true;
      });
    });
  }
}

Events with_records(Events events, const std::string& text) {
  for (Event& event : events) event.raw = std::format("{} {} {}", text, event.run, event.event);
  return events;
}

TEST_P(RecoveryOnNodes, RecordsAreFoundByRunAndEventWithoutTheirIndex) {
  Site site(kOptions, GetParam());
  site[0].load(make_run(1, 130) + make_run(2, 20));
  site[0].reprocess(with_records(make_run(2, 20), "second"));
  const Writer writer{site, 3};
  writer.open();
  append_pairs(writer, make_run(3, 20), 0, 20);
  writer.close();
  ASSERT_TRUE(eventually([&] { return site[0].count_keys("untidy/") == 0; }));
  // The second time, the lost versions have only inherited their records.
  for (const float energy : {7.F, 8.F}) {
    write_index_off(site);
    const Events next =
        make_run(1, 130, energy) + with_records(make_run(2, 20, energy), "second") + make_run(3, 20, energy);
    site[1].reprocess(next, Json::object(), false);
    EXPECT_EQ(site[2].read(), next);
  }
}

TEST(LostIndex, AnEventWithoutARecordDoesNotTakeAnOlderOne) {
  Site site;
  site[0].load(with_records(make_run(1, 20), "first"));
  site[0].reprocess(make_run(1, 20), {{"drop_columns", Json::array({"raw"})}});
  write_index_off(site);
  EXPECT_THAT([&] { site[1].reprocess(make_run(1, 20, 7), Json::object(), false); },
              Fails(Fault::kConflict, "include 'raw'"));
}

TEST_P(RecoveryOnNodes, TheIndexSurvivesAsManyLossesAsItsRecords) {
  Site site(kOptions, GetParam());
  site[0].load(make_run(1, 100));
  std::set<uint32_t> spare_slots;
  cluster::all_volumes(site[0].catalog.view())([&](uint64_t, const cluster::VolumePtr& volume) {
    spare_slots.insert(volume->slots_size() - volume->data_fragments());
  });
  EXPECT_THAT(spare_slots, ElementsAre(GetParam() < 12 ? 2 : 3));
}

TEST(Uses, NameTheRunsOfEachVolumeOfRecords) {
  Site site;
  site[0].load(make_run(1, 100));
  site[1].load(make_run(1, 100) + make_run(2, 100));  // Run 1 is unchanged, so its new records are dropped.
  const Writer writer{site, 3, "writer", 2};
  writer.open();
  append_pairs(writer, make_run(3, 10), 0, 10);
  ASSERT_TRUE(site.settle());
  const auto timeline = site[0].timeline();
  std::set<std::pair<uint64_t, uint32_t>> addressed;
  for (const Timeline::Segment& segment : timeline->segments) {
    for (const ObjectId& pack : records_by_pack(site[0].reader(), segment.stored) | std::views::keys)
      addressed.emplace(pack.volume, timeline->runs[segment.run].number);
  }
  std::set<std::pair<uint64_t, uint32_t>> recorded;
  site[0].catalog.view().scan<pb::Use>("use/", [&](const std::string& key, const auto& use) {
    for (const uint32_t run : use->runs())
      recorded.emplace(std::stoull(key.substr(key.rfind('/') + 1), nullptr, 16), run);
  });
  EXPECT_EQ(recorded, addressed);
}

TEST(Tiling, PrefersWhatWasFoundAndThenFewSegments) {
  const auto tile = [](uint64_t first, uint32_t rows, bool found) {
    Tile made{.found = found};
    made.segment.set_first_row(first);
    made.segment.set_rows(rows);
    return made;
  };
  const auto sizes = [](const std::vector<Tile>& tiles, uint64_t rows) {
    return choose_tiles(tiles, rows).value() | std::views::transform(&pb::Segment::rows) |
           std::ranges::to<std::vector>();
  };
  EXPECT_THAT(sizes({tile(2, 3, true), tile(0, 2, true), tile(0, 5, true), tile(5, 1, false)}, 6),
              ElementsAre(5, 1));
  EXPECT_THAT(sizes({tile(2, 3, true), tile(0, 2, true), tile(0, 5, false)}, 5), ElementsAre(2, 3));
  EXPECT_FALSE(choose_tiles({tile(0, 2, true), tile(3, 2, true)}, 5));
}

// The recovery may yet find that the upgrade was finalised.
TEST(RecoveredLevel, AFeatureOfALaterLevelIsNotRefusedForGoodUntilTheRecoveryHasEnded) {
  Site site;
  site[0].load(make_run(1, 10));
  const auto ask = [&] { require_level(site[0].catalog.view(), this_release().level + 1, "this"); };
  site.restore({});
  site.start();
  EXPECT_THAT(ask, Fails(Fault::kRetry, "recovering"));
  EXPECT_THAT(outcome(site), testing::IsEmpty());
  EXPECT_THROW(ask(), NeedsUpgrade);
}

}  // namespace
}  // namespace corrow::dataset
