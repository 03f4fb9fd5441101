#pragma once

#include "base/time_set.h"
#include "search/pipeline/plan.h"
#include "search/spec/cut_parts.h"

// A gate is a test that takes time out: the run or the time alone decides it.
namespace corrow {

using Fixed = std::map<expr::Input, expr::Number>;
expr::Expression with_values(expr::Expression cut, const Fixed& fixed);

// Whether `node` would change if every event's `column` rose by the same amount, as a difference would not.
bool moves_with(const expr::Node& node, std::string_view column);

// Whether it is a gate once the inputs that are `fixed` have their values. A limit on a table by time is
// none, since that may hold the scores of single events. In a named clause only a table's NaN is.
bool is_gate(const expr::Expression& test, const Clause& clause, std::span<const expr::Input> fixed = {});

// A range of `dt` stands for every value in it at once, and the same range reversed for any one of them. So
// these are the prompt times whose delayed event lies in `times` for every `dt`, or for any.
TimeSet prompts_for(TimeSet times, Offsets dt);
inline Offsets reversed(Offsets dt) { return {dt.high, dt.low}; }

// The times at which a probe pair could pass the search's gates, in and around its scope. With shifts,
// `delayed` is tested in the delayed event's place, and all other cuts in the prompt's. `fixed` is of the
// probe. Throws kInput for a gate that marks out no stretches of time.
TimeSet probe_times(const Plan& plan, expr::Subject place, Offsets dt, const Fixed& fixed = {});
// Those in the prompt's place, for the `dt` whose live time is the answer.
TimeSet gated_times(const Plan& plan, const Fixed& fixed = {});

}  // namespace corrow
