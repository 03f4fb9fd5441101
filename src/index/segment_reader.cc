#include "index/segment_reader.h"

#include <algorithm>

#include "index/column_codec.h"
#include "index/guides.h"
#include "index/layers.h"
#include "index/wire.h"

namespace corrow {
namespace {

// Empty if there is no such column.
std::vector<double> read_numbers(ByteSource& source, const PieceId& of, std::string_view name) {
  const Schema& schema = of.footer.schema;
  const size_t column = std::ranges::find(schema, name, &Field::name) - schema.begin();
  if (column == schema.size()) return {};
  const Buffer values = read_piece(source, {of.footer, of.layer, of.block, column});
  return visit_type(schema[column].type, [&]<class T>(T) -> std::vector<double> {
    if constexpr (std::is_arithmetic_v<T>) return {std::from_range, values.as<T>()};
    return {};
  });
}

Buffer make_guide(ByteSource& source, const PieceId& guide) {
  const Buffer times = read_piece(source, {guide.footer, guide.layer, guide.block, kTimeColumn});
  if (guide.column == guide.footer.time_table_column()) return TimeTable::make(times.as<Nanos>());
  std::array position = {read_numbers(source, guide, "x"), read_numbers(source, guide, "y"),
                         read_numbers(source, guide, "z")};
  require_well_formed(std::ranges::none_of(position, &std::vector<double>::empty),
                      "neighbours have positions");
  return PairList::make(
      times.as<Nanos>(), read_numbers(source, guide, "energy"), position,
      guide.layer.kind == LayerKind::kCloseNeighbours ? kCloseDistance : kNeighbourDistance);
}

}  // namespace

Address PieceId::address() const {
  const bool is_guide = column > footer.row_column();
  const PiecePlace& place = layer.piece(block, is_guide ? kTimeColumn : column);
  return {.volume = footer.address.volume,
          .object = footer.address.object,
          .fragment = footer.address.fragment,
          .offset = place.offset,
          .length = place.length,
          .checksum = place.checksum,
          .seal = is_guide ? static_cast<uint32_t>(column) : 0};
}

Footer read_footer(ByteSource& source, const SegmentInfo& segment) {
  Bytes bytes(segment.footer.length, '\0');
  source.read(segment.footer, bytes);
  return parse_footer(bytes, segment);
}

Buffer read_piece(ByteSource& source, const PieceId& piece) {
  const auto& [footer, layer, block, column] = piece;
  if (column > footer.row_column()) return make_guide(source, piece);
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
