#pragma once

#include "friends/part_reader.h"
#include "index/joined.h"

namespace corrow::dataset {

// A layer of a segment with its friends' columns, which are looked up by event number.
class JoinedRows : public JoinedLayer {
 public:
  // Where a column comes from: the segment, or else a friend.
  struct Source {
    Field field;  // By the name that it is stored with.
    std::optional<size_t> stored;
    std::span<const Part> parts;
  };

  JoinedRows(std::vector<Source> sources, LayerReader& stored, SegmentCache& cache)
      : sources_(std::move(sources)), stored_(stored), cache_(cache) {}

  Lent lend(size_t column, uint32_t first, uint32_t count) override;
  void gather(size_t column, std::span<const uint32_t> entries, void* out) override;
  void gather_given(size_t column, std::span<const uint32_t> entries, uint8_t* out) override;

 private:
  // One column of a friend, for one block of the layer. The cache keeps it, so it then costs what a stored
  // one does.
  struct Block {
    Buffer values;
    Buffer given;
    size_t bytes() const { return values.bytes() + given.bytes(); }
  };

  void gather_added(const Source& source, std::span<const uint32_t> entries, Buffer Block::* what, char* out);
  // Null if a value is lost or does not fit, which must refuse only a search that asks for it.
  std::shared_ptr<const Block> joined(const Source& source, size_t block);
  void look_up(const Source& source, std::span<const uint64_t> events, char* values, uint8_t* given);

  const std::vector<Source> sources_;
  LayerReader& stored_;
  SegmentCache& cache_;
  std::map<const Part*, PartReader> readers_;  // By their first part.
  bool has_failed_ = false;
};

}  // namespace corrow::dataset
