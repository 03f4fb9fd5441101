#pragma once

#include "search/exact/plan.h"

namespace corrow {

// What can move a rate by no more than this is not worth a refusal.
inline constexpr double kSlightShare = 0.01;

// How a search's tests change with the run and the time, within its scope. It reads no events.
class Changes {
 public:
  using Box = std::array<expr::Range, 3>;

  // `prompts` are the times in scope that pass the gates. Keeps a reference to `plan`.
  Changes(const Plan& plan, const TimeSet& prompts);

  // Nullopt if the test is the same throughout. Otherwise a cut that passes only events for which it would
  // come out alike in every run, at every time, and in every part that its tables tell apart. Given a `box`,
  // a correction by place must hold for all of that too.
  std::optional<expr::Expression> settled(const expr::Expression& test, const Box* box = nullptr) const;

  // The same cut with the middle of its range for each number that the run or the time decides, and without
  // the tests of those that never change.
  expr::Expression at_middle(const expr::Expression& cut) const;

 private:
  class Limits;
  struct Extent {
    TimeSet times;
    std::vector<uint32_t> runs;
  };

  const Plan& plan_;
  expr::Assumptions known_;        // Of the pairs that pass.
  std::array<Extent, 2> extents_;  // Of the prompts, and of all other events.
};

}  // namespace corrow
