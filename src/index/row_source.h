#pragma once

#include <functional>
#include <memory>
#include <span>

#include "index/footer.h"

namespace corrow {

// Reads a piece of one segment.
using PieceReader = std::function<std::shared_ptr<const Buffer>(const PiecePlace&)>;

// A column of the segment's schema, and room for a value for each row asked for.
struct WantedColumn {
  size_t column;
  char* out;
};

// The exact values of one segment's rows, for one thread. It keeps what it has lately read.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // `rows` ascend. Throws kInternal if the segment is malformed.
  virtual void gather(std::span<const uint32_t> rows, std::span<const WantedColumn> columns) = 0;
};

}  // namespace corrow
