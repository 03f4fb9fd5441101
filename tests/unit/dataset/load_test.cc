#include <random>

#include "site.h"

namespace corrow::dataset {
namespace {

Events shuffled(Events events, uint64_t seed) {
  std::ranges::shuffle(events, std::mt19937_64(seed));
  return events;
}

Json interval(Nanos start, Nanos end) { return Json::array({start, end}); }

TEST(Load, SortedRunsAreStoredOnceAndSeenByEveryNode) {
  Site site;
  const Events events = make_run(1, 1030) + make_run(2, 1) + make_run(3, 420);
  const Json answer = site[0].load(events);
  EXPECT_EQ(answer["runs"][2], Json({{"run", 3}, {"version", 1}, {"rows", 420}, {"changed", true}}));
  EXPECT_EQ(answer["snapshot"]["watermark"], events.back().time + 1);
  EXPECT_EQ(site[1].read(id_of(answer)), events);
  EXPECT_EQ(site[2].latest(), id_of(answer));
  EXPECT_EQ(site[0].timeline()->segments.size(), 21 + 1 + 9);
  EXPECT_EQ(site[0].counters["runs_merged"], 0);
}

TEST(Load, AnyRowOrderAndBatchingGiveTheSameContent) {
  const Events events = make_run(1, 900) + make_run(2, 333);
  for (uint32_t segment_rows : {7, 50, 5000}) {
    Site site({.segment_rows = segment_rows, .sort_rows = 100, .upkeep_period = 5ms});
    const std::string id =
        id_of(site[0].send("load", upload_of(make_batches(shuffled(events, segment_rows), 37))));
    EXPECT_EQ(site[0].counters["runs_merged"], segment_rows == 5000 ? 0 : 2);
    const Json again = site[1].load({events.rbegin(), events.rend()});
    EXPECT_EQ(id_of(again), id);
    EXPECT_EQ(again["runs"][0]["changed"], false);
    ASSERT_TRUE(site.settle());
    EXPECT_EQ(site[2].read(), events);
    EXPECT_EQ(site[0].count_keys("segment/"), site[0].timeline()->segments.size());
  }
}

TEST(Load, LargeBuffersKeepTheirRowsWhetherOrNotThereIsMemoryForSeveral) {
  constexpr size_t kRows = 130'000;
  constexpr size_t kPadding = 100;  // Columns, which give a segment over 32 MiB.
  const Events events = make_run(1, kRows);
  for (const uint64_t load_bytes : {uint64_t{1} << 30, uint64_t{6} << 30}) {
    DatasetOptions options{.segment_rows = 42'000, .sort_rows = 42'000, .upkeep_period = 5ms};
    options.load_bytes = load_bytes;
    Site site(options);
    std::vector<Batch> batches = make_batches(events, 2000);
    for (Batch& batch : batches) {
      for (size_t column = 0; column < kPadding; ++column) {
        batch.table.columns.push_back(
            {{std::format("pad{}", column), Type::kInt64}, Bytes(batch.table.rows * 8, 0)});
      }
    }
    site[0].send("load", upload_of(std::move(batches)));
    EXPECT_EQ(site[0].timeline()->segments.size(), 4);
    EXPECT_EQ(site[1].read(), events);
  }
}

TEST(Load, SlightlyLateRowsNeedNoMerge) {
  Site site;
  const Events events = make_run(1, 2000);
  Events jittered = events;
  for (size_t i = 3; i + 4 < events.size(); i += 8) std::swap(jittered[i], jittered[i + 4]);
  site[0].send("load", upload_of(make_batches(jittered, 5)));
  EXPECT_EQ(site[0].read(), events);
  EXPECT_EQ(site[0].counters["runs_merged"], 0);
}

TEST(Load, RunsMayArriveInAnyOrderAndTouch) {
  Site site;
  const Events first = {{100, 9, 0}, {199, 9, 1}};
  const Events second = {{200, 4, 0}};
  const Events before_the_epoch = {{-5, 6, 0}};
  for (const Events& run : {second, before_the_epoch, first}) site[0].load(run);
  EXPECT_EQ(site[0].read(), before_the_epoch + first + second);
  EXPECT_EQ(site[0].timeline()->watermark, 201);
}

TEST(Load, DuplicateEventsAreRefusedWhereverTheyLie) {
  Site site;
  const std::string before = id_of(site[0].load(make_run(1, 10)));
  for (const auto& [a, b] : {std::pair(0, 1), {0, 999}, {199, 200}, {350, 620}}) {
    for (bool same_time : {false, true}) {
      Events events = make_run(3, 1000);
      events[b].event = events[a].event;
      if (same_time) events[b].time = events[a].time;
      for (const Events& given : {events, shuffled(events, b)}) {
        EXPECT_THAT([&] { site[0].load(make_run(2, 5) + given); },
                    Fails(Fault::kInput, std::format("run 3 would have event {} twice", a)));
      }
    }
  }
  EXPECT_EQ(site[0].latest(), before);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[0].count_keys("segment/") + site[0].count_keys("staged/"), 1);
}

TEST(Load, HashedEventNumbersAreCheckedAcrossTheWholeRunEvenInADryRun) {
  Site site;
  const Events events = with_hashed_numbers(make_run(1, 5000));
  const Json dry = {{"dry_run", true}};
  for (const auto& [a, b] : {std::pair(0, 4999), {10, 900}, {2500, 4000}, {4700, 4999}}) {
    Events twice = events;
    twice[b].event = twice[a].event;
    for (const Json& request : {dry, Json::object()}) {
      EXPECT_THAT([&] { site[0].load(twice, request); },
                  Fails(Fault::kInput, std::format("event {} twice", twice[a].event)));
    }
  }
  EXPECT_EQ(site[0].load(events + with_hashed_numbers(make_run(2, 5000)), dry)["runs"].size(), 2);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[0].count_keys("dataset/") + site[0].count_keys("staged/"), 0);

