#include "index/segment_writer.h"

#include <algorithm>
#include <mutex>

#include "base/fresh_pages.h"
#include "base/parallel.h"
#include "index/code_column.h"
#include "index/coder.h"
#include "index/presence.h"
#include "index/skim_writer.h"
#include "index/ticks.h"
#include "index/times.h"
#include "index/units.h"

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

// Of the sketch, the units and the skims.
size_t most_bytes(const Table& table) {
  size_t row_bytes = 18;
  for (const Column& column : table.columns) row_bytes += width(column.field.type) + 1;
  return parts_for(table.rows, kUnitRows) * (kUnitRows + 2) * row_bytes;
}

// A piece, and where the footer notes its place.
struct Part {
  PiecePlace* place;
  std::function<Bytes()> encode;
};

// A part has its place once all before it are encoded. The thread that finds so copies it there.
void write_parts(std::span<const Part> parts, size_t most_bytes, Bytes& object, ThreadPool* helpers) {
  object.resize_and_overwrite(most_bytes, [](char*, size_t size) { return size; });
  std::vector<Bytes> waiting(parts.size());
  std::mutex mutex;
  size_t placed = 0;  // Parts, and their bytes.
  uint32_t end = 0;
  for_each_index(helpers, parts.size(), [&](size_t index) {
    Bytes encoded = parts[index].encode();
    *parts[index].place = {.length = static_cast<uint32_t>(encoded.size()), .checksum = checksum(encoded)};
    std::unique_lock lock(mutex);
    waiting[index] = std::move(encoded);
    const size_t first = placed;
    for (; placed < parts.size() && !waiting[placed].empty(); ++placed) {
      check(end + waiting[placed].size() <= object.size(), "a segment's pieces fit the room made for them");
      parts[placed].place->offset = std::exchange(end, end + waiting[placed].size());
    }
    const size_t last = placed;
    lock.unlock();
    for (size_t next = first; next < last; ++next) {
      const Bytes bytes = std::move(waiting[next]);
      bytes.copy(&object[parts[next].place->offset], bytes.size());
    }
  });
  object.resize(end);
}

Bytes filled(size_t size, auto fill) {
  Bytes bytes;
  bytes.resize_and_overwrite(size, fill);
  return bytes;
}

void write_sketch_and_units(const Table& table, Footer& footer, Bytes& object, ThreadPool* helpers) {
  const std::span<const Nanos> times = table.columns[kTimeColumn].values<Nanos>();
  std::vector<Part> parts;
  Bytes presences;
  parts.emplace_back(&footer.ticks, [&] {
    if (table.rows > kBlockRows) presences = encode_presences(table);
    for (size_t row = 1; row < times.size(); ++row)
      footer.longest_gap = std::max(footer.longest_gap, time_between(times[row - 1], times[row]));
    return filled(Ticks::stored_bytes(table.rows),
                  [&](char* out, size_t size) { return Ticks::encode(times, out), size; });
  });

  const Coder coder(table);
  footer.sketch.resize(footer.sketch_columns());
  std::vector<Bytes> books(footer.rho_column() + 1);
  const bool has_skims = table.rows >= kLeastSkimmedRows;
  std::vector<std::vector<uint8_t>> plain(footer.sketch_columns());
  for (size_t column = 0; column < books.size(); ++column) {
    if (!footer.has_codes(column)) continue;
    parts.emplace_back(&footer.sketch[column].codes, [&, column] {
      return filled(table.rows, [&](char* out, size_t size) {
        const std::span codes(reinterpret_cast<uint8_t*>(out), size);
        books[column] = coder.encode(column, codes.data());
        if (has_skims) plain[column].assign_range(codes);
        return pack_codes(codes);
      });
    });
  }
  for (const size_t byte : {0, 1}) {
    parts.emplace_back(&footer.sketch[footer.time_byte_column(byte)].codes, [&, byte] {
      Bytes codes = filled(table.rows,
                           [&](char* out, size_t size) { return encode_time_byte(table, byte, out), size; });
      if (has_skims) plain[footer.time_byte_column(byte)].assign_range(codes);
      return codes;
    });
  }

  std::vector<UnitPlace> units(parts_for(table.rows, kUnitRows));
  footer.block_places.resize(footer.blocks.size());
  for (size_t block = 0; block < footer.blocks.size(); ++block) {
    parts.emplace_back(&footer.block_places[block], [&, block] {
      const std::span own = std::span(units).subspan(block * kBlockUnits);
      return encode_block(table, block * kBlockRows, own.first(std::min(own.size(), kBlockUnits)));
    });
  }

  write_parts(parts, most_bytes(table), object, helpers);
  footer.unit_table = append_piece(bytes_of(std::span(units)), object);
  for (size_t column = 0; column < books.size(); ++column)
    if (footer.has_codes(column)) footer.sketch[column].book = append_piece(books[column], object);
  if (!presences.empty()) footer.presences = append_piece(presences, object);
  if (!has_skims) return;

  CodedRows coded{footer, times, {plain.begin(), plain.end()}};
  for (const Bytes& book : books)
    book.empty() ? coded.books.emplace_back() : coded.books.emplace_back(std::in_place, book, table.rows);
  footer.skims = write_skims(coded, object, helpers);
}

}  // namespace

EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  check(rows.rows > 0 && rows.columns.size() >= kFirstSelectionColumn,
        "a segment has rows, times and events");
  std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  check(std::ranges::is_sorted(times), "a segment's rows are in time order");

  EncodedSegment segment{std::move(room)};
  segment.bytes.clear();
  if (const size_t most = most_bytes(rows); segment.bytes.capacity() < most) {
    reserve_large(segment.bytes, most + most / 8);  // A slightly longer segment can then reuse it.
    FreshPages fresh;
    fresh.add(segment.bytes, 0, rows.bytes() * 2 / 5);
    fresh.fetch(helpers);
  }
  Footer footer{.schema = rows.schema(), .blocks = bounds_of_blocks(rows)};
  write_sketch_and_units(rows, footer, segment.bytes, helpers);
  segment.info = {.rows = static_cast<uint32_t>(rows.rows),
                  .first_time = times.front(),
                  .last_time = times.back(),
                  .min_event = std::ranges::min(footer.blocks, {}, &BlockBounds::min_event).min_event,
                  .max_event = std::ranges::max(footer.blocks, {}, &BlockBounds::max_event).max_event,
                  .footer = append_footer(footer, segment.bytes),
                  .sketched = true,
                  .event_hz = event_hz(times)};
  return segment;
}

}  // namespace corrow
