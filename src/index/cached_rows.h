#pragma once

#include <numeric>

#include "index/row_source.h"
#include "index/segment_cache.h"

// For callers that have yet to move to LayerReader.
namespace corrow {

inline std::unique_ptr<RowSource> cached_rows(SegmentCache& cache, const Footer& footer, bool /*is_local*/,
                                              const std::function<ByteSource*()>& /*session*/) {
  struct Rows : RowSource {
    explicit Rows(LayerReader all) : reader(std::move(all)) {}
    void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override {
      for (const auto& [column, out] : columns) reader.gather(column, rows, out);
    }
    LayerReader reader;
  };
  return std::make_unique<Rows>(
      LayerReader(cache, {std::shared_ptr<void>(), static_cast<const SegmentIndex*>(&footer)}, 0));
}

}  // namespace corrow
