// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/kernels.h"

#include <algorithm>
#include <vector>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Halves the range of every key in step, so that the processor overlaps their cache misses.
void bisect_all(std::span<const int64_t> values, size_t first, std::span<const int64_t> keys, uint32_t* out) {
  std::fill_n(out, keys.size(), first);
  for (size_t length = values.size() - first; length > 0; length /= 2) {
    size_t half = length - length / 2;
    for (size_t i = 0; i < keys.size(); ++i) out[i] += half & -size_t{values[out[i] + half - 1] < keys[i]};
  }
}

// Stores a whole vector: CompressStore is many times slower on some processors.
template <class D>
HWY_INLINE size_t append_where(D d, hn::Vec<D> values, hn::Mask<D> keep, hn::TFromD<D>* out) {
  hn::StoreU(hn::Compress(values, keep), d, out);
  return hn::CountTrue(d, keep);
}

template <class D>
HWY_INLINE hn::Mask<D> in_ranges(D d, hn::Vec<D> value, std::span<const FloatRange> ranges) {
  auto inside = hn::MaskFalse(d);
  for (FloatRange range : ranges)
    inside =
        hn::Or(inside, hn::And(hn::Ge(value, hn::Set(d, range.low)), hn::Le(value, hn::Set(d, range.high))));
  return inside;
}

size_t select_in_ranges(std::span<const float> values, std::span<const FloatRange> ranges, uint32_t first,
                        uint32_t* out) {
  const hn::ScalableTag<float> d;
  const hn::RebindToUnsigned<decltype(d)> du;
  const size_t lanes = hn::Lanes(d);
  auto indices = hn::Iota(du, first);
  size_t found = 0;
  for (size_t at = 0; at < values.size(); at += lanes) {
    size_t left = values.size() - at;
    read_ahead(&values[at]);
    auto value = left >= lanes ? hn::LoadU(d, &values[at]) : hn::LoadNOr(hn::NaN(d), d, &values[at], left);
    found += append_where(du, indices, hn::RebindMask(du, in_ranges(d, value, ranges)), out + found);
    indices = hn::Add(indices, hn::Set(du, lanes));
  }
  return found;
}

size_t select_inside(std::span<const float> values, std::span<const FloatRange> ranges,
                     const std::array<const float*, 3>& position, double limit, uint32_t first,
                     uint32_t* out) {
  const hn::CappedTag<double, 8> d;
  const hn::Rebind<float, decltype(d)> df;
  const hn::Rebind<uint32_t, decltype(d)> du;
  size_t found = 0;
  for (size_t at = 0; at < values.size(); at += hn::Lanes(d)) {
    auto square = [&](const float* axis) {
      read_ahead(axis + at);
      auto value = hn::PromoteTo(d, hn::LoadU(df, axis + at));
      return hn::Mul(value, value);
    };
    // These are the very roundings of `r` in a cut.
    auto squared = hn::Add(hn::Add(square(position[0]), square(position[1])), square(position[2]));
    auto inside = hn::And(hn::Le(squared, hn::Set(d, limit)), hn::FirstN(d, values.size() - at));
    auto passed = hn::And(hn::DemoteMaskTo(du, d, inside),
                          hn::RebindMask(du, in_ranges(df, hn::LoadU(df, &values[at]), ranges)));
    found += append_where(du, hn::Iota(du, first + at), passed, out + found);
  }
  return found;
}

// A row's rank is the number of marks before its own, so nothing is compared.
void order_by_row(std::span<uint32_t> places, std::span<const uint32_t> rows, uint32_t first, uint32_t end) {
  std::vector<uint64_t> marks((end - first) / 64 + 1);
  for (uint32_t row : rows) marks[(row - first) / 64] |= uint64_t{1} << (row - first) % 64;
  std::vector<uint32_t> before(marks.size());
  for (size_t word = 1; word < marks.size(); ++word)
    before[word] = before[word - 1] + __builtin_popcountll(marks[word - 1]);
  const std::vector<uint32_t> apart(places.begin(), places.end());
  for (size_t i = 0; i < rows.size(); ++i) {
    const uint32_t at = rows[i] - first;
    places[before[at / 64] + __builtin_popcountll(marks[at / 64] & ((uint64_t{1} << at % 64) - 1))] =
        apart[i];
  }
}

