#include "index/resident.h"

#include <algorithm>

#include "index/layers.h"
#include "index/segment_reader.h"
#include "index/wire.h"

namespace corrow {
namespace {

constexpr size_t kCacheLine = 64;

// How far into a segment each layer is borrowed: by an on-time pair and its vetoes, by vetoes that look back
// for seconds, and by off-time windows.
struct EdgeReach {
  LayerKind kind;
  Nanos at_start;
  Nanos at_end;
};
constexpr std::array<EdgeReach, 6> kEdgeReaches = {{
    {LayerKind::kCloseNeighbours, 2 * kNeighbourTime, 2 * kNeighbourTime},
    {LayerKind::kHighNeighbours, 2 * kNeighbourTime, 2 * kNeighbourTime},
    {LayerKind::kNeighbours, 2 * kNeighbourTime, 2 * kNeighbourTime},
    {LayerKind::kFlagged, 2 * kNeighbourTime, Resident::kEdgeReach},
    {LayerKind::kHighBand, 0, Resident::kEdgeReach / 2},
    {LayerKind::kCore, Resident::kEdgeReach, 0},
}};

// Collects pieces, and then moves them all into one allocation.
class Packer {
 public:
  // `slot` must stay where it is.
  void add(const void*& slot, Buffer values) {
    size_t offset = size_;
    size_ += (values.size() + Buffer::kPadding + kCacheLine - 1) / kCacheLine * kCacheLine;
    pieces_.push_back({&slot, offset, std::move(values)});
  }

  std::shared_ptr<const Buffer> finish() const {
    auto memory = std::make_shared<Buffer>(size_ + kCacheLine);
    std::span<char> bytes = memory->as<char>();
    std::ranges::fill(bytes, 0);
    char* start = bytes.data() + -reinterpret_cast<uintptr_t>(bytes.data()) % kCacheLine;
    for (const auto& [slot, offset, values] : pieces_)
      *slot = std::memcpy(start + offset, values.data(), values.size());
    return memory;
  }

 private:
  struct Piece {
    const void** slot;
    size_t offset;
    Buffer values;
  };
  std::vector<Piece> pieces_;
  size_t size_ = 0;
};

bool is_resident(const Footer& footer, LayerKind kind, size_t column) {
  if (column == footer.pairs_column()) return is_neighbour_skim(kind);
  if (column == footer.time_table_column()) return kind == LayerKind::kFlagged;
  bool only_for_results =
      column == kRunColumn || column == kEventColumn || footer.type(column) == Type::kAddress;
  return kind != LayerKind::kFlagged || !only_for_results;
}

void add_skims(ByteSource& source, Footer& footer, Packer& packer) {
  for (LayerKind kind : {LayerKind::kCloseNeighbours, LayerKind::kFlagged, LayerKind::kHighNeighbours}) {
    auto& skim = footer.layers[std::to_underlying(kind)];
    if (!skim) continue;
    skim->resident.resize(skim->blocks.size() * footer.block_columns());
    for (size_t column = 0; column < footer.block_columns(); ++column) {
      for (size_t block = 0; block < skim->blocks.size() && is_resident(footer, kind, column); ++block)
        packer.add(skim->resident[block * footer.block_columns() + column],
                   read_piece(source, {footer, *skim, block, column}));
    }
  }
}

// Fills `edge` with the rows of `layer` in `times`, which reach an end of the segment. It stays as it is if
// they do not lie in one block.
void add_edge(ByteSource& source, const Footer& footer, const Layer& layer, Interval times, Layer& edge,
              Packer& packer) {
  auto first = std::ranges::lower_bound(layer.blocks, times.start, {}, &BlockBounds::last_time);
  auto end = std::ranges::lower_bound(first, layer.blocks.end(), times.end, {}, &BlockBounds::first_time);
  if (end - first > 1) return;
  edge.covers = times;
  if (first == end) return;

  const size_t block = first - layer.blocks.begin();
  const Buffer all_times = read_piece(source, {footer, layer, block, kTimeColumn});
  std::span<const Nanos> all = all_times.as<Nanos>();
  const size_t from = std::ranges::lower_bound(all, times.start) - all.begin();
  edge.rows = std::ranges::lower_bound(all.subspan(from), times.end) - all.subspan(from).begin();
  require_well_formed(edge.rows > 0, "a block's times ascend");
  BlockBounds& bounds = edge.blocks.emplace_back(*first);
  bounds.first_time = all[from];
  bounds.last_time = all[from + edge.rows - 1];
  edge.resident.resize(footer.block_columns());
  for (size_t column = 0; column <= footer.row_column(); ++column) {
    const size_t size = width(footer.type(column));
    Buffer kept(edge.rows * size);
    std::memcpy(kept.as<char>().data(),
                read_piece(source, {footer, layer, block, column}).data() + from * size, kept.size());
    if (column == footer.row_column()) {
      bounds.first_row = kept.as<uint32_t>().front();
      bounds.last_row = kept.as<uint32_t>().back();
    }
    packer.add(edge.resident[column], std::move(kept));
  }
}

void add_edges(ByteSource& source, const Footer& whole, const Resident& what, Footer& footer,
               Packer& packer) {
  footer.schema = whole.schema;
  footer.core = whole.core;
  for (const auto& layer : whole.layers) {
    if (!layer) continue;
    footer.layers[std::to_underlying(layer->kind)] =
        Layer{.kind = layer->kind, .summary = layer->summary, .covers = {0, 0}};
  }
  const bool at_start = what.part == Resident::Part::kStart;
  for (const auto& [kind, start_reach, end_reach] : kEdgeReaches) {
    if (!whole.layer(kind) || (at_start ? start_reach : end_reach) == 0) continue;
    Interval times = at_start ? Interval{kAllTime.start, shifted(what.segment.first_time, start_reach)}
                              : Interval{shifted(what.segment.last_time, -end_reach), kAllTime.end};
    add_edge(source, whole, *whole.layer(kind), times, *footer.layers[std::to_underlying(kind)], packer);
  }
}

}  // namespace

Footer read_resident(ByteSource& source, const Resident& what) {
  Footer footer;
  Packer packer;
  if (what.part == Resident::Part::kSkims)
    add_skims(source, footer = read_footer(source, what.segment), packer);
  else
    add_edges(source, read_footer(source, what.segment), what, footer, packer);
  footer.memory = packer.finish();
  return footer;
}

}  // namespace corrow
