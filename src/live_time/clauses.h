#pragma once

#include "live_time/parts.h"

// Sorts a search's clauses by their form: docs/live-time.md has the rules. It reads no events.
namespace corrow {

struct SortedClauses {
  Json report = Json::array();  // How each was taken.
  bool gates_by_part = false;   // A gate differs from part to part.
};

// Throws kInput for the clauses that have no rule, all
// in one refusal, so that one option settles them.
SortedClauses sort_clauses(const Plan& plan, const Detector& detector, const PairParts& pairs);

}  // namespace corrow