// A vector of keys counts the values below each of them as they go by, with no branch for each key to
// mispredict. Keys that lie far apart, or go back, are found by bisection.
void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  constexpr size_t kRound = 12;
  constexpr size_t kSparse = 24;
  constexpr size_t kFar = 512;
  const hn::ScalableTag<int64_t> d;
  const hn::Rebind<uint32_t, decltype(d)> du;
  const int64_t* values = ascending.data();
  const size_t size = ascending.size();
  if (size > keys.size() * kSparse) return bisect_all(ascending, 0, keys, out);
  size_t at = 0;
  for (size_t first = 0; first < keys.size(); first += hn::Lanes(d)) {
    const size_t count = std::min(hn::Lanes(d), keys.size() - first);
    const auto key = hn::LoadNOr(hn::Set(d, keys[first]), d, &keys[first], count);
    auto any_above = [&](size_t index) { return !hn::AllFalse(d, hn::Gt(key, hn::Set(d, values[index]))); };
    bool back = at > 0 && !hn::AllTrue(d, hn::Gt(key, hn::Set(d, values[at - 1])));
    if (back || (at + kFar < size && any_above(at + kFar))) {
      bisect_all(ascending, back ? 0 : at, keys.subspan(first, count), out + first);
      at = out[first + count - 1];
      continue;
    }
    auto below = hn::Set(d, at);
    auto count_in = [&](size_t index) {
      below = hn::MaskedAddOr(below, hn::Gt(key, hn::Set(d, values[index])), below, hn::Set(d, 1));
    };
    for (; at + kRound <= size && any_above(at); at += kRound) {
      HWY_UNROLL(12)
      for (size_t i = 0; i < kRound; ++i) count_in(at + i);
    }
    for (; at < size && any_above(at); ++at) count_in(at);
    hn::StoreN(hn::TruncateTo(du, hn::BitCast(hn::RebindToUnsigned<decltype(d)>(), below)), du, out + first,
               count);
    at = out[first + count - 1];
  }
}

size_t find_close(Walk& walk, const Positions& anchors, const Positions& events, double limit, size_t most,
                  size_t most_tried, uint32_t* anchors_out, uint32_t* events_out) {
  const hn::CappedTag<double, 8> d;
  const hn::Rebind<uint32_t, decltype(d)> du;
  const size_t lanes = hn::Lanes(d);
  const auto [xs, ys, zs] = events;
  size_t found = 0;
  size_t tried = 0;
  size_t event = walk.event;
  size_t anchor = walk.anchor;
  while (anchor < walk.first.size() && tried < most_tried) {
    const size_t end = walk.end[anchor];
    const auto x = hn::Set(d, anchors[0][anchor]);
    const auto y = hn::Set(d, anchors[1][anchor]);
    const auto z = hn::Set(d, anchors[2][anchor]);
    for (; event < end && found < most; event += lanes, tried += lanes) {
      // No fused multiply-add: these are the very roundings of `distance` in a cut.
      auto dx = hn::Sub(hn::LoadU(d, xs + event), x);
      auto dy = hn::Sub(hn::LoadU(d, ys + event), y);
      auto dz = hn::Sub(hn::LoadU(d, zs + event), z);
      auto squared = hn::Add(hn::Add(hn::Mul(dx, dx), hn::Mul(dy, dy)), hn::Mul(dz, dz));
      auto close = hn::And(hn::Le(squared, hn::Set(d, limit)), hn::FirstN(d, end - event));
      if (hn::AllFalse(d, close)) continue;
      hn::StoreU(hn::Set(du, anchor), du, anchors_out + found);
      found += append_where(du, hn::Iota(du, event), hn::DemoteMaskTo(du, d, close), events_out + found);
    }
    if (event < end) break;
    if (++anchor < walk.first.size()) event = walk.first[anchor];
  }
  walk.anchor = anchor;
  walk.event = event;
  return found;
}

}  // namespace corrow::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::kernels {

HWY_EXPORT(select_in_ranges);
HWY_EXPORT(select_inside);
HWY_EXPORT(order_by_row);
HWY_EXPORT(locate);
HWY_EXPORT(find_close);

size_t select_in_ranges(std::span<const float> values, std::span<const FloatRange> ranges, uint32_t first,
                        uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(select_in_ranges)(values, ranges, first, out);
}

size_t select_in_ranges(std::span<const float> values, std::span<const FloatRange> ranges,
                        const std::array<const float*, 3>& position, double limit, uint32_t first,
                        uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(select_inside)(values, ranges, position, limit, first, out);
}

void order_by_row(std::span<uint32_t> places, std::span<const uint32_t> rows, uint32_t first, uint32_t end) {
  HWY_DYNAMIC_DISPATCH(order_by_row)(places, rows, first, end);
}

void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(locate)(ascending, keys, out);
}

size_t find_close(Walk& walk, const Positions& anchors, const Positions& events, double limit, size_t most,
                  size_t most_tried, uint32_t* anchors_out, uint32_t* events_out) {
  return HWY_DYNAMIC_DISPATCH(find_close)(walk, anchors, events, limit, most, most_tried, anchors_out,
                                          events_out);
}

}  // namespace corrow::kernels
#endif
