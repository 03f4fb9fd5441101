#pragma once

#include "expr/expression.h"

// Taking a cut apart by what it is about.
namespace corrow {

// The column that names the parts of a detector.
inline constexpr const char* kModule = "module";

bool is_position(const expr::Input& input);
bool is_run_or_time(const expr::Input& input);
bool is_measured(const expr::Input& input);  // The energy, or a position.
bool is_users_column(const expr::Input& input);

expr::Expression expression_of(const expr::Input& input);

// Cuts that all hold just if `cut` does. Unlike conjuncts(), this also parts `not (a or b)`.
std::vector<expr::Expression> clauses_of(const expr::Expression& cut);
// The operands of its `and`, `or` and `not` that are none of them.
std::vector<expr::Expression> tests_in(const expr::Expression& cut);

// What a cut on pairs asks of one member's own columns, as a cut on one event.
expr::Expression own_cut(const expr::Expression& cut, expr::Subject member);

// Whether it depends on the run or the time at which a pair lies. How far apart its members are is neither.
bool depends_on_when(const expr::Expression& test);

// Whether it reads where a member lies. Where one lies from the other, as `distance` says, is no place.
bool reads_place(const expr::Expression& part);
// The same expression for a pair whose members lie at one point, or `gap` apart in every way.
expr::Expression at_one_point(const expr::Expression& whole, double gap = 0);

}  // namespace corrow
