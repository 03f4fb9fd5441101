#include "index/code_column.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "index/encode_kernels.h"

namespace corrow {
namespace {

constexpr size_t kMaskRows = 64;
// With more than one row in so many to store, packing would cost a search more time than it saves memory.
constexpr size_t kOthersShare = 4;

uint8_t commonest_of_some(std::span<const uint8_t> codes) {
  const auto sample = codes | std::views::stride(codes.size() / 256 + 1);
  std::array<uint16_t, 256> counts{};
  for (const uint8_t code : sample) ++counts[code];
  return std::ranges::max(sample, {}, [&](uint8_t code) { return counts[code]; });
}

// It sums in bytes, of which a vector has the most.
size_t count_others(std::span<const uint8_t> codes, uint8_t usual) {
  constexpr size_t kAtOnce = 240;
  size_t others = 0;
  for (; codes.size() >= kAtOnce; codes = codes.subspan(kAtOnce)) {
    uint8_t some = 0;
    for (const uint8_t code : codes.first<kAtOnce>()) some += code != usual;
    others += some;
  }
  return others + codes.size() - std::ranges::count(codes, usual);
}

}  // namespace

size_t pack_codes(std::span<uint8_t> codes) {
  const uint8_t usual = commonest_of_some(codes);
  const size_t others = count_others(codes, usual);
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

CodeColumn::CodeColumn(Buffer stored, size_t entries)
    : codes(stored.as<uint8_t>().data()), stored_(std::move(stored)), entries_(entries) {
  if (stored_.size() == entries) return;
  before_.resize(parts_for(entries, kMaskRows));
  const size_t head = before_.size() * sizeof(uint64_t) + 1;
  require_well_formed(stored_.size() >= head, "packed codes have their masks");
  others = stored_.as<uint64_t>().data();
  before = before_.data();
  codes += head;
  usual = codes[-1];
  size_t count = 0;
  for (size_t word = 0; word < before_.size(); ++word)
    before_[word] = std::exchange(count, count + std::popcount(others[word]));
  require_well_formed(head + count == stored_.size(), "packed codes end with their last row");
}

Buffer CodeColumn::unpacked() const {
  Buffer all = Buffer::for_scans(entries_);
  const std::span<uint8_t> out = all.as<uint8_t>();
  std::ranges::fill(out, usual);
  const uint8_t* next = codes;
  // A bit beyond the last entry would land in the buffer's padding.
  for (size_t word = 0; word < before_.size(); ++word)
    for (uint64_t mask = others[word]; mask != 0; mask &= mask - 1)
      *(out.data() + word * kMaskRows + std::countr_zero(mask)) = *next++;
  return all;
}

}  // namespace corrow
