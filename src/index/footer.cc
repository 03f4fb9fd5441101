#include "index/footer.h"

#include <bit>
#include <limits>

#include "index/wire.h"

namespace corrow {
namespace {

constexpr uint32_t kMagic = 0x53575243;  // "CRWS"
constexpr uint32_t kVersion = 1;
constexpr size_t kTailBytes = 64 << 10;  // Whole layers are read with the contents, up to this much in all.

struct Trailer {
  uint32_t contents_length;
  uint32_t version;
  uint32_t magic;
};

bool has_summary(LayerKind kind) { return is_band(kind) || kind == LayerKind::kFlagged; }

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

void validate(const Layer& layer, const Footer& footer, const SegmentInfo& segment) {
  uint64_t next_row = 0;
  Nanos earliest = segment.first_time;
  for (size_t b = 0; b < layer.blocks.size(); ++b) {
    const BlockBounds& block = layer.blocks[b];
    require_well_formed(next_row <= block.first_row && block.first_row <= block.last_row &&
                            block.last_row < segment.rows && earliest <= block.first_time &&
                            block.first_time <= block.last_time && block.last_time <= segment.last_time,
                        "blocks are in order, and within the segment");
    next_row = uint64_t{block.last_row} + 1;
    earliest = block.last_time;
    for (size_t column = 0; column <= footer.row_column(); ++column) {
      const PiecePlace& piece = layer.piece(b, column);
      require_well_formed(piece.length <= layer.block_rows(b) * width(footer.type(column)),
                          "a piece is no longer than its plain values");
      require_well_formed(uint64_t{piece.offset} + piece.length <= segment.footer.offset + footer.tail.size(),
                          "a piece lies before the table of contents");
    }
  }
}

Layer parse_layer(WireReader& in, size_t columns) {
  Layer layer{.kind = in.get<LayerKind>(), .rows = in.get<uint32_t>()};
  require_well_formed(std::to_underlying(layer.kind) < kLayerKinds, "a layer's kind is known");
  layer.summary = in.get_all<ColumnSummary>(has_summary(layer.kind) ? columns : 0);
  layer.blocks = in.get_all<BlockBounds>((uint64_t{layer.rows} + kBlockRows - 1) / kBlockRows);
  layer.pieces = in.get_all<PiecePlace>((columns + 1) * layer.blocks.size());
  return layer;
}

void put_layer(Bytes& object, const Layer& layer) {
  put(object, layer.kind);
  put(object, layer.rows);
  put_all(object, layer.summary);
  put_all(object, layer.blocks);
  put_all(object, layer.pieces);
}

const Layer& add_layer(WireReader& in, const SegmentInfo& segment, Footer& footer) {
  Layer layer = parse_layer(in, footer.schema.size());
  require_well_formed(footer.layer(layer.kind) == nullptr, "no layer comes twice");
  validate(layer, footer, segment);
  return *(footer.layers[std::to_underlying(layer.kind)] = std::move(layer));
}

// The annex ends where the contents begin. There is one only if no piece of the listed layers ends there.
void parse_annex(const SegmentInfo& segment, Footer& footer) {
  std::string_view rest = footer.tail;
  for (const auto& layer : footer.layers) {
    if (!layer || layer->pieces.empty()) continue;
    const PiecePlace& last = layer->pieces.back();
    if (uint64_t{last.offset} + last.length == segment.footer.offset + rest.size()) return;
  }
  require_well_formed(rest.size() >= sizeof(uint32_t), "an annex has a length");
  auto length = WireReader(rest.substr(rest.size() - sizeof(uint32_t))).get<uint32_t>();
  rest.remove_suffix(sizeof length);
  require_well_formed(length <= rest.size(), "an annex lies within the footer");
  WireReader in(rest.substr(rest.size() - length));
  require_well_formed(add_layer(in, segment, footer).kind == LayerKind::kCore,
                      "an annex starts with the core");
  auto limit = [&] { return std::bit_cast<double>(in.get<uint64_t>()); };
  footer.core = {limit(), limit(), limit()};
}

}  // namespace

size_t Footer::bytes() const {
  size_t total =
      sizeof(Footer) + schema.size() * sizeof(Field) + address.length + (memory ? memory->size() : 0);
  for (const auto& layer : layers)
    if (layer)
      total += layer->resident.size() * sizeof(void*) + layer->summary.size() * sizeof(ColumnSummary);
  return total;
}

Address append_footer(const Footer& footer, Bytes& object) {
  size_t start = object.size();
  // Readers that know no core skim never look here.
  if (const Layer* core = footer.layer(LayerKind::kCore)) {
    put_layer(object, *core);
    for (double limit : {footer.core.floor, footer.core.ceiling, footer.core.radius})
      put(object, std::bit_cast<uint64_t>(limit));
    put<uint32_t>(object, object.size() - start);
  }
  const size_t contents = object.size();
  put<uint32_t>(object, footer.schema.size());
  for (const Field& field : footer.schema) {
    put(object, field.type);
    put<uint32_t>(object, field.name.size());
    object += field.name;
  }
  for (const auto& layer : footer.layers)
    if (layer && layer->kind != LayerKind::kCore) put_layer(object, *layer);
  put(object, Trailer{static_cast<uint32_t>(object.size() - contents), kVersion, kMagic});
  if (object.size() > std::numeric_limits<uint32_t>::max())
    fail(Fault::kInput, "a segment of {} columns would exceed 4 GiB: lower segment_rows",
         footer.schema.size());
  for (const auto& layer : footer.layers)
    if (layer && !layer->pieces.empty() && object.size() - layer->pieces.front().offset <= kTailBytes)
      start = std::min<size_t>(start, layer->pieces.front().offset);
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
  if (trailer.version != kVersion)
    fail(Fault::kInternal, "a segment has format {}, and this release reads {}: upgrade this node",
         trailer.version, kVersion);

  WireReader in(bytes);
  Footer footer{.address = segment.footer, .tail = Bytes(in.bytes(bytes.size() - trailer.contents_length))};
  footer.schema = parse_schema(in);
  uint64_t band_rows = 0;
  while (!in.done())
    if (const Layer& layer = add_layer(in, segment, footer); is_band(layer.kind)) band_rows += layer.rows;
  require_well_formed(band_rows == segment.rows, "the bands hold every row");
  parse_annex(segment, footer);
  return footer;
}

}  // namespace corrow
