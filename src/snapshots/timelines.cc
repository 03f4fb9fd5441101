#include "snapshots/timelines.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// Bounds their number, since the cache is searched in order.
constexpr size_t kLeastClosedBytes = 128 << 10;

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

std::optional<ClosedRuns::Place> settled_place(const ClosedRuns& known, const RunTable::Entry& entry) {
  const RunTable::Entry* same = known.table->find(entry.id.run);
  if (same == nullptr || same->id != entry.id || same->span != entry.span) return std::nullopt;
  return known.settled[same - known.table->closed.data()];
}

void copy_run(Timeline& timeline, const Timeline& from, const ClosedRuns::Place& place) {
  for (size_t index = place.first_segment; index < place.end_segment; ++index) {
    const Timeline::Segment& segment = from.segments[index];
    timeline.segments.push_back(
        {timeline.rows(), segment.rows, static_cast<uint32_t>(timeline.runs.size()), segment.stored});
  }
  Timeline::Run run = from.runs[place.run];
  run.first_row = timeline.rows() - run.rows;
  timeline.add(std::move(run));
}

// Shares with `known` the runs that both begin with. `in_time` orders the entries of `closed`'s table.
void share_first_runs(ClosedRuns& closed, const ClosedRuns& known, std::span<const size_t> in_time) {
  size_t runs = 0;
  size_t segments = 0;
  for (const size_t index : in_time) {
    const auto place = settled_place(known, closed.table->closed[index]);
    if (!place || place->run != runs) break;
    closed.settled[index] = place;
    ++runs;
    segments = place->end_segment;
  }
  closed.timeline.runs = known.timeline.runs.first(runs);
  closed.timeline.segments = known.timeline.segments.first(segments);
}

std::shared_ptr<const Timeline> lay_out_whole(const CatalogView& view, const RunTable& table,
                                              const Timeline& closed, const SnapshotId& id) {
  auto timeline = std::make_shared<Timeline>(id.text(), id.shown_watermark(), closed.runs, closed.segments);
  if (table.live) {
    add_run(*timeline, view, *table.live, *version_of(view, table.live->id), id.live_rows, id.watermark,
            /*live=*/true);
  }
  return timeline;
}

// Fills in `closed` from its table. `known` may be null.
void lay_out_closed(const CatalogView& view, ClosedRuns& closed, const ClosedRuns* known) {
  const std::vector<RunTable::Entry>& entries = closed.table->closed;
  Timeline& timeline = closed.timeline;
  closed.settled.resize(entries.size());
  auto in_time = std::views::iota(size_t{0}, entries.size()) | std::ranges::to<std::vector>();
  std::ranges::stable_sort(in_time, {}, [&](size_t index) { return entries[index].span; });
  if (known != nullptr) share_first_runs(closed, *known, in_time);
  const size_t shared_runs = timeline.runs.size();
  const size_t shared_segments = timeline.segments.size();
  for (const size_t index : in_time | std::views::drop(timeline.runs.size())) {
    const RunTable::Entry& entry = entries[index];
    const size_t first_segment = timeline.segments.size();
    if (const auto place = known != nullptr ? settled_place(*known, entry) : std::nullopt) {
      copy_run(timeline, known->timeline, *place);
    } else {
      const auto version = view.read<pb::Version>(key::version(entry.id));
      check(version != nullptr, "a run in the run table has its version's record");
      add_run(timeline, view, entry, *version, version->rows(), entry.span.end);
      closed.lacks_freed_runs |= version->freed();
      // A run without rows borrows its neighbour's schema, so it is not copied either.
      if (version->rows() == 0 || view.find(key::untidy(entry.id)) != nullptr) continue;
    }
    closed.settled[index] = {timeline.runs.size() - 1, first_segment, timeline.segments.size()};
  }
  closed.own_bytes = kLeastClosedBytes + entries.size() * (sizeof entries[0] + sizeof closed.settled[0]) +
                     (timeline.runs.size() - shared_runs) * sizeof(Timeline::Run) +
                     (timeline.segments.size() - shared_segments) * sizeof(Timeline::Segment);
}

}  // namespace

Timelines::Closed Timelines::known_closed(uint64_t secret, Rewrites seen) {
  std::lock_guard lock(mutex_);
  const Closed known = closed_.find(secret).value_or(nullptr);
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
  if (Closed known = known_closed(secret, seen)) return known;
  std::unique_lock lock(mutex_);
  auto nearest = closed_.values() |
                 std::views::filter([&](const Closed& known) { return known->dataset == dataset; }) |
                 std::ranges::to<std::vector>();
  lock.unlock();
  std::ranges::sort(nearest, {}, [&](const Closed& known) {
    return std::abs(static_cast<int64_t>(known->table->revision - id.revision));
  });

  const auto closed =
      std::make_shared<ClosedRuns>(dataset, seen, table_at(view, dataset, id.revision, nearest));
  if (!holds_snapshot(view, *closed->table, id)) return nullptr;
  const auto known =
      std::ranges::find(nearest, seen.conversions, [](const Closed& each) { return each->seen.conversions; });
  lay_out_closed(view, *closed, known == nearest.end() ? nullptr : known->get());
  if (pending_recovery(view)) std::ranges::fill(closed->settled, std::nullopt);  // It may swap any segment.
  lock.lock();
  closed_.insert(secret, closed, closed->own_bytes);
  return closed;
}

std::optional<Snapshot> Timelines::find(const CatalogView& view, const std::string& dataset,
                                        const SnapshotId& id) {
  const auto change = view.get<pb::Change>(key::change(dataset, id.revision));
  if (!change) return std::nullopt;
  const auto stored_layout = view.get<pb::Layout>(key::layout(dataset));
  const pb::Layout& layout = stored_layout ? *stored_layout : pb::Layout::default_instance();
  const Rewrites seen{layout.closed_merges(), old_segments_.converted()};
  const WholeKey key{change->secret(), id, seen, layout.live_merges()};

  // Looked up even if the whole is known, so that it counts as used.
  Closed closed = known_closed(change->secret(), seen);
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
