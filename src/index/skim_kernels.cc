// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "index/skim_kernels.h"

#include <algorithm>
#include <cmath>
#include <utility>

// A mask must fit in a word.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_ALL_SVE | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/skim_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr size_t kWord = SkimKernels::kRowsInWord;

void with_numbers(const Column& column, auto visit) {
  visit_type(column.field.type, [&]<class T>(T) HWY_ATTR {
    if constexpr (std::is_arithmetic_v<T>)
      visit(column.values<std::conditional_t<std::is_same_v<T, bool>, uint8_t, T>>());
  });
}

// Calls `visit` with each word's values in turn. The last word is filled up with copies.
template <class T>
HWY_INLINE void for_words(std::span<const T> values, auto visit) {
  for (; values.size() >= kWord; values = values.subspan(kWord)) visit(values.data());
  if (values.empty()) return;
  std::array<T, kWord> last;
  std::fill(std::ranges::copy(values, last.begin()).out, last.end(), values[0]);
  visit(last.data());
}

template <class T>
HWY_INLINE uint64_t word_of(auto mask_at) {
  const hn::ScalableTag<T> tag;
  uint64_t word = 0;
  for (size_t at = 0; at < kWord; at += hn::Lanes(tag)) word |= hn::BitsFromMask(tag, mask_at(tag, at)) << at;
  return word;
}

template <std::floating_point T>
void bound_values(std::span<const T> values, ValueLimits& limits) {
  const hn::ScalableTag<T> tag;
  auto low = hn::Inf(tag), high = hn::Neg(low);
  uint64_t nans = 0;
  for_words(values, [&](const T* word) HWY_ATTR {
    nans |= word_of<T>([&](auto, size_t at) HWY_ATTR {
      const auto some = hn::LoadU(tag, word + at);
      low = hn::IfThenElse(some < low, some, low), high = hn::IfThenElse(some > high, some, high);
      return hn::IsNaN(some);
    });
  });
  limits.low = hn::ReduceMin(tag, low), limits.high = hn::ReduceMax(tag, high), limits.has_nan = nans != 0;
}

template <std::integral T>
void bound_values(std::span<const T> values, ValueLimits& limits) {
  T low = values[0], high = low, all = low, any = low;
  for (const T value : values)
    low = std::min(low, value), high = std::max(high, value), all &= value, any |= value;
  limits.low = static_cast<double>(low), limits.high = static_cast<double>(high), limits.has_nan = 0;
  if (low >= 0)
    limits.ones = static_cast<std::make_unsigned_t<T>>(all),
    limits.zeros = ~uint64_t{static_cast<std::make_unsigned_t<T>>(any)};
}

// The least and greatest value of the type within the limits. The first is the greater if it has none.
template <class T>
std::pair<T, T> inward(const ValueLimits& limits) {
  if constexpr (std::is_floating_point_v<T>) {
    const auto low = static_cast<T>(limits.low), high = static_cast<T>(limits.high);
    return {low < limits.low ? std::nextafter(low, T{INFINITY}) : low,
            high > limits.high ? std::nextafter(high, T{-INFINITY}) : high};
  } else {
    // A long double holds every 64-bit integer.
    const long double low = std::max<long double>(
        std::ceil(limits.low), limits.ones != 0 || limits.zeros != 0 ? 0 : std::numeric_limits<T>::min());
    const long double high = std::min<long double>(std::floor(limits.high), std::numeric_limits<T>::max());
    return low <= high && std::in_range<T>(limits.ones) ? std::pair<T, T>(low, high) : std::pair<T, T>(1, 0);
  }
}

template <class T>
void mark_values(std::span<const T> values, const ValueLimits& limits, uint64_t* marks) {
  for_words(values, [&, range = inward<T>(limits)](const T* word) HWY_ATTR {
    *marks++ |= word_of<T>([&](auto tag, size_t at) HWY_ATTR {
      const auto some = hn::LoadU(tag, word + at);
      const auto outside = hn::Or(some<hn::Set(tag, range.first), some> hn::Set(tag, range.second));
      if constexpr (std::is_floating_point_v<T>)
        return limits.has_nan ? outside : hn::Or(outside, hn::IsNaN(some));
      else
        return hn::Or(outside, (some & hn::Set(tag, static_cast<T>(limits.ones | limits.zeros))) !=
                                   hn::Set(tag, static_cast<T>(limits.ones)));
    });
  });
}

class TargetSkimKernels final : public SkimKernels {
  void bound(const Column& column, ValueLimits& limits) const override {
    with_numbers(column, [&](auto values) HWY_ATTR { bound_values(values, limits); });
  }

  void mark_outside(const Column& column, size_t first, const ValueLimits& limits,
                    std::span<uint64_t> marks) const override {
    with_numbers(column, [&](auto values) HWY_ATTR {
      mark_values(values.subspan(first, std::min(values.size() - first, marks.size() * kWord)), limits,
                  marks.data());
    });
  }

  uint64_t rise_at_most(const uint64_t* values, size_t lag, uint64_t limit) const override {
    return word_of<uint64_t>([=](auto tag, size_t at) HWY_ATTR {
      return hn::LoadU(tag, values + at + lag) - hn::LoadU(tag, values + at) <= hn::Set(tag, limit);
    });
  }

  void square_distances(std::span<const double* const, 3> axes, size_t lag,
                        double* HWY_RESTRICT squares) const override {
    const double *x = axes[0], *y = axes[1], *z = axes[2];
    for (size_t at = 0; at < kWord; ++at) {
      const double dx = x[at + lag] - x[at], dy = y[at + lag] - y[at], dz = z[at + lag] - z[at];
      squares[at] = dx * dx + dy * dy + dz * dz;
    }
  }

  uint64_t at_most(const double* squares, double limit, bool or_nan) const override {
    return word_of<double>([=](auto tag, size_t at) HWY_ATTR {
      const auto some = hn::LoadU(tag, squares + at);
      return or_nan ? hn::Not(some > hn::Set(tag, limit)) : some <= hn::Set(tag, limit);
    });
  }
};

const SkimKernels* target_skim_kernels() {
  static const TargetSkimKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(target_skim_kernels);

const SkimKernels& SkimKernels::best() { return *HWY_DYNAMIC_DISPATCH(target_skim_kernels)(); }

}  // namespace corrow
#endif
