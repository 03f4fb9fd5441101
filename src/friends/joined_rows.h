#pragma once

#include "friends/part_reader.h"

namespace corrow::dataset {

// What searches have lately spent on joining one friend to one segment, in rows that could have been coded.
struct JoinWork {
  static std::shared_ptr<const JoinWork> of(const SegmentInfo& segment, const Part& first,
                                            SegmentCache& cache) {
    return cache.memory().get({segment.footer, SegmentCache::kFriendWork, first.write},
                              [] { return JoinWork(); });
  }
  size_t bytes() const { return sizeof *rows; }

  std::unique_ptr<std::atomic<uint64_t>> rows = std::make_unique<std::atomic<uint64_t>>();
};

// A segment's rows with its friends' columns, as Joined::rows() describes.
class JoinedRows : public RowSource {
 public:
  // Where a column comes from: the segment, or else a friend.
  struct Source {
    Field field;  // By the name that it is stored with.
    std::optional<size_t> stored;
    Type stored_type{};
    std::span<const Part> parts;
    std::shared_ptr<const JoinWork> work;  // If there are any.
  };

  JoinedRows(std::vector<Source> sources, std::unique_ptr<RowSource> stored, SegmentCache& cache,
             PartReader::Reads reads = PartReader::Reads::kAsAsked)
      : sources_(std::move(sources)), stored_(std::move(stored)), cache_(cache), reads_(reads) {}

  void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) override;
  // False if the column is null for all events with such numbers.
  bool may_have(size_t column, uint64_t least_event, uint64_t greatest_event) {
    return sources_[column].stored || reader_of(sources_[column]).has_any(least_event, greatest_event);
  }

 private:
  PartReader& reader_of(const Source& source) {
    return readers_.try_emplace(source.parts.data(), source.parts, cache_, reads_).first->second;
  }

  const std::vector<Source> sources_;
  const std::unique_ptr<RowSource> stored_;
  SegmentCache& cache_;
  const PartReader::Reads reads_;
  std::map<const Part*, PartReader> readers_;  // By their first part.
};

}  // namespace corrow::dataset
