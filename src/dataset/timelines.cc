#include "dataset/timelines.h"

#include <algorithm>

#include "dataset/events.h"

namespace corrow::dataset {
namespace {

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
             const pb::Version& version, uint64_t rows, Nanos watermark) {
  Timeline::Run run{entry.id.run, entry.version, timeline.rows(), rows, next_schema(timeline, version, rows)};
  for (const pb::Interval& on : version.recorded()) {
    if (on.start() < watermark) run.recorded.push_back({on.start(), std::min(on.end(), watermark)});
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
  timeline.runs.push_back(std::move(run));
}

std::shared_ptr<const Timeline> lay_out_closed(const CatalogView& view, const RunTable& table) {
  std::vector<RunTable::Entry> in_time = table.closed;
  std::ranges::stable_sort(in_time, {}, &RunTable::Entry::span);
  auto timeline = std::make_shared<Timeline>();
  for (const RunTable::Entry& entry : in_time) {
    const auto version = version_of(view, entry.id);
    add_run(*timeline, view, entry, *version, version->rows(), table.watermark);
  }
  return timeline;
}

std::shared_ptr<const Timeline> lay_out_whole(const CatalogView& view, const RunTable& table,
                                              const Timeline& closed, const SnapshotId& id) {
  constexpr size_t kUsualLiveSegments = 256;
  auto timeline = std::make_shared<Timeline>(id.text(), id.shown_watermark());
  timeline->runs.reserve(closed.runs.size() + 1);
  timeline->runs = closed.runs;
  timeline->segments.reserve(closed.segments.size() + kUsualLiveSegments);
  timeline->segments = closed.segments;
  if (table.live) {
    add_run(*timeline, view, *table.live, *version_of(view, table.live->id), id.live_rows, id.watermark);
  }
  return timeline;
}

}  // namespace

std::optional<Snapshot> Timelines::find(const CatalogView& view, const std::string& dataset,
                                        const SnapshotId& id) {
  const auto change = view.get<pb::Change>(key::change(dataset, id.revision));
  if (!change) return std::nullopt;
  const auto stored_layout = view.get<pb::Layout>(key::layout(dataset));
  const pb::Layout& layout = stored_layout ? *stored_layout : pb::Layout::default_instance();
  const ClosedKey closed_key{change->secret(), layout.closed_merges()};
  const WholeKey whole_key{closed_key, id, layout.live_merges()};

  std::lock_guard lock(mutex_);
  if (const Snapshot* known = whole_.find(whole_key)) return *known;
  const Closed* closed = closed_.find(closed_key);
  const auto table = closed ? closed->table : tables_.at(view, dataset, id.revision);
  if (!holds_snapshot(view, *table, id)) return std::nullopt;
  if (!closed) closed = &closed_.insert(closed_key, {table, lay_out_closed(view, *table)});
  return whole_.insert(whole_key, {id, table, lay_out_whole(view, *table, *closed->timeline, id)});
}

}  // namespace corrow::dataset
