#include <future>

#include "base/mandate.h"
#include "index/segment_writer.h"
#include "recovering.h"
#include "snapshots/run_table.h"
#include "support/errors.h"

namespace corrow::dataset {
namespace {

TEST(Appends, ABatchThatWaitsYieldsItsMemoryToTheOneBeforeIt) {
  Site site({.append_bytes = 1 << 20});
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0}}, 10);
  const auto large = [](Nanos time) {
    return Events{{time, 1, static_cast<uint64_t>(time), 0, std::string(400'000, 'x')}};
  };
  std::promise<void> waits;
  site[0].writer.after_next_segment([&] { waits.set_value(); });
  auto third = std::async(std::launch::async, [&] {
    return until_answered([&] { return writer.append(large(25), 30, {{"after", 20}}); });
  });
  waits.get_future().wait();
  EXPECT_NO_THROW(writer.append(large(15), 20, {{"after", 10}}));
  until_answered([&] { return writer.append(large(15), 20); });
  third.get();
  EXPECT_EQ(site[1].read().size(), 3U);
}

// Sends batch N with one event of that number at 10 N + 5, and returns once it waits for the one before.
std::future<Json> send_early(const Writer& writer, Nanos place, uint64_t number) {
  std::promise<void> stored;
  writer.site[0].writer.after_next_segment([&] { stored.set_value(); });
  auto answer = std::async(std::launch::async, [&writer, place, number] {
    return until_answered([&] {
      return writer.append({{10 * place + 5, 1, number, 0, "raw"}}, 10 * place + 10, {{"after", 10 * place}});
    });
  });
  stored.get_future().wait();
  return answer;
}

// The revisions in which the run's segments were committed.
std::set<Kv::Revision> commits_of_segments(Site& site) {
  const CatalogView view = site[0].catalog.view();
  const std::string prefix = key::segments(RunTables().latest(view, "main")->live->id);
  std::set<Kv::Revision> revisions;
  for (const auto& record : view.from(prefix)) {
    if (record->key().starts_with(prefix)) revisions.insert(record->changed());
  }
  return revisions;
}

TEST(Appends, BatchesThatWaitOnOneNodeAreCommittedTogether) {
  Site site({.upkeep_period = 1h});
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0, 0, "raw"}}, 10);
  std::vector<std::future<Json>> early;
  for (Nanos place = 6; place > 1; --place) early.push_back(send_early(writer, place, place));
  writer.append({{15, 1, 1, 0, "raw"}}, 20, {{"after", 10}});
  for (auto& answer : early) EXPECT_GE(answer.get()["snapshot"]["watermark"], 30);
  EXPECT_LT(commits_of_segments(site).size(), 7U);
  const Events saved = site[1].read();
  EXPECT_TRUE(std::ranges::equal(saved | std::views::transform(&Event::event), std::views::iota(0U, 7U)));
  // Each keeps its own start, so a resend is still compared with it.
  EXPECT_NO_THROW(writer.append({{35, 1, 3, 0, "raw"}}, 40, {{"since", 30}}));
  EXPECT_EQ(fault_of([&] { writer.append({{45, 1, 4, 0, "raw"}}, 50, {{"since", 42}}); }), Fault::kConflict);
}

// Sends batches 6 down to 2, calls `meanwhile`, and lets them go with batch 1.
void expect_each_once(Site& site, const std::function<void()>& meanwhile) {
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0, 0, "raw"}}, 10);
  std::vector<std::future<Json>> early;
  for (Nanos place = 6; place > 1; --place) early.push_back(send_early(writer, place, place));
  meanwhile();
  until_answered([&] { return writer.append({{15, 1, 1, 0, "raw"}}, 20, {{"after", 10}}); });
  for (auto& answer : early) answer.get();
  EXPECT_TRUE(
      std::ranges::equal(site[1].read() | std::views::transform(&Event::event), std::views::iota(0U, 7U)));
}

TEST(Appends, FollowersInASealedVolumeAreWrittenAgain) {
  Site site({.upkeep_period = 1h});
  std::vector<ObjectId> sealed;
  expect_each_once(site, [&] {
    sealed = site[0].writer.written();
    seal_written_volumes(site[0]);
  });
  const auto timeline = site[1].timeline();
  for (const auto& segment : timeline->segments | std::views::drop(1))
    EXPECT_FALSE(std::ranges::contains(sealed, segment.stored.footer.volume, &ObjectId::volume));
}

TEST(Appends, AGroupWhoseCommitOrItsReplyIsLostIsSavedOnce) {
  for (const double share : {0.3, 0.5, 0.7}) {
    Site site({.upkeep_period = 1h});
    expect_each_once(site, [&] { site[0].link.lose_commits(share); });
  }
}

TEST(Appends, ABatchThatRepeatsANumberEndsItsGroup) {
  for (const uint64_t repeated : {0, 1, 2}) {
    Site site;
    const Writer writer{site, 1};
    writer.open();
    writer.append({{5, 1, 0, 0, "raw"}}, 10);
    auto stranded = send_early(writer, 4, 4);
    auto spoiled = send_early(writer, 3, repeated);
    auto sound = send_early(writer, 2, 2);
    writer.append({{15, 1, 1, 0, "raw"}}, 20, {{"after", 10}});
    EXPECT_EQ(sound.get()["snapshot"]["watermark"], 30);
    EXPECT_EQ(fault_of([&] { spoiled.get(); }), Fault::kConflict);
    Writer{site, 1, "another"}.open();
    EXPECT_EQ(fault_of([&] { stranded.get(); }), Fault::kConflict);
    EXPECT_EQ(site[1].read().size(), 3U);
  }
}

