#include <future>

#include "index/segment_writer.h"
#include "snapshots/run_table.h"
#include "writer.h"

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
