#pragma once

#include "index/row_source.h"

// A unit holds every column of 64 rows, without loss, so one small read gives a whole event. Any value is
// found without unpacking the others.
namespace corrow {

// An entry of a segment's table of units.
struct UnitPlace {
  uint32_t offset = 0;  // In its block.
  uint32_t checksum = 0;
};

// The units of the block that starts at row `first`, and their places. A column with no data is all zeros.
Bytes encode_block(const Table& rows, size_t first, std::span<UnitPlace> places);

// Keeps a reference to `footer`. Given `read_table` it reads single units where few of a block's are wanted,
// and otherwise whole blocks.
std::unique_ptr<RowSource> unit_source(const Footer& footer, PieceReader read, PieceReader read_table = {});

}  // namespace corrow
