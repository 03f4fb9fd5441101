// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/coarse/kernels.h"

#include <algorithm>
#include <bit>

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_SCALAR)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/coarse/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::coarse::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kWord = 64;
// A column is read in stretches too short for the processor to learn that it is read in order.
constexpr size_t kReadAhead = 4096;
constexpr size_t kWordsAhead = 12;
constexpr hn::CappedTag<uint8_t, kWord> kBytes;
using Codes = hn::Vec<decltype(kBytes)>;

HWY_INLINE void read_ahead(const uint8_t* now) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie past the column, where no pointer may go.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(now) + kReadAhead), 0, 2);
}

// The bits of test(0), test(lanes), ... for a whole word.
template <class Test>
HWY_INLINE Mask bits_of(Test test) {
  Mask bits = 0;
  HWY_UNROLL(4)
  for (size_t at = 0; at < kWord; at += hn::MaxLanes(kBytes))
    bits |= hn::BitsFromMask(kBytes, test(at)) << at;
  return bits;
}

// `own(column)` and `other(column)` give the codes that are held against each other.
template <class D, class Own, class Other>
HWY_INLINE hn::Mask<D> are_close(D d, const Closeness& closeness, const Closeness::Columns& columns, Own own,
                                 Other other) {
  hn::Mask<D> close = hn::SetMask(d, true);
  if (columns[0]) {
    const auto squares = hn::LoadDup128(d, closeness.squares.data());
    auto square = [&](size_t axis) HWY_ATTR {
      const auto apart = hn::ShiftRightSame(hn::AbsDiff(own(axis), other(axis)), closeness.shift);
      return hn::TableLookupBytes(squares, hn::Min(apart, hn::Set(d, 15)));
    };
    const auto sum = hn::SaturatedAdd(hn::SaturatedAdd(square(0), square(1)), square(2));
    close = hn::And(sum <= hn::Set(d, Closeness::kLimit), own(0) != hn::Zero(d));
  }
  return columns[3] ? hn::And(close, own(3) == other(3)) : close;
}

// Of the word at `first`. `other(column, lane)` gives the codes against which it is held.
template <class Other>
HWY_INLINE Mask close_bits(const Closeness& closeness, const Closeness::Columns& columns, size_t first,
                           Other other) {
  return bits_of([&](size_t at) HWY_ATTR {
    return are_close(
        kBytes, closeness, columns,
        [&](size_t column) HWY_ATTR { return hn::LoadU(kBytes, columns[column] + first + at); },
        [&](size_t column) HWY_ATTR { return other(column, at); });
  });
}

class TargetKernels final : public Kernels {
  size_t keep(const uint8_t* codes, const CodeSet& set, std::span<Mask> masks, bool in_order) const override {
    const Codes low = hn::LoadDup128(kBytes, set.bits[0].data()),
                high = hn::LoadDup128(kBytes, set.bits[1].data());
    const Codes bit =
        hn::Dup128VecFromValues(kBytes, 1, 2, 4, 8, 16, 32, 64, 128, 1, 2, 4, 8, 16, 32, 64, 128);
    size_t left = 0;
    for (size_t word = 0; word < masks.size(); ++word) {
      const uint8_t* some = codes + (word * kWord & -size_t{masks[word] != 0});
      if (in_order) read_ahead(codes + word * kWord);
      masks[word] &= bits_of([&](size_t at) HWY_ATTR {
        const Codes each = hn::LoadU(kBytes, some + at), index = each & hn::Set(kBytes, 0x8F);
        const Codes row = hn::TableLookupBytesOr0(low, index) |
                          hn::TableLookupBytesOr0(high, index ^ hn::Set(kBytes, 0x80));
        return hn::TestBit(row, hn::TableLookupBytes(bit, hn::ShiftRight<4>(each)));
      });
      left += std::popcount(masks[word]);
    }
    return left;
  }

  Mask find_close(const Closeness& closeness, const Closeness::Columns& anchors, size_t anchor,
                  const Closeness::Columns& columns, size_t first, std::span<const Mask> masks,
                  Mask* HWY_RESTRICT out) const override {
    const Closeness own = closeness;
    const Closeness::Columns codes = columns;
    auto code = [&](size_t column)
                    HWY_ATTR { return hn::Set(kBytes, anchors[column] ? anchors[column][anchor] : 0); };
    const Codes x = code(0), y = code(1), z = code(2), same = code(3);
    auto of_point = [&](size_t column, size_t) HWY_ATTR {
      return column == 0 ? x : column == 1 ? y : column == 2 ? z : same;
    };
    Mask filled = 0;
    for (size_t word = 0; word < masks.size(); ++word) {
      out[word] = masks[word] & close_bits(own, codes, first + word * kWord, of_point);
      filled |= Mask{out[word] != 0} << word;
    }
    return filled;
  }

