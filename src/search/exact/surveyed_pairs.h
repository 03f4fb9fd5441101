#pragma once

#include "search/coarse/join.h"
#include "search/exact/judge.h"

namespace corrow {

// Finds a page's candidates by the coarse pass.
class SurveyedPairs {
 public:
  // The arguments outlive this.
  SurveyedPairs(coarse::Pass& pass, Reader& reader, Pager& pager, Judge& judge);

  // Moves the cursor on towards row `end`, and has the pairs judged that the coarse pass leaves open.
  void step(uint64_t end);
  // The prompts from the cursor to before this row are left to the exact engine.
  uint64_t exact_until() const { return exact_until_; }

 private:
  uint64_t a_window_after(uint32_t row);

  Reader& reader_;
  const Plan& plan_;
  const Timeline::Segment& segment_;
  Pager& pager_;
  Judge& judge_;
  coarse::Pass& pass_;
  std::array<std::optional<coarse::Join>, 2> joins_;  // Outside bursts, and in them.
  uint64_t exact_until_ = 0;
  uint64_t crowd_rows_;
};

}  // namespace corrow
