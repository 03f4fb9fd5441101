#pragma once

#include "search/pipeline/window.h"
#include "search/search.h"

// The order in which vetoes are worked out, and what can be known of them before a pair is formed.
namespace corrow {

// Which vetoes may drop a pair. Vetoes share a bit if there are more than 16.
using Doubt = uint16_t;
inline Doubt doubt_of(size_t veto) { return 1 << veto % 16; }

// Pairs on their way to the vetoes.
struct Candidates {
  Tuples pairs;
  // For each pair, the vetoes that may drop it. Empty if any may.
  std::vector<Doubt> doubts;
  // By veto, its events in the windows of all the pairs that reach it. Empty or null if they are not at hand.
  std::span<const Events* const> listed;

  void keep(const Indices& indices);
};

// A cut flow takes the vetoes as they are written. Otherwise those that have dropped the most pairs for their
// time go first.
Indices order_of_vetoes(const Plan& plan);

// The pairs that no veto drops. For a cut flow it tallies what each leaves.
Tuples apply_vetoes(Candidates candidates, Page& page);

}  // namespace corrow
