#pragma once

#include "base/time_set.h"
#include "search/pipeline/plan.h"
#include "search/spec/cut_parts.h"

// The times that a search's cuts take out, because no pair could pass them then.
namespace corrow {

using Fixed = std::map<expr::Input, expr::Number>;
expr::Expression with_values(expr::Expression cut, const Fixed& fixed);

// Whether `node` would change if every event's `column` rose by the same amount, as a difference would not.
bool moves_with(const expr::Node& node, std::string_view column);

bool has_table_by_time(const expr::Expression& part);
// Whether it reads the run, the time other than in a difference, or a table that nothing measured enters.
bool has_settings(const expr::Expression& part);
// Whether the run and the time decide it, once the inputs that are `fixed` have their values.
bool is_gate(const expr::Expression& part, std::span<const expr::Input> fixed = {});
// Whether the clause is a limit on a table by time that calibrates nothing in the search. Such a table may
// hold the detector's state, or the scores of single events. If `efficiency` names it, only its NaN is a
// gate.
bool may_limit_scores(const expr::Expression& clause, const SearchSpec& search);

// A range of `dt` stands for every value in it at once, and the same range reversed for any one of them. So
// these are the prompt times whose delayed event lies in `times` for every `dt`, or for any.
TimeSet prompts_for(TimeSet times, Offsets dt);
inline Offsets reversed(Offsets dt) { return {dt.high, dt.low}; }

// Where a probe in scope may lie, in either place.
TimeSet times_in_reach(const Plan& plan);
// Those of `times` at which `cut`, on the probe or on one event, may pass. See times_possible().
TimeSet times_open(const Plan& plan, const expr::Expression& cut, const TimeSet& times, Nanos dt = 0);

// The times at which a probe pair could pass the search's gates, in and around its scope. With shifts,
// `delayed` is tested in the delayed event's place, and all other cuts in the prompt's. `fixed` is of the
// probe. Throws kInput for a gate that marks out no stretches of time.
TimeSet probe_times(const Plan& plan, expr::Subject place, Offsets dt, const Fixed& fixed = {});
// Those in the prompt's place, for any of the probes' `dt`.
TimeSet gated_times(const Plan& plan, const Fixed& fixed = {});

}  // namespace corrow
