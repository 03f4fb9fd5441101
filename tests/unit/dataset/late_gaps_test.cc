// Late disks that have only some of a live run's batches.
#include <random>

#include "removing.h"
#include "support/errors.h"
#include "true_disks.h"

namespace corrow::dataset {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class LateGaps : public TrueDisks {
 protected:
  LateGaps() {
    writer.open();
    append(writer, 0);
    old = images();
  }

  // Each is [first, end).
  using Batches = std::vector<std::pair<size_t, size_t>>;

  void append_until(size_t end) {
    for (size_t batch = segments.size(); batch < end; ++batch) {
      append(writer, batch);
      segments.push_back(index_of(site).back());
    }
  }
  void append_the_third_ahead(const Writer& by) {
    std::promise<void> stored;
    site[0].writer.after_next_segment([&] { stored.set_value(); });
    auto ahead = std::async(std::launch::async,
                            [&] { by.append(part(live, 4, 6), start_of(3), {{"after", start_of(2)}}); });
    stored.get_future().wait();
    append(by, 1);
    ahead.get();
  }
  void restore_without(const std::vector<ObjectId>& objects) {
    sweep(site);
    whole = images();
    lose(site, objects);
    restore_on_old_images();
    write_elsewhere();
    site[0].load(make_run(2, 20));
  }
  Nanos start_of(size_t batch) const { return live[2 * batch - 2].time + 1; }
  void expect_in(const std::string& dataset, const Batches& batches) {
    Events events;
    Json recorded = Json::array();
    for (const auto& [from, end] : batches) {
      events.append_range(part(live, 2 * from, 2 * end));
      recorded.push_back(Json::array({start_of(from), start_of(end)}));
    }
    EXPECT_EQ(site[0].read("latest", dataset), events);
    EXPECT_EQ(site[0].act("runs", {{"dataset", dataset}})["runs"][0]["recorded"], recorded);
  }
  std::string keep_what_is_there() {
    const auto doubts = put_back();
    EXPECT_THAT(doubts,
                testing::IsSupersetOf({HasSubstr("runs [5] that are incomplete"), HasSubstr("kept apart")}));
    return keep_apart(doubts);
  }
  std::string keep_the_rest() {
    site.stop();
    for (size_t node = 0; node < whole.size(); ++node) site.add_disk(node, whole[node]);
    site.start();
    const auto doubts = late_doubts(site);
    EXPECT_THAT(doubts, testing::Not(testing::Contains(HasSubstr("incomplete"))));
    return keep_apart(doubts);
  }

