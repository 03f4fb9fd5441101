#pragma once

#include "search/coarse/survey.h"
#include "search/exact/window.h"
#include "search/search.h"

// The order in which vetoes are worked out, and what can be known of them before a pair is formed.
namespace corrow {

using coarse::Doubt;

// Pairs on their way to the vetoes.
struct Candidates {
  Tuples pairs;
  // For each pair, the vetoes that may drop it. Empty if any may.
  std::vector<Doubt> doubts;

  void keep(const Indices& indices);
};

// The pairs that no veto drops. A cut flow takes the vetoes as they are written, and tallies what each
// leaves. Otherwise those that have dropped the most pairs for their time go first.
Tuples apply_vetoes(Candidates candidates, Page& page);

// In a crowd each event is in many pairs. The vetoes then look around each event once, which settles most
// pairs either way.
class Screen {
 public:
  Screen(const Events& prompts, const Events& delayed);

  // Empties the spans of the prompts that have only vetoed pairs, unless a cut flow must count those.
  void skip_dead_prompts(Spans& spans) const;
  // The matches that it has not settled. For a cut flow it tallies the others.
  Candidates sift(const Tuples& prompts, const Events& delayed, const Matches& matches, Page& page) const;

 private:
  // What the vetoes make of one event's pairs. In a cut flow, each is the first in order.
  struct Fate {
    uint16_t sure;      // A veto that drops them all, or the number of vetoes.
    uint16_t doubtful;  // One that may drop some, likewise.
    Doubt doubts;
  };
  using Member = std::vector<Fate>;
  static Member look_around(expr::Subject member, const Events& events);

  const Plan& plan_;
  Member prompts_;
  Member delayed_;
};

}  // namespace corrow
