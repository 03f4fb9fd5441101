#include "index/code_column.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "index/encode_kernels.h"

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
  std::vector<uint64_t> masks(parts_for(codes.size(), kMaskRows));
  Bytes rest(1, static_cast<char>(usual));
  for (const uint32_t row : EncodeKernels::best().outside(codes, usual, usual, others)) {
    masks[row / kMaskRows] |= uint64_t{1} << row % kMaskRows;
    rest.push_back(static_cast<char>(codes[row]));
  }
  return std::ranges::copy(rest, std::ranges::copy(bytes_of(std::span(masks)), codes.begin()).out).out -
         codes.begin();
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
