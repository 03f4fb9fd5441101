#include "index/segment_writer.h"

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/pages.h"
#include "base/parallel.h"
#include "index/column_codec.h"
#include "index/layers.h"

namespace corrow {
namespace {

std::span<const uint32_t> rows_of_block(const std::vector<uint32_t>& rows, const Layer& layer, size_t block) {
  return std::span(rows).subspan(block * kBlockRows, layer.block_rows(block));
}

BlockBounds bounds_of(const Table& table, std::span<const uint32_t> rows) {
  std::span<const Nanos> times = table.columns[kTimeColumn].values<Nanos>();
  std::span<const uint64_t> events = table.columns[kEventColumn].values<uint64_t>();
  BlockBounds bounds{times[rows.front()], times[rows.back()], ~uint64_t{0}, 0, rows.front(), rows.back()};
  for (uint32_t row : rows) {
    bounds.min_event = std::min(bounds.min_event, events[row]);
    bounds.max_event = std::max(bounds.max_event, events[row]);
  }
  return bounds;
}

// What is stored for one column of a block. Events mostly count up with the rows, so they are stored less
// their row number.
Buffer stored_values(const Table& table, size_t column, std::span<const uint32_t> rows) {
  if (column == table.columns.size()) {
    Buffer values(rows.size_bytes());
    std::ranges::copy(rows, values.as<uint32_t>().begin());
    return values;
  }
  const Column& from = table.columns[column];
  Buffer values(rows.size() * width(from.field.type));
  if (from.data.empty()) {
    std::ranges::fill(values.as<char>(), 0);
    return values;
  }
  visit_type(from.field.type, [&]<class T>(T) {
    std::ranges::transform(rows, values.as<T>().begin(),
                           [all = from.values<T>()](uint32_t row) { return all[row]; });
  });
  if (column == kEventColumn)
    std::ranges::transform(values.as<uint64_t>(), rows, values.as<uint64_t>().begin(), std::minus());
  return values;
}

// Appends one column's pieces to `out`, and notes their places in it.
void write_column(const Table& table, size_t column, Type type, const std::vector<uint32_t>& rows,
                  Layer& layer, Bytes& out) {
  const size_t blocks = layer.blocks.size();
  const std::span<PiecePlace> places = std::span(layer.pieces).subspan(column * blocks, blocks);
  const bool all_zero = column < table.columns.size() && table.columns[column].data.empty();
  for (size_t block = 0; block < blocks; ++block) {
    const size_t start = out.size();
    if (all_zero && block > 0 && layer.block_rows(block) == kBlockRows) {
      out.append(out, places[0].offset, places[0].length);
    } else {
      const Buffer values = stored_values(table, column, rows_of_block(rows, layer, block));
      encode_piece(type, {values.data(), values.size()}, out);
    }
    const std::string_view piece = std::string_view(out).substr(start);
    places[block] = {static_cast<uint32_t>(start), static_cast<uint32_t>(piece.size()), checksum(piece)};
    if (block == 0) out.reserve(start + piece.size() * blocks * 9 / 8);
  }
}

// Writes column after column, so that a scan reads the disk in sequence.
Layer write_layer(const Table& table, const Footer& footer, LayerRows chosen, Bytes& object,
                  ThreadPool* helpers) {
  Layer layer{chosen.kind, static_cast<uint32_t>(chosen.rows.size()), std::move(chosen.summary)};
  const size_t blocks = (layer.rows + kBlockRows - 1) / kBlockRows;
  std::vector<Bytes> columns(footer.row_column() + 1);
  layer.blocks.resize(blocks);
  layer.pieces.resize(columns.size() * blocks);
  std::mutex mutex;
  size_t joined = 0;
  for_each_index(helpers, columns.size(), [&](size_t column) {
    if (column == kEventColumn) {
      for (size_t block = 0; block < blocks; ++block)
        layer.blocks[block] = bounds_of(table, rows_of_block(chosen.rows, layer, block));
    }
    // A column whose turn has come goes straight into the object. The others join it when theirs does.
    std::unique_lock lock(mutex);
    const bool in_turn = column == joined;
    lock.unlock();
    Bytes written;
    write_column(table, column, footer.type(column), chosen.rows, layer, in_turn ? object : written);
    lock.lock();
    joined += in_turn;
    columns[column] = std::move(written);
    for (; joined < columns.size() && !columns[joined].empty(); ++joined) {
      for (PiecePlace& place : std::span(layer.pieces).subspan(joined * blocks, blocks))
        place.offset += object.size();
      object += Bytes(std::move(columns[joined]));
    }
  });
  return layer;
}

}  // namespace

EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  check(rows.rows > 0 && rows.columns.size() >= kFirstSelectionColumn,
        "a segment has rows, times and events");
  std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  check(std::ranges::is_sorted(times), "a segment's rows are in time order");

  EncodedSegment segment{std::move(room)};
  segment.bytes.clear();
  // Enough for most. Asking for a little more than `room` has would throw it away.
  if (segment.bytes.capacity() < rows.bytes() / 2) {
    reserve_large(segment.bytes, rows.bytes());
    fetch_pages(helpers, segment.bytes, 0, rows.bytes() / 3);
  }
  Footer footer{.schema = rows.schema()};
  for (LayerRows& chosen : choose_layers(rows, helpers)) {
    if (chosen.kind == LayerKind::kCore) footer.core = chosen.core;
    Layer layer = write_layer(rows, footer, std::move(chosen), segment.bytes, helpers);
    footer.layers[std::to_underlying(layer.kind)] = std::move(layer);
  }
  auto [min_event, max_event] = std::ranges::minmax(rows.columns[kEventColumn].values<uint64_t>());
  segment.info = {.rows = static_cast<uint32_t>(rows.rows),
                  .first_time = times.front(),
                  .last_time = times.back(),
                  .min_event = min_event,
                  .max_event = max_event,
                  .footer = append_footer(footer, segment.bytes)};
  return segment;
}

}  // namespace corrow
