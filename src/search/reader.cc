#include "search/reader.h"

#include <algorithm>
#include <limits>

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

std::shared_ptr<const Buffer> read_field(SegmentCache& cache, const Footer& footer, const Layer& layer,
                                         size_t block, const Field& field) {
  auto stored = std::ranges::find(footer.schema, field.name, &Field::name);
  if (stored == footer.schema.end())
    return std::make_shared<Buffer>(absent_values(field.type, layer.block_rows(block)));
  auto values = cache.piece({footer, layer, block, static_cast<size_t>(stored - footer.schema.begin())});
  if (stored->type == field.type) return values;
  return std::make_shared<Buffer>(convert_values(*values, stored->type, field));
}

}  // namespace

uint32_t Reader::open(const Timeline::Segment& segment, const std::shared_ptr<const Footer>& footer,
                      const Layer& layer, size_t block) {
  auto found = std::ranges::find_if(blocks_, [&](const Block& open) {
    return open.index == block && open.segment == &segment && open.layer->kind == layer.kind;
  });
  if (found != blocks_.end()) return found - blocks_.begin();
  blocks_.push_back({&segment, footer, &layer, block});
  data_.resize(blocks_.size() * stride_);
  return blocks_.size() - 1;
}

void Reader::close_from(size_t block) {
  blocks_.resize(block);
  data_.resize(block * stride_);
}

bool Reader::has_column(uint32_t block, size_t column) const {
  return std::ranges::contains(blocks_[block].footer->schema, plan_.schema()[column].name, &Field::name);
}

const void* Reader::load(uint32_t block, size_t column) {
  auto& [segment, footer, layer, index, pieces] = blocks_[block];
  pieces.push_back(column == stride_ - 1
                       ? cache_.piece({*footer, *layer, index, footer->row_column()})
                       : read_field(cache_, *footer, *layer, index, plan_.schema()[column]));
  return data_[block * stride_ + column] = pieces.back()->data();
}

}  // namespace corrow
