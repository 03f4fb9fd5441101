#pragma once

#include "search/exact/reader.h"

namespace corrow {

// Where the events of a list are stored, for reading the columns that it was made without.
class ListColumns {
 public:
  // `first_row` is that from which the list's rows are counted.
  ListColumns(Reader& asker, const EventList& events, uint64_t first_row);

  Buffer read(size_t column);

 private:
  struct Block {
    const Timeline::Segment* segment;
    std::shared_ptr<const Footer> footer;
    const Band* band;
    size_t index;
    std::vector<std::pair<uint32_t, uint32_t>> events;  // Each one's index in the list, and in the block.
  };
  using Wanted = std::vector<std::pair<uint32_t, uint32_t>>;  // Rows of a segment, with indices in the list.

  void find_in(const Timeline::Segment& segment, Wanted wanted);

  Reader reader_;
  size_t size_;
  std::vector<Block> blocks_;
};

}  // namespace corrow
