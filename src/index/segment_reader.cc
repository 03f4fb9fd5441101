#include "index/segment_reader.h"

#include <algorithm>

#include "index/column_codec.h"
#include "index/wire.h"

namespace corrow {

Buffer make_guide(const PieceId& guide, const ColumnReader& read) {
  return guide.column == guide.footer.pairs_column() ? PairList::make(guide.footer, guide.layer.kind, read)
                                                     : TimeTable::make(read(kTimeColumn)->as<Nanos>());
}

Address PieceId::address() const {
  const PiecePlace& place = layer.piece(block, is_guide() ? kTimeColumn : column);
  return {.volume = footer.address.volume,
          .object = footer.address.object,
          .fragment = footer.address.fragment,
          .offset = place.offset,
          .length = place.length,
          .checksum = place.checksum,
          .seal = is_guide() ? static_cast<uint32_t>(column) : 0};
}

Footer read_footer(ByteSource& source, const SegmentInfo& segment) {
  Bytes bytes(segment.footer.length, '\0');
  source.read(segment.footer, bytes);
  return parse_footer(bytes, segment);
}

Buffer read_piece(ByteSource& source, const PieceId& piece) {
  const auto& [footer, layer, block, column] = piece;
  if (piece.is_guide()) {
    return make_guide(piece, [&](size_t stored) {
      return std::make_shared<const Buffer>(read_piece(source, piece.beside(stored)));
    });
  }
  Address address = piece.address();
  Buffer stored(address.length);
  if (piece.in_tail())
    footer.tail.copy(stored.as<char>().data(), address.length, address.offset - footer.address.offset);
  else
    source.read(address, stored.as<char>());
  Buffer values = decode_piece(footer.type(column), layer.block_rows(block), std::move(stored));

  const BlockBounds& bounds = layer.blocks[block];
  if (column == kEventColumn) {
    Buffer rows = read_piece(source, {footer, layer, block, footer.row_column()});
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
