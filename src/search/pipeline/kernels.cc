// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/pipeline/kernels.h"

#include <algorithm>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/pipeline/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<double, 8> kReals;
constexpr hn::RebindToSigned<decltype(kReals)> kWholes;
constexpr hn::Rebind<uint32_t, decltype(kReals)> kIndices;
using Reals = hn::Vec<decltype(kReals)>;

// Halves the range of every key in step, so that the processor overlaps their cache misses.
void bisect_all(const int64_t* values, size_t first, size_t end, std::span<const int64_t> keys,
                uint32_t* out) {
  std::fill_n(out, keys.size(), first);
  for (size_t length = end - first; length > 0; length /= 2) {
    const size_t half = length - length / 2;
    for (size_t i = 0; i < keys.size(); ++i) out[i] += half & -size_t{values[out[i] + half - 1] < keys[i]};
  }
}

// A vector of keys counts the values below each of them as they go by, with no branch for each key to
// mispredict. Keys that lie far apart are found by bisection.
void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  constexpr size_t kRound = 8, kSparse = 24, kFar = 256;
  const int64_t* values = ascending.data();
  const size_t size = ascending.size();
  if (size > keys.size() * kSparse) return bisect_all(values, 0, size, keys, out);
  size_t at = 0;
  for (size_t first = 0; first < keys.size(); first += hn::Lanes(kWholes)) {
    const size_t count = std::min(hn::Lanes(kWholes), keys.size() - first);
    const auto key = hn::LoadNOr(hn::Set(kWholes, keys[first]), kWholes, &keys[first], count);
    auto above = [&](size_t index) HWY_ATTR { return key > hn::Set(kWholes, values[index]); };
    for (size_t leap = kRound; at > 0 && !hn::AllTrue(kWholes, above(at - 1)); leap *= 2)
      at -= std::min(at, leap);
    auto any_above = [&](size_t index)
                         HWY_ATTR { return index < size && !hn::AllFalse(kWholes, above(index)); };
    if (size_t far = kFar; any_above(at + far)) {
      while (any_above(at + far)) far *= 4;
      bisect_all(values, at, std::min(at + far, size), keys.subspan(first, count), out + first);
    } else {
      auto below = hn::Set(kWholes, at);
      auto count_in = [&](size_t index) HWY_ATTR {
        below = hn::MaskedAddOr(below, above(index), below, hn::Set(kWholes, 1));
      };
      for (; at + kRound <= size && any_above(at); at += kRound) {
        HWY_UNROLL(8)
        for (size_t i = 0; i < kRound; ++i) count_in(at + i);
      }
      for (; any_above(at); ++at) count_in(at);
      hn::StoreN(hn::TruncateTo(kIndices, hn::BitCast(hn::RebindToUnsigned<decltype(kWholes)>(), below)),
                 kIndices, out + first, count);
    }
    at = out[first + count - 1];
  }
}

void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out) {
  for (size_t at = 0; at < times.size(); at += hn::Lanes(kWholes))
    hn::StoreN(hn::SaturatedAdd(hn::LoadN(kWholes, &times[at], times.size() - at), hn::Set(kWholes, offset)),
               kWholes, out + at, times.size() - at);
}

std::pair<int64_t, int64_t> extremes(std::span<const int64_t> values) {
  const auto one = hn::Set(kWholes, values[0]);
  auto least = one, most = one;
  for (size_t at = 0; at < values.size(); at += hn::Lanes(kWholes)) {
    const auto some = hn::LoadNOr(one, kWholes, &values[at], values.size() - at);
    least = hn::Min(least, some), most = hn::Max(most, some);
  }
  return {hn::ReduceMin(kWholes, least), hn::ReduceMax(kWholes, most)};
}

enum Shape : uint8_t { kAnywhere, kSphere, kTube };

// No fused multiply-add: these are the very roundings of `distance` and `line_distance` in a cut.
HWY_INLINE Reals squared(Reals x, Reals y, Reals z) { return x * x + y * y + z * z; }

