#include "search/reader.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "search/events.h"

namespace corrow {
namespace {

Buffer absent_values(Type type, size_t rows) {
  Buffer values(rows * width(type));
  visit_type(type, [&]<class T>(T zero) {
    if constexpr (std::is_floating_point_v<T>) zero = std::numeric_limits<T>::quiet_NaN();
    std::ranges::fill(values.as<T>(), zero);
  });
  return values;
}

Buffer take(const Buffer& values, Type type, std::span<const uint16_t> indices) {
  Buffer taken(indices.size() * width(type));
  visit_type(type, [&]<class T>(T) {
    std::ranges::transform(indices, taken.as<T>().begin(),
                           [all = values.as<T>()](size_t i) { return all[i]; });
  });
  return taken;
}

}  // namespace

const Timeline::Segment& Reader::segment_at(uint64_t row) {
  if (!segment_ || row - segment_->first_row >= segment_->rows) {
    segment_ = &plan_.timeline->segments[plan_.timeline->segment_of(row)];
    footer_ = nullptr;
  }
  return *segment_;
}

std::shared_ptr<const Footer> Reader::footer(const Timeline::Segment& segment) {
  if (&segment != segment_) return cache_.footer(segment.stored);
  if (!footer_) footer_ = cache_.footer(segment.stored);
  return footer_;
}

uint32_t Reader::open(const Timeline::Segment& segment, const std::shared_ptr<const Footer>& footer,
                      const Layer& layer, size_t block, float floor) {
  auto found = std::ranges::find_if(blocks_, [&](const Block& open) {
    return open.index == block && open.segment == &segment && open.layer->kind == layer.kind &&
           open.layer->covers == layer.covers && open.floor == floor;
  });
  if (found != blocks_.end()) return found - blocks_.begin();
  blocks_.push_back(
      {&segment,
       footer,
       &layer,
       block,
       footer->schema == plan_.schema(),
       layer.resident.empty() ? nullptr : &layer.resident[block * footer->block_columns()],
       {},
       floor,
       floor > 0 ? rows_from(floor, {*footer, layer, block, index_of(footer->schema, "energy")}) : nullptr});
  data_.resize(blocks_.size() * stride_);
  return blocks_.size() - 1;
}

// A band has no pair list, so the indices are kept under that name.
std::shared_ptr<const Buffer> Reader::rows_from(float floor, const PieceId& energies) {
  return cache_.thinned(energies.beside(energies.footer.pairs_column()), floor, [&] {
    std::array<uint32_t, kBlockRows + kernels::kSlack> found;
    const size_t count =
        kernels::select_in_ranges(piece(energies)->as<float>(), {{{floor, INFINITY}}}, 0, found.data());
    Buffer indices(count * sizeof(uint16_t));
    std::copy_n(found.begin(), count, indices.as<uint16_t>().begin());
    return indices;
  });
}

void Reader::close_from(size_t block) {
  blocks_.resize(block);
  data_.resize(block * stride_);
}

bool Reader::has_column(uint32_t block, size_t column) const {
  return std::ranges::contains(blocks_[block].footer->schema, plan_.schema()[column].name, &Field::name);
}

std::vector<expr::Values> Reader::bind(uint32_t block, const expr::Program& cut, uint32_t first,
                                       const uint32_t* rows) {
  const Schema& schema = plan_.schema();
  std::vector<expr::Values> inputs;
  inputs.reserve(cut.inputs().size());
  for (const expr::Input& input : cut.inputs()) {
    size_t column = index_of(schema, input.name);
    inputs.push_back({values<char>(block, column) + first * width(schema[column].type), rows});
  }
  return inputs;
}

const void* Reader::time_table(uint32_t block) const {
  const Block& open = blocks_[block];
  return open.resident ? open.resident[open.footer->time_table_column()] : nullptr;
}

const void* Reader::load(uint32_t block, size_t column) {
  Block& open = blocks_[block];
  const Schema& schema = plan_.schema();
  return data_[block * stride_ + column] =
             column >= schema.size() ? stored_values(open, open.footer->row_column() + column - schema.size())
             : open.has_plan_schema  ? stored_values(open, column)
                                     : converted_values(open, schema[column]);
}

const void* Reader::stored_values(Block& block, size_t stored_column) {
  if (block.resident && block.resident[stored_column]) return block.resident[stored_column];
  const PieceId id{*block.footer, *block.layer, block.index, stored_column};
  auto thin = [&] { return take(*piece(id), id.footer.type(stored_column), block.kept->as<uint16_t>()); };
  return block.pieces.emplace_back(block.kept ? cache_.thinned(id, block.floor, thin) : piece(id))->data();
}

std::shared_ptr<const Buffer> Reader::piece(const PieceId& piece) {
  if (!session_) session_ = cache_.session();
  if (!is_band(piece.layer.kind)) return cache_.piece(piece, use_, session_.get());
  auto& last = last_pieces_[{piece.layer.kind, piece.column}];
  if (!last.second || last.first != piece.address())
    last = {piece.address(), cache_.piece(piece, use_, session_.get())};
  return last.second;
}

const void* Reader::converted_values(Block& block, const Field& field) {
  const Schema& schema = block.footer->schema;
  const size_t rows = block.rows();
  const size_t column = index_of(schema, field.name);
  const void* values = column < schema.size() ? stored_values(block, column) : nullptr;
  if (values && schema[column].type == field.type) return values;
  Buffer made =
      values ? convert_values(values, rows, schema[column].type, field) : absent_values(field.type, rows);
  return block.pieces.emplace_back(std::make_shared<Buffer>(std::move(made)))->data();
}

}  // namespace corrow
