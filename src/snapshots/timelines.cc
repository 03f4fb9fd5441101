#include "snapshots/timelines.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/restore.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kLeastClosedBytes = 4 << 10;
constexpr size_t kNearRevisions = 8;  // On either side, of which one may serve to make another.

bool has_schema(const pb::Version& version, const Schema& schema) {
  return std::ranges::equal(
      version.schema(), schema, [](const pb::Version::Field& stored, const Field& field) {
        return stored.name() == field.name && stored.type() == std::to_underlying(field.type);
      });
}

// Neighbours with equal columns share one schema. A run without rows lacks nothing that the one before it
// has.
std::shared_ptr<const Schema> next_schema(const Timeline& timeline, const pb::Version& version,
                                          uint64_t rows) {
  auto previous = timeline.runs.empty() ? nullptr : timeline.runs.back().schema;
  if (previous && (rows == 0 || has_schema(version, *previous))) return previous;
  return std::make_shared<Schema>(rows == 0 ? bare_schema() : schema_of(version));
}

// Adds the run's first `rows` rows, and its recorded time before `watermark`.
void add_run(Timeline& timeline, const CatalogView& view, const RunTable::Entry& entry,
             const pb::Version& version, uint64_t rows, Nanos watermark, bool live = false) {
  Timeline::Run run{entry.id.run, entry.version, timeline.rows(), rows, next_schema(timeline, version, rows)};
  run.vouched = is_vouched(version);
  run.live = live;
  run.rounded = version.rounded() && rows > version.unrounded_rows();
  for (const Interval& on : recorded_of(view, entry.id, version)) {
    if (on.start < watermark) run.recorded.push_back({on.start, std::min(on.end, watermark)});
  }
  uint64_t left = rows;
  for (const SegmentInfo& stored : segments_of(view, entry.id)) {
    if (left == 0) break;
    const auto taken = static_cast<uint32_t>(std::min<uint64_t>(stored.rows, left));
    timeline.segments.push_back(
        {timeline.rows(), taken, static_cast<uint32_t>(timeline.runs.size()), stored});
    left -= taken;
  }
  check(left == 0, "a run's segments hold all its rows");
  timeline.add(std::move(run));
}

// Adds the runs [first, end) of `from`. They are shared if they keep their places and their rows' numbers.
void copy_runs(Timeline& timeline, const Timeline& from, size_t first, size_t end) {
  if (first >= end) return;
  const auto first_segment_of = [&](size_t run) -> size_t {
    return std::ranges::lower_bound(from.segments, run, {}, &Timeline::Segment::run) - from.segments.begin();
  };
  const size_t first_segment = first_segment_of(first);
  const size_t end_segment = first_segment_of(end);
  const uint64_t row_shift = timeline.rows() - from.runs[first].first_row;
  const auto run_shift = static_cast<uint32_t>(timeline.runs.size() - first);
  const bool stay = row_shift == 0 && run_shift == 0;
  while (first < end) {
    Timeline::Run run = from.runs[first++];
    const uint32_t like_before = run.like_before;
    run.first_row += row_shift;
    timeline.add(std::move(run));
    if (stay && timeline.runs.back().like_before == like_before) break;
  }
  timeline.runs.append(from.runs, first, end);
  if (stay) return timeline.segments.append(from.segments, first_segment, end_segment);
  for (size_t index = first_segment; index < end_segment; ++index) {
    Timeline::Segment segment = from.segments[index];
    segment.first_row += row_shift;
    segment.run += run_shift;
    timeline.segments.push_back(segment);
  }
}

// The runs that are not the same in the two tables. It skips what they share.
std::set<uint32_t> differing_runs(const SharedList<RunTable::Entry>& a,
                                  const SharedList<RunTable::Entry>& b) {
  std::set<uint32_t> runs;
  for (size_t in_a = 0, in_b = 0; in_a < a.size() || in_b < b.size();) {
    if (const size_t shared = in_a == in_b ? a.shared_from(in_a, b) : 0) {
      in_b = in_a += shared;
    } else if (in_b == b.size() || (in_a < a.size() && a[in_a].id.run < b[in_b].id.run)) {
      runs.insert(runs.end(), a[in_a++].id.run);
    } else if (in_a == a.size() || b[in_b].id.run < a[in_a].id.run) {
      runs.insert(runs.end(), b[in_b++].id.run);
    } else {
      if (a[in_a].id != b[in_b].id || a[in_a].span != b[in_b].span) runs.insert(runs.end(), a[in_a].id.run);
      ++in_a, ++in_b;
    }
  }
  return runs;
}

auto order_in_time(const RunTable::Entry* entry) { return std::pair(entry->span, entry->id.run); }

std::shared_ptr<const Timeline> lay_out_whole(const CatalogView& view, const RunTable& table,
                                              const Timeline& closed, const SnapshotId& id) {
  auto timeline = std::make_shared<Timeline>(id.text(), id.shown_watermark(), closed.runs, closed.segments);
  if (table.live) {
    add_run(*timeline, view, *table.live, *version_of(view, table.live->id), id.live_rows, id.watermark,
            /*live=*/true);
  }
  return timeline;
}

