#include "index/footer.h"

#include <limits>

#include "index/wire.h"

namespace corrow {
namespace {

constexpr uint32_t kMagic = 0x53575243;  // "CRWS"
constexpr uint32_t kVersion = 2;
// Each band of version 1 starts with a kind. The later kinds are copies of rows, which are passed over.
constexpr uint8_t kLastBandKind = 1;
constexpr uint8_t kCopyWithSummaryKind = 4;
constexpr size_t kTailBytes = 64 << 10;  // Whole bands are read with the contents, up to this much in all.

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
    schema.push_back({std::string(in.bytes(in.get<uint32_t>())), type});
  }
  require_well_formed(schema.size() >= kFirstSelectionColumn && schema[kTimeColumn].type == Type::kInt64 &&
                          schema[kRunColumn].type == Type::kUInt32 &&
                          schema[kEventColumn].type == Type::kUInt64,
                      "the first columns are time, run and event");
  return schema;
}

void validate(const Band& band, const Footer& footer, const SegmentInfo& segment) {
  uint64_t next_row = 0;
  Nanos earliest = segment.first_time;
  for (size_t b = 0; b < band.blocks.size(); ++b) {
    const BlockBounds& block = band.blocks[b];
    require_well_formed(next_row <= block.first_row && block.first_row <= block.last_row &&
                            block.last_row < segment.rows && earliest <= block.first_time &&
                            block.first_time <= block.last_time && block.last_time <= segment.last_time,
                        "blocks are in order, and within the segment");
    next_row = uint64_t{block.last_row} + 1;
    earliest = block.last_time;
    for (size_t column = 0; column <= footer.row_column(); ++column) {
      const PiecePlace& piece = band.piece(b, column);
      require_well_formed(piece.length <= band.block_rows(b) * width(footer.type(column)),
                          "a piece is no longer than its plain values");
      require_well_formed(uint64_t{piece.offset} + piece.length <= segment.footer.offset + footer.tail.size(),
                          "a piece lies before the table of contents");
    }
  }
}

Band parse_band(WireReader& in, size_t columns, bool has_summary) {
  Band band{.rows = in.get<uint32_t>()};
  band.summary = in.get_all<ColumnSummary>(has_summary ? columns : 0);
  band.blocks = in.get_all<BlockBounds>((uint64_t{band.rows} + kBlockRows - 1) / kBlockRows);
  band.pieces = in.get_all<PiecePlace>((columns + 1) * band.blocks.size());
  return band;
}

void put_band(Bytes& object, const Band& band) {
  put(object, band.rows);
  put_all(object, band.summary);
  put_all(object, band.blocks);
  put_all(object, band.pieces);
}

}  // namespace

Address append_footer(const Footer& footer, Bytes& object) {
  const size_t contents = object.size();
  put<uint32_t>(object, footer.schema.size());
  for (const Field& field : footer.schema) {
    put(object, field.type);
    put<uint32_t>(object, field.name.size());
    object += field.name;
  }
  for (const Band& band : footer.bands) put_band(object, band);
  put(object, Trailer{static_cast<uint32_t>(object.size() - contents), kVersion, kMagic});
  if (object.size() > std::numeric_limits<uint32_t>::max())
    fail(Fault::kInput, "a segment of {} columns would exceed 4 GiB: lower segment_rows",
         footer.schema.size());
  size_t start = contents;
  for (const Band& band : footer.bands)
    if (object.size() - band.pieces.front().offset <= kTailBytes)
      start = std::min<size_t>(start, band.pieces.front().offset);
  std::string_view range = std::string_view(object).substr(start);
  return {.offset = static_cast<uint32_t>(start),
          .length = static_cast<uint32_t>(range.size()),
          .checksum = checksum(range)};
}

Footer parse_footer(std::string_view bytes, const SegmentInfo& segment) {
  require_well_formed(bytes.size() >= sizeof(Trailer), "it has a trailer");
  auto trailer = WireReader(bytes.substr(bytes.size() - sizeof(Trailer))).get<Trailer>();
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
  uint64_t band_rows = 0;
  while (!in.done()) {
    const uint8_t kind = trailer.version == 1 ? in.get<uint8_t>() : 0;
    Band band = parse_band(in, footer.schema.size(), kind <= kLastBandKind || kind == kCopyWithSummaryKind);
    if (kind > kLastBandKind) continue;
    require_well_formed(band.rows > 0, "a band has rows");
    validate(band, footer, segment);
    band_rows += band.rows;
    footer.bands.push_back(std::move(band));
  }
  require_well_formed(band_rows == segment.rows, "the bands hold every row");
  return footer;
}

}  // namespace corrow
