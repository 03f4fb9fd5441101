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
void bisect_all(std::span<const int64_t> values, std::span<const int64_t> keys, uint32_t* out) {
  std::fill_n(out, keys.size(), 0);
  for (size_t length = values.size(); length > 0; length /= 2) {
    const size_t half = length - length / 2;
    for (size_t i = 0; i < keys.size(); ++i) out[i] += half & -size_t{values[out[i] + half - 1] < keys[i]};
  }
}

using Wholes = hn::Vec<decltype(kWholes)>;
constexpr size_t kSparseKeys = 24;  // With more values than this for each key, all are found by bisection.

// Goes through ascending values with keys that nearly ascend. A vector of keys counts the values below each
// of them as they go by, with no branch for each key to mispredict. Keys that lie far apart are bisected.
class Merger {
 public:
  explicit Merger(std::span<const int64_t> ascending) : values_(ascending.data()), size_(ascending.size()) {}

  HWY_INLINE Wholes find(Wholes key) {
    constexpr size_t kRound = 8, kFar = 256;
    auto above = [&](size_t index) HWY_ATTR { return key > hn::Set(kWholes, values_[index]); };
    auto any_above = [&](size_t index)
                         HWY_ATTR { return index < size_ && !hn::AllFalse(kWholes, above(index)); };
    for (size_t leap = kRound; at_ > 0 && !hn::AllTrue(kWholes, above(at_ - 1)); leap *= 2)
      at_ -= std::min(at_, leap);
    Wholes below = hn::Set(kWholes, at_);
    if (!any_above(at_)) return below;
    auto add_where = [&](auto mask, size_t count)
                         HWY_ATTR { below = hn::MaskedAddOr(below, mask, below, hn::Set(kWholes, count)); };
    if (size_t far = kFar; any_above(at_ + far)) {
      while (any_above(at_ + far)) far *= 4;
      for (size_t length = std::min(far, size_ - at_); length > 0; length /= 2) {
        const size_t half = length - length / 2;
        add_where(key > hn::GatherIndex(kWholes, values_ + half - 1, below), half);
      }
    } else {
      size_t at = at_;
      for (; at + kRound <= size_ && any_above(at); at += kRound) {
        HWY_UNROLL(8)
        for (size_t i = 0; i < kRound; ++i) add_where(above(at + i), 1);
      }
      for (; any_above(at); ++at) add_where(above(at), 1);
    }
    at_ = hn::GetLane(hn::Reverse(kWholes, below));
    return below;
  }

 private:
  const int64_t* values_;
  size_t size_;
  size_t at_ = 0;
};

// Beyond the end, the last is repeated.
HWY_INLINE Wholes load_from(std::span<const int64_t> all, size_t first) {
  return hn::LoadNOr(hn::Set(kWholes, all.back()), kWholes, &all[first], all.size() - first);
}

HWY_INLINE auto narrowed(Wholes indices) {
  return hn::TruncateTo(kIndices, hn::BitCast(hn::RebindToUnsigned<decltype(kWholes)>(), indices));
}

void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  if (ascending.size() > keys.size() * kSparseKeys) return bisect_all(ascending, keys, out);
  Merger merger(ascending);
  for (size_t at = 0; at < keys.size(); at += hn::Lanes(kWholes))
    hn::StoreN(narrowed(merger.find(load_from(keys, at))), kIndices, out + at, keys.size() - at);
}

