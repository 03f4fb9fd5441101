#pragma once

#include <array>

#include "expr/estimate.h"

namespace corrow::expr {

// The estimates of one value in up to 64 rows, side by side. Each flag is a bit of a word.
struct Estimates {
  static constexpr size_t kLanes = 64;

  Estimate operator[](size_t lane) const {
    if (is_uniform) lane = 0;
    auto has = [&](uint64_t flags) { return (flags >> lane & 1) != 0; };
    if (!has_bits) return {{low[lane], high[lane]}, has(nan)};
    return {{low[lane], high[lane]},
            has(nan),
            has(is_no_bool),
            ones[lane],
            joined_bits(bits[lane], has(is_wide))};
  }

  void fill(const Estimate& all) {
    clear(/*with_bits=*/true);
    set(0, all);
    nan = -nan, is_no_bool = -is_no_bool, is_wide = -is_wide;
    is_uniform = true;
  }
  // Then each lane may be set once.
  void clear(bool with_bits) {
    nan = is_no_bool = is_wide = 0;
    is_uniform = false;
    has_bits = with_bits;
    codes = nullptr;
  }
  void set(size_t lane, const Estimate& value) {
    low[lane] = value.range.low, high[lane] = value.range.high;
    nan |= uint64_t{value.nan} << lane;
    if (!has_bits) return;
    ones[lane] = value.ones, bits[lane] = static_cast<uint64_t>(value.bits);
    is_no_bool |= uint64_t{value.is_no_bool} << lane;
    is_wide |= uint64_t{value.bits >> 64 != 0} << lane;
  }

  static Wide joined_bits(uint64_t lowest, bool wide) { return wide ? ~Wide{~lowest} : Wide{lowest}; }

  alignas(64) std::array<double, kLanes> low, high;
  std::array<uint64_t, kLanes> ones, bits;
  uint64_t nan, is_no_bool;
  uint64_t is_wide;  // It may have bits beyond the lowest 64, as a negative number does.
  bool is_uniform;   // The first lane of each array stands for all.
  bool has_bits;     // Otherwise only `low`, `high` and `nan` are set.
  // If not null, a code for each lane. The same code always stands for the same estimate.
  const uint8_t* codes;
};

// What one estimator's slow steps, such as powers and tables, have given for each code of an input.
class Estimator::Memo {
 private:
  friend class Estimator;

  struct OfStep {
    enum State : uint8_t { kNumbers, kPerhapsNan, kUnknown };

    OfStep() { states.fill(kUnknown); }

    std::array<State, 256> states;
    std::array<double, 256> low, high;
  };

  std::vector<std::unique_ptr<OfStep>> steps_;
};

}  // namespace corrow::expr