  // A lag at a time, over lists of the words that are left, so that nothing branches on the data.
  void mark_by_lags(const Lags& lags, size_t first, std::span<const Mask> prompts, const Mask* delayed,
                    Mask* marks) const override {
    const Closeness closeness = lags.closeness;
    const Closeness::Columns columns = lags.columns;
    const Codes reach = hn::Set(kBytes, lags.reach);
    alignas(kWord) std::array<uint8_t, kMostLagWords * kWord> sums;
    std::array<uint16_t, kMostLagWords + 1> open, tried;
    std::array<Mask, kMostLagWords + 1> hits, in_reach;
    size_t count = 0;
    for (size_t word = 0; word < prompts.size(); ++word) {
      marks[word] = 0;
      open[count] = word;
      count += prompts[word] != 0;
    }
    for (size_t lag = 1; count > 0 && lag <= lags.most; ++lag) {
      size_t still_open = 0, to_try = 0;
      const uint8_t* gaps = lags.gaps + first + lag - 1;
      for (size_t index = 0; index < count; ++index) {
        const size_t word = open[index];
        if (lag == 1) read_ahead(gaps + word * kWord);
        const Mask in_time = bits_of([&](size_t at) HWY_ATTR {
          Codes sum = hn::LoadU(kBytes, gaps + word * kWord + at);
          if (lag > 1) sum = hn::SaturatedAdd(sum, hn::Load(kBytes, &sums[word * kWord + at]));
          hn::Store(sum, kBytes, &sums[word * kWord + at]);
          return sum <= reach;
        });
        const Mask partners = delayed[word] >> lag | delayed[word + 1] << (kWord - lag);
        const Mask unmarked = in_time & prompts[word] & ~marks[word];
        tried[to_try] = word;
        hits[to_try] = unmarked & partners;
        to_try += (unmarked & partners) != 0;
        // A delayed event that is out of reach stays so. Others come in by the last lane.
        open[still_open] = word;
        in_reach[still_open] = unmarked;
        still_open += (unmarked != 0) & ((in_time & (partners | Mask{1} << (kWord - 1))) != 0);
      }
      auto fetch = [&](size_t index) HWY_ATTR {
        for (const uint8_t* codes : columns)
          if (codes)
            __builtin_prefetch(codes + first + tried[index] * kWord),
                __builtin_prefetch(codes + first + tried[index] * kWord + kWord);
      };
      for (size_t index = 0; index < std::min(to_try, kWordsAhead); ++index) fetch(index);
      for (size_t index = 0; index < to_try; ++index) {
        if (index + kWordsAhead < to_try) fetch(index + kWordsAhead);
        const size_t entry = first + tried[index] * kWord;
        marks[tried[index]] |=
            hits[index] & close_bits(closeness, columns, entry, [&](size_t column, size_t at) HWY_ATTR {
              return hn::LoadU(kBytes, columns[column] + entry + lag + at);
            });
      }
      count = still_open;
    }
    for (size_t index = 0; index < count; ++index) marks[open[index]] |= in_reach[index];
  }

  void followers(const Lags& lags, std::span<const uint32_t> prompts, uint32_t* out) const override {
    constexpr hn::FixedTag<uint8_t, kFollowers> kFew;
    const Closeness closeness = lags.closeness;
    const Closeness::Columns columns = lags.columns;
    const auto reach = hn::Set(kFew, lags.reach);
    for (const uint32_t prompt : prompts) {
      auto sums = hn::LoadU(kFew, lags.gaps + prompt);
      sums = hn::SaturatedAdd(sums, hn::ShiftLeftBytes<1>(kFew, sums));
      sums = hn::SaturatedAdd(sums, hn::ShiftLeftBytes<2>(kFew, sums));
      sums = hn::SaturatedAdd(sums, hn::ShiftLeftBytes<4>(kFew, sums));
      sums = hn::SaturatedAdd(sums, hn::ShiftLeftBytes<8>(kFew, sums));
      const auto in_reach = static_cast<uint32_t>(hn::BitsFromMask(kFew, sums <= reach));
      const auto close = are_close(
          kFew, closeness, columns,
          [&](size_t column) HWY_ATTR { return hn::LoadU(kFew, columns[column] + prompt + 1); },
          [&](size_t column) HWY_ATTR { return hn::Set(kFew, columns[column][prompt]); });
      *out++ = (in_reach & hn::BitsFromMask(kFew, close)) | (in_reach << 1 & kBeyond);
    }
  }
};

const Kernels* target_kernels() {
  static const TargetKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::coarse::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::coarse {

HWY_EXPORT(target_kernels);

const Kernels& Kernels::best() { return *HWY_DYNAMIC_DISPATCH(target_kernels)(); }

// Codes that differ by n stand for values more than n - 1 steps apart. Each square is rounded down, and the
// radius has a margin for the rounding of the grid.
bool Closeness::set_radius(double steps) {
  const double radius = steps + kGridRounding;
  for (shift = 0; (15 << shift) - 1 <= radius; ++shift)
    if (shift == 4) return false;
  for (int index = 0; index < 16; ++index) {
    const double share = std::max((index << shift) - 1, 0) / radius;
    squares[index] = static_cast<uint8_t>(std::min(share * share * kLimit, 255.0));
  }
  return true;
}

}  // namespace corrow::coarse
#endif