// With `counts` it counts, and otherwise it writes.
template <Shape kShape, bool kCounts>
size_t walk_on(Walk& walk, size_t enough, size_t most, uint32_t* anchors_out, uint32_t* events_out,
               int64_t* counts) {
  constexpr size_t kMostTried = 4 << 20, kShortSpan = 32;
  const Points anchors = walk.anchors, events = walk.events;
  const Reals radius = hn::Set(kReals, walk.radius), limit = hn::Set(kReals, walk.squared);
  // Wider than any rounding or underflow, so that few lines need the roots.
  const Reals wide = hn::Set(kReals, std::max(walk.squared, 1e-100) * (1 + 1e-9)),
              tiny = hn::Set(kReals, 1e-300);
  size_t anchor = walk.anchor, found = 0;
  for (size_t tried = 0; anchor < walk.first.size() && tried < kMostTried; ++anchor) {
    auto own = [&](const int64_t* all) HWY_ATTR { return hn::Set(kWholes, all ? all[anchor] : 0); };
    auto centre = [&](size_t axis) HWY_ATTR {
      return hn::Set(kReals, kShape == kAnywhere ? 0 : anchors.at[axis][anchor]);
    };
    const auto key = own(anchors.keys), row = own(anchors.rows[0]), other_row = own(anchors.rows[1]);
    const Reals x = centre(0), y = centre(1), z = centre(2);
    const size_t first = walk.first[anchor], end = walk.end[anchor], before = found;
    const size_t until = kCounts ? before + enough : std::min(before + enough, most);
    const bool is_long = end > first + kShortSpan;
    size_t event = first;
    for (; event < end && found < until; event += hn::Lanes(kReals)) {
      auto its = [&](const double* all) HWY_ATTR { return hn::LoadU(kReals, all + event); };
      auto open = hn::FirstN(kWholes, end - event);
      if constexpr (kShape != kAnywhere) {
        const Reals dx = x - its(events.at[0]), dy = y - its(events.at[1]), dz = z - its(events.at[2]);
        auto close = hn::RebindMask(kReals, open);
        if constexpr (kShape == kSphere) {
          close = hn::MaskedLe(close, squared(dx, dy, dz), limit);
          if (is_long && hn::AllFalse(kReals, close)) continue;
        } else {
          const Reals ux = its(events.along[0]), uy = its(events.along[1]), uz = its(events.along[2]);
          const Reals length = squared(ux, uy, uz),
                      crossed = squared(dy * uz - dz * uy, dz * ux - dx * uz, dx * uy - dy * ux);
          if (hn::AllFalse(kReals, hn::MaskedLe(close, crossed, wide * length + tiny))) continue;
          close = hn::MaskedLe(close, hn::Sqrt(crossed) / hn::Sqrt(length), radius);
        }
        open = hn::RebindMask(kWholes, close);
      }
      if (events.keys) open = hn::MaskedEq(open, hn::LoadU(kWholes, events.keys + event), key);
      if (events.rows[0]) {
        const auto rows = hn::LoadU(kWholes, events.rows[0] + event);
        open = hn::MaskedNe(hn::MaskedNe(open, rows, row), rows, other_row);
      }
      if constexpr (!kCounts) {
        // Whole vectors are stored: CompressStore is many times slower on some processors.
        const auto chosen = hn::DemoteMaskTo(kIndices, kReals, hn::RebindMask(kReals, open));
        hn::StoreU(hn::Set(kIndices, anchor), kIndices, anchors_out + found);
        hn::StoreU(hn::Compress(hn::Iota(kIndices, event), chosen), kIndices, events_out + found);
      }
      found += hn::CountTrue(kWholes, open);
    }
    walk.first[anchor] = event;
    tried += event - first + hn::Lanes(kReals);
    if constexpr (kCounts) counts[anchor] += static_cast<int64_t>(found - before);
    if (event < end && found - before < enough) break;
  }
  walk.anchor = anchor;
  return found;
}

template <bool kCounts>
auto walker_for(const Walk& walk) {
  return walk.events.along[0] ? walk_on<kTube, kCounts>
         : walk.events.at[0]  ? walk_on<kSphere, kCounts>
                              : walk_on<kAnywhere, kCounts>;
}

size_t find_matches(Walk& walk, size_t enough, size_t most, uint32_t* anchors, uint32_t* events) {
  return walker_for<false>(walk)(walk, enough, most, anchors, events, nullptr);
}

void count_matches(Walk& walk, size_t enough, int64_t* counts) {
  walker_for<true>(walk)(walk, enough, 0, nullptr, nullptr, counts);
}

}  // namespace corrow::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::kernels {

HWY_EXPORT(locate);
HWY_EXPORT(shift_all);
HWY_EXPORT(extremes);
HWY_EXPORT(find_matches);
HWY_EXPORT(count_matches);

void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(locate)(ascending, keys, out);
}

void shift_all(std::span<const int64_t> times, int64_t offset, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(shift_all)(times, offset, out);
}

std::pair<int64_t, int64_t> extremes(std::span<const int64_t> values) {
  return HWY_DYNAMIC_DISPATCH(extremes)(values);
}

size_t find_matches(Walk& walk, size_t enough, size_t most, uint32_t* anchors, uint32_t* events) {
  return HWY_DYNAMIC_DISPATCH(find_matches)(walk, std::min<size_t>(enough, UINT32_MAX), most, anchors,
                                            events);
}

void count_matches(Walk& walk, size_t enough, int64_t* counts) {
  HWY_DYNAMIC_DISPATCH(count_matches)(walk, std::min<size_t>(enough, UINT32_MAX), counts);
}

}  // namespace corrow::kernels
#endif
