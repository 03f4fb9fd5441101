#pragma once

#include <set>
#include <span>

#include "expr/expression.h"

// Taking a cut apart by what it is about.
namespace corrow {

bool is_position(const expr::Input& input);
bool is_run_or_time(const expr::Input& input);
bool is_users_column(const expr::Input& input);

expr::Expression expression_of(const expr::Input& input);

struct Clause {
  expr::Expression cut;
  expr::Span written;
  bool is_negated = false;  // It passes what `written` fails.
  bool is_named = false;    // It reads one of the names asked about.
  // What it reads of classes and nears, sorted, but for those that a name stands for. No column's name does.
  std::vector<expr::Input> unnamed_looks;
};
// Cuts that all hold just if `cut` does. Unlike conjuncts(), this also parts `not (a or b)`. `names` are of
// columns, quantities, tables, classes or the columns of nears.
std::vector<Clause> clauses_of(const expr::Expression& cut, std::span<const std::string> names);
// Those that read none of them, as one cut.
expr::Expression without_named(const expr::Expression& cut, std::span<const std::string> names);
// The end of a refusal: the option `efficiency` with those names and the `given` ones, so that it can replace
// them.
std::string efficiency_with(std::span<const std::string> given, std::set<std::string> names);

// The operands of its `and`, `or` and `not` that are none of them.
std::vector<expr::Expression> tests_in(const expr::Expression& cut);

// What a cut on pairs asks of one member's own columns, as a cut on one event.
expr::Expression own_cut(const expr::Expression& cut, expr::Subject member);

// Whether it reads where a member lies. Where one lies from the other, as `distance` says, is no place.
bool reads_place(const expr::Expression& part);
// The same expression for a pair whose members lie at one point, or `gap` apart in every way.
expr::Expression at_one_point(const expr::Expression& whole, double gap = 0);

}  // namespace corrow
