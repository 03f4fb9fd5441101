#pragma once

#include <optional>

#include "index/code_column.h"
#include "index/ticks.h"

namespace corrow {

// The entries of one skim, which are stored, read and kept as one piece.
class SkimParts {
 public:
  // `rows` ascend. `codes` has one for each of the segment's rows, or is empty for a column that is left out.
  static Bytes encode(std::span<const uint32_t> rows, std::span<const Nanos> times,
                      std::span<const std::span<const uint8_t>> codes);

  // Throws kInternal if `stored` is malformed.
  SkimParts(const Buffer& stored, uint32_t entries, const Footer& footer);

  size_t bytes() const;

  uint32_t row(uint32_t entry) const {
    uint32_t high = highs_[entry / kWordEntries];
    while (starts_[high + 1] <= entry) ++high;
    return high << 16 | lows_[entry];
  }
  const Ticks& ticks() const { return *ticks_; }
  // Numbered as in Footer::sketch. Null for a byte of `time` that was left out.
  const CodeColumn* codes(size_t column) const { return codes_[column] ? &*codes_[column] : nullptr; }

 private:
  std::vector<uint16_t> lows_;    // Sixteen bits of each entry's row.
  std::vector<uint32_t> starts_;  // The first entry with each value of the other bits, and then their end.
  std::vector<uint16_t> highs_;   // Those bits of each word's first entry.
  std::optional<Ticks> ticks_;
  std::vector<std::optional<CodeColumn>> codes_;
};

}  // namespace corrow
