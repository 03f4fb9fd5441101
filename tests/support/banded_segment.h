#pragma once

#include <algorithm>
#include <numeric>

#include "index/bands.h"
#include "index/column_codec.h"
#include "index/segment_writer.h"

// Writes segments of stored format 3, which the server only reads.
namespace corrow::banded {

// Events mostly count up with the rows, so they are stored less their row number.
inline Bytes stored_values(const Table& table, size_t column, uint32_t first, size_t count) {
  Column stored;
  if (column == table.columns.size()) {
    stored.data.resize(count * sizeof(uint32_t));
    std::ranges::iota(stored.values<uint32_t>(), first);
    return stored.data;
  }
  const Column& from = table.columns[column];
  const size_t bytes = width(from.field.type);
  stored.data = from.data.empty() ? Bytes(count * bytes, 0) : from.data.substr(first * bytes, count * bytes);
  if (column == kEventColumn)
    for (uint64_t& event : stored.values<uint64_t>()) event -= first++;
  return stored.data;
}

inline Band write_band(const Table& rows, Bytes& object) {
  Band band{.rows = static_cast<uint32_t>(rows.rows)};
  const std::span<const Nanos> times = rows.columns[kTimeColumn].values<Nanos>();
  for (uint32_t first = 0; first < band.rows; first += kBlockRows) {
    const uint32_t count = std::min(kBlockRows, band.rows - first), last = first + count - 1;
    const auto [least, most] =
        std::ranges::minmax(rows.columns[kEventColumn].values<uint64_t>().subspan(first, count));
    band.blocks.push_back({{times[first], times[last], least, most}, first, last});
  }
  for (size_t column = 0; column <= rows.columns.size(); ++column) {
    const Type type = column == rows.columns.size() ? Type::kUInt32 : rows.columns[column].field.type;
    for (const auto& [bounds, first, last] : band.blocks) {
      Bytes piece;
      encode_piece(type, stored_values(rows, column, first, last + 1 - first), piece);
      band.pieces.push_back(append_piece(piece, object));
    }
  }
  return band;
}

inline EncodedSegment encode_segment(const Table& rows) {
  Bytes object;
  const Band band = write_band(rows, object);

  const size_t contents = object.size();
  put<uint32_t>(object, rows.columns.size());
  for (const Field& field : rows.schema()) {
    put(object, field.type);
    put<uint32_t>(object, field.name.size());
    object += field.name;
  }
  put(object, band.rows);
  object.append(rows.columns.size() * 3 * sizeof(uint64_t), 0);  // Bounds that are no longer read.
  put_all(object, band.blocks);
  put_all(object, band.pieces);
  put<uint32_t>(object, object.size() - contents);
  put(object, kLastBandedVersion);
  object += "CRWS";

  const size_t start = object.size() <= 64 << 10 ? 0 : contents;
  SegmentInfo info{.rows = band.rows,
                   .first_time = band.blocks.front().bounds.first_time,
                   .last_time = band.blocks.back().bounds.last_time,
                   .min_event = std::ranges::min(rows.columns[kEventColumn].values<uint64_t>()),
                   .max_event = std::ranges::max(rows.columns[kEventColumn].values<uint64_t>()),
                   .footer = {.offset = static_cast<uint32_t>(start),
                              .length = static_cast<uint32_t>(object.size() - start),
                              .checksum = checksum(std::string_view(object).substr(start))},
                   .sketched = false};
  return {std::move(object), info};
}

}  // namespace corrow::banded
