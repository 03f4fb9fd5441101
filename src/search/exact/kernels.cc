// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/exact/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/exact/kernels.cc"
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

// `test(row)` gives the mask of a vector of rows. Words without a row are passed over.
template <class D, class Test>
HWY_INLINE void keep_where(D d, Rows rows, Test test) {
  constexpr size_t kLanes = hn::MaxLanes(D());
  for (size_t first = 0; first < rows.count; first += 64) {
    uint64_t& word = rows.bits[first / 64];
    if (word == 0) continue;
    uint64_t passed = 0;
    if (first + 64 <= rows.count) {
      HWY_UNROLL(8)
      for (size_t at = 0; at < 64; at += kLanes) passed |= hn::BitsFromMask(d, test(first + at)) << at;
    } else {
      for (size_t at = 0; first + at < rows.count; at += kLanes)
        passed |= hn::BitsFromMask(d, test(first + at)) << at;
    }
    word &= passed;
  }
}

// Exactly the values of T that lie in `range`; nullopt if there is none.
template <class T>
std::optional<std::pair<T, T>> rounded_inward(expr::Range range) {
  if constexpr (std::is_floating_point_v<T>) {
    constexpr T kEnd = std::numeric_limits<T>::infinity();
    const auto low = static_cast<T>(range.low);
    const auto high = static_cast<T>(range.high);
    return {{low < range.low ? std::nextafter(low, kEnd) : low,
             high > range.high ? std::nextafter(high, -kEnd) : high}};
  } else {
    const double low = std::max<double>(std::ceil(range.low), std::numeric_limits<T>::min());
    const double high = std::min<double>(std::floor(range.high), std::numeric_limits<T>::max());
    if (low > high) return std::nullopt;
    return {{static_cast<T>(low), static_cast<T>(high)}};
  }
}

template <class T>
void keep_values_in(const T* values, std::span<const expr::Range> ranges, Rows rows) {
  const hn::CappedTag<T, 64> d;
  std::vector<std::pair<T, T>> limits;
  for (expr::Range range : ranges)
    if (const auto inside = rounded_inward<T>(range)) limits.push_back(*inside);
  keep_where(d, rows, [&](size_t row) HWY_ATTR {
    const auto value = hn::LoadU(d, values + row);
    auto inside = hn::MaskFalse(d);
    for (auto [low, high] : limits)
      inside = hn::Or(inside, hn::And(hn::Ge(value, hn::Set(d, low)), hn::Le(value, hn::Set(d, high))));
    return inside;
  });
}

void keep_in_ranges(Type type, const void* values, std::span<const expr::Range> ranges, Rows rows) {
  visit_type(type, [&]<class T>(T) {
    using Stored = std::conditional_t<std::is_same_v<T, bool>, uint8_t, T>;
    if constexpr (std::is_arithmetic_v<T>) keep_values_in(static_cast<const Stored*>(values), ranges, rows);
  });
}

template <class T>
void keep_words(const void* values, uint64_t mask, bool some, Rows rows) {
  const hn::CappedTag<T, 64> d;
  const auto flip = hn::FirstN(d, some ? 64 : 0);
  keep_where(d, rows, [&](size_t row) HWY_ATTR {
    const auto set =
        hn::And(hn::LoadU(d, static_cast<const T*>(values) + row), hn::Set(d, static_cast<T>(mask)));
    return hn::Xor(hn::Eq(set, hn::Zero(d)), flip);
  });
}

void keep_by_bits(size_t width, const void* values, uint64_t mask, bool some, Rows rows) {
  constexpr std::array kByWidth = {keep_words<uint8_t>, keep_words<uint16_t>, keep_words<uint32_t>,
                                   keep_words<uint64_t>};
  kByWidth[std::countr_zero(width)](values, mask, some, rows);
}

void keep_inside(const std::array<const float*, 3>& position, double limit, Rows rows) {
  const hn::CappedTag<double, 8> d;
  const hn::Rebind<float, decltype(d)> df;
  keep_where(d, rows, [&](size_t row) HWY_ATTR {
    auto square = [&](const float* axis) HWY_ATTR {
      const auto value = hn::PromoteTo(d, hn::LoadU(df, axis + row));
      return hn::Mul(value, value);
    };
    // These are the very roundings of `r` in a cut.
    return hn::Le(hn::Add(hn::Add(square(position[0]), square(position[1])), square(position[2])),
                  hn::Set(d, limit));
  });
}

