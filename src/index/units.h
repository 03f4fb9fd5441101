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

// What it takes to read less than a block.
struct UnitReader {
  PieceReader table;
  std::function<void(std::span<const Address>, std::span<char>)> together;  // As ByteSource::read_together().
};

// A record is the values of some columns of one row, end to end.
class RecordSource : public RowSource {
 public:
  // It may write eight bytes past the last record.
  virtual void gather_records(std::span<const uint32_t> rows, std::span<const size_t> columns, char* out) = 0;
};

// How many units hold these ascending rows.
size_t units_of(std::span<const uint32_t> rows);

// Keeps a reference to `footer`. Without `units` it reads whole blocks.
std::unique_ptr<RecordSource> unit_source(const Footer& footer, PieceReader read, UnitReader units = {});

}  // namespace corrow
