// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/pipeline/sight_kernels.h"

#include <algorithm>
#include <cmath>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/pipeline/sight_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::kernels::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<double, 8> kReals;
constexpr hn::RebindToSigned<decltype(kReals)> kWholes;
using Reals = hn::Vec<decltype(kReals)>;

constexpr double kRounding = 1e-9;  // Far more than it can move a distance, as a share of its terms.

enum Shape : uint8_t { kAnywhere, kSphere, kTube };

// No fused multiply-add: these two have the very roundings of `distance` and `line_distance` in a cut.
HWY_INLINE Reals squared(Reals x, Reals y, Reals z) { return x * x + y * y + z * z; }
HWY_INLINE Reals crossed(Reals x, Reals y, Reals z, Reals ux, Reals uy, Reals uz) {
  return squared(y * uz - z * uy, z * ux - x * uz, x * uy - y * ux);
}

// With a direction of such a squared length, rounding has no such bound.
HWY_INLINE auto is_odd(Reals length) {
  return hn::Or(hn::And(length > hn::Zero(kReals), length < hn::Set(kReals, 1e-100)),
                length > hn::Set(kReals, 1e100));
}

// Each lane is a watcher, and each step holds one event against them all.
template <Shape kShape>
HWY_INLINE size_t count_with(const Watchers watchers, size_t first, size_t end, const Sights sights,
                             auto event_at, size_t count, int64_t enough, int64_t* HWY_RESTRICT counts) {
  const auto one = hn::Set(kWholes, 1), cap = hn::Set(kWholes, enough);
  const Reals sure = hn::Set(kReals, sights.sure), most = hn::Set(kReals, sights.most);
  const auto period = hn::Set(kWholes, sights.period), width = hn::Set(kWholes, sights.width);
  size_t from = 0, steps = 0;
  for (; first < end; first += hn::Lanes(kWholes)) {
    const size_t lanes = std::min(hn::Lanes(kWholes), end - first);
    auto load = [&](const int64_t* all) HWY_ATTR { return hn::LoadU(kWholes, all + first); };
    auto centre = [&](size_t axis) HWY_ATTR {
      return kShape == kAnywhere ? hn::Zero(kReals) : hn::LoadU(kReals, watchers.centres[axis] + first);
    };
    const auto starts = hn::LoadNOr(hn::Set(kWholes, INT64_MAX), kWholes, watchers.start + first, lanes);
    const auto ends = hn::LoadNOr(hn::Set(kWholes, INT64_MIN), kWholes, watchers.end + first, lanes);
    const auto own = load(watchers.own[0]), other = load(watchers.own[1]);
    const auto keys = watchers.keys ? load(watchers.keys) : one;
    const auto phases = watchers.phases ? load(watchers.phases) : one;
    const Reals x = centre(0), y = centre(1), z = centre(2);

    const int64_t earliest = hn::ReduceMin(kWholes, starts);
    auto is_early = [&](size_t at) { return sights.times[event_at(at)] < earliest; };
    if (from > 0 && !is_early(from - 1)) from = 0;
    size_t leap = 1;
    for (; from + leap <= count && is_early(from + leap - 1); leap *= 2) from += leap;
    for (leap /= 2; leap > 0; leap /= 2)
      from += leap & -size_t{(from + leap <= count) && is_early(from + leap - 1)};

    auto seen = hn::Zero(kWholes), possible = seen;
    size_t at = from;
    for (; at < count; ++at) {
      const size_t event = event_at(at);
      const auto time = hn::Set(kWholes, sights.times[event]), row = hn::Set(kWholes, sights.rows[event]);
      auto open = time < ends;
      if (hn::AllFalse(kWholes, hn::MaskedLt(open, seen, cap))) break;
      open = hn::MaskedGe(open, time, starts);
      open = watchers.only_later ? hn::MaskedGt(open, row, own)
                                 : hn::MaskedNe(hn::MaskedNe(open, row, own), row, other);
      if (watchers.keys) open = hn::MaskedEq(open, keys, hn::Set(kWholes, sights.keys[event]));
      if (watchers.phases) {
        const auto later = hn::Set(kWholes, sights.phases[event]) - phases;
        open = hn::MaskedLe(open, hn::MaskedAddOr(later, later < hn::Zero(kWholes), later, period), width);
      }
      if constexpr (kShape != kAnywhere) {
        auto its = [&](const double* all) HWY_ATTR { return hn::Set(kReals, all[event]); };
        const auto& [places, along] = std::tie(sights.places, sights.directions);
        const Reals dx = x - its(places[0]), dy = y - its(places[1]), dz = z - its(places[2]);
        Reals apart = squared(dx, dy, dz), inner = sure, outer = most;
        if constexpr (kShape == kTube) {
          const Reals length = squared(its(along[0]), its(along[1]), its(along[2]));
          apart = crossed(dx, dy, dz, its(along[0]), its(along[1]), its(along[2]));
          inner = sure * length, outer = most * length;
          if (const double size = hn::GetLane(length); !(size >= 1e-100 && size <= 1e100)) [[unlikely]]
            inner = hn::Set(kReals, -1), outer = hn::Set(kReals, size > 0 ? INFINITY : -1);
        }
        const auto within = hn::RebindMask(kReals, open);
        possible = hn::MaskedAddOr(possible, hn::RebindMask(kWholes, hn::MaskedLe(within, apart, outer)),
                                   possible, one);
        open = hn::RebindMask(kWholes, hn::MaskedLe(within, apart, inner));
      }
      seen = hn::MaskedAddOr(seen, open, seen, one);
    }
    steps += 1 + at - from;
    hn::StoreN(
        hn::IfThenElse(hn::And(seen < possible, seen < cap), hn::Set(kWholes, kUnsure), hn::Min(seen, cap)),
        kWholes, counts + first, lanes);
  }
  return steps;
}

}  // namespace

