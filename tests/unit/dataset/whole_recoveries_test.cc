// A recovery ends with every write, wherever it is stopped and however many datasets there are.
#include "recovering.h"
#include "support/errors.h"

namespace corrow::dataset {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Each note, and each step, has a commit of its own.
const DatasetOptions kOneByOne{
    .segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms, .keys_in_recovery_commit = 1};

Json in(const std::string& dataset, Json request = Json::object()) {
  request["dataset"] = dataset;
  return request;
}

// A run, a tag that stands and one that is removed, and a live run.
void fill(Site& site, const std::string& dataset) {
  site[0].load(make_run(1, 4), in(dataset));
  for (const char* tag : {"draft", "paper"}) site[0].act("tag", in(dataset, {{"name", tag}}));
  site[0].act("untag", in(dataset, {{"name", "draft"}, {"yes", true}}));
  const Writer writer{site, 2};
  const Events live = make_run(2, 2);
  site[0].act("open_run", in(dataset, writer.identity()));
  writer.append(live, live.back().time + 1, in(dataset));
}

// What users can see of each dataset.
Json state_of(Site& site) {
  Json state;
  const Json listed = site[1].act("datasets");
  for (const Json& dataset : listed["datasets"]) {
    const std::string name = dataset["name"];
    for (const char* action : {"snapshot", "runs", "tags", "log"})
      state[name][action] = site[1].act(action, in(name));
    state[name]["events"] = testing::PrintToString(site[1].read("latest", name));
  }
  return state;
}

// Lets the recovery make so many commits, agrees if it asks, and cuts the power. True if it had ended.
bool recover_for(Site& site, int64_t commits) {
  bool has_ended = false;
  site.start({}, [&] { site.kv.commits_left = commits; });
  EXPECT_TRUE(eventually([&] {
    const auto pending = pending_recovery(site[0].catalog.view());
    if (pending && !pending->restore().doubts().empty()) {
      const std::vector<std::string> review(std::from_range, pending->restore().doubts());
      EXPECT_TRUE(std::ranges::none_of(review, is_doubt)) << testing::PrintToString(review);
      fault_of([&] { send_agreement(site, review); });
    }
    return (has_ended = !pending) || site.kv.commits_left < 0;
  }));
  site.stop();
  for (MemoryFileSystem& disk : site.disks) disk.cut_power();
  site.kv.commits_left = INT64_MAX;
  return has_ended;
}

class StoppedRecoveries : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(InTheFirstEpochOrALaterOne, StoppedRecoveries, testing::Bool());

// The first stop comes at each commit in turn, and so after each note. What follows it is drawn.
TEST_P(StoppedRecoveries, TheNextRestoreGivesEveryWrite) {
  Site site(kOneByOne, 3);
  fill(site, "ana");
  if (GetParam()) recover(site, {});
  const Kv::Listing backup = site.kv.list();
  site[0].reprocess(make_run(1, 4, 7), in("ana"));
  fill(site, "main");
  // So that several stops fall between the first new note and the last.
  for (const char* dataset : {"a", "b", "c", "d"})
    site[0].act("open_run", in(dataset, Writer{site, 1}.identity()));
  const Json expected = state_of(site);
  site.stop();
  const std::vector images(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));

  int64_t commits = 0;
  for (bool has_ended = false; !has_ended && !HasFailure(); ++commits) {
    SCOPED_TRACE(commits);
    std::mt19937 random(commits);
    const auto restore_any = [&] {
      const std::array choices{backup, Kv::Listing(), site.kv.list()};
      site.restore(choices[random() % choices.size()]);
    };
    for (auto [disk, image] : std::views::zip(site.disks, images)) disk.restore(image);
    site.restore(backup);
    has_ended = recover_for(site, commits);
    while (random() % 3 == 0) {
      restore_any();
      recover_for(site, commits + static_cast<int64_t>(random() % 8));
    }
    restore_any();
    site.start();
    ASSERT_THAT(outcome(site), IsEmpty());
    EXPECT_EQ(state_of(site), expected);
    EXPECT_THAT(late_doubts(site), IsEmpty());
  }
  EXPECT_GT(commits, 25);

  // The new era needs no note of an earlier one.
  delete_unknown(site);
  recover(site, {});
  EXPECT_EQ(state_of(site), expected);
}

std::vector<std::string> unfolded(Site& site, const std::vector<std::string>& review) {
  return site[0].act("unfold_review", {{"doubts", review}})["doubts"];
}

TEST(ManyDatasets, NoCommitMemoOrReviewGrowsWithThem) {
  constexpr size_t kDatasets = 60;
  Site site({.segment_rows = 50,
             .upkeep_period = 5ms,
             .keys_in_recovery_commit = 4,
             .review_page_bytes = 500,
             .names_in_memo = 4});
  for (size_t number = 0; number < kDatasets; ++number) {
    const std::string dataset = std::format("user{}", number);
    site[0].load(make_run(1, 2), in(dataset));
    site[0].act("tag", in(dataset, {{"name", "paper"}}));
  }
  const Json expected = state_of(site);
  EXPECT_LT(site[0].salvage().memos().kept().ByteSizeLong(), 1000);

  for (const Kv::Listing& backup : {site.kv.list(), Kv::Listing()}) {
    site.restore(backup);
    site.kv.forget_commits();
    site.start();
    const std::vector<std::string> review = review_of(site);
    EXPECT_EQ(site[0].review.status({0})["folded"], true);
    EXPECT_EQ(snapshots_in(unfolded(site, review)).size(), kDatasets);
    send_agreement(site, review);
    ASSERT_THAT(review_of(site), IsEmpty());
    EXPECT_LT(site.kv.most_guards(), kDatasets / 3);
    EXPECT_LT(site.kv.largest_commit(), 1500);
    EXPECT_EQ(state_of(site), expected);
  }
}