  const int64_t before = site.total("index_bytes_read");
  site[0].load(events);
  EXPECT_LT(site.total("index_bytes_read") - before, 2 * std::ssize(events) * sizeof(uint64_t));
  EXPECT_EQ(site[1].read(), events);
}

TEST(Load, ReprocessingHashedEventNumbersReadsTheOldVersionAboutOnce) {
  Site site;
  site[0].load(with_hashed_numbers(make_run(1, 5000)));
  const Events next = with_hashed_numbers(make_run(1, 4999));
  site[0].reprocess(next, {{"trust_numbers", false}, {"key", {"event"}}}, false);
  EXPECT_LT(site.total("index_bytes_read"), 5000 * 200);
  EXPECT_EQ(site[1].read(), next);
}

TEST(Load, SmallBatchesShareAPack) {
  Site site({.upkeep_period = 5ms});
  const Events events = make_run(1, 3000);
  site[0].load(events);
  EXPECT_EQ(site[0].writer.written().size(), 2 + kNote);
  EXPECT_EQ(site[1].read(), events);
}

TEST(Load, AConflictInOneRunPublishesNone) {
  Site site;
  const std::string before = id_of(site[0].load(make_run(2, 100)));
  Events overlapping = make_run(2, 100);
  for (Event& event : overlapping) event.run = 5;
  Events other_raw = make_run(2, 100);
  other_raw[7].raw = "other";
  for (const Events& bad : {make_run(2, 100, 1.5), make_run(2, 99), other_raw}) {
    EXPECT_THAT([&] { site[1].load(make_run(1, 5) + bad); },
                Fails(Fault::kConflict, "run 2 is already loaded"));
  }
  EXPECT_THAT([&] { site[1].load(make_run(1, 5) + part(overlapping, 99, 100)); },
              Fails(Fault::kConflict, "overlaps the saved run 2"));
  EXPECT_THAT([&] { site[1].load({{10, 7, 0}, {20, 7, 1}, {20, 8, 0}}); },
              Fails(Fault::kInput, "runs 7 and 8 overlap"));
  EXPECT_EQ(site[2].latest(), before);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[0].count_keys("version/"), 1);
}

TEST(Load, ANewRunKeepsItsRecordsWhenTheOthersWereLoadedBefore) {
  Site site;
  site[0].load(make_run(1, 100));
  const Json answer = site[0].load(make_run(1, 100) + make_run(2, 100));
  EXPECT_EQ(answer["runs"][0]["changed"], false);
  EXPECT_EQ(answer["runs"][1]["changed"], true);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[1].read(), make_run(1, 100) + make_run(2, 100));
}

