#pragma once

#include "base/time_set.h"
#include "search/exact/plan.h"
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

// The times at which a probe pair could pass the search's gates, in and around its scope. With shifts,
// `delayed` is tested in the delayed event's place, and all other cuts in the prompt's. `fixed` is of the
// probe. Throws kInput for a gate that marks out no stretches of time.
TimeSet probe_times(const Plan& plan, expr::Subject place, Nanos dt, const Fixed& fixed = {});

// The `dt` of the probes whose live time is the answer, and then those that show how far it varies with that.
std::vector<Nanos> dts_tried(const Plan& plan);
// Whether a gate reads the delayed event's run or time.
bool gates_follow_dt(const Plan& plan);
// The prompt times at which a probe of one of those passes the gates.
TimeSet times_of_any_probe(const Plan& plan);

TimeSet moved(TimeSet times, Nanos by);

}  // namespace corrow
