// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/outputs/cell_finder.h"

#include <array>
#include <cmath>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/outputs/cell_finder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Each value finds an edge such that it lies in one of the two cells beside it, and that edge decides.
void refine_cells(std::span<const double> edges, double bins_per_unit, std::span<const double> values,
                  uint32_t* cells) {
  constexpr size_t kAtOnce = 4;  // Vectors, so that their bisections overlap.
  const hn::ScalableTag<double> d;
  const hn::RebindToSigned<decltype(d)> wide;
  const hn::Rebind<uint32_t, decltype(d)> narrow;
  const size_t lanes = hn::Lanes(d);
  const auto last = hn::Set(d, static_cast<double>(edges.size() - 1));
  for (size_t first = 0; first < values.size(); first += kAtOnce * lanes) {
    std::array<hn::Vec<decltype(d)>, kAtOnce> value;
    std::array<hn::Vec<decltype(wide)>, kAtOnce> edge;
    auto start = [&](size_t vector) { return std::min(first + vector * lanes, values.size()); };
    auto step_up = [&](size_t vector, size_t tried, size_t step) HWY_ATTR {
      const auto is_below = hn::Lt(value[vector], hn::GatherIndex(d, edges.data() + tried, edge[vector]));
      edge[vector] = hn::IfThenElse(hn::RebindMask(wide, is_below), edge[vector],
                                    hn::Add(edge[vector], hn::Set(wide, static_cast<int64_t>(step))));
    };
    HWY_UNROLL(4)
    for (size_t vector = 0; vector < kAtOnce; ++vector) {
      value[vector] = hn::LoadN(d, values.data() + start(vector), values.size() - start(vector));
      const auto guess = hn::MulAdd(hn::Sub(value[vector], hn::Set(d, edges.front())),
                                    hn::Set(d, bins_per_unit), hn::Set(d, 0.5));
      edge[vector] = bins_per_unit == 0
                         ? hn::Zero(wide)
                         : hn::ConvertInRangeTo(
                               wide, hn::Max(hn::IfThenElse(hn::Lt(guess, last), guess, last), hn::Zero(d)));
    }
    for (size_t left = bins_per_unit == 0 ? edges.size() : 1; left > 1; left -= left / 2) {
      HWY_UNROLL(4)
      for (size_t vector = 0; vector < kAtOnce; ++vector) step_up(vector, left / 2, left / 2);
    }
    HWY_UNROLL(4)
    for (size_t vector = 0; vector < kAtOnce; ++vector) {
      step_up(vector, 0, 1);
      const size_t count = values.size() - start(vector);
      const auto own = hn::TruncateTo(narrow, hn::BitCast(hn::RebindToUnsigned<decltype(d)>(), edge[vector]));
      hn::StoreN(hn::MulAdd(hn::LoadN(narrow, cells + start(vector), count),
                            hn::Set(narrow, static_cast<uint32_t>(edges.size() + 1)), own),
                 narrow, cells + start(vector), count);
    }
  }
}

}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(refine_cells);

CellFinder::CellFinder(std::span<const double> edges)
    : edges_(edges), bins_per_unit_(static_cast<double>(edges.size() - 1) / (edges.back() - edges.front())) {
  constexpr double kMostOffBy = 0.25;  // Of a bin.
  for (size_t index = 0; index < edges.size(); ++index)
    if (!(std::abs((edges[index] - edges.front()) * bins_per_unit_ - static_cast<double>(index)) <
          kMostOffBy))
      bins_per_unit_ = 0;
}

void CellFinder::refine(std::span<const double> values, std::span<uint32_t> cells) const {
  HWY_DYNAMIC_DISPATCH(refine_cells)(edges_, bins_per_unit_, values, cells.data());
}

}  // namespace corrow
#endif
