#include "index/layer.h"

#include <numeric>

#include "index/cached_rows.h"
#include "index/segment_rows.h"

namespace corrow {

struct LayerReader::State {
  std::unique_ptr<ByteSource> session;
  std::unique_ptr<RowSource> rows;
};

LayerReader::LayerReader(SegmentCache& cache, std::shared_ptr<const SegmentIndex> index, size_t layer)
    : index_(std::move(index)), number_(layer), state_(std::make_unique<State>(cache.session())) {
  state_->rows = cached_rows(cache, *index_, cache.is_stored_here({.footer = index_->address}),
                             [session = state_->session.get()] { return session; });
}

LayerReader::LayerReader(LayerReader&&) noexcept = default;
LayerReader::~LayerReader() = default;

Lent LayerReader::values(size_t column, uint32_t first, uint32_t count) {
  std::vector<uint32_t> entries(count);
  std::ranges::iota(entries, first);
  const size_t bytes = column == kRowColumn ? sizeof(uint32_t) : width(index_->schema[column].type);
  const auto buffer = std::make_shared<Buffer>(count * bytes);
  gather(column, entries, buffer->as<char>().data());
  return {buffer, buffer->data()};
}

void LayerReader::gather(size_t column, std::span<const uint32_t> entries, void* out) {
  if (column == kRowColumn)
    std::ranges::copy(entries, static_cast<uint32_t*>(out));
  else
    state_->rows->gather(entries, {{{column, static_cast<char*>(out)}}});
}

uint32_t LayerReader::entries_before(Nanos time) { return rows_before(*index_, *state_->rows, time); }

}  // namespace corrow
