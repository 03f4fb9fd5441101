#include "index/code_column.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace corrow {
namespace {

constexpr size_t kMaskRows = 64;
// With more than one row in so many to store, unpacking would cost more than it saves in reading.
constexpr size_t kOthersShare = 4;

}  // namespace

size_t pack_codes(std::span<uint8_t> codes) {
  const auto sample = codes | std::views::stride(codes.size() / 256 + 1);
  const uint8_t usual =
      std::ranges::max(sample, {}, [&](uint8_t code) { return std::ranges::count(sample, code); });
  const size_t others = codes.size() - std::ranges::count(codes, usual);
  if (codes.size() < kMaskRows || others * kOthersShare > codes.size()) return codes.size();
  Bytes masks, rest(1, static_cast<char>(usual));
  for (const auto some : codes | std::views::chunk(kMaskRows)) {
    uint64_t mask = 0;
    for (size_t row = 0; row < some.size(); ++row) mask |= uint64_t{some[row] != usual} << row;
    put(masks, mask);
    for (; mask != 0; mask &= mask - 1) put(rest, some[std::countr_zero(mask)]);
  }
  return std::ranges::copy(masks + rest, codes.begin()).out - codes.begin();
}

Buffer unpack_codes(Buffer stored, size_t rows) {
  if (stored.size() == rows) return stored;
  const size_t words = parts_for(rows, kMaskRows);
  WireReader in({stored.data(), stored.size()});
  in.bytes(words * sizeof(uint64_t));
  Buffer codes = Buffer::for_scans(rows);
  char* out = codes.as<char>().data();
  std::memset(out, in.get<uint8_t>(), rows);
  for (uint64_t mask : stored.as<uint64_t>().first(words)) {
    for (const char code : in.bytes(std::popcount(mask))) {
      out[std::countr_zero(mask)] = code;
      mask &= mask - 1;
    }
    out += kMaskRows;
  }
  require_well_formed(in.done(), "codes end with their last row");
  return codes;
}

}  // namespace corrow