size_t count_seen(const Watchers& watchers, size_t first, size_t end, const Sights& sights,
                  const int64_t* list, size_t count, int64_t enough, int64_t* counts) {
  auto with = [&](auto event_at) HWY_ATTR {
    return sights.directions[0]
               ? count_with<kTube>(watchers, first, end, sights, event_at, count, enough, counts)
           : sights.places[0]
               ? count_with<kSphere>(watchers, first, end, sights, event_at, count, enough, counts)
               : count_with<kAnywhere>(watchers, first, end, sights, event_at, count, enough, counts);
  };
  return list ? with([list](size_t at) { return list[at]; }) : with([](size_t at) { return at; });
}

// Rounding keeps order, so no point of the box is nearer to a sphere's event than its nearest. A tube is held
// against a ball around the box, and passes if anything overflows.
void keep_near(const Box& box, double most, const Shortlist& all, Shortlist& out) {
  const auto [indices, columns, size] = all;
  const Shortlist kept = out;
  const size_t used = columns[3] ? 6 : 3;
  std::array<double, 3> middle{};
  double radius = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    middle[axis] = box.low[axis] / 2 + box.high[axis] / 2;
    radius += std::pow(std::max(box.high[axis] - middle[axis], middle[axis] - box.low[axis]), 2);
  }
  const Reals width = hn::Set(kReals, (std::sqrt(radius) + std::sqrt(most)) * (1 + kRounding));
  size_t count = 0;
  for (size_t at = 0; at < size; at += hn::Lanes(kReals)) {
    auto load = [&](size_t column) HWY_ATTR { return hn::LoadU(kReals, columns[column] + at); };
    auto near = hn::FirstN(kReals, size - at);
    if (used == 3) {
      auto gap = [&](size_t axis) HWY_ATTR {
        return load(axis) -
               hn::Clamp(load(axis), hn::Set(kReals, box.low[axis]), hn::Set(kReals, box.high[axis]));
      };
      near = hn::And(near, squared(gap(0), gap(1), gap(2)) <= hn::Set(kReals, most));
    } else {
      auto gap = [&](size_t axis) HWY_ATTR { return hn::Set(kReals, middle[axis]) - load(axis); };
      const Reals length = squared(load(3), load(4), load(5));
      const Reals reach =
          width + hn::Set(kReals, kRounding) * (hn::Abs(gap(0)) + hn::Abs(gap(1)) + hn::Abs(gap(2)));
      const Reals apart = crossed(gap(0), gap(1), gap(2), load(3), load(4), load(5));
      near = hn::AndNot(hn::AndNot(is_odd(length), apart > reach * reach * length), near);
    }
    const auto chosen = hn::RebindMask(kWholes, near);
    hn::StoreU(hn::Compress(hn::LoadU(kWholes, indices + at), chosen), kWholes, kept.indices + count);
    for (size_t column = 0; column < used; ++column)
      hn::StoreU(hn::Compress(load(column), near), kReals, kept.columns[column] + count);
    count += hn::CountTrue(kReals, near);
  }
  out.size = count;
}

}  // namespace corrow::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::kernels {

HWY_EXPORT(count_seen);
HWY_EXPORT(keep_near);

size_t count_seen(const Watchers& watchers, size_t first, size_t end, const Sights& sights,
                  const int64_t* list, size_t count, int64_t enough, int64_t* counts) {
  return HWY_DYNAMIC_DISPATCH(count_seen)(watchers, first, end, sights, list, count, enough, counts);
}

void keep_near(const Box& box, double most, const Shortlist& all, Shortlist& out) {
  HWY_DYNAMIC_DISPATCH(keep_near)(box, most, all, out);
}

}  // namespace corrow::kernels
#endif