// The batch's call loses its rights once the batch is on the disks, and then sets `stored`.
void append_until_barred(const Writer& writer, const Event& event, Json request, std::promise<void>& stored) {
  const auto is_barred = std::make_shared<std::atomic<bool>>();
  const Mandate mandate([&] {
    if (*is_barred) fail(Fault::kDenied, "barred");
  });
  writer.site[0].writer.after_next_segment([&] {
    *is_barred = true;
    stored.set_value();
  });
  request.update(writer.identity());
  writer.site[0].send("append", upload_of(make_batches({event})), request, {.account = "barred"});
}

TEST(Appends, ABatchWhoseCommitWasDeniedStaysAwayAfterARestore) {
  Site site({.upkeep_period = 5ms}, 5);
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0, 0, "raw"}}, 10);
  std::promise<void> stored;
  const auto append = [&] { append_until_barred(writer, {15, 1, 1, 0, "raw"}, {{"until", 20}}, stored); };
  EXPECT_EQ(fault_of(append), Fault::kDenied);
  recover(site, {});
  EXPECT_EQ(site[1].read().size(), 1U);
}

TEST(Appends, AGroupTakesNoBatchOfAnotherAccount) {
  Site site({.upkeep_period = 5ms}, 5);
  const Writer writer{site, 1};
  writer.open();
  writer.append({{5, 1, 0, 0, "raw"}}, 10);
  std::promise<void> stored;
  auto barred = std::async(std::launch::async, [&] {
    append_until_barred(writer, {25, 1, 2, 0, "raw"}, {{"after", 20}, {"until", 30}}, stored);
  });
  stored.get_future().wait();
  writer.append({{15, 1, 1, 0, "raw"}}, 20, {{"after", 10}});
  EXPECT_EQ(fault_of([&] { barred.get(); }), Fault::kDenied);
  EXPECT_EQ(site[1].read().size(), 2U);
  recover(site, {});
  EXPECT_EQ(site[1].read().size(), 2U);
}

TEST(Appends, AnEarlyBatchThatContradictsTheRunIsNeitherTakenAlongNorRecovered) {
  for (const size_t node : {0, 1}) {
    Site site({.upkeep_period = 5ms}, 5);
    const Writer writer{site, 1};
    writer.open();
    writer.append({{5, 1, 0, 0, "raw"}}, 10);
    std::promise<void> received;
    auto early = std::async(std::launch::async, [&] {
      Json request = writer.identity();
      request.update({{"since", 12}, {"after", 20}, {"until", 30}});
      site[node].send(
          "append", upload_of(make_batches({{25, 1, 2, 0, "raw"}}), [&] { received.set_value(); }), request);
    });
    received.get_future().wait();
    writer.append({{15, 1, 1, 0, "raw"}}, 20, {{"after", 10}});
    EXPECT_THAT([&] { early.get(); }, Fails(Fault::kConflict, "1 events are saved, and it has 0"));
    recover(site, {});
    EXPECT_EQ(site[1].read().size(), 2U);
  }
}

TEST(Appends, ARunThatWasSavedWithANameInLatin1CanBeReadAndClosed) {
  Site site;
  const Writer writer{site, 1};
  writer.open();
  writer.append({}, 10);
  const std::string latin1 = "dt_\xB5s";
  Table rows = Table::zeros({{"time", Type::kInt64},
                             {"run", Type::kUInt32},
                             {"event", Type::kUInt64},
                             {latin1, Type::kFloat32},
                             {"address", Type::kAddress}},
                            1);
  rows.columns[0].values<Nanos>()[0] = 15;
  rows.columns[1].values<uint32_t>()[0] = 1;
  // As release 0.5.0 committed such a batch.
  const EncodedSegment encoded = encode_segment(rows);
  const ObjectId object = site[0].writer.write_segment(encoded.bytes, {});
  SegmentInfo segment = encoded.info;
  segment.footer.volume = object.volume;
  segment.footer.object = object.number;
  const VersionId id = RunTables().latest(site[0].catalog.view(), "main")->live->id;
  site[0].catalog.transact([&](Transaction& transaction) {
    pb::Version version = *transaction.get<pb::Version>(key::version(id));
    version.set_rows(1);
    set_schema(version, rows.schema());
    version.mutable_live()->mutable_span()->set_end(20);
    *version.add_recorded() = to_record(Interval{10, 20});
    transaction.put(key::version(id), std::move(version));
    transaction.put(key::segment(id, 0), to_record(segment, 0));
    commit_object(transaction, object);
  });

  writer.close();
  EXPECT_EQ(site[1].act("runs")["runs"][0]["columns"]["dt_µs"], "float32");
  const auto timeline = site[1].timeline();
  EXPECT_EQ(read_rows(site[1].reader(), timeline->segments[0].stored, 0, 1).schema(),
            *timeline->runs[0].schema);
  EXPECT_EQ(site[1].act("trim", {{"run", 1}, {"until", 16}})["runs"][0]["version"], 2);
}

}  // namespace
}  // namespace corrow::dataset
