#include "index/segment_writer.h"

#include <algorithm>
#include <mutex>

#include "base/fresh_pages.h"
#include "base/parallel.h"
#include "index/bands.h"
#include "index/coder.h"
#include "index/ticks.h"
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

// Of the sketch and the units.
size_t most_bytes(const Table& table) {
  size_t row_bytes = 10;
  for (const Column& column : table.columns) row_bytes += width(column.field.type) + 1;
  return parts_for(table.rows, kUnitRows) * (kUnitRows + 2) * row_bytes;
}

// The sketch has a known size, so its columns are written in place. A block has its place once all before it
// are encoded, and the thread that finds so copies it there.
void write_sketch_and_units(const Table& table, Footer& footer, Bytes& object, ThreadPool* helpers) {
  object.resize_and_overwrite(most_bytes(table), [](char*, size_t size) { return size; });
  size_t end = 0;
  auto reserve = [&](size_t length) {
    check(end + length <= object.size(), "a segment's pieces fit the room made for them");
    return PiecePlace{static_cast<uint32_t>(std::exchange(end, end + length)), static_cast<uint32_t>(length)};
  };
  auto seal = [&](PiecePlace& place) { place.checksum = checksum({&object[place.offset], place.length}); };
  std::vector<std::function<void()>> steps;

  const std::span<const Nanos> times = table.columns[kTimeColumn].values<Nanos>();
  footer.ticks = reserve(Ticks::stored_bytes(table.rows));
  steps.emplace_back([&] {
    Ticks::encode(times, &object[footer.ticks.offset]);
    seal(footer.ticks);
    for (size_t row = 1; row < times.size(); ++row)
      footer.longest_gap = std::max(footer.longest_gap, time_between(times[row - 1], times[row]));
  });

  footer.sketch.resize(footer.sketch_columns());
  for (const size_t byte : {0, 1}) {
    PiecePlace& place = footer.sketch[footer.time_byte_column(byte)].codes = reserve(table.rows);
    steps.emplace_back([&, byte] {
      std::ranges::transform(times, &object[place.offset],
                             [byte](Nanos time) { return static_cast<char>(time >> 8 * byte); });
      seal(place);
    });
  }

  const Coder coder(table);
  std::vector<Bytes> books(footer.rho_column() + 1);
  for (size_t column = 0; column < books.size(); ++column) {
    if (!coder.has_codes(column)) continue;
    footer.sketch[column].codes = reserve(table.rows);
    steps.emplace_back([&, column] {
      PiecePlace& codes = footer.sketch[column].codes;
      books[column] = coder.encode(column, reinterpret_cast<uint8_t*>(&object[codes.offset]));
      seal(codes);
    });
  }

  std::vector<UnitPlace> units(parts_for(table.rows, kUnitRows));
  std::vector<Bytes> waiting(footer.blocks.size());
  footer.block_places.resize(waiting.size());
  std::mutex mutex;
  size_t placed = 0;
  for (size_t block = 0; block < waiting.size(); ++block) {
    steps.emplace_back([&, block] {
      const std::span own = std::span(units).subspan(block * kBlockUnits);
      Bytes encoded = encode_block(table, block * kBlockRows, own.first(std::min(own.size(), kBlockUnits)));
      std::unique_lock lock(mutex);
      waiting[block] = std::move(encoded);
      const size_t first = placed;
      for (; placed < waiting.size() && !waiting[placed].empty(); ++placed)
        footer.block_places[placed] = reserve(waiting[placed].size());
      const size_t last = placed;
      lock.unlock();
      for (size_t next = first; next < last; ++next) {
        const Bytes bytes = std::move(waiting[next]);
        bytes.copy(&object[footer.block_places[next].offset], bytes.size());
        seal(footer.block_places[next]);
      }
    });
  }

  run_all(helpers, steps);
  object.resize(end);
  footer.unit_table = append_piece(bytes_of(std::span(units)), object);
  for (size_t column = 0; column < books.size(); ++column)
    if (coder.has_codes(column)) footer.sketch[column].book = append_piece(books[column], object);
}

}  // namespace

EncodedSegment encode_segment(const Table& rows, Level level, ThreadPool* helpers, Bytes room) {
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
  (level < kLevel5 ? write_band : write_sketch_and_units)(rows, footer, segment.bytes, helpers);
  segment.info = {.rows = static_cast<uint32_t>(rows.rows),
                  .first_time = times.front(),
                  .last_time = times.back(),
                  .min_event = std::ranges::min(footer.blocks, {}, &BlockBounds::min_event).min_event,
                  .max_event = std::ranges::max(footer.blocks, {}, &BlockBounds::max_event).max_event,
                  .footer = append_footer(footer, segment.bytes)};
  return segment;
}

}  // namespace corrow
