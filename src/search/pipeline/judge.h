#pragma once

#include "search/pipeline/pager.h"
#include "search/pipeline/third_events.h"

namespace corrow {

// Puts candidates through the shifts, the nears and the vetoes, tallies each step, and gives the output those
// that are left.
class Judge {
 public:
  // The arguments outlive this. `thirds` is null unless a near picks all.
  Judge(const Plan& plan, const Output& output, ThirdEvents* thirds, Pager& pager)
      : plan_(plan), output_(output), thirds_(thirds), pager_(pager) {}

  // They have passed the cuts and Plan::pair_condition, and are in order unless their prompts are in a
  // `convoy`.
  void take(Candidates found, Convoy* convoy = nullptr);

 private:
  const Plan& plan_;
  const Output& output_;
  ThirdEvents* const thirds_;
  Pager& pager_;
};

}  // namespace corrow
