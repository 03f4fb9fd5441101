#include "index/footer.h"

#include <limits>

#include "index/bands.h"
#include "index/column_name.h"

namespace corrow {
namespace {

constexpr uint32_t kMagic = 0x53575243;  // "CRWS"
constexpr uint32_t kVersion = 4;         // The one before is the same without presences or skims.
constexpr size_t kTailBytes = 64 << 10;  // A segment of up to this size is read whole, with its contents.

struct Trailer {
  uint32_t contents_length;
  uint32_t version;
  uint32_t magic;
};

Schema parse_schema(WireReader& in) {
  Schema schema;
  for (auto count = in.get<uint32_t>(); count > 0; --count) {
    auto type = in.get<Type>();
    require_well_formed(type <= Type::kAddress, "a column's type is known");
    schema.push_back({name_in_utf8(in.bytes(in.get<uint32_t>())), type});
  }
  require_well_formed(schema.size() >= kFirstSelectionColumn && schema[kTimeColumn].type == Type::kInt64 &&
                          schema[kRunColumn].type == Type::kUInt32 &&
                          schema[kEventColumn].type == Type::kUInt64,
                      "the first columns are time, run and event");
  return schema;
}

void parse_contents(WireReader& in, uint32_t version, Footer& footer) {
  footer.blocks = in.get_all<BlockBounds>(parts_for(footer.rows, kBlockRows));
  footer.block_places = in.get_all<PiecePlace>(footer.blocks.size());
  footer.unit_table = in.get<PiecePlace>();
  footer.ticks = in.get<PiecePlace>();
  footer.sketch = in.get_all<SketchPlace>(footer.sketch_columns());
  footer.longest_gap = in.get<uint64_t>();
  if (version == kVersion) footer.presences = in.get<PiecePlace>(), footer.skims = in.get<PiecePlace>();
  require_well_formed(in.done(), "nothing follows the contents");
}

}  // namespace

std::optional<std::array<size_t, 3>> position_columns(const Schema& schema) {
  std::array<size_t, 3> columns{};
  for (size_t axis = 0; axis < columns.size(); ++axis) {
    const auto field = std::ranges::find(schema, std::string_view("xyz").substr(axis, 1), &Field::name);
    if (field == schema.end() || !is_float(field->type)) return std::nullopt;
    columns[axis] = field - schema.begin();
  }
  return columns;
}

bool Footer::has_codes(size_t column) const {
  if (column >= schema.size()) return position_columns(schema).has_value();
  return column >= kFirstSelectionColumn && schema[column].type != Type::kAddress;
}

Address Footer::address_of(const PiecePlace& piece) const {
  return {address.volume, address.object, address.fragment, piece.offset, piece.length, piece.checksum};
}

Buffer Footer::read(ByteSource& source, const PiecePlace& piece) const {
  require_well_formed(uint64_t{piece.offset} + piece.length <= address.offset + tail.size(),
                      "a piece lies before the table of contents");
  Buffer bytes = !is_banded() && piece.offset < block_places.front().offset ? Buffer::for_scans(piece.length)
                                                                            : Buffer(piece.length);
  if (in_tail(piece))
    tail.copy(bytes.as<char>().data(), piece.length, piece.offset - address.offset);
  else
    source.read(address_of(piece), bytes.as<char>());
  return bytes;
}

Address append_footer(const Footer& footer, Bytes& object) {
  const size_t contents = object.size();
  put<uint32_t>(object, footer.schema.size());
  for (const Field& field : footer.schema) {
    put(object, field.type);
    put<uint32_t>(object, field.name.size());
    object += field.name;
  }
  put_all(object, footer.blocks);
  put_all(object, footer.block_places);
  put(object, footer.unit_table);
  put(object, footer.ticks);
  put_all(object, footer.sketch);
  put(object, footer.longest_gap);
  const bool is_latest = footer.presences.length + footer.skims.length > 0;
  if (is_latest) put(object, footer.presences), put(object, footer.skims);
  put(object, Trailer{static_cast<uint32_t>(object.size() - contents), kVersion - !is_latest, kMagic});
  if (object.size() > std::numeric_limits<uint32_t>::max())
    fail(Fault::kInput, "a segment of {} columns would exceed 4 GiB: lower segment_rows",
         footer.schema.size());
  const size_t start = object.size() <= kTailBytes ? 0 : contents;
  const std::string_view range = std::string_view(object).substr(start);
  return {.offset = static_cast<uint32_t>(start),
          .length = static_cast<uint32_t>(range.size()),
          .checksum = checksum(range)};
}

Footer read_footer(ByteSource& source, const SegmentInfo& segment) {
  Bytes stored(segment.footer.length, '\0');
  source.read(segment.footer, stored);
  std::string_view bytes = stored;
  require_well_formed(bytes.size() >= sizeof(Trailer), "it has a trailer");
  const auto trailer = WireReader(bytes.substr(bytes.size() - sizeof(Trailer))).get<Trailer>();
  bytes.remove_suffix(sizeof(Trailer));
  require_well_formed(trailer.magic == kMagic && trailer.contents_length <= bytes.size(), "it has a trailer");
  if (trailer.version > kVersion)
    fail(Fault::kInternal, "a segment has version {}, and this release reads up to {}: upgrade this node",
         trailer.version, kVersion);

  WireReader in(bytes);
  Footer footer{.rows = segment.rows,
                .address = segment.footer,
                .tail = Bytes(in.bytes(bytes.size() - trailer.contents_length))};
  footer.schema = parse_schema(in);
  if (trailer.version <= kLastBandedVersion)
    parse_bands(in, trailer.version, segment, footer);
  else
    parse_contents(in, trailer.version, footer);
  return footer;
}

}  // namespace corrow
