// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/pipeline/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/pipeline/kernels.cc"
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

void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out) {
  const hn::ScalableTag<int64_t> d;
  for (size_t at = 0; at < times.size(); at += hn::Lanes(d))
    hn::StoreN(hn::SaturatedAdd(hn::LoadN(d, &times[at], times.size() - at), hn::Set(d, offset)), d, out + at,
               times.size() - at);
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

}  // namespace corrow::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::kernels {

HWY_EXPORT(locate);
HWY_EXPORT(shift_all);
HWY_EXPORT(find_close);

void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(shift_all)(times, offset, out);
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
