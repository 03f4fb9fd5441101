#pragma once

#include "index/buffer.h"
#include "index/footer.h"

namespace corrow {

// One column of one block. Column `footer.row_column()` has the rows' numbers.
struct PieceId {
  const Footer& footer;
  const Band& band;
  size_t block;
  size_t column;

  Address address() const;
  bool in_tail() const { return address().offset >= footer.address.offset; }
};

Footer read_footer(ByteSource& source, const SegmentInfo& segment);

// The piece's values, exactly as they were given.
Buffer read_piece(ByteSource& source, const PieceId& piece);

}  // namespace corrow
