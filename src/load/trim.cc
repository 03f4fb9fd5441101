#include "load/trim.h"

#include <algorithm>

#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/request.h"
#include "snapshots/usage.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// Without their addresses, which a reprocessing finds again by the events' numbers.
Upload events_before(ObjectReader& reader, std::vector<SegmentInfo> segments, size_t columns, Nanos until) {
  constexpr size_t kValuesInBatch = 1 << 20;
  return [=, &reader, segments = std::move(segments), next = size_t{0},
          row = uint32_t{0}]() mutable -> std::optional<Batch> {
    for (; next < segments.size(); ++next, row = 0) {
      const auto count = static_cast<uint32_t>(
          std::min<size_t>(rows_before(reader, segments[next], until) - row, kValuesInBatch / columns));
      if (count == 0) continue;
      Table rows = read_rows_in_bulk(reader, segments[next], std::exchange(row, row + count), count);
      rows.columns.pop_back();
      return Batch{std::move(rows)};
    }
    return std::nullopt;
  };
}

// Of an index of those rows. Its pieces may be smaller than segments, which adds a few footers.
uint64_t index_bytes_before(Context& context, std::span<const SegmentInfo> segments, Nanos until,
                            const std::function<void()>& working) {
  constexpr size_t kPieceBytes = 32 << 20;
  uint64_t bytes = 0;
  Table piece;
  const auto measure = [&] {
    for (const auto& each : encode_segments(context, piece, full_segment_rows(context, piece.schema())))
      bytes += index_bytes(each.info);
    piece = {};
  };
  for (const SegmentInfo& segment : segments) {
    const uint32_t rows = rows_before(context.reader, segment, until);
    for (uint32_t row = 0, count = 0; row < rows; row += count) {
      working();
      count = std::min(rows - row, rows_to_read(context.reader, segment));
      const Table more = read_rows_in_bulk(context.reader, segment, row, count);
      if (piece.rows == 0) piece = Table::zeros(more.schema());
      piece.append(more);
      if (piece.bytes() >= kPieceBytes) measure();
    }
  }
  if (piece.rows > 0) measure();
  return bytes;
}

}  // namespace

void check_live_trim(Context& context, const Caller& caller, const Json& request) {
  const auto table = context.tables.latest(context.catalog.view(), dataset_of(request));
  if (!table->is_live(number_of(request, "run"))) return;
  const std::vector segments = segments_of(context.catalog.view(), table->live->id);
  const uint64_t bytes = index_bytes_before(context, segments, time_of(request, "until"), caller.working);
  with_usage(
      context, [&] { require_quota(caller, bytes_owned(context, context.catalog.view(), caller) + bytes); },
      caller.working);
}

Trimming plan_trim(Context& context, const Json& request) {
  const std::string dataset = dataset_of(request);
  const uint32_t run = number_of(request, "run");
  const Nanos until = time_of(request, "until");
  const CatalogView view = context.catalog.view();
  auto table = context.tables.latest(view, dataset);
  if (const auto addition = an_addition_in(view, *table)) {
    fail(Fault::kInput, "'{}' is a friend, and has no times of its own: trim '{}', and it follows", dataset,
         addition->of_dataset());
  }
  if (table->is_live(run))
    fail(Fault::kConflict, "run {} is live, so it can't be trimmed; close it first", run);
  const RunTable::Entry* saved = table->find(run);
  if (saved == nullptr) fail(Fault::kInput, "dataset '{}' has no run {}", dataset, run);
  const auto version = version_of(view, saved->id);
  std::vector<SegmentInfo> segments = segments_of(view, saved->id);
  Json live = Json::array();
  for (const Interval& on : recorded_of(view, saved->id, *version)) {
    if (on.start < until) live.push_back(Json::array({on.start, std::min(on.end, until)}));
  }
  if (segments.empty() || segments.front().first_time >= until || live.empty())
    fail(Fault::kInput, "run {} has recorded no event before {}, so nothing would be left of it", run, until);
  Json reprocessing = {{"dataset", dataset},
                       {"until", until},
                       {"live", std::move(live)},
                       {"drop_events", true},
                       {"trust_numbers", true}};
  for (const char* key : {"request", "revision", "dataset_revision"}) {
    if (has(request, key)) reprocessing[key] = request[key];
  }
  return {std::move(table), std::move(reprocessing),
          events_before(context.reader, std::move(segments), version->schema_size(), until)};
}

}  // namespace corrow::dataset