TEST(ManyDatasets, TheirLateWritesAreOfferedAndKeptThoughTheReviewIsLong) {
  constexpr size_t kDatasets = 6;
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .review_page_bytes = 300});
  const auto images = [&] {
    return std::vector(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  };
  site[0].load(make_run(1, 2));
  const auto old = images();
  for (size_t number = 0; number < kDatasets; ++number)
    site[0].load(make_run(1, 2), in(std::format("user{}", number)));
  site.restore({});
  const auto newest = images();
  for (auto [disk, image] : std::views::zip(site.disks, old)) disk.restore(image);
  site.start();
  for (auto review = review_of(site); !review.empty(); review = review_of(site)) send_agreement(site, review);

  site.stop();
  for (NodeId node = 0; node < newest.size(); ++node) site.add_disk(node, newest[node]);
  site.start();
  std::vector<std::string> doubts;
  ASSERT_TRUE(eventually([&] { return !(doubts = late_doubts(site)).empty(); }));
  EXPECT_EQ(doubts.size(), 1);
  EXPECT_EQ(unfolded(site, doubts).size(), kDatasets);
  send_agreement(site, doubts);
  EXPECT_THAT(late_doubts(site), IsEmpty());
  EXPECT_EQ(site[0].act("datasets")["datasets"].size(), kDatasets + 1);
}

TEST(ManyDatasets, AMemoShowsTheLossOfOneThatItDoesNotName) {
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .names_in_memo = 1});
  site[0].load(make_run(1, 2), in("dormant"));
  const ObjectId note = site[0].writer.written().back();
  site[0].load(make_run(1, 2));
  lose(site, {note});
  site.restore({});
  site.start();
  EXPECT_THAT(outcome(site), Contains(HasSubstr("at least 1 changes are missing")));
}

TEST(ManyDatasets, ALiveRunKeepsItsIdThoughOthersHaveChangedSince) {
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .names_in_memo = 1});
  fill(site, "main");
  site[0].load(make_run(1, 2), in("other"));
  const Json expected = state_of(site);
  recover(site, {});
  EXPECT_EQ(state_of(site), expected);
}

bool is_called_unreadable(Site& site, const Kv::Listing& backup) {
  site.restore(backup);
  site.start();
  review_of(site);
  return last_restore(site[0].catalog.view())->restore().unreadable();
}

class UnreadableData : public testing::TestWithParam<NodeId> {};
INSTANTIATE_TEST_SUITE_P(CopiedAndCoded, UnreadableData, testing::Values(3, 12));

TEST_P(UnreadableData, IsReportedOnlyIfASnapshotNeedsIt) {
  Site site(kOneByOne, GetParam());
  site[0].load(make_run(1, 4));
  const Writer writer{site, 5};
  const Events live = make_run(5, 4);
  writer.open();
  writer.append(part(live, 0, 2), live[0].time + 1);
  writer.append(part(live, 2, 4), live[2].time + 1);
  Kv::Listing backup;
  const Upload cut_short = upload_of(make_batches(make_run(2, 3000)), [&] {
    EXPECT_TRUE(eventually([&] { return site[1].count_keys("staged/") > 0; }));
    backup = site.kv.list();
    fail(Fault::kRetry, "died");
  });
  EXPECT_THROW(site[0].send("load", cut_short), Error);
  writer.close();
  Events other = make_run(1, 4, 7);
  for (Event& event : other) event.raw = "other";
  site[0].reprocess(other);
  site[0].act("expire", {{"older_than", 0}, {"yes", true}});
  ASSERT_TRUE(site.settle());
  ASSERT_TRUE(
      eventually([&] { return site.total("versions_freed") > 0 && site[0].count_keys("untidy/") == 0; }));
  const ObjectId segment = index_of(site).front();
  const Address record = last_record(site);
  delete_unknown(site);
  const std::vector images(std::from_range, site.disks | std::views::transform(&MemoryFileSystem::image));
  EXPECT_FALSE(is_called_unreadable(site, backup));

  for (const ObjectId lost : {segment, ObjectId{record.volume, record.object}}) {
    site.stop();
    for (auto [disk, image] : std::views::zip(site.disks, images)) disk.restore(image);
    lose(site, {lost});
    EXPECT_TRUE(is_called_unreadable(site, backup));
  }
}

TEST(RecoveredRuns, OnlyAWriterThatNamesItsLastBatchVouchesForTheTimeSinceTheWatermark) {
  for (const bool names_it : {false, true}) {
    Site site;
    const Writer writer{site, 1};
    writer.open();
    writer.append({{10, 1, 0}}, 20);
    recover(site, {});
    writer.append({{55, 1, 5}}, 60, names_it ? Json{{"after", 20}} : Json::object());
    writer.append({{65, 1, 6}}, 70);
    EXPECT_EQ(site[0].act("runs")["runs"][0]["recorded"],
              Json::parse(names_it ? "[[10, 70]]" : "[[10, 20], [55, 70]]"));
  }
}

}  // namespace
}  // namespace corrow::dataset
