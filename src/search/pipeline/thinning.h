#pragma once

#include "search/pipeline/looks.h"

// Vetoes on members, before any pair is formed: see Thinning in plan.h.
namespace corrow {

// Fills in Plan::thinnings, once the vetoes and `where` are planned.
void plan_thinnings(Plan& plan);

// One way to drop the members all of whose pairs some veto would.
struct Sieve {
  size_t role;
  const Thinning* thinning;
  bool at_hand;
  Yield* yield;  // For its user to keep up.
  double cost;   // For each member, in nanoseconds.
  double price;  // For all of them: see Yield.
};

// The events of the prompt's role or the delayed event's.
struct Members {
  // Those that are still to be applied, in any order.
  void add_sieves(size_t role, std::vector<Sieve>& sieves) const;
  bool needs(const Sieve& sieve) const;
  void apply(const Sieve& sieve);

  Events events;
  Looks settled;  // These would drop none of their pairs.
  std::vector<Sieve> applied;
  Filter untested;  // The parts of their cut that they may yet fail: see late_tests.h.
};

// The first veto that bears on any of a member's pairs, or the number of vetoes. A pair's is the lesser of
// two.
struct Fate {
  enum Verdict : uint16_t { kDrops, kMayDrop };

  uint16_t veto;
  Verdict verdict;

  auto operator<=>(const Fate&) const = default;
};

// A cut flow counts the pairs of members that others would drop, so it only learns their fates.
std::vector<Fate> fates_of(const Events& members, size_t role);

// Those of `times` in which no veto is found to drop every member of `role`. It reads none of the members,
// and looks only where that is far cheaper than reading them.
TimeSet live_times(Reader& reader, size_t role, Interval times);

}  // namespace corrow
