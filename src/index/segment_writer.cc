#include "index/segment_writer.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <ranges>

#include "base/fresh_pages.h"
#include "base/parallel.h"
#include "index/choose_skims.h"
#include "index/directory.h"
#include "index/old_formats.h"
#include "index/presence.h"

namespace corrow {
namespace {

std::vector<BlockBounds> bounds_of_blocks(const Table& table) {
  std::vector<BlockBounds> blocks;
  for (size_t first = 0; first < table.rows; first += kBlockRows) {
    const size_t count = std::min<size_t>(kBlockRows, table.rows - first);
    const auto times = table.columns[kTimeColumn].values<Nanos>().subspan(first, count);
    const auto [least, greatest] =
        std::ranges::minmax(table.columns[kEventColumn].values<uint64_t>().subspan(first, count));
    blocks.push_back({times.front(), times.back(), least, greatest});
  }
  return blocks;
}

// Block by block. Events that are closer than a usual window make no more pairs for it.
float event_hz(std::span<const Nanos> times) {
  constexpr double kLeastSeconds = 1e-3;
  double sum = 0;
  for (const auto block : times | std::views::chunk(kBlockRows)) {
    const double seconds = 1e-9 * static_cast<double>(time_between(block.front(), block.back()));
    sum += static_cast<double>(block.size() * (block.size() - 1)) / std::max(seconds, kLeastSeconds);
  }
  return static_cast<float>(sum / static_cast<double>(times.size()));
}

// A piece, and where it has gone.
struct Part {
  std::function<Bytes()> encode;
  uint32_t offset = 0;
};

// A part has its place once all before it are encoded. The thread that finds so copies it there.
void write_parts(std::span<Part> parts, Bytes& object, ThreadPool* helpers) {
  std::vector<std::optional<Bytes>> waiting(parts.size());
  std::mutex mutex;
  size_t placed = 0, end = 0;  // Parts, and their bytes.
  for_each_index(helpers, parts.size(), [&](size_t index) {
    Bytes encoded = parts[index].encode();
    std::unique_lock lock(mutex);
    waiting[index] = std::move(encoded);
    const size_t first = placed;
    for (; placed < parts.size() && waiting[placed]; ++placed) {
      check(end + waiting[placed]->size() <= object.size(), "a segment's pieces fit the room made for them");
      parts[placed].offset = std::exchange(end, end + waiting[placed]->size());
    }
    const size_t last = placed;
    lock.unlock();
    for (size_t next = first; next < last; ++next) {
      const Bytes bytes = std::move(*waiting[next]);
      bytes.copy(&object[parts[next].offset], bytes.size());
    }
  });
  object.resize(end);
}

// Makes `object` as long as all rows and these skims may be, without clearing it.
void make_room(const Table& table, const ChosenSkims& skims, Bytes& object, ThreadPool* helpers) {
  constexpr size_t kEntryBytes = 24;  // For each tile in a directory, at most.
  size_t most = 0;
  auto add = [&](size_t entries, size_t bytes) {
    most += entries * bytes + (entries / kTileRows + 2) * kEntryBytes;
  };
  for (const Column& column : table.columns) add(table.rows, width(column.field.type));
  for (const auto& [rows, stored] : std::views::zip(skims.rows, skims.columns)) {
    add(rows.size(), sizeof(uint32_t));
    for (const auto& [column, is_stored] : std::views::zip(table.columns, stored))
      if (is_stored) add(rows.size(), width(column.field.type));
  }
  if (most > UINT32_MAX)
    fail(Fault::kInput, "a segment of {} columns would exceed 4 GiB: lower segment_rows",
         table.columns.size());
  object.clear();
  if (object.capacity() < most) {
    reserve_large(object, most + most / 8);  // A slightly longer segment can then reuse it.
    FreshPages fresh;
    fresh.add(object, 0, table.bytes() * 2 / 5);
    fresh.fetch(helpers);
  }
  object.resize_and_overwrite(most, [](char*, size_t size) { return size; });
}

// One column of one layer, on its way into the segment.
class ColumnWriter {
 public:
  // `rows` are those of a skim, or else empty.
  ColumnWriter(const Table& table, const Schema& schema, size_t column, std::span<const uint32_t> rows)
      : directory(schema, column, rows.empty() ? table.rows : rows.size()),
        values_(column < schema.size() ? table.columns[column].data : bytes_of(rows)),
        width_(column < schema.size() ? width(schema[column].type) : sizeof(uint32_t)),
        picked_(column < schema.size() ? rows : rows.first(0)) {
    if (!values_.empty()) directory.begin_with(&values_[picked_.empty() ? 0 : picked_.front() * width_]);
  }

  Bytes encode(size_t chunk) {
    const size_t first = chunk * kChunkRows;
    if (values_.empty()) return {};  // Its tiles are blank.
    if (picked_.empty()) return directory.encode_chunk(chunk, &values_[first * width_]);
    const std::span rows = picked_.subspan(first, std::min<size_t>(kChunkRows, picked_.size() - first));
    Buffer values(rows.size() * width_);
    pick_values(width_, values_.begin(), 0, rows, values.as<char>().data());
    return directory.encode_chunk(chunk, values.data());
  }

