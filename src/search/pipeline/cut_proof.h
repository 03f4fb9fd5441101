#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "expr/estimate.h"
#include "index/footer.h"

namespace corrow {

struct Plan;

// What a segment's rules say of the columns that a plan reads. It says nothing of a friend's column, of a
// moved position, or of values that the plan's type would change.
class KnownColumns {
 public:
  static constexpr uint32_t kUnknown = UINT32_MAX;
  static constexpr uint32_t kRadius = ValueLimits::kRadius;  // `r` has this number in the plan too.

  // `wanted` are columns of the plan.
  KnownColumns(const Plan& plan, std::span<const uint32_t> wanted, const Footer& segment, uint32_t run);

  // Its number in the segment, or kUnknown.
  uint32_t stored(uint32_t column) const {
    return column == kRadius ? radius_ : column == kUnknown ? kUnknown : stored_[column];
  }
  bool has_positions() const { return radius_ != kUnknown; }
  // Holds its value in each row of the box. The column is known.
  expr::Estimate within(uint32_t stored_column, const Box& box) const;

 private:
  const Schema& schema_;
  const SkimRules& rules_;
  double run_;
  uint32_t radius_ = kUnknown;
  absl::InlinedVector<uint32_t, 32> stored_;
};

// A cut, made ready to be tried on boxes by interval arithmetic. It errs only toward "may pass".
class CutProof {
 public:
  // Adds the columns that it reads to `wanted`.
  CutProof(const expr::Expression& cut, const Plan& plan, std::vector<uint32_t>& wanted);

  bool may_pass(const KnownColumns& known) const;
  // These two are asked only if it may pass at all, and try just the conjuncts that they bear on.
  bool may_pass_in(const Box& box, const KnownColumns& known) const;
  bool may_pass_with(expr::Source source, std::string_view name, const expr::Estimate& value,
                     const KnownColumns* known) const;
  // It errs only toward "no".
  bool passes_throughout(const Box& box, const KnownColumns& known) const;

 private:
  struct Conjunct {
    expr::Estimator estimator;
    expr::Expression test;
    absl::InlinedVector<uint32_t, 4> columns;  // In the plan, for each input.
  };

  static expr::Estimate value_of(const Conjunct& conjunct, size_t input, const Box& box,
                                 const KnownColumns* known);
  static bool fails_by_cases(const Conjunct& conjunct, const ValueLimits& gated, const KnownColumns& known);

  std::vector<Conjunct> conjuncts_;
};

}  // namespace corrow
