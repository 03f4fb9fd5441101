#include "snapshots/timelines.h"

#include <gtest/gtest.h>

#include <random>

#include "snapshots/events.h"
#include "support/memory_kv.h"

namespace corrow::dataset {
namespace {

// A dataset of records alone, whose segments lead nowhere.
class BareDataset {
 public:
  // Its place in time is not that of its number. With no segments the run is deleted.
  void put_runs(uint32_t first, uint32_t count, std::optional<int> segments, uint32_t rows, bool wide,
                const std::string& dataset = "main") {
    pb::Change change;
    change.set_secret(random_id());
    std::vector<Kv::Change> records;
    for (uint32_t run = first; run < first + count; ++run) {
      const VersionId id{random_id(), run};
      const Interval span{(run ^ 5) * Nanos{10}, (run ^ 5) * Nanos{10} + 10};
      *change.add_runs() = segments ? run_change(id, ++versions_[run], span) : run_change(id, 0, {});
      if (!segments) continue;
      Schema schema = bare_schema();
      if (wide) schema.insert(schema.end() - 1, {"energy", Type::kFloat32});
      pb::Version version;
      version.set_rows(uint64_t{rows} * *segments);
      set_schema(version, schema);
      *version.add_recorded() = to_record(span);
      records.push_back({key::version(id), version.SerializeAsString()});
      for (uint64_t row = 0; row < version.rows(); row += rows) {
        const SegmentInfo segment{
            .rows = rows, .first_time = span.start, .last_time = span.start, .min_event = id.write};
        records.push_back({key::segment(id, row), to_record(segment, row).SerializeAsString()});
      }
    }
    pb::Head head;
    head.set_revision(++revisions_[dataset]);
    records.push_back({key::change(dataset, head.revision()), change.SerializeAsString()});
    records.push_back({key::head(dataset), head.SerializeAsString()});
    kv_.commit({}, records);
    catalog.sync();
    const CatalogView view = catalog.view();
    snapshots.push_back(current_snapshot(view, *tables.latest(view, dataset)));
  }

 private:
  MemoryKv kv_;
  std::map<std::string, uint64_t> revisions_;
  std::map<uint32_t, uint32_t> versions_;

 public:
  Catalog catalog{kv_};
  RunTables tables;
  OldSegments old_segments{catalog, 1h};
  std::vector<SnapshotId> snapshots;
};

auto facts_of_run(const Timeline::Run& run) {
  return std::tuple(run.number, run.version, run.first_row, run.rows, run.recorded,
                    run.rows > 0 ? run.schema->size() : 0);
}

auto facts_of_segment(const Timeline::Segment& segment) {
  return std::tuple(segment.first_row, segment.rows, segment.run, segment.stored.min_event);
}

TEST(Timelines, OneThatIsMadeFromOthersIsAsIfMadeAfresh) {
  std::mt19937 random(1);
  BareDataset records;
  records.put_runs(0, 1100, 1, 7, false);
  for (int change = 0; change < 60; ++change) {
    const auto segments =
        random() % 6 == 0 ? std::nullopt : std::optional(std::array{0, 1, 1, 1, 2}[random() % 5]);
    records.put_runs(random() % 1300, 1 + random() % 3, segments, random() % 4 == 0 ? 3 : 7,
                     random() % 3 == 0);
  }
  std::ranges::shuffle(records.snapshots, random);
  const CatalogView view = records.catalog.view();
  Timelines kept(records.tables, records.old_segments);
  for (const SnapshotId& id : records.snapshots) {
    RunTables no_tables;
    const auto wanted = Timelines(no_tables, records.old_segments).find(view, "main", id).value().timeline;
    const auto made = kept.find(view, "main", id).value().timeline;
    ASSERT_TRUE(std::ranges::equal(made->runs, wanted->runs, {}, facts_of_run, facts_of_run));
    ASSERT_TRUE(std::ranges::equal(made->segments, wanted->segments, {}, facts_of_segment, facts_of_segment));
    for (const auto& [before, run] : made->runs | std::views::pairwise) {
      ASSERT_TRUE(run.like_before == 0 ||
                  (run.schema == before.schema && run.like_before <= before.like_before + 1));
    }
  }
}

TEST(Timelines, AReprocessingThatKeepsItsRowsSharesTheRunsAfterIt) {
  BareDataset records;
  records.put_runs(0, 2000, 1, 7, false);
  records.put_runs(3, 1, 1, 7, true);
  const CatalogView view = records.catalog.view();
  Timelines timelines(records.tables, records.old_segments);
  const Snapshot before = timelines.find(view, "main", records.snapshots[0]).value();
  const Snapshot after = timelines.find(view, "main", records.snapshots[1]).value();
  EXPECT_EQ(&before.timeline->runs[1500], &after.timeline->runs[1500]);
  EXPECT_EQ(&before.timeline->segments[500], &after.timeline->segments[500]);
}

TEST(Timelines, ThoseOfThousandsOfSmallDatasetsAreAllKept) {
  constexpr size_t kDatasets = 2500;
  BareDataset records;
  for (size_t number = 0; number < kDatasets; ++number)
    records.put_runs(0, 1, 1, 7, false, std::to_string(number));
  const CatalogView view = records.catalog.view();
  Timelines timelines(records.tables, records.old_segments);
  const auto schema_in = [&](size_t number) {
    return timelines.find(view, std::to_string(number), records.snapshots[number])
        .value()
        .timeline->runs[0]
        .schema;
  };
  const auto first = schema_in(0);
  for (size_t number = 1; number < kDatasets; ++number) schema_in(number);
  EXPECT_EQ(schema_in(0), first);
}

}  // namespace
}  // namespace corrow::dataset