  TileDirectory directory;

 private:
  std::string_view values_;
  size_t width_;
  std::span<const uint32_t> picked_;
};

Footer::Layer layer_of(std::span<const Nanos> times, std::span<const uint32_t> rows) {
  Footer::Layer layer{.entries = static_cast<uint32_t>(rows.size())};
  for (const auto block : rows | std::views::chunk(kBlockRows))
    layer.blocks.emplace_back(times[block.front()], times[block.back()]);
  return layer;
}

Address append_columns(const Table& table, std::span<const BlockBounds> blocks, uint8_t format, bool is_bare,
                       Bytes& object, ThreadPool* helpers) {
  ChosenSkims skims;
  Bytes presences;
  if (!is_bare) {
    run_all(helpers, {[&] { skims = choose_skims(table, helpers, format); },
                      [&] { presences = table.rows > kBlockRows ? encode_presences(table) : Bytes(); }});
  }
  Footer footer{.schema = table.schema(),
                .blocks = {blocks.begin(), blocks.end()},
                .layers = {{.entries = static_cast<uint32_t>(table.rows)}},
                .skims = std::move(skims.rules)};
  for (const std::vector<uint32_t>& rows : skims.rows)
    footer.layers.push_back(layer_of(table.columns[kTimeColumn].values<Nanos>(), rows));

  struct Written {
    ColumnWriter writer;
    PiecePlace* place;
    size_t last_part = 0;  // The room for its directory.
  };
  std::deque<Written> columns;
  std::vector<Part> parts;
  for (auto&& [number, layer] : std::views::enumerate(footer.layers)) {
    layer.columns.resize(table.columns.size() + (number > 0));
    const auto rows = number > 0 ? std::span(skims.rows[number - 1]) : std::span<uint32_t>();
    for (size_t column = 0; column < layer.columns.size() && layer.entries > 0; ++column) {
      if (number > 0 && column < table.columns.size() && !skims.columns[number - 1][column]) continue;
      Written& own =
          columns.emplace_back(ColumnWriter(table, footer.schema, column, rows), &layer.columns[column]);
      for (size_t chunk = 0; chunk * kChunkRows < layer.entries; ++chunk)
        parts.emplace_back([&own, chunk] { return own.writer.encode(chunk); });
      own.last_part = parts.size();
      parts.emplace_back([&own] { return Bytes(own.writer.directory.stored_bytes(), 0); });
    }
  }
  make_room(table, skims, object, helpers);
  write_parts(parts, object, helpers);
  for (Written& own : columns) *own.place = own.writer.directory.finish(object, parts[own.last_part].offset);
  if (!presences.empty()) footer.presences = append_piece(presences, object);
  return append_footer(footer, object);
}

// `append(blocks, object)` returns the footer's range.
EncodedSegment encode_with(const Table& rows, Bytes room, uint8_t format, auto append) {
  check(rows.rows > 0 && rows.columns.size() >= kFirstSelectionColumn,
        "a segment has rows, times and events");
  std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  check(std::ranges::is_sorted(times), "a segment's rows are in time order");
  const std::vector<BlockBounds> blocks = bounds_of_blocks(rows);
  room.clear();
  const SegmentInfo info{.rows = static_cast<uint32_t>(rows.rows),
                         .first_time = times.front(),
                         .last_time = times.back(),
                         .min_event = std::ranges::min(blocks, {}, &BlockBounds::min_event).min_event,
                         .max_event = std::ranges::max(blocks, {}, &BlockBounds::max_event).max_event,
                         .footer = append(blocks, room),
                         .format = format,
                         .event_hz = event_hz(times)};
  return {std::move(room), info};
}

}  // namespace

// tests/faults/old_segments.cc takes its place in a program.
[[gnu::weak]] EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  return encode_with(rows, std::move(room), kStoredFormat, [&](const auto& blocks, Bytes& object) {
    return append_columns(rows, blocks, kStoredFormat, false, object, helpers);
  });
}

EncodedSegment encode_bare_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  return encode_with(rows, std::move(room), kStoredFormat, [&](const auto& blocks, Bytes& object) {
    return append_columns(rows, blocks, kStoredFormat, true, object, helpers);
  });
}

EncodedSegment encode_segment_for_level8(const Table& rows, ThreadPool* helpers, Bytes room) {
  return encode_with(rows, std::move(room), kColumnFormat, [&](const auto& blocks, Bytes& object) {
    return append_columns(rows, blocks, kColumnFormat, false, object, helpers);
  });
}

EncodedSegment encode_old_segment(const Table& rows, ThreadPool* /*helpers*/, Bytes room) {
  return encode_with(rows, std::move(room), kBandedFormat,
                     [&](const auto& blocks, Bytes& object) { return append_banded(rows, blocks, object); });
}

}  // namespace corrow
