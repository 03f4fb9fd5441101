#pragma once

#include <map>

#include "index/coder.h"
#include "index/row_source.h"

namespace corrow {

// Makes the parts of a sketch for a banded segment, which stores none, as they are asked for. They are what a
// conversion will store. For one thread.
class BandSketcher {
 public:
  // Keeps a reference to `footer`.
  BandSketcher(const Footer& footer, PieceReader read);

  Buffer ticks();
  // Columns are numbered as in Footer::sketch.
  Buffer book(size_t column);
  Buffer codes(size_t column);

 private:
  void read(std::span<const size_t> columns);
  std::pair<Bytes, Buffer> encode(size_t column);

  const Footer& footer_;
  const std::unique_ptr<RowSource> source_;
  Table rows_;                      // Only the columns that have been read have data.
  std::map<size_t, Buffer> codes_;  // Made along with a book, and not yet asked for.
};

}  // namespace corrow
