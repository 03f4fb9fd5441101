#pragma once

#include "base/time_set.h"
#include "expr/analysis.h"
#include "index/timeline.h"

namespace corrow {

// Those of `times` at which `cut`, which reads only runs and times, passes a probe with this `dt`. It is
// exact. Nullopt if that would take millions of stretches, or the cut has the time on both sides of an
// operator.
std::optional<TimeSet> times_where(const expr::Expression& cut, const Timeline& timeline,
                                   const TimeSet& times, Nanos dt);

// Those of `times` at which any cut may pass such a probe, whatever is measured within what is `known`. A
// **setting** is a part of the cut that is_gate() and changes in steps, such as a table by run. Each stretch
// is judged with the settings' values put in, and is left out only by a proof.
TimeSet times_possible(const expr::Expression& cut, expr::Assumptions known, const Timeline& timeline,
                       const TimeSet& times, Nanos dt);

}  // namespace corrow
