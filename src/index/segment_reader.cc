#include "index/segment_reader.h"

#include <algorithm>

#include "index/column_codec.h"
#include "index/wire.h"

namespace corrow {

Address PieceId::address() const {
  const PiecePlace& place = band.piece(block, column);
  return {.volume = footer.address.volume,
          .object = footer.address.object,
          .fragment = footer.address.fragment,
          .offset = place.offset,
          .length = place.length,
          .checksum = place.checksum};
}

Footer read_footer(ByteSource& source, const SegmentInfo& segment) {
  Bytes bytes(segment.footer.length, '\0');
  source.read(segment.footer, bytes);
  return parse_footer(bytes, segment);
}

Buffer read_piece(ByteSource& source, const PieceId& piece) {
  const auto& [footer, band, block, column] = piece;
  Address address = piece.address();
  Buffer stored(address.length);
  if (piece.in_tail())
    footer.tail.copy(stored.as<char>().data(), address.length, address.offset - footer.address.offset);
  else
    source.read(address, stored.as<char>());
  Buffer values = decode_piece(footer.type(column), band.block_rows(block), std::move(stored));

  const BlockBounds& bounds = band.blocks[block];
  if (column == kEventColumn) {
    Buffer rows = read_piece(source, {footer, band, block, footer.row_column()});
    std::span<uint64_t> events = values.as<uint64_t>();
    std::ranges::transform(events, rows.as<uint32_t>(), events.begin(), std::plus());
  } else if (column == kTimeColumn) {
    std::span<Nanos> times = values.as<Nanos>();
    require_well_formed(times.front() == bounds.first_time && times.back() == bounds.last_time,
                        "a block's times match its bounds");
  } else if (column == footer.row_column()) {
    std::span<uint32_t> rows = values.as<uint32_t>();
    require_well_formed(rows.front() == bounds.first_row && rows.back() == bounds.last_row,
                        "a block's rows match its bounds");
  }
  return values;
}

}  // namespace corrow