  const Writer writer{site, 5};
  std::vector<ObjectId> segments{1};  // By batch.
  Images whole;
};

TEST_F(LateGaps, BatchesAroundThoseOnNoDiskAreKeptAndOutliveTheirFiles) {
  append_until(7);
  restore_without({segments[1], segments[4]});

  const std::string apart = keep_what_is_there();
  agree_to_delete(site);
  delete_unknown(site);
  restore_again();
  expect_in(apart, {{2, 4}, {5, 7}});
  EXPECT_EQ(site[0].read(), first + make_run(2, 20) + part(live, 0, 2));
  expect_whole(site);
}

TEST_F(LateGaps, ThoseThatFillTheGapsLaterAreKeptToo) {
  append_until(7);
  restore_without({segments[3], segments[5]});

  const std::string apart = keep_what_is_there();
  expect_in(keep_the_rest(), {{3, 4}, {5, 6}});
  restore_again();
  EXPECT_THAT(late_doubts(site), IsEmpty());
  expect_in(apart, {{1, 3}, {4, 5}, {6, 7}});
}

TEST_F(LateGaps, ThoseBeforeTheFirstGapAreKeptApartToo) {
  append_until(6);
  lose(site, {segments[3]});
  restore_on_old_images();

  expect_in(keep_what_is_there(), {{1, 3}, {4, 6}});
  EXPECT_EQ(site[0].read(), first + part(live, 0, 2));
}

TEST_F(LateGaps, ARecoveryThatWasInterruptedDoesNotTakeItsOwnLastBatchForAnotherHistory) {
  append_until(5);
  const std::set<ObjectId> notes = notes_in(site[0].catalog.view());
  site[0].act("tag", {{"name", "paper"}});
  std::vector lost(std::from_range, notes_in(site[0].catalog.view()));
  std::erase_if(lost, [&](ObjectId note) { return notes.contains(note); });
  lost.push_back(segments[3]);
  lose(site, lost);

  site.restore({});
  site.start();
  std::vector<std::string> all;
  for (auto doubts = outcome(site); !doubts.empty(); doubts = agree(site, doubts)) all.append_range(doubts);
  EXPECT_THAT(all, testing::IsSupersetOf({HasSubstr("a batch is missing"), HasSubstr("'paper'")}));
  EXPECT_THAT(all, testing::Not(testing::Contains(HasSubstr("went another way"))));
  EXPECT_EQ(site[0].read(), first + part(live, 0, 6));
  expect_in(keep_apart(late_doubts(site)), {{4, 5}});
}

TEST_F(LateGaps, ABatchThatWasStoredAheadOfAMissingOneIsKept) {
  append_the_third_ahead(writer);
  restore_without({index_of(site).end()[-2]});

  expect_in(keep_what_is_there(), {{2, 3}});
  expect_in(keep_the_rest(), {{1, 2}});
}

// The name of the writer that goes on, whether the restore finds the failed try, and whether a memo turns up.
class LateGapsAfterRenumbering : public LateGaps,
                                 public testing::WithParamInterface<std::tuple<std::string, bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(ByAnyWriter, LateGapsAfterRenumbering,
                         testing::Combine(testing::Values("writer", "standby"), testing::Bool(),
                                          testing::Bool()));

TEST_P(LateGapsAfterRenumbering, ABatchWithTheNumbersOfAFailedTryIsKept) {
  const auto& [name, finds_try, has_memos] = GetParam();
  Events failed = part(live, 2, 4);
  for (Event& event : failed) event.event += 2;
  site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
  EXPECT_THAT([&] { writer.append(failed, start_of(2)); }, Fails(Fault::kRetry, "died"));
  if (finds_try) old = images();
  const Writer next{site, 5, name};
  next.open();
  append_the_third_ahead(next);
  lose(site, {index_of(site).end()[-2]});
  for (MemoryFileSystem& disk : site.disks | std::views::take(has_memos ? 0 : 3)) {
    disk.remove("objects/memo");
    disk.open_directory("objects")->sync();
  }
  for (MemoryFileSystem& disk : site.disks | std::views::drop(3)) disk.wipe();
  restore_on_old_images();

  Events kept;
  for (auto doubts = put_back(); offered_in(doubts) != "none";) {
    agree(site, doubts);
    const std::string apart = offered_in(std::exchange(doubts, late_doubts(site)));
    kept.append_range(site[0].read("latest", apart));
  }
  EXPECT_THAT(kept, testing::IsSupersetOf(part(live, 4, 6)));
}

TEST_F(LateGaps, AFailedTryThatIsKeptDoesNotStandForTheAcknowledgedOne) {
  const Events other = part(make_run(5, 60, 2), 2, 4);
  site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
  EXPECT_THAT([&] { writer.append(other, start_of(2)); }, Fails(Fault::kRetry, "died"));
  append_until(4);
  restore_without({segments[1], segments[2]});

  EXPECT_EQ(site[0].read("latest", keep_what_is_there()), other + part(live, 6, 8));
  expect_in(keep_the_rest(), {{1, 3}});
}

TEST_F(LateGaps, ATryThatIsKnownToHaveFailedFillsNoGap) {
  site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
  EXPECT_THAT([&] { writer.append(part(make_run(5, 60, 2), 2, 4), start_of(2)); },
              Fails(Fault::kRetry, "died"));
  append_until(4);
  restore_without({segments[1]});

  expect_in(keep_what_is_there(), {{2, 4}});
}

TEST_F(LateGaps, TheRecordOfARunThatWasFreedDoesNotExtendIt) {
  append_until(3);
  close_and_merge(writer);
  delete_runs(site[0], {5});
  expire_all(site[0]);
  await_freeing(site);
  sweep(site);
  site.restore({});  // It notes the run as freed.
  site.start({3, 4, 5});
  agree_to_all_doubts();
  restore_on_old_images();
  const std::string id = site[0].latest();

  site.stop();
  for (size_t node = 0; node < shelf.size(); ++node) site.add_disk(node, shelf[node]);
  site.start();
  EXPECT_THAT(late_doubts(site), testing::Contains(HasSubstr("deleted, expired or untagged")));
  EXPECT_EQ(site[0].latest(), id);
  EXPECT_EQ(site[0].read(), first + part(live, 0, 2));
}

TEST_F(LateGaps, AMergedSegmentIsKeptWithoutTheOneBefore) {
  append_until(30);
  close_and_merge(writer);
  const size_t rows_in_first = site[0].timeline()->segments[1].rows;
  ASSERT_LT(rows_in_first, live.size());
  restore_without({index_of(site)[1]});

  EXPECT_EQ(site[0].read("latest", keep_what_is_there()), part(live, rows_in_first, live.size()));
  EXPECT_EQ(site[0].read("latest", keep_the_rest()), part(live, 2, rows_in_first));
}

TEST_F(LateGaps, AMissingPackCostsAMergedSegmentOnlyItsOwnRows) {
  append_until(4);
  const Address record = last_record(site);
  append_until(30);
  close_and_merge(writer);
  restore_without({{record.volume, record.object}});

  EXPECT_EQ(site[0].read("latest", keep_what_is_there()), part(live, 2, 6) + part(live, 8, 60));
  expect_whole(site);
  EXPECT_EQ(site[0].read("latest", keep_the_rest()), part(live, 6, 8));
}

TEST_F(LateGaps, AllEventsAreKeptThoughTwoTriesShareSome) {
  append_until(3);
  Events other = part(live, 6, 8);
  other[0].energy += 1;
  site[0].writer.after_next_pack(
      [&] { site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); }); });
  EXPECT_THAT([&] { writer.append(other, start_of(4)); }, Fails(Fault::kRetry, "died"));
  append_until(6);
  restore_without({segments[3], segments[4]});

  const std::string apart = keep_what_is_there();
  Events kept = site[0].read("latest", apart);
  const std::string rest = keep_the_rest();
  kept.append_range(site[0].read("latest", rest));
  EXPECT_THAT(kept, testing::IsSupersetOf(part(live, 2, 12)));
  EXPECT_EQ(site[0].read(), first + make_run(2, 20) + part(live, 0, 2));
}

