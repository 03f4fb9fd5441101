#pragma once

#include "expr/estimates.h"
#include "search/coarse/bounds.h"

namespace corrow::coarse {

class Pass;

// What a formula is worked out for: events or pairs, perhaps each with an event that is held against it.
struct Cases {
  // One subject's events. That of case n is `entries[picks[n]]`.
  struct Side {
    Layer* layer = nullptr;
    const uint32_t* entries = nullptr;
    const uint32_t* picks = nullptr;
    const Nanos* shifts = nullptr;  // If any: beside `entries`, how far each is moved in `direction`.
    int direction = 1;
  };

  Side& operator[](expr::Subject subject) { return sides[std::to_underlying(subject)]; }
  const Side& operator[](expr::Subject subject) const { return sides[std::to_underlying(subject)]; }

  size_t size = 0;
  std::array<Side, expr::kSubjects> sides;
  std::span<const std::vector<expr::Estimate>> near;  // By the plan's near columns, and then by case.
};

// Estimates formulas from the codes of one segment, 64 cases at a time.
class Appraiser {
 public:
  explicit Appraiser(Pass& pass) : pass_(pass) {}
  Appraiser(const Appraiser&) = delete;

  // The formula must outlive this.
  std::vector<Verdict> judge(const Formula& formula, const Cases& cases);
  std::vector<expr::Estimate> estimate(const Formula& formula, const Cases& cases);

 private:
  // Calls `take(first, count, estimates)` for each batch of the cases.
  template <class Take>
  void for_batches(const Formula& formula, const Cases& cases, Take take);

  Pass& pass_;
  std::map<const Formula*, expr::Estimator::Memo> memos_;
};

}  // namespace corrow::coarse