TEST(Load, BadColumnsAreRefusedByName) {
  Site site;
  const auto refuses = [&](const std::function<void(Table&)>& spoil, const std::string& text) {
    Batch batch = make_batch(make_run(1, 2));
    spoil(batch.table);
    EXPECT_THAT([&] { site[0].send("load", upload_of({batch})); }, Fails(Fault::kInput, text));
  };
  refuses([](Table& t) { t.find("time")->field.name = "t"; }, "no column 'time'");
  refuses([](Table& t) { t.find("time")->field.name = "Time"; }, "--set 'time = Time'");
  refuses([](Table& t) { t.find("time")->field.type = Type::kFloat64; }, "column 'time' is float64");
  refuses([](Table& t) { t.find("time")->values<Nanos>()[1] = INT64_MAX; }, "row 1");
  refuses([](Table& t) { t.find("event")->valid = Bytes("\1\0", 2); }, "column 'event', row 1: a null");
  refuses([](Table& t) { *t.find("run") = make_column<int64_t>("run", Type::kInt64, {1, -1}); },
          "-1 does not fit");
  refuses([](Table& t) { *t.find("run") = make_column<int64_t>("run", Type::kInt64, {1LL << 32, 1}); },
          "does not fit");
  refuses([](Table& t) { t.find("energy")->field.name = "address"; }, "'address'");
  refuses([](Table& t) { t.find("energy")->field.name = "raw"; }, "must be binary");
  refuses([](Table& t) { t.find("energy")->field.name = "time"; }, "two columns named 'time'");
  EXPECT_THAT([&] { site[0].load({}); }, Fails(Fault::kInput, "no events"));
  EXPECT_THAT([&] { site[0].load({{1, 1, 1, 1, std::string((16 << 20) + 1, 'x')}}); },
              Fails(Fault::kInput, "16 MiB"));
  EXPECT_THAT([&] { site[0].load(make_run(1, 2), {{"dataset", "a/b"}}); },
              Fails(Fault::kInput, "dataset's name"));
  EXPECT_THAT([&] { site[0].latest(); }, Fails(Fault::kInput, "no dataset 'main'"));
}

TEST(Load, ADryRunReportsRangesAndWritesNothing) {
  Site site;
  Batch batch = make_batch(make_run(1, 300));
  batch.table.find("energy")->valid = Bytes(300, '\1');
  batch.table.find("energy")->valid[3] = '\0';
  const Json answer =
      site[0].send("load", upload_of({batch}), {{"dry_run", true}, {"set", {"x = event * 1 cm"}}});
  EXPECT_EQ(
      answer["columns"][3],
      Json({{"name", "energy"}, {"type", "float32"}, {"unit", "MeV"}, {"min", 1}, {"max", 7}, {"nans", 1}}));
  EXPECT_EQ(answer["columns"][4]["max"], 2990);
  EXPECT_EQ(answer["runs"][0]["rows"], 300);
  EXPECT_FALSE(answer.contains("snapshot"));
  EXPECT_THAT(site[0].writer.written(), testing::IsEmpty());
  EXPECT_EQ(site[0].count_keys("dataset/") + site[0].count_keys("staging/"), 0);
}

TEST(Load, DeclaredLiveTimeIsSharedAmongTheRuns) {
  Site site;
  const Events events = {{110, 1, 0}, {150, 1, 1}, {300, 2, 0}};
  EXPECT_THAT(
      [&] {
        site[0].load(events,
                     {{"live", Json::array({interval(100, 160), interval(200, 210), interval(300, 310)})}});
      },
      Fails(Fault::kInput, "between runs 1 and 2"));
  EXPECT_THAT([&] { site[0].load(events, {{"live", Json::array({interval(1, 2)})}}); },
              Fails(Fault::kInput, "meets run 1"));
  site[0].load(events, {{"live", Json::array({interval(140, 400), interval(100, 120)})}});
  const auto timeline = site[0].timeline();
  EXPECT_EQ(timeline->runs[0].recorded, (std::vector<Interval>{{100, 120}, {140, 300}}));
  EXPECT_EQ(timeline->runs[1].recorded, (std::vector<Interval>{{300, 400}}));
  EXPECT_EQ(timeline->watermark, 400);
  EXPECT_THAT([&] { site[0].load({{399, 3, 0}}); }, Fails(Fault::kConflict, "overlaps"));

  EXPECT_THAT([&] { site[0].reprocess({{310, 2, 0}, {450, 2, 1}}); }, Fails(Fault::kInput, "'live'"));
  site[0].reprocess({{310, 2, 0}, {399, 2, 1}});
  EXPECT_EQ(site[0].timeline()->runs[1].recorded, (std::vector<Interval>{{300, 400}}));
  site[0].reprocess({{105, 1, 0}, {145, 1, 1}});
  EXPECT_EQ(site[0].timeline()->runs[0].recorded, (std::vector<Interval>{{95, 115}, {135, 295}}));
}

TEST(Load, ARunMayHaveMoreSegmentsThanOneCommitHolds) {
  Site site({.segment_rows = 1});
  const Events events = make_run(1, Kv::kMaxOperations + 10);
  site[0].send("load", upload_of(make_batches(events, 5000, false)));
  EXPECT_EQ(site[1].timeline()->segments.size(), events.size());
}

