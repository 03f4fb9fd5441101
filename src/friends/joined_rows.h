#pragma once

#include "friends/part_reader.h"
#include "index/row_source.h"

namespace corrow::dataset {

// A segment's rows with its friends' columns, as Joined::rows() describes.
class JoinedRows : public RowSource {
 public:
  // Where a column comes from: the segment, or else a friend.
  struct Source {
    Field field;  // By the name that it is stored with.
    std::optional<size_t> stored;
    Type stored_type{};
    std::span<const Part> parts;
  };

  JoinedRows(std::vector<Source> sources, std::unique_ptr<RowSource> stored, SegmentCache& cache)
      : sources_(std::move(sources)), stored_(std::move(stored)), cache_(cache) {}

  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override;

 private:
  PartReader& reader_of(const Source& source) {
    return readers_.try_emplace(source.parts.data(), source.parts, cache_).first->second;
  }

  const std::vector<Source> sources_;
  const std::unique_ptr<RowSource> stored_;
  SegmentCache& cache_;
  std::map<const Part*, PartReader> readers_;  // By their first part.
};

}  // namespace corrow::dataset
