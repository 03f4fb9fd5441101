#pragma once

#include <optional>
#include <set>
#include <vector>

#include "expr/analysis.h"
#include "expr/limits.h"
#include "search/pipeline/filter.h"

namespace corrow {

struct Plan;

// The events that play one part in a search: its prompts, its delayed events, those of a veto, and so on.
// Holds their cut in the forms that a scan runs.
struct EventRole {
  EventRole(std::string role_name, const expr::Expression& whole_cut, const Plan& plan);

  std::string name;
  expr::Expression cut;
  Filter own_cut;    // The part that the event's own columns decide.
  Filter class_cut;  // The part that needs other events.
};

using expr::largest_square_within;
inline constexpr double kFarthest = 1e100;  // Its square is finite.

// The conjuncts of a cut that read no input of `source`, and those that do.
std::pair<expr::Expression, expr::Expression> split_by(const expr::Expression& cut, expr::Source source);

}  // namespace corrow
