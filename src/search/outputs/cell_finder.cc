// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/outputs/cell_finder.h"

#include <algorithm>
#include <bit>
#include <cmath>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/outputs/cell_finder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using Reals = hn::ScalableTag<double>;
using Values = hn::Vec<Reals>;

// Counts are floats here. Gathers are slow, so both ways take few.
HWY_INLINE Values up_by(double step, Values count, Values value, Values edge) {
  return hn::IfThenElse(hn::Lt(value, edge), count, hn::Add(count, hn::Set(Reals(), step)));
}

HWY_INLINE Values edges_at(const double* edges, Values indices) {
  return hn::GatherIndex(Reals(), edges, hn::ConvertInRangeTo(hn::RebindToSigned<Reals>(), indices));
}

// Values are held against the edges only once one has lain close to an edge, as integers often do.
class EvenBins {
 public:
  explicit EvenBins(const CellFinder& finder)
      : edges_(finder.edges.data()),
        low_(finder.edges.front()),
        bins_per_unit_(finder.bins_per_unit),
        beyond_(static_cast<double>(finder.edges.size()) - 0.75),
        off_by_(finder.off_by) {}

  HWY_INLINE Values operator()(Values value) {
    const Reals d;
    const Values beyond = hn::Set(d, beyond_);
    Values place = hn::Mul(hn::Sub(value, hn::Set(d, low_)), hn::Set(d, bins_per_unit_));
    place = hn::Max(hn::IfThenElse(hn::Lt(place, beyond), place, beyond), hn::Set(d, -0.25));
    const Values nearest = hn::Round(place);
    if (!was_close_ && hn::AllFalse(d, hn::Lt(hn::AbsDiff(place, nearest), hn::Set(d, off_by_))))
      return up_by(1, nearest, place, nearest);
    was_close_ = true;
    return up_by(1, nearest, value, edges_at(edges_, nearest));
  }

 private:
  const double* edges_;
  double low_, bins_per_unit_, beyond_, off_by_;
  bool was_close_ = false;
};

HWY_INLINE Values among_uneven(const CellFinder& finder, Values value) {
  constexpr size_t kFirstParts = 16;
  const Reals d;
  const size_t part = std::max<size_t>(finder.padded.size() / kFirstParts, 1);
  Values count = hn::Zero(d);
  for (size_t end = part; end <= finder.edges.size(); end += part)
    count = up_by(static_cast<double>(part), count, value, hn::Set(d, finder.edges[end - 1]));
  for (size_t step = part / 2; step > 0; step /= 2)
    count = up_by(static_cast<double>(step), count, value, edges_at(&finder.padded[step - 1], count));
  return hn::Min(count, hn::Set(d, static_cast<double>(finder.edges.size())));
}

void refine_cells(const CellFinder& finder, std::span<const double> values, uint32_t* __restrict cells) {
  const Reals d;
  const hn::Rebind<uint32_t, Reals> narrow;
  const auto own_cells = hn::Set(narrow, static_cast<uint32_t>(finder.edges.size() + 1));
  EvenBins among_even(finder);
  const bool is_even = finder.padded.empty();
  auto refined = [&](Values value, auto before) HWY_ATTR __attribute__((always_inline)) {
    const Values own = is_even ? among_even(value) : among_uneven(finder, value);
    return hn::MulAdd(before, own_cells,
                      hn::BitCast(narrow, hn::DemoteInRangeTo(hn::Rebind<int32_t, Reals>(), own)));
  };
  size_t first = 0;
  for (; first + hn::Lanes(d) <= values.size(); first += hn::Lanes(d))
    hn::StoreU(refined(hn::LoadU(d, &values[first]), hn::LoadU(narrow, cells + first)), narrow,
               cells + first);
  if (const size_t left = values.size() - first; left > 0)
    hn::StoreN(refined(hn::LoadN(d, &values[first], left), hn::LoadN(narrow, cells + first, left)), narrow,
               cells + first, left);
}

}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(refine_cells);

CellFinder::CellFinder(std::span<const double> its_edges)
    : edges(its_edges),
      bins_per_unit(static_cast<double>(edges.size() - 1) / (edges.back() - edges.front())) {
  constexpr double kRounding = 1e-6, kMostOffBy = 0.2;
  for (size_t index = 0; index < edges.size() && off_by < kMostOffBy; ++index)
    off_by = std::max(
        std::abs((edges[index] - edges.front()) * bins_per_unit - static_cast<double>(index)) + kRounding,
        off_by);
  if (off_by < kMostOffBy) return;
  padded.assign_range(edges);
  padded.resize(std::bit_ceil(edges.size() + 1), INFINITY);
}

void CellFinder::refine(std::span<const double> values, std::span<uint32_t> cells) const {
  HWY_DYNAMIC_DISPATCH(refine_cells)(*this, values, cells.data());
}

}  // namespace corrow
#endif
