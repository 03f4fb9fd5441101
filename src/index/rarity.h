#pragma once

#include "index/coded_rows.h"

namespace corrow {

// What sort each of a segment's columns is, by its values alone, and how rare each row. The choice only bears
// on speed.
struct RareRows {
  RareRows(const CodedRows& rows, const Pace& pace);

  std::vector<uint32_t> rarest() const;

  std::vector<Skims::Rarities> tables;
  std::vector<Rarity> of_row;
  std::vector<uint32_t> marks;  // The columns in which most rows have one value, as flags do.
  uint32_t key = Skims::kNoKey;
};

}  // namespace corrow