// Fills in `closed` from its table. It reads only the runs that `known` can't give.
void lay_out_closed(const CatalogView& view, ClosedRuns& closed, const ClosedRuns& known) {
  const auto place_in_known = [&](const RunTable::Entry* entry) -> size_t {
    const auto order = [&](const Timeline::Run& run) { return order_in_time(known.table->find(run.number)); };
    return std::ranges::lower_bound(known.timeline.runs, order_in_time(entry), {}, order) -
           known.timeline.runs.begin();
  };
  std::set<uint32_t> changed = differing_runs(known.table->closed, closed.table->closed);
  changed.insert_range(known.unsettled);
  std::set<size_t> dropped;  // Places in `known`.
  std::vector<const RunTable::Entry*> fresh;
  for (const uint32_t run : changed) {
    if (const RunTable::Entry* old = known.table->find(run)) dropped.insert(place_in_known(old));
    if (const RunTable::Entry* entry = closed.table->find(run)) fresh.push_back(entry);
  }
  std::ranges::sort(fresh, {}, order_in_time);

  Timeline& timeline = closed.timeline;
  size_t next = 0;
  const auto copy_until = [&](size_t end) {
    for (; !dropped.empty() && *dropped.begin() < end; dropped.erase(dropped.begin()))
      copy_runs(timeline, known.timeline, std::exchange(next, *dropped.begin() + 1), *dropped.begin());
    copy_runs(timeline, known.timeline, std::exchange(next, end), end);
  };
  for (const RunTable::Entry* entry : fresh) {
    copy_until(place_in_known(entry));
    const auto version = view.read<pb::Version>(key::version(entry->id));
    check(version != nullptr, "a run in the run table has its version's record");
    add_run(timeline, view, *entry, *version, version->rows(), entry->span.end);
    closed.lacks_freed_runs |= version->freed();
    // A run without rows borrows its neighbour's schema, so it is not copied either.
    if (version->rows() == 0 || view.find(key::untidy(entry->id)) != nullptr)
      closed.unsettled.push_back(entry->id.run);
  }
  copy_until(known.timeline.runs.size());
  closed.is_settled = !pending_recovery(view);
  closed.own_bytes = kLeastClosedBytes + closed.table->closed.bytes_beside(known.table->closed) +
                     timeline.runs.bytes_beside(known.timeline.runs) +
                     timeline.segments.bytes_beside(known.timeline.segments);
}

}  // namespace

Rewrites rewrites_of(const CatalogView& view, const std::string& dataset, OldSegments& old_segments) {
  const auto layout = view.get<pb::Layout>(key::layout(dataset));
  return {layout ? layout->closed_merges() : 0, old_segments.converted()};
}

Timelines::Closed Timelines::known_closed(const ClosedKey& key, Rewrites seen) {
  std::lock_guard lock(mutex_);
  const Closed known = closed_.find(key).value_or(nullptr);
  return known && known->seen == seen ? known : nullptr;
}

std::shared_ptr<const RunTable> Timelines::table_at(const CatalogView& view, const std::string& dataset,
                                                    uint64_t revision, std::span<const Closed> nearest) {
  if (revision == latest_revision(view, dataset)) return tables_.latest(view, dataset);
  for (const Closed& known : nearest) {
    if (known->table->revision <= revision && is_of_history(view, dataset, *known->table))
      return std::make_shared<RunTable>(replay(view, dataset, *known->table, revision));
  }
  return std::make_shared<RunTable>(replay(view, dataset, {}, revision));
}

Timelines::Closed Timelines::make_closed(const CatalogView& view, const std::string& dataset,
                                         const SnapshotId& id, uint64_t secret, Rewrites seen) {
  std::lock_guard turn(making_);
  const ClosedKey key{dataset, id.revision, secret};
  if (Closed known = known_closed(key, seen)) return known;
  std::unique_lock lock(mutex_);
  std::vector<Closed> nearest = closed_.around(key, kNearRevisions);
  lock.unlock();
  std::erase_if(nearest, [&](const Closed& known) { return known->dataset != dataset; });
  std::ranges::sort(nearest, {}, [&](const Closed& known) {
    return std::abs(static_cast<int64_t>(known->table->revision - id.revision));
  });

  const auto closed =
      std::make_shared<ClosedRuns>(dataset, seen, table_at(view, dataset, id.revision, nearest));
  if (!holds_snapshot(view, *closed->table, id)) return nullptr;
  const auto known = std::ranges::find_if(nearest, [&](const Closed& each) {
    return each->is_settled && each->seen.conversions == seen.conversions;
  });
  const ClosedRuns nothing{.table = std::make_shared<RunTable>()};
  lay_out_closed(view, *closed, known == nearest.end() ? nothing : **known);
  lock.lock();
  closed_.insert(key, closed, closed->own_bytes);
  return closed;
}

std::optional<Snapshot> Timelines::find(const CatalogView& view, const std::string& dataset,
                                        const SnapshotId& id) {
  const auto change = view.get<pb::Change>(key::change(dataset, id.revision));
  if (!change) return std::nullopt;
  const auto layout = view.get<pb::Layout>(key::layout(dataset));
  const Rewrites seen = rewrites_of(view, dataset, old_segments_);
  const WholeKey key{change->secret(), id, seen, layout ? layout->live_merges() : 0};

  // Looked up even if the whole is known, so that it counts as used.
  Closed closed = known_closed({dataset, id.revision, change->secret()}, seen);
  std::unique_lock lock(mutex_);
  if (auto known = whole_.find(key)) return known;
  lock.unlock();
  if (!closed) closed = make_closed(view, dataset, id, change->secret(), seen);
  if (!closed || !holds_snapshot(view, *closed->table, id)) return std::nullopt;
  Snapshot snapshot{id, closed->table, lay_out_whole(view, *closed->table, closed->timeline, id)};
  const auto& live = closed->table->live;
  snapshot.lacks_freed_runs = closed->lacks_freed_runs || (live && version_of(view, live->id)->freed());
  lock.lock();
  whole_.insert(key, snapshot);
  return snapshot;
}

}  // namespace corrow::dataset
