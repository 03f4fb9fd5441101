#include "index/footer.h"

#include <algorithm>
#include <limits>

#include "index/column_name.h"
#include "index/old_formats.h"

namespace corrow {
namespace {

constexpr uint32_t kMagic = 0x53575243;  // "CRWS"
// A segment has the later version only if it has bands, or a skim that lacks a column.
constexpr uint32_t kVersionOfColumns = 5, kVersion = 6;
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

void parse_contents(WireReader& in, Footer& footer) {
  footer.blocks = in.get_all<BlockBounds>(parts_for(footer.rows, kBlockRows));
  footer.presences = in.get<PiecePlace>();
  footer.layers.front().columns = in.get_all<PiecePlace>(footer.schema.size());
  for (auto count = in.get<uint32_t>(); count > 0; --count) {
    Footer::Layer& skim = footer.layers.emplace_back(in.get<uint32_t>());
    require_well_formed(skim.entries <= footer.rows, "a skim is no longer than its segment");
    skim.blocks = in.get_all<Footer::Layer::Block>(parts_for(skim.entries, kBlockRows));
    skim.columns = in.get_all<PiecePlace>(footer.schema.size() + 1);
    require_well_formed(
        skim.entries == 0 || (skim.columns[kTimeColumn].length > 0 && skim.columns.back().length > 0),
        "a skim has times and row numbers");
  }
  footer.skims = SkimRules::parse(in.bytes(in.get<uint32_t>()), footer.schema);
  require_well_formed(footer.skims.all.size() + 1 == footer.layers.size(), "each skim has a rule");
  require_well_formed(footer.layers.size() <= UINT16_MAX, "skims are few");
  require_well_formed(in.done(), "nothing follows the contents");
}

void check_order(const Footer::Layer& layer, const SegmentInfo& segment) {
  Footer::Layer::Block before{segment.first_time, segment.first_time};
  for (const Footer::Layer::Block& block : layer.blocks) {
    require_well_formed(before.first_time <= block.first_time && before.last_time <= block.last_time &&
                            block.first_time <= block.last_time && block.last_time <= segment.last_time,
                        "blocks are in order, and within the segment");
    before = block;
  }
}

}  // namespace

Address Footer::address_of(const PiecePlace& piece) const {
  require_well_formed(uint64_t{piece.offset} + piece.length <= address.offset + tail.size(),
                      "a piece lies before the table of contents");
  return {address.volume, address.object, address.fragment, piece.offset, piece.length, piece.checksum};
}

Buffer Footer::read(ByteSource& source, const PiecePlace& piece) const {
  const Address range = address_of(piece);
  Buffer bytes(piece.length);
  if (in_tail(piece))
    tail.copy(bytes.as<char>().data(), piece.length, piece.offset - address.offset);
  else if (piece.length > 0)
    source.read(range, bytes.as<char>());
  return bytes;
}

Address append_footer(const Schema& schema, std::string_view contents, uint32_t version, Bytes& object) {
  const size_t end_of_pieces = object.size();
  put<uint32_t>(object, schema.size());
  for (const Field& field : schema) {
    put(object, field.type);
    put<uint32_t>(object, field.name.size());
    object += field.name;
  }
  object += contents;
  put(object, Trailer{static_cast<uint32_t>(object.size() - end_of_pieces), version, kMagic});
  if (object.size() > std::numeric_limits<uint32_t>::max())
    fail(Fault::kInput, "a segment of {} columns would exceed 4 GiB: lower segment_rows", schema.size());
  const size_t start = object.size() <= kTailBytes ? 0 : end_of_pieces;
  const std::string_view range = std::string_view(object).substr(start);
  return {.offset = static_cast<uint32_t>(start),
          .length = static_cast<uint32_t>(range.size()),
          .checksum = checksum(range)};
}

Address append_footer(const Footer& footer, Bytes& object) {
  Bytes contents;
  put_all(contents, footer.blocks);
  put(contents, footer.presences);
  put_all(contents, footer.layers.front().columns);
  put<uint32_t>(contents, footer.layers.size() - 1);
  for (const Footer::Layer& skim : std::span(footer.layers).subspan(1)) {
    put(contents, skim.entries);
    put_all(contents, skim.blocks);
    put_all(contents, skim.columns);
  }
  const Bytes rules = footer.skims.encode();
  put<uint32_t>(contents, rules.size());
  auto lacks_column = [](const Footer::Layer& layer) {
    return layer.entries > 0 && std::ranges::contains(layer.columns, 0U, &PiecePlace::length);
  };
  const bool is_later = std::ranges::any_of(footer.skims.all, &SkimRule::is_band) ||
                        std::ranges::any_of(footer.layers, lacks_column);
  return append_footer(footer.schema, contents + rules, is_later ? kVersion : kVersionOfColumns, object);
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
                .layers = {{.entries = segment.rows}},
                .address = segment.footer,
                .tail = Bytes(in.bytes(bytes.size() - trailer.contents_length))};
  footer.schema = parse_schema(in);
  if (trailer.version < kVersionOfColumns)
    parse_old_contents(in, trailer.version, segment, footer);
  else
    parse_contents(in, footer);
  for (const BlockBounds& block : footer.blocks)
    footer.layers.front().blocks.emplace_back(block.first_time, block.last_time);
  for (const Footer::Layer& layer : footer.layers) check_order(layer, segment);
  return footer;
}

}  // namespace corrow
