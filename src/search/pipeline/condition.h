#pragma once

#include <optional>
#include <vector>

#include "expr/program.h"
#include "search/pipeline/filter.h"
#include "search/pipeline/plain_forms.h"

namespace corrow {

struct Plan;

// What an event in an anchor's window must satisfy to match it, in the two steps that test it: a vector
// kernel takes `reach` and `same`, and the evaluator the rest.
struct Condition {
  // The event, or its line, lies within `radius` of one of the anchor's.
  struct Reach {
    expr::Subject centre;
    double radius;
    double squared;  // The limit on the sum of squares, whose root is `radius`.
    bool nan_is_close = false;
    std::vector<expr::Program> line;  // Of the event alone: a point and a direction. Empty for a sphere.
  };

  Condition() = default;
  // Throws kInput if `where` is refused.
  Condition(const Plan& plan, const expr::Expression& where, expr::Subject event);

  expr::Subject visitor = expr::Subject::kEvent;  // What `where` calls the event.
  std::optional<expr::Program> program;           // All of it. Nullopt if every event matches.
  std::optional<Reach> reach;
  std::optional<Same> same;
  Filter rest;
};

}  // namespace corrow