TEST(Reprocess, SwapsRunsAndKeepsOldSnapshotsAndRawRecords) {
  Site site;
  const Events first = make_run(1, 700);
  const std::string old = id_of(site[0].load(first + make_run(2, 10)));
  Events second = part(make_run(1, 700, 2.5), 100, 700);
  for (Event& event : second) event.time = first.back().time - (event.time - first.front().time);
  second.push_back({first.back().time + 5, 1, 9999, 3, std::nullopt});
  const Json answer = site[1].reprocess(shuffled(second, 1), {{"trust_numbers", true}}, false);
  std::ranges::sort(second);
  EXPECT_EQ(answer["runs"][0]["version"], 2);
  ASSERT_TRUE(site.settle());
  EXPECT_EQ(site[2].read(), second + make_run(2, 10));
  EXPECT_EQ(site[2].read(old), first + make_run(2, 10));
  EXPECT_EQ(site[0].act("snapshot")["runs"], Json({{"1", 2}, {"2", 1}}));
  for (bool with_raw : {false, true})
    EXPECT_EQ(id_of(site[0].reprocess(second, Json::object(), with_raw)), id_of(answer));
  EXPECT_THAT([&] { site[0].reprocess(make_run(7, 1)); }, Fails(Fault::kInput, "no run 7"));
}

TEST(Reprocess, TellsTiedEventsApartAcrossSegmentsAndSortBuffers) {
  Site site({.segment_rows = 16, .sort_rows = 32});
  Events saved = make_run(1, 300);
  for (Event& event : saved) {
    event.time = saved[0].time + static_cast<Nanos>(event.event / 50);
    event.energy = static_cast<float>(event.event * 7 % 300);
  }
  site[0].load(saved);
  const Json later = {{"set", {"time = time + 1 ns"}}, {"trust_numbers", false}, {"key", {"energy"}}};
  Events traded = saved;
  std::swap(traded[251].energy, traded[298].energy);
  for (const Events& events : {traded, shuffled(traded, 1)})
    EXPECT_THAT([&] { site[0].reprocess(events, later, false); }, Fails(Fault::kInput, "another 'energy'"));
  site[0].reprocess(shuffled(saved, 1), later, false);
  for (Event& event : saved) ++event.time;
  EXPECT_EQ(site[1].read(), saved);
}

TEST(Reprocess, AnEventThatComesBackHasItsRawRecordAgain) {
  Site site;
  site[0].load(make_run(1, 120));
  site[0].reprocess(make_run(1, 60, 2), Json::object(), false);
  site[0].reprocess(make_run(1, 120, 3), Json::object(), false);
  EXPECT_EQ(site[1].read(), make_run(1, 120, 3));
}

TEST(Reprocess, NeighboursMayMoveTheirEdgeTogether) {
  Site site;
  site[0].load({{10, 1, 0}, {20, 2, 0}, {30, 2, 1}});
  EXPECT_THAT([&] { site[0].reprocess({{25, 1, 0}}); }, Fails(Fault::kConflict, "overlaps"));
  site[0].reprocess({{25, 1, 0}, {28, 2, 0}});
  EXPECT_EQ(site[0].read(), (Events{{25, 1, 0}, {28, 2, 0}}));
  EXPECT_EQ(site[0].timeline()->watermark, 31);
  EXPECT_THAT([&] { site[0].act("revert", {{"run", 2}, {"version", 1}}); },
              Fails(Fault::kConflict, "overlaps"));
}

TEST(Revert, BringsBackAVersionWithoutReusingNumbers) {
  Site site;
  site[0].load(make_run(1, 20));
  const std::string second = id_of(site[0].reprocess(make_run(1, 30, 2)));
  const std::string reverted = id_of(site[1].act("revert", {{"run", 1}, {"version", 1}}));
  EXPECT_EQ(id_of(site[2].act("revert", {{"run", 1}, {"version", 1}})), reverted);
  EXPECT_EQ(site[2].read(), make_run(1, 20));
  EXPECT_EQ(site[2].read(second), make_run(1, 30, 2));
  EXPECT_EQ(site[0].act("runs")["runs"][0]["versions"], 2);
  EXPECT_EQ(site[0].reprocess(make_run(1, 15))["runs"][0]["version"], 3);
  EXPECT_THAT([&] { site[0].act("revert", {{"run", 1}, {"version", 4}}); }, Fails(Fault::kInput, "1 to 3"));
}

}  // namespace
}  // namespace corrow::dataset
