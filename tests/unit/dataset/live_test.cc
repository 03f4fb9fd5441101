#include "live/compaction.h"
#include "live/lead_ins.h"
#include "writer.h"

namespace corrow::dataset {
namespace {

constexpr Nanos kHour = 3'600'000'000'000;

TEST(LiveRun, EverySnapshotStaysWholeThroughCompactionClosingAndSwapping) {
  Site site({.segment_rows = 150, .upkeep_period = 1ms});
  const Events loaded = make_run(1, 20);
  site[0].load(loaded);
  Writer writer{site, 2};
  EXPECT_EQ(writer.open()["watermark"], nullptr);
  const Events events = make_run(2, 402);
  std::vector<std::pair<std::string, size_t>> snapshots{{site[0].latest(), 0}};
  for (size_t end = 4; end <= 400; end += 4) {
    writer.node = end / 40;
    const Json answer = writer.append(part(events, end - 4, end), events[end].time);
    EXPECT_EQ(answer["snapshot"]["watermark"], events[end].time);
    if (end % 28 == 0) snapshots.emplace_back(id_of(answer), end);
  }
  EXPECT_TRUE(eventually([&] { return site[0].timeline()->segments.size() < 16; }));
  writer.close();
  EXPECT_TRUE(eventually([&] { return site[0].count_keys("untidy/") == 0; }));
  EXPECT_LE(site[1].timeline()->segments.size(), 1 + 4);
  EXPECT_EQ(site[1].reprocess(part(events, 0, 400))["runs"][0]["changed"], false);
  site[1].reprocess(make_run(2, 10, 9), {{"drop_events", true}});
  for (const auto& [id, end] : snapshots) {
    EXPECT_EQ(site[end].read(id), loaded + part(events, 0, end));
    if (end > 0) {
      EXPECT_EQ(site[0].timeline(id)->runs[1].recorded,
                (std::vector<Interval>{{events[0].time, events[end].time}}));
    }
  }
}

TEST(LiveRun, ABatchCostsEachDiskOneSyncUnlessItsShareIsWorthSeveral) {
  for (const auto& [nodes, packs] : {std::pair(12, 1), std::pair(3, 3)}) {
    Site site({}, nodes);
    Writer writer{site, 1};
    writer.open();
    Events events = make_run(1, 146);
    for (Event& event : events) event.raw = std::string(63'000, static_cast<char>(event.event));
    writer.append(part(events, 0, 2), events[2].time);
    const size_t before = site[0].writer.written().size();
    writer.append(part(events, 2, 144), events[144].time);
    EXPECT_EQ(site[0].writer.written().size() - before, packs + 1);
    EXPECT_TRUE(site[1].read() == part(events, 0, 144));
  }
}

TEST(LiveRun, AResendIsAcknowledgedOnlyIfItEqualsWhatIsSaved) {
  Site site;
  Writer writer{site, 1};
  writer.open();
  const Events events = make_run(1, 42);
  writer.append(part(events, 0, 10), events[10].time);
  const std::string id = id_of(writer.append(part(events, 10, 20), events[20].time));
  writer.node = 1;
  EXPECT_EQ(id_of(writer.append(part(events, 0, 10), events[10].time)), id);
  EXPECT_EQ(id_of(writer.append(part(events, 4, 16), events[16].time)), id);

  const auto refuses = [&](const std::function<void(Events&)>& spoil, const std::string& text) {
    Events resent = part(events, 10, 30);
    spoil(resent);
    EXPECT_THAT([&] { writer.append(resent, events[30].time); }, Fails(Fault::kConflict, text));
  };
  refuses([](Events& e) { e[3].energy += 1; }, "values differ");
  refuses([](Events& e) { e[3].raw = "raw 1 99"; }, "raw records differ");
  refuses([](Events& e) { e.erase(e.begin() + 9); }, "10 events are saved, and it has 9");
  refuses([](Events& e) { e.push_back({e[0].time + 1, 1, 500}); }, "it has 11");
  refuses([](Events& e) { e[15].event = 2; }, "event 2 twice");
  EXPECT_THAT([&] { writer.append({}, events[20].time, {{"since", events[10].time}}); },
              Fails(Fault::kConflict, "it has 0"));
  EXPECT_EQ(site[2].latest(), id);

  const Events overlapping = part(events, 14, 40);
  writer.append({overlapping.rbegin(), overlapping.rend()}, events[40].time);
  EXPECT_EQ(site[2].read(), part(events, 0, 40));
}

TEST(LiveRun, AnyBatchThatIsSentAgainMustStartWhereItDid) {
  Site site({.segment_rows = 150, .upkeep_period = 1ms});
  const auto batch = [](uint32_t run, Nanos start) {
    return start % 300 == 0 ? Events() : Events{{start + 50, run, static_cast<uint64_t>(start)}};
  };
  // The second run finds the first one's lead-ins in its keys.
  for (const auto& [run, first, end] : {std::tuple(1U, 0, 5000), std::tuple(2U, 5000, 7000)}) {
    const Writer writer{site, run};
    writer.open();
    for (Nanos start = first; start < end; start += 100)
      writer.append(batch(run, start), start + 100, start == first ? Json{{"since", start}} : Json::object());
    const Writer next{site, run, "next", 1};
    next.open();
    for (Nanos start = first; start < end; start += 100) {
      const Events events = batch(run, start);
      next.append(events, start + 100, {{"since", start}});
      for (const Nanos since : {start + 1, start + 50}) {
        EXPECT_THAT([&] { next.append(events, start + 100, {{"since", since}}); },
                    Fails(Fault::kConflict, "saved with the start"));
        next.append(events, start + 100, {{"since", since}, {"after", since}});
      }
      if (!events.empty()) next.append({}, start + 100, {{"since", start + 51}});
    }
    next.close();
  }
}

TEST(LiveRun, OnlyTheLatestLeadInsAreKept) {
  Site site;
  const VersionId run{7, 1};
  const Nanos batches = kLeadInsInPage * (kLeadInPages + 1);
  for (Nanos start = 0; start < 10 * batches; start += 10) {
    site[0].catalog.transact([&](Transaction& transaction) {
      put_lead_in(transaction, "main", run, {start, start + 10}, std::nullopt);
    });
  }
  EXPECT_EQ(site[0].count_keys("lead_in/"), kLeadInPages + 1);
  const Nanos oldest = Nanos{10} * kLeadInsInPage;
  EXPECT_TRUE(start_before(site[0].catalog.view(), "main", run, oldest - 1).is_forgotten);
  const EarlierStart kept = start_before(site[0].catalog.view(), "main", run, oldest + 1);
  EXPECT_FALSE(kept.is_forgotten);
  EXPECT_EQ(kept.time, oldest);
}

TEST(LiveRun, ANewWriterResumesAndFencesTheOld) {
  Site site;
  Writer old{site, 1, "old"};
  old.open();
  old.append({{10, 1, 0}}, 20);
  Writer fresh{site, 1, "fresh", 1};
  site[0].writer.after_next_segment([&] { EXPECT_EQ(fresh.open()["watermark"], 20); });
  EXPECT_THAT([&] { old.append({{25, 1, 1}}, 30); }, Fails(Fault::kConflict, "fenced"));
  EXPECT_THAT([&] { old.close(); }, Fails(Fault::kConflict, "fenced"));
  EXPECT_THAT([&] { old.open(); }, Fails(Fault::kConflict, "fenced"));
  fresh.append({{26, 1, 1}}, 30);
  EXPECT_EQ(id_of(fresh.close()), id_of(fresh.close()));
  EXPECT_THAT([&] { fresh.append({}, 40); }, Fails(Fault::kConflict, "closed"));
  EXPECT_THAT([&] { Writer(site, 1).open(); }, Fails(Fault::kConflict, "closed"));
  EXPECT_EQ(site[2].read(), (Events{{10, 1, 0}, {26, 1, 1}}));
}

TEST(LiveRun, GapsMustBeDeclaredAndEmptyBatchesMoveTheWatermark) {
  Site site;
  Writer writer{site, 1};
  writer.open();
  writer.append({{100, 1, 0}}, 200);
  EXPECT_EQ(writer.append({}, 200 + kHour)["snapshot"]["watermark"], 200 + kHour);
  EXPECT_THAT([&] { writer.append({}, 201 + 2 * kHour); }, Fails(Fault::kInput, "over an hour"));
  writer.append({{5 * kHour, 1, 1}}, 6 * kHour, {{"since", 4 * kHour}});
  EXPECT_EQ(site[1].timeline()->runs[0].recorded,
            (std::vector<Interval>{{100, 200 + kHour}, {4 * kHour, 6 * kHour}}));
}

TEST(LiveRun, DeclaredGapsDoNotGrowABatchsCommit) {
  Site site({.upkeep_period = 1h});
  const Writer writer{site, 1};
  writer.open();
  Events events;
  std::vector<Interval> recorded;
  std::map<size_t, std::string> snapshots;
  for (Nanos start = 0; start < 5000; start += 10) {
    const Event& event = events.emplace_back(start, 1, events.size());
    writer.append({event}, start + 2, {{"since", start}});
    recorded.push_back({start, start + 5});
    snapshots[recorded.size()] = id_of(writer.append({}, start + 5));
  }
  EXPECT_LT(site.kv.largest_commit(), 1000U);
  writer.close();
  const Json live = recorded |
                    std::views::transform([](Interval on) { return std::array{on.start, on.end}; }) |
                    std::ranges::to<std::vector>();
  EXPECT_EQ(site[1].load(events, {{"live", live}})["runs"][0]["changed"], false);
  events[0].energy = 1;
  site[1].reprocess(events);
  EXPECT_EQ(site[2].timeline()->runs[0].recorded, recorded);
  for (const auto& [count, id] : snapshots)
    EXPECT_THAT(site[2].timeline(id)->runs[0].recorded, testing::ElementsAreArray(recorded.data(), count));
}

TEST(LiveRun, BatchesBeyondTheNodesMemoryAreRefusedAndSmallOnesGoOn) {
  Site site({.append_bytes = 1 << 20});
  const auto append = [&](
                          const char* dataset, size_t bytes, const std::function<void()>& at_end = [] {}) {
    const Json request = {{"dataset", dataset}, {"run", 1}, {"writer", "w"}, {"until", 2}};
    site[0].act("open_run", request);
    return site[0].send("append", upload_of(make_batches({{1, 1, 0, 0, std::string(bytes, 'x')}}), at_end),
                        request);
  };
  EXPECT_THAT([&] { append("a", 1'000'000); }, Fails(Fault::kInput, "append_bytes"));
  append("a", 600'000, [&] {
    EXPECT_THAT([&] { append("b", 600'000); }, Fails(Fault::kRetry, "append_bytes"));
    append("main", 50'000);
  });
  append("b", 600'000);
  EXPECT_EQ(site[1].read().size(), 1U);
}

TEST(LiveRun, BadBatchesChangeNothing) {
  Site site;
  Writer writer{site, 1};
  EXPECT_THAT([&] { writer.append({}, 5); }, Fails(Fault::kConflict, "open it first"));
  writer.open();
  const std::string id = id_of(writer.append({{10, 1, 0}}, 20));
  EXPECT_THAT([&] { writer.append({{30, 1, 1}}, 30); }, Fails(Fault::kInput, "'until' (30) must be later"));
  EXPECT_THAT([&] { writer.append({{25, 1, 1}}, 30, {{"since", 26}}); },
              Fails(Fault::kInput, "'since' (26)"));
  EXPECT_THAT([&] { writer.append({{25, 2, 1}}, 30); }, Fails(Fault::kInput, "event of run 2"));
  EXPECT_THAT([&] { writer.append({{25, 1, 1}, {26, 1, 1}}, 30); }, Fails(Fault::kInput, "twice"));
  EXPECT_THAT([&] { writer.append({{25, 1, 1}}, 30, {{"set", {"x = 1 m"}}}); },
              Fails(Fault::kInput, "those before it have"));
  EXPECT_THAT([&] { writer.append({}, 0, {{"until", 1.5e18}}); },
              Fails(Fault::kInput, "integer nanoseconds"));
  EXPECT_EQ(site[1].latest(), id);
}

TEST(LiveRun, IsTheOnlyOneAndTheLatest) {
  Site site;
  site[0].load({{100, 1, 0}});
  Writer writer{site, 2};
  writer.open();
  EXPECT_THAT([&] { Writer(site, 3).open(); }, Fails(Fault::kConflict, "run 2 is still live"));
  site[0].writer.after_next_segment([&] { site[1].reprocess({{160, 1, 0}}); });
  EXPECT_THAT([&] { writer.append({{150, 2, 0}}, 300); }, Fails(Fault::kConflict, "must be the latest"));
  writer.append({{200, 2, 0}}, 300);
  EXPECT_THAT([&] { site[1].load({{900, 3, 0}}); }, Fails(Fault::kConflict, "follows the live run 2"));
  EXPECT_THAT([&] { site[1].reprocess({{200, 1, 0}}); }, Fails(Fault::kConflict, "live run 2"));
  EXPECT_THAT([&] { site[1].reprocess({{200, 2, 0, 5}}); }, Fails(Fault::kConflict, "run 2 is live"));
  site[1].load({{199, 7, 0}});
  EXPECT_EQ(site[2].read(), (Events{{160, 1, 0}, {199, 7, 0}, {200, 2, 0}}));
}

TEST(LiveRun, ClosingWithoutABatchFreesTheNumber) {
  Site site;
  Writer writer{site, 2};
  const std::string opened = id_of(writer.open());
  writer.close();
  writer.close();
  site[0].load({{5, 2, 0}});
  EXPECT_EQ(site[1].read(opened), Events());
  EXPECT_EQ(site[1].act("snapshot")["runs"], Json({{"2", 1}}));
}

TEST(LiveRun, BatchesUploadedAtOnceCommitInOrder) {
  Site site;
  Writer(site, 1).open();
  const Events events = make_run(1, 62);
  {
    std::vector<std::jthread> uploads;
    for (size_t first = 60; first > 0;) {
      first -= 10;
      uploads.emplace_back([&, first] {
        const Json after = first > 0 ? Json(events[first].time) : Json();
        until_answered([&] {
          return Writer(site, 1, "writer", first / 10)
              .append(part(events, first, first + 10), events[first + 10].time, {{"after", after}});
        });
      });
    }
  }
  EXPECT_EQ(site[0].read(), part(events, 0, 60));
}

TEST(Compaction, KeepsFewSegmentsAndRewritesEachRowFewTimes) {
  constexpr size_t kFull = 1 << 22;
  for (const bool bursts : {false, true}) {
    std::mt19937 random(1);
    std::vector<uint32_t> rows;
    size_t appended = 0;
    size_t rewritten = 0;
    for (int batch = 0; batch < 100'000; ++batch) {
      appended += rows.emplace_back(bursts && random() % 200 == 0 ? 10'000 : 1 + random() % 200);
      while (const auto chosen = choose_merge(rows, kFull, true)) {
        const auto first = rows.begin() + chosen->first;
        const auto end = rows.begin() + chosen->second;
        rewritten += * first = std::accumulate(first, end, 0U);
        rows.erase(first + 1, end);
      }
      ASSERT_LE(rows.size(), 2 * appended / kFull + 32);
    }
    EXPECT_LE(rewritten, 10 * appended);
  }
}

TEST(LiveRun, HashedEventNumbersAreCheckedWithoutReadingTheRunForEachBatch) {
  Site site({.segment_rows = 50, .upkeep_period = 1h});
  const Events events = with_hashed_numbers(make_run(1, 2020));
  Writer writer{site, 1};
  writer.open();
  const auto append = [&](size_t first, size_t end) {
    for (; first < end; first += 20) writer.append(part(events, first, first + 20), events[first + 20].time);
  };
  append(0, 100);
  const int64_t before = site.total("index_bytes_read");
  append(100, 1000);
  EXPECT_EQ(site.total("index_bytes_read"), before);

  // Each node must learn of the batches that went through the other.
  writer.node = 1;
  append(1000, 2000);
  for (writer.node = 0; writer.node < 3; ++writer.node) {
    for (const size_t row : {0, 500, 1500, 1999}) {
      Event again = events[2000];
      again.event = events[row].event;
      EXPECT_THAT([&] { writer.append({again}, again.time + 1); }, Fails(Fault::kConflict, "twice"));
    }
  }
  EXPECT_EQ(site[2].read(), part(events, 0, 2000));
}

TEST(LiveRun, AClosedRunIsCompactedThoughItsNodeIsLost) {
  Site site({.segment_rows = 50, .upkeep_period = 5ms, .abandon_after = 100ms});
  const Events events = make_run(1, 12);
  const Writer writer{site, 1};
  writer.open();
  for (size_t row = 0; row < 10; row += 2) writer.append(part(events, row, row + 2), events[row + 2].time);
  site[0].writer.after_next_segment([&] {  // The note of the closing comes before the merge.
    site[0].writer.after_next_segment([] { fail(Fault::kRetry, "the node is being lost"); });
  });
  until_answered([&] { return writer.close(); });
  site[0].datasets.reset();
  ASSERT_TRUE(eventually([&] { return site[1].count_keys("untidy/") == 0; }));
  EXPECT_EQ(site[1].count_keys("segment/"), 1);
  EXPECT_EQ(site[2].read(), part(events, 0, 10));
}

Events moved_to(Nanos start, Events events) {
  const Nanos shift = start - events.front().time;
  for (Event& event : events) event.time += shift;
  return events;
}

TEST(Future, IsRefusedUnlessMeantAndLeavesTheLiveRunPossible) {
  Site site;
  const Nanos now = wall_clock();
  const Events ahead = moved_to(now + 48 * kHour, make_run(1, 4));
  const auto refused = Fails(Fault::kInput, "in the future");
  EXPECT_THAT([&] { site[0].load(ahead); }, refused);
  site[0].load(make_run(1, 4));
  EXPECT_THAT([&] { site[0].reprocess(ahead); }, refused);
  EXPECT_THAT([&] { site[0].load(make_run(2, 4), {{"live", {{kEpoch + 1'500'000'000, ahead[0].time}}}}); },
              refused);

  Writer writer{site, 2};
  writer.open();
  EXPECT_THAT([&] { writer.append({}, ahead[0].time); }, refused);
  writer.append(moved_to(now, make_run(2, 4)), now + 100);
  EXPECT_THAT([&] { writer.append({}, ahead[0].time, {{"since", now + 100}}); }, refused);
  writer.append({}, ahead[0].time, {{"since", now + 100}, {"future", true}});
  writer.append({}, ahead[0].time + 100);
  writer.close();
  EXPECT_THAT([&] { site[0].load(moved_to(now + 50 * kHour, make_run(3, 4))); }, refused);
  site[0].load(moved_to(now + 500 * kHour, make_run(4, 4)), {{"future", true}});
  site[0].load(moved_to(now + 50 * kHour, make_run(3, 4)));
  EXPECT_EQ(site[1].read().size(), 16U);
}

TEST(Future, AWriterWithARightClockGoesOnThoughAllNodesAreAMonthBehind) {
  Site site;
  const Nanos truth = wall_clock() + 720 * kHour;
  const Writer writer{site, 1};
  writer.open();
  for (const Nanos now : {truth, truth + kHour})
    writer.append({{now, 1, static_cast<uint64_t>(now)}}, now + 1, {{"clock", now}});
  EXPECT_THAT([&] { writer.append({}, truth + 2 * kHour, {{"clock", truth + kHour}}); },
              Fails(Fault::kInput, "future"));
  EXPECT_EQ(site[1].timeline()->watermark, truth + kHour + 1);
}

TEST(Future, ALoadWithARightClockIsTakenThoughAllNodesAreBehind) {
  const Nanos truth = wall_clock() + 24 * kHour;
  Site site({.writers_clock = [truth](const std::string&, uint64_t) { return truth; }});
  site[0].load(moved_to(truth - 48 * kHour, make_run(1, 4)), {{"clock", truth}});
  site[0].load(moved_to(truth - kHour, make_run(2, 4)), {{"clock", truth}});
  site[0].load(moved_to(truth - 72 * kHour, make_run(3, 4)),
               {{"clock", wall_clock()}});  // From a node's machine.
  site[0].load(moved_to(truth, make_run(4, 4)), {{"clock", truth}});
  EXPECT_THAT([&] { site[0].load(moved_to(truth + kHour, make_run(5, 4)), {{"clock", truth}}); },
              Fails(Fault::kInput, "in the future"));
}

TEST(Future, IsNotLoadedOnTheWordOfOneFastClock) {
  const Nanos fast = wall_clock();
  const Nanos truth = fast - 24 * kHour;
  Site site({.cluster_clock = [truth] { return truth; }});
  const auto refused = Fails(Fault::kInput, "in the future");
  EXPECT_THAT([&] { site[0].load(moved_to(fast, make_run(1, 4)), {{"clock", truth}}); }, refused);
  EXPECT_THAT([&] { site[1].load(moved_to(fast, make_run(1, 4)), {{"clock", fast}}); }, refused);
  const Nanos faster = fast + 24 * kHour;
  EXPECT_THAT([&] { site[0].load(moved_to(faster, make_run(1, 4)), {{"clock", faster}}); }, refused);
  const Writer writer{site, 1};
  writer.open();
  EXPECT_THAT([&] { writer.append({}, fast, {{"clock", truth}}); }, refused);
  writer.append({}, truth, {{"clock", truth}});
}

TEST(Future, IsRefusedAgainOnceFastClocksHaveBeenSet) {
  std::atomic<Nanos> lead = 24 * kHour;
  Site site({.cluster_clock = [&] { return wall_clock() + lead; }});
  site[0].load(moved_to(wall_clock() - kHour, make_run(1, 4)));
  lead = 0;
  const Nanos now = wall_clock();
  const auto refused = Fails(Fault::kInput, "in the future");
  EXPECT_THAT([&] { site[0].load(moved_to(now + kHour, make_run(2, 4)), {{"clock", now}}); }, refused);
}

TEST(Future, IsNotReachedInShortSteps) {
  Site site;
  const Writer writer{site, 1};
  writer.open();
  const auto replay = [&, now = wall_clock()] {
    for (Nanos until = now; until < now + kHour; until += kHour / 60) writer.append({}, until);
  };
  EXPECT_THAT(replay, Fails(Fault::kInput, "in the future"));
}

TEST(Future, AGatewayWhoseClockIsBehindStillKnowsTodayInSeconds) {
  Site site;
  const Nanos truth = wall_clock() + 720 * kHour;
  Batch bare = make_batch({{truth / 1'000'000'000, 1, 0}});
  bare.timestamps.clear();
  EXPECT_THAT([&] { site[0].send("load", upload_of({bare}), {{"clock", truth}}); },
              Fails(Fault::kInput, "looks like Unix seconds"));
}

TEST(Future, AMendedRunLetsTheLiveRunInAndEarlierSnapshotsStayAsTheyWere) {
  Site site;
  const Events wrong = {{100, 1, 0}, {900, 1, 1}};
  const Events mended = {{100, 1, 0}, {110, 1, 1}};
  const std::string loaded = id_of(site[0].load(wrong));
  Writer writer{site, 2};
  writer.open();
  EXPECT_THAT([&] { writer.append({{200, 2, 0}}, 300); }, Fails(Fault::kConflict, "mend it"));
  const std::string before = id_of(site[0].reprocess(mended));
  EXPECT_THAT([&] { writer.append({{110, 2, 0}}, 300); }, Fails(Fault::kConflict, "must be the latest"));
  const std::string after = id_of(writer.append({{200, 2, 0}}, 300));
  writer.append({{950, 2, 1}}, 1000);
  writer.close();
  site.kv.repeat_commits();
  site[1].restart();
  EXPECT_EQ(site[1].read(loaded), wrong);
  EXPECT_EQ(site[1].read(before), mended);
  EXPECT_EQ(site[1].timeline(before)->watermark, 901);
  EXPECT_THAT(site[1].timeline(before)->runs[1].recorded, testing::IsEmpty());
  EXPECT_EQ(site[1].read(after), (mended + Events{{200, 2, 0}}));
  EXPECT_EQ(site[1].timeline(after)->watermark, 300);
  EXPECT_EQ(site[1].read().size(), 4U);
  EXPECT_THAT([&] { site[0].act("revert", {{"run", 1}, {"version", 1}}); },
              Fails(Fault::kConflict, "overlaps"));
}

TEST(Future, AGatewayWhoseClockIsAMonthBehindRefusesNothing) {
  const Nanos truth = wall_clock() + 720 * kHour;
  Site site({.cluster_clock = [truth] { return truth; }});
  const Events events = moved_to(truth, make_run(1, 4));
  site[0].load(events);
  EXPECT_EQ(site[1].read(), events);
}

}  // namespace
}  // namespace corrow::dataset
