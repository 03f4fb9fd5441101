#pragma once

#include "base/table.h"
#include "index/buffer.h"

namespace corrow {

// Appends one piece: the fixed-width `values` of a column in one block, without loss.
void encode_piece(Type type, std::string_view values, Bytes& out);

// The `rows` values of a piece. Throws kInternal if it is malformed.
Buffer decode_piece(Type type, size_t rows, Buffer piece);

}  // namespace corrow
