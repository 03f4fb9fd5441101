#include "index/segment_writer.h"

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/fresh_pages.h"
#include "base/parallel.h"
#include "index/bands.h"
#include "index/column_codec.h"

namespace corrow {
namespace {

constexpr size_t kBlocksInStretch = 16;

std::span<const uint32_t> rows_of_block(const std::vector<uint32_t>& rows, const Band& band, size_t block) {
  return std::span(rows).subspan(block * kBlockRows, band.block_rows(block));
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

// Some consecutive blocks of one column of a band: what one thread encodes at a time.
struct Stretch {
  Band* band;
  const std::vector<uint32_t>* rows;  // Of the whole band.
  size_t column;
  size_t first_block;
  std::span<PiecePlace> places;
};

// Column after column, so that a scan reads the disk in sequence.
void add_stretches(Band& band, const std::vector<uint32_t>& rows, size_t columns,
                   std::vector<Stretch>& stretches) {
  const size_t blocks = (band.rows + kBlockRows - 1) / kBlockRows;
  band.blocks.resize(blocks);
  band.pieces.resize(columns * blocks);
  for (size_t column = 0; column < columns; ++column) {
    for (size_t first = 0; first < blocks; first += kBlocksInStretch) {
      const size_t count = std::min(kBlocksInStretch, blocks - first);
      stretches.push_back(
          {&band, &rows, column, first, std::span(band.pieces).subspan(column * blocks + first, count)});
    }
  }
}

// Returns its pieces, and notes their places among them.
Bytes write_stretch(const Table& table, Type type, const Stretch& stretch) {
  Bytes out;
  const auto& [band, all_rows, column, first_block, places] = stretch;
  const bool all_zero = column < table.columns.size() && table.columns[column].data.empty();
  for (size_t index = 0; index < places.size(); ++index) {
    const std::span<const uint32_t> rows = rows_of_block(*all_rows, *band, first_block + index);
    if (column == kEventColumn) band->blocks[first_block + index] = bounds_of(table, rows);
    const size_t start = out.size();
    if (all_zero && index > 0 && rows.size() == kBlockRows) {
      out.append(out, places[0].offset, places[0].length);
    } else {
      const Buffer values = stored_values(table, column, rows);
      encode_piece(type, {values.data(), values.size()}, out);
    }
    const std::string_view piece = std::string_view(out).substr(start);
    places[index] = {static_cast<uint32_t>(start), static_cast<uint32_t>(piece.size()), checksum(piece)};
    if (index == 0) out.reserve(piece.size() * places.size() * 9 / 8);
  }
  return out;
}

// No piece is longer than its plain values.
size_t most_piece_bytes(const Table& table) {
  size_t row_bytes = sizeof(uint32_t);
  for (const Column& column : table.columns) row_bytes += width(column.field.type);
  return table.rows * row_bytes;
}

// A stretch has its place once all before it are written. The thread that finds so copies it there.
void write_stretches(const Table& table, const Footer& footer, std::span<const Stretch> stretches,
                     Bytes& object, ThreadPool* helpers) {
  object.resize_and_overwrite(most_piece_bytes(table), [](char*, size_t size) { return size; });
  std::vector<Bytes> waiting(stretches.size());
  std::mutex mutex;
  size_t placed = 0;  // Stretches, and their bytes.
  size_t end = 0;
  for_each_index(helpers, stretches.size(), [&](size_t index) {
    Bytes written = write_stretch(table, footer.type(stretches[index].column), stretches[index]);
    std::unique_lock lock(mutex);
    waiting[index] = std::move(written);
    const size_t first = placed;
    size_t at = end;
    while (placed < stretches.size() && !waiting[placed].empty()) end += waiting[placed++].size();
    check(end <= object.size(), "a segment's pieces are no longer than its plain values");
    const size_t last = placed;
    lock.unlock();
    for (size_t next = first; next < last; ++next) {
      for (PiecePlace& place : stretches[next].places) place.offset += at;
      const Bytes bytes = std::move(waiting[next]);
      at += bytes.copy(&object[at], bytes.size());
    }
  });
  object.resize(end);
}

}  // namespace

EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  check(rows.rows > 0 && rows.columns.size() >= kFirstSelectionColumn,
        "a segment has rows, times and events");
  std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  check(std::ranges::is_sorted(times), "a segment's rows are in time order");

  EncodedSegment segment{std::move(room)};
  segment.bytes.clear();
  FreshPages fresh;
  if (const size_t most = most_piece_bytes(rows); segment.bytes.capacity() < most) {
    reserve_large(segment.bytes, most + most / 8);  // A slightly longer segment can then reuse it.
    fresh.add(segment.bytes, 0, rows.bytes() * 2 / 5);
  }
  Footer footer{.schema = rows.schema()};
  std::vector<BandRows> chosen;
  run_all(helpers, {[&] { chosen = choose_bands(rows, helpers); }, [&] { fresh.fetch(helpers); }});
  for (BandRows& band : chosen) footer.bands.emplace_back(band.rows.size(), std::move(band.summary));
  std::vector<Stretch> stretches;
  for (size_t band = 0; band < chosen.size(); ++band)
    add_stretches(footer.bands[band], chosen[band].rows, footer.row_column() + 1, stretches);
  write_stretches(rows, footer, stretches, segment.bytes, helpers);
  if (footer.bands.size() > 1) segment.seldom_read = footer.bands[1].pieces[0].offset;
  uint64_t min_event = ~uint64_t{0};
  uint64_t max_event = 0;
  for (const Band& band : footer.bands) {
    for (const BlockBounds& block : band.blocks) {
      min_event = std::min(min_event, block.min_event);
      max_event = std::max(max_event, block.max_event);
    }
  }
  segment.info = {.rows = static_cast<uint32_t>(rows.rows),
                  .first_time = times.front(),
                  .last_time = times.back(),
                  .min_event = min_event,
                  .max_event = max_event,
                  .footer = append_footer(footer, segment.bytes)};
  return segment;
}

}  // namespace corrow
