#pragma once

#include <span>

#include "search/spec/spec.h"

// Proofs that one search's cut passes nothing which another's fails. A sweep's searches share work only by
// such a proof, so these must never be true wrongly. False means only that no proof was found.
//
// A cut is taken apart into `and`, `or` and `not`. What is left are classes, compared by their definitions,
// and comparisons. One comparison implies another if it is the same, or if both hold the very same term
// against a constant from the same side, and its constant is the stricter. NaN fails both, so that holds for
// it too. Limits on other terms of one column, as under two calibrations, go by that column's range.
namespace corrow {

using Classes = std::span<const ClassSpec>;

// Each cut comes with the classes of its own search.
bool implies(const expr::Expression& cut, Classes classes, const expr::Expression& wider,
             Classes its_classes);

// Whether they are the same term by term. Two that read a class or a near are only if they are one.
bool is_same(const expr::Expression& one, const expr::Expression& other);

inline constexpr uint64_t kStepsPerProofStep = 20;  // See take_steps().

// Whether `wider` sees every event that `look` sees, around any pair.
bool sees_no_more(const LookSpec& look, Classes classes, const LookSpec& wider, Classes its_classes);

inline bool lies_within(Offsets inner, Offsets outer) {
  return outer.low <= inner.low && inner.high <= outer.high;
}

// A comparison by `<` or `<=` of a term with a constant that a float64 holds exactly.
struct Bound {
  size_t term;  // Which operand. If it is the first, the constant is an upper limit.
  double constant;

  static std::optional<Bound> of(const expr::Node& node);
};

}  // namespace corrow
