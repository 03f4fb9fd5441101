#pragma once

#include <bit>
#include <vector>

#include "index/footer.h"

namespace corrow {

// Rewrites `codes` in place as CodeColumn describes, if that makes them much shorter. Returns their length.
size_t pack_codes(std::span<uint8_t> codes);

// A code for each of some entries, in memory as it is stored. Where most have one code, as for flags, it is
// packed: it holds a mask of the others for each 64, and only their codes.
class CodeColumn {
 public:
  // Throws kInternal if `stored` is malformed.
  CodeColumn(Buffer stored, size_t entries);

  size_t bytes() const { return stored_.bytes() + before_.size() * sizeof(uint32_t); }

  uint8_t operator[](size_t entry) const {
    if (!others) return codes[entry];
    const uint64_t up_to = others[entry / 64] << (63 - entry % 64);
    const uint8_t own = codes[before[entry / 64] + std::popcount(up_to << 1)];
    return up_to >> 63 ? own : usual;
  }
  // A code for each entry.
  Buffer unpacked() const;

  const uint8_t* codes;              // Two words of readable bytes follow them.
  const uint64_t* others = nullptr;  // Null unless it is packed.
  const uint32_t* before = nullptr;  // For each mask, the index of its first code.
  uint8_t usual = 0;

 private:
  Buffer stored_;
  size_t entries_;
  std::vector<uint32_t> before_;
};

}  // namespace corrow