size_t list_rows(Rows rows, uint32_t first, uint32_t* out) {
  const hn::CappedTag<uint32_t, 16> d;
  constexpr size_t kLanes = hn::MaxLanes(decltype(d)());
  size_t found = 0;
  for (size_t start = 0; start < rows.count; start += 64) {
    const uint64_t word = rows.bits[start / 64];
    if (word == 0) continue;
    HWY_UNROLL(4)
    for (size_t at = 0; at < 64; at += kLanes) {
      const uint64_t part = word >> at;
      found += append_where(d, hn::Iota(d, first + start + at),
                            hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&part)), out + found);
    }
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

using Doubles = hn::CappedTag<double, 8>;

// Calls `take(anchor, event, close)` for each vector of events, while it returns true.
template <class Take>
HWY_INLINE void walk_on(Walk& walk, const Positions& anchors, const Positions& events, double limit,
                        size_t most_tried, Take take) {
  const Doubles d;
  const size_t lanes = hn::Lanes(d);
  const auto [xs, ys, zs] = events;
  size_t tried = 0;
  size_t event = walk.event;
  size_t anchor = walk.anchor;
  for (bool more = true; more && anchor < walk.first.size() && tried < most_tried;) {
    const size_t end = walk.end[anchor];
    const auto x = hn::Set(d, anchors[0][anchor]);
    const auto y = hn::Set(d, anchors[1][anchor]);
    const auto z = hn::Set(d, anchors[2][anchor]);
    for (; event < end && more; event += lanes, tried += lanes) {
      // No fused multiply-add: these are the very roundings of `distance` in a cut.
      auto dx = hn::Sub(hn::LoadU(d, xs + event), x);
      auto dy = hn::Sub(hn::LoadU(d, ys + event), y);
      auto dz = hn::Sub(hn::LoadU(d, zs + event), z);
      auto squared = hn::Add(hn::Add(hn::Mul(dx, dx), hn::Mul(dy, dy)), hn::Mul(dz, dz));
      more = take(anchor, event, hn::And(hn::Le(squared, hn::Set(d, limit)), hn::FirstN(d, end - event)));
    }
    if (event < end) break;
    if (++anchor < walk.first.size()) event = walk.first[anchor];
  }
  walk.anchor = anchor;
  walk.event = event;
}

size_t find_close(Walk& walk, const Positions& anchors, const Positions& events, double limit, size_t most,
                  size_t most_tried, uint32_t* anchors_out, uint32_t* events_out) {
  const hn::Rebind<uint32_t, Doubles> du;
  size_t found = 0;
  walk_on(walk, anchors, events, limit, most_tried, [&](size_t anchor, size_t event, auto close) HWY_ATTR {
    if (hn::AllFalse(Doubles(), close)) return true;
    hn::StoreU(hn::Set(du, anchor), du, anchors_out + found);
    found +=
        append_where(du, hn::Iota(du, event), hn::DemoteMaskTo(du, Doubles(), close), events_out + found);
    return found < most;
  });
  return found;
}

size_t count_close(Walk& walk, const Positions& anchors, const Positions& events, double limit,
                   size_t most_tried) {
  size_t found = 0;
  walk_on(walk, anchors, events, limit, most_tried, [&](size_t, size_t, auto close) HWY_ATTR {
    found += hn::CountTrue(Doubles(), close);
    return true;
  });
  return found;
}

}  // namespace corrow::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::kernels {

HWY_EXPORT(keep_in_ranges);
HWY_EXPORT(keep_by_bits);
HWY_EXPORT(keep_inside);
HWY_EXPORT(list_rows);
HWY_EXPORT(order_by_row);
HWY_EXPORT(locate);
HWY_EXPORT(find_close);
HWY_EXPORT(count_close);

void keep_in_ranges(Type type, const void* values, std::span<const expr::Range> ranges, Rows rows) {
  HWY_DYNAMIC_DISPATCH(keep_in_ranges)(type, values, ranges, rows);
}

void keep_by_bits(size_t width, const void* values, uint64_t mask, bool some, Rows rows) {
  HWY_DYNAMIC_DISPATCH(keep_by_bits)(width, values, mask, some, rows);
}

void keep_inside(const std::array<const float*, 3>& position, double limit, Rows rows) {
  HWY_DYNAMIC_DISPATCH(keep_inside)(position, limit, rows);
}

size_t list_rows(Rows rows, uint32_t first, uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(list_rows)(rows, first, out);
}

size_t count_close(Walk& walk, const Positions& anchors, const Positions& events, double limit,
                   size_t most_tried) {
  return HWY_DYNAMIC_DISPATCH(count_close)(walk, anchors, events, limit, most_tried);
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
