#pragma once

#include "expr/analysis.h"
#include "search/spec/spec.h"

// The pipeline is quick at a few forms of a cut: limits on a member's columns, a limit on `distance`, and
// equal columns. These find them in other wordings.
namespace corrow {

// Writes each test that only asks for equal columns, such as `abs(module - prompt.module) < 1`, with `==`.
void spell_out_equalities(SearchSpec& search, const Schema& schema);

// The visitor and another event are equal in a column of the schema.
struct Same {
  expr::Subject other;
  size_t column;
};
std::optional<Same> same_in(const expr::Expression& test, expr::Subject visitor, const Schema& schema);

// Makes a veto of each test in `where` that asks only for a near to see nothing. The steps of a cut flow
// would change.
void spell_out_empty_nears(SearchSpec& search);

// A distance beyond which `where` fails, as it does for NaN. Nullopt if none is found.
std::optional<double> proved_radius(const expr::Expression& where, const expr::Input& distance,
                                    const expr::Assumptions& known);

// The cut of kPrompt or kDelayed, and what `where` asks of that member whatever the other one is.
expr::Expression member_cut(const SearchSpec& search, expr::Subject member);

}  // namespace corrow
