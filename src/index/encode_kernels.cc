// Highway compiles these plain loops once for each instruction set, and picks one when the program runs.
#include "index/encode_kernels.h"

#include <algorithm>
#include <bit>
#include <limits>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encode_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {
namespace {

// A summary in the making. Floats are compared as integers of the same order, which need no care for NaN and
// tell the two zeros apart.
template <class T>
class Tally {
  static constexpr bool kIsFloat = std::is_floating_point_v<T>;
  using Key = std::conditional_t<kIsFloat, hwy::MakeSigned<T>, T>;
  using Limits = std::numeric_limits<Key>;

 public:
  void add(const T* values, const uint8_t* marks, size_t count, uint8_t wanted) {
    Key low = low_;
    Key high = high_;
    Key bits = bits_;
    for (size_t i = 0; i < count; ++i) {
      const Key key = ordered(std::bit_cast<Key>(values[i]));
      const Key chosen = -Key(marks[i] == wanted);
      const Key nan = -Key(kIsFloat && (key < kLeast || key > kGreatest));
      const Key counts = chosen & ~nan;
      low = std::min<Key>(low, (key & counts) | (kGreatest & ~counts));
      high = std::max<Key>(high, (key & counts) | (kLeast & ~counts));
      bits |= chosen & (kIsFloat ? nan & 1 : key);
    }
    low_ = low;
    high_ = high;
    bits_ = bits;
  }

  ColumnSummary summary() const { return {stored(low_), stored(high_), static_cast<uint64_t>(+bits_)}; }

 private:
  // Its own inverse.
  static constexpr Key ordered(Key bits) {
    return kIsFloat ? bits ^ ((bits >> (8 * sizeof(Key) - 1)) & Limits::max()) : bits;
  }
  static uint64_t stored(Key key) {
    if constexpr (kIsFloat) return std::bit_cast<uint64_t, double>(std::bit_cast<T>(ordered(key)));
    return static_cast<uint64_t>(+key);
  }

  static constexpr Key kGreatest =
      kIsFloat ? std::bit_cast<Key>(std::numeric_limits<T>::infinity()) : Limits::max();
  static constexpr Key kLeast = static_cast<Key>(~kGreatest);

  Key low_ = kGreatest;
  Key high_ = kLeast;
  Key bits_ = 0;
};

template <class T>
std::vector<ColumnSummary> summarise_values(std::span<const T> values, std::span<const uint8_t> marks,
                                            size_t kinds) {
  std::vector<Tally<T>> tallies(kinds);
  for (size_t first = 0; first < values.size(); first += kBlockRows) {
    const size_t count = std::min<size_t>(kBlockRows, values.size() - first);
    for (size_t i = 0; i < kinds; ++i) tallies[i].add(&values[first], &marks[first], count, i);
  }
  std::vector<ColumnSummary> summaries;
  for (const Tally<T>& tally : tallies) summaries.push_back(tally.summary());
  return summaries;
}

class TargetEncodeKernels final : public EncodeKernels {
  std::pair<int64_t, int64_t> extremes(std::span<const uint64_t> words) const override {
    int64_t least = std::numeric_limits<int64_t>::max();
    int64_t most = std::numeric_limits<int64_t>::min();
    for (const uint64_t word : words) {
      least = std::min(least, static_cast<int64_t>(word));
      most = std::max(most, static_cast<int64_t>(word));
    }
    return {least, most};
  }

  std::vector<ColumnSummary> summarise(const Column& column, std::span<const uint8_t> marks,
                                       size_t kinds) const override {
    return visit_type(column.field.type, [&]<class T>(T) {
      if constexpr (std::is_same_v<T, bool>) {
        return summarise_values(column.values<uint8_t>(), marks, kinds);
      } else if constexpr (std::is_arithmetic_v<T>) {
        return summarise_values(column.values<T>(), marks, kinds);
      } else {
        return std::vector<ColumnSummary>(kinds);
      }
    });
  }
};

const EncodeKernels* target_encode_kernels() {
  static const TargetEncodeKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(target_encode_kernels);

const EncodeKernels& EncodeKernels::best() {
  static const EncodeKernels* const kernels = HWY_DYNAMIC_DISPATCH(target_encode_kernels)();
  return *kernels;
}

}  // namespace corrow
#endif