size_t find_spans(const Ends& from, const Ends& to, uint32_t* anchors, uint32_t* first, uint32_t* end) {
  Merger starts(from.ascending), ends(to.ascending);
  const std::span<const int64_t> lows = from.keys, highs = to.keys;
  const Wholes low = hn::Set(kWholes, from.offset), high = hn::Set(kWholes, to.offset);
  size_t found = 0;
  for (size_t at = 0; at < lows.size(); at += hn::Lanes(kWholes)) {
    const auto start = narrowed(starts.find(hn::SaturatedAdd(load_from(lows, at), low))),
               stop = narrowed(ends.find(hn::SaturatedAdd(load_from(highs, at), high)));
    const auto open = hn::And(start < stop, hn::FirstN(kIndices, lows.size() - at));
    hn::StoreU(hn::Compress(hn::Iota(kIndices, at), open), kIndices, anchors + found);
    hn::StoreU(hn::Compress(start, open), kIndices, first + found);
    hn::StoreU(hn::Compress(stop, open), kIndices, end + found);
    found += hn::CountTrue(kIndices, open);
  }
  return found;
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

enum Shape : uint8_t { kAnywhere, kSphere, kNarrowSphere, kTube };

// No fused multiply-add: these are the very roundings of `distance` and `line_distance` in a cut.
HWY_INLINE Reals squared(Reals x, Reals y, Reals z) { return x * x + y * y + z * z; }

// Passes over events that are surely too far from a point, in float32, which takes twice as many at once. It
// may stop at any, or go beyond `end`.
HWY_INLINE size_t skip_far(const std::array<const float*, 3>& at, const std::array<float, 3>& point,
                           float far, size_t event, size_t end) {
  constexpr hn::CappedTag<float, 16> kFloats;
  for (; event < end; event += hn::Lanes(kFloats)) {
    auto gap = [&](size_t axis)
                   HWY_ATTR { return hn::Set(kFloats, point[axis]) - hn::LoadU(kFloats, at[axis] + event); };
    const auto dx = gap(0), dy = gap(1), dz = gap(2);
    if (!hn::AllFalse(kFloats, hn::MulAdd(dx, dx, hn::MulAdd(dy, dy, dz * dz)) <= hn::Set(kFloats, far)))
      break;
  }
  return event;
}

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
  const bool nan_is_close = walk.nan_is_close;
  const bool may_skip = kShape == kNarrowSphere && anchors.narrow[0] && !nan_is_close && walk.squared < 1e30;
  const auto far = static_cast<float>(std::clamp(walk.squared, 1e-30, 1e30) * (1 + 1e-5));  // Likewise.
  size_t anchor = walk.anchor, found = 0;
  for (size_t tried = 0; anchor < walk.first.size() && tried < kMostTried; ++anchor) {
    auto own = [&](const int64_t* all) HWY_ATTR { return hn::Set(kWholes, all ? all[anchor] : 0); };
    auto centre = [&](size_t axis) HWY_ATTR {
      return hn::Set(kReals, kShape == kAnywhere ? 0 : anchors.coordinate(axis, anchor));
    };
    const auto key = own(anchors.keys), row = own(anchors.rows[0]), other_row = own(anchors.rows[1]);
    const Reals x = centre(0), y = centre(1), z = centre(2);
    const size_t first = walk.first[anchor], end = walk.end[anchor], before = found;
    const size_t until = kCounts ? before + enough : std::min(before + enough, most);
    const bool is_long = end > first + kShortSpan;
    size_t event = first;
    for (; event < end && found < until; event += hn::Lanes(kReals)) {
      if (may_skip && is_long) {
        const std::array point{anchors.narrow[0][anchor], anchors.narrow[1][anchor],
                               anchors.narrow[2][anchor]};
        if (event = skip_far(events.narrow, point, far, event, end); event >= end) break;
      }
      auto its = [&](const double* all) HWY_ATTR { return hn::LoadU(kReals, all + event); };
      auto place = [&](size_t axis) HWY_ATTR {
        if constexpr (kShape != kNarrowSphere) return its(events.at[axis]);
        return hn::PromoteTo(kReals,
                             hn::LoadU(hn::Rebind<float, decltype(kReals)>(), events.narrow[axis] + event));
      };
      auto open = hn::FirstN(kWholes, end - event);
      if constexpr (kShape != kAnywhere) {
        const Reals dx = x - place(0), dy = y - place(1), dz = z - place(2);
        auto close = hn::RebindMask(kReals, open);
        if constexpr (kShape != kTube) {
          const Reals apart = squared(dx, dy, dz);
          close = nan_is_close ? hn::AndNot(apart > limit, close) : hn::MaskedLe(close, apart, limit);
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
  return walk.events.along[0]    ? walk_on<kTube, kCounts>
         : walk.events.narrow[0] ? walk_on<kNarrowSphere, kCounts>
         : walk.events.at[0]     ? walk_on<kSphere, kCounts>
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
HWY_EXPORT(find_spans);
HWY_EXPORT(shift_all);
HWY_EXPORT(extremes);
HWY_EXPORT(find_matches);
HWY_EXPORT(count_matches);

void locate(std::span<const int64_t> ascending, std::span<const int64_t> keys, uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(locate)(ascending, keys, out);
}

size_t find_spans(const Ends& from, const Ends& to, uint32_t* anchors, uint32_t* first, uint32_t* end) {
  return HWY_DYNAMIC_DISPATCH(find_spans)(from, to, anchors, first, end);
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
