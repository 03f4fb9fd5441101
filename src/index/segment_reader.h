#pragma once

#include "index/buffer.h"
#include "index/footer.h"
#include "index/guides.h"

namespace corrow {

// One column of one block. Column `footer.row_column()` has the rows' numbers, and the guides follow.
struct PieceId {
  const Footer& footer;
  const Layer& layer;
  size_t block;
  size_t column;

  bool is_guide() const { return column > footer.row_column(); }
  PieceId beside(size_t other_column) const { return {footer, layer, block, other_column}; }
  // A guide is not stored, so it is known by the address of the block's times with a seal.
  Address address() const;
  bool in_tail() const { return address().offset >= footer.address.offset; }
};

Footer read_footer(ByteSource& source, const SegmentInfo& segment);

// The piece's values, exactly as they were given.
Buffer read_piece(ByteSource& source, const PieceId& piece);

Buffer make_guide(const PieceId& guide, const ColumnReader& read);

}  // namespace corrow