// The files come back in three turns that are drawn with this seed, and each turn's doubts are agreed to.
class LateTurns : public LateGaps, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seed, LateTurns, testing::Range(0, 8));

TEST_P(LateTurns, EachBatchIsInSomeDataset) {
  std::mt19937 random(GetParam());
  constexpr size_t kBatches = 30;
  for (size_t batch = 1; batch < kBatches; ++batch) {
    if (random() % 4 == 0 && live[2 * batch].raw && live[2 * batch + 1].raw) {
      site[0].writer.after_next_pack(
          [&] { site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); }); });
      fault_of([&] { append(writer, batch); });
    }
    append(writer, batch);
  }
  if (GetParam() % 2 == 0) close_and_merge(writer);
  site.stop();
  whole = images();
  std::map<ObjectId, size_t> turn_of;
  std::vector<Images> turns;
  for (size_t turn = 0; turn < 3; ++turn) {
    mount(whole);
    lose_if(site, [&](FragmentId id) {
      return turn_of.try_emplace({id.volume, id.object}, random() % 5 / 2 * (random() % 3 > 0))
                 .first->second > turn;
    });
    turns.push_back(images());
  }
  restore_on_old_images();
  site[0].load(make_run(2, 20));

  Events kept = part(live, 0, 2);
  std::string story;
  for (const Images& disks : turns) {
    site.stop();
    for (size_t node = 0; node < disks.size(); ++node) site.add_disk(node, disks[node]);
    site.start();
    for (auto doubts = late_doubts(site); !doubts.empty();) {
      agree(site, doubts);
      const std::string apart = offered_in(std::exchange(doubts, late_doubts(site)));
      const Events events = apart == "none" ? Events() : site[0].read("latest", apart);
      story += std::format("turn {} kept {}\n", &disks - turns.data(),
                           events | std::views::transform(&Event::event));
      EXPECT_EQ(std::set(std::from_range, events).size(), events.size()) << story;
      kept.append_range(events);
    }
  }
  std::ranges::sort(kept);
  kept.erase(std::ranges::unique(kept).begin(), kept.end());
  EXPECT_EQ(kept, part(live, 0, 2 * kBatches)) << story;
}

using LateFriends = TrueDisks;

TEST_F(LateFriends, AdditionsThatLackAnEarlierOneAreNamed) {
  const auto add = [&](size_t event) { return add_scores(site[0], part(first, event, event + 1)); };
  const ObjectId unreadable = add(0);
  old = images();
  const ObjectId gone = add(1);
  add(2);
  lose(site, {unreadable, gone});
  restore_on_old_images();
  write_off(site, {unreadable});

  EXPECT_THAT(put_back(), testing::ElementsAre(testing::AllOf(
                              HasSubstr("dataset 'mine'"), HasSubstr("\"psd\""), HasSubstr("for runs [1]"))));
}

}  // namespace
}  // namespace corrow::dataset
