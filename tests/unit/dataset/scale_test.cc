#include <iostream>
#include <random>

#include "snapshots/events.h"
#include "snapshots/run_table.h"
#include "snapshots/snapshot_id.h"
#include "writer.h"

namespace corrow::dataset {
namespace {

constexpr uint32_t kRuns = 10'000;
constexpr uint32_t kSegmentsInRun = 7;
constexpr uint32_t kRowsInSegment = 1 << 22;

// Without upkeep. It goes through all runs, and no commit reaches a node's copy meanwhile. On a busy machine
// that can take longer than a request waits.
const DatasetOptions kLargeSite{.segment_rows = 50, .sort_rows = 200, .upkeep_period = 1h};

// The records that loading one run leaves. Its segments lead nowhere.
std::vector<Kv::Change> loaded_run(uint32_t run) {
  const VersionId id{random_id(), run};
  const Interval span{run * Nanos{1000}, (run + 1) * Nanos{1000}};
  Schema schema = bare_schema();
  for (const char* name : {"energy", "x", "y", "z", "flags", "ux", "uy", "uz"})
    schema.insert(schema.end() - 1, {name, Type::kFloat32});
  pb::Version version;
  version.set_rows(uint64_t{kSegmentsInRun} * kRowsInSegment);
  version.set_fields_digest(random_id());
  version.set_raw_digest(random_id());
  set_schema(version, schema);
  *version.add_recorded() = to_record(span);
  pb::Change change;
  change.set_secret(random_id());
  *change.add_runs() = run_change(id, 1, span);
  pb::Head head;
  head.set_revision(run);
  pb::Receipt receipt;
  receipt.set_write(id.write);
  std::vector<Kv::Change> records{{key::version(id), version.SerializeAsString()},
                                  {key::change("main", run), change.SerializeAsString()},
                                  {key::receipt("main", id.write), receipt.SerializeAsString()},
                                  {key::head("main"), head.SerializeAsString()}};
  for (uint64_t first_row = 0; first_row < version.rows(); first_row += kRowsInSegment) {
    const SegmentInfo segment{kRowsInSegment, span.start, span.end - 1, first_row,
                              first_row + kRowsInSegment - 1};
    records.push_back({key::segment(id, first_row), to_record(segment, first_row).SerializeAsString()});
  }
  return records;
}

template <class Call>
double microseconds(Call call) {
  const auto start = Clock::now();
  call();
  return std::chrono::duration<double, std::micro>(Clock::now() - start).count();
}

// A starved node's copy of so large a catalog may lag for longer than a request waits.
void catch_up(Site& site) {
  const Kv::Revision last = site.kv.revision();
  for (size_t node = 0; node < site.disks.size(); ++node)
    ASSERT_TRUE(site[node].catalog.wait_past(last - 1, Clock::now() + 10min));
}

// Prints the times that journal/decisions/snapshots.md quotes, and asserts none of them.
TEST(Scale, TenYearsOfRunsStaySmallInTheCatalogAndResolve) {
  Site site(kLargeSite);
  for (uint32_t run = 1; run <= kRuns; ++run) site.kv.commit({}, loaded_run(run));
  size_t bytes = 0;
  for (const Kv::Entry& entry : site.kv.list().entries) bytes += entry.key.size() + entry.value.size();
  EXPECT_LT(bytes, 20 << 20);

  catch_up(site);
  const double cold = microseconds([&] { site[0].timeline(); });
  const Writer writer{site, kRuns + 1};
  catch_up(site);
  const std::string opened = id_of(writer.open());
  const double changed = microseconds([&] { site[0].timeline(opened); });
  std::vector<double> grown;
  std::vector<double> repeated;
  for (uint64_t batch = 0; batch < 41; ++batch) {
    const Nanos time = kEpoch + static_cast<Nanos>(batch);
    catch_up(site);
    const std::string id = id_of(writer.append({{time, writer.run, batch}}, time + 1));
    grown.push_back(microseconds([&] { site[0].timeline(id); }));
    repeated.push_back(microseconds([&] { site[0].timeline(id); }));
    EXPECT_EQ(site[0].timeline(id)->rows(), uint64_t{kRuns} * kSegmentsInRun * kRowsInSegment + batch + 1);
  }
  std::ranges::sort(grown);
  std::ranges::sort(repeated);
  std::cout << std::format(
      "{} bytes; resolve in us: first {:.0f}, new revision {:.0f}, grown {:.0f}, repeated {:.1f}\n", bytes,
      cold, changed, grown[20], repeated[20]);
}

// Prints the times that journal/decisions/snapshots.md quotes.
TEST(Scale, ManyPinnedSnapshotsResolveInTurn) {
  constexpr uint32_t kApart = 60;
  Site site(kLargeSite);
  std::vector<std::string> pinned;
  for (uint32_t run = 1; run <= kRuns; ++run) {
    site.kv.commit({}, loaded_run(run));
    if (run % kApart != 0 || run < kRuns * 3 / 4) continue;
    until_answered([&] { return site[1].catalog.sync(), Json(); });
    pinned.push_back(site[1].timeline()->snapshot);
  }
  until_answered([&] { return site[0].catalog.sync(), Json(); });
  site[0].timeline();
  std::ranges::shuffle(pinned, std::mt19937());
  for (const char* round : {"first", "again"}) {
    std::vector<double> took;
    for (const std::string& id : pinned) {
      took.push_back(microseconds([&] { site[0].timeline(id); }));
      const auto timeline = site[0].timeline(id);
      EXPECT_EQ(timeline->runs.size(), SnapshotId::parse(id)->revision);
      EXPECT_EQ(timeline->rows(), timeline->runs.size() * kSegmentsInRun * kRowsInSegment);
    }
    std::ranges::sort(took);
    std::cout << std::format("{} snapshots, {}: median {:.0f} us, slowest {:.0f}\n", took.size(), round,
                             took[took.size() / 2], took.back());
  }
}

// Prints the figures that journal/decisions/loading.md quotes.
TEST(Scale, AHundredNodesLoadIntoOneDatasetAtOnce) {
  constexpr NodeId kNodes = 100;
  Site site({.upkeep_period = 1h}, kNodes);
  site.kv.commit_time = 1ms;
  const double took = microseconds([&] {
    std::vector<std::jthread> loaders;
    loaders.reserve(kNodes);
    for (NodeId node = 0; node < kNodes; ++node)
      loaders.emplace_back([&, node] { until_answered([&] { return site[node].load(make_run(node, 2)); }); });
  });
  std::cout << std::format("{:.0f} ms; {} commits refused\n", took / 1000, site.kv.refused.load());
  Events all;
  for (NodeId node = 0; node < kNodes; ++node) all.append_range(make_run(node, 2));
  EXPECT_EQ(site[0].read(), all);
}

}  // namespace
}  // namespace corrow::dataset
