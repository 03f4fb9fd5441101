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

// Moves each test in a look's `where` that reads only the event into the cut on its events.
void move_own_tests(SearchSpec& search);

// Whether the request's answer depends on this column of a near, other than through `where`.
bool is_shown(const SearchRequest& request, const std::string& column);
// A count of the near's events beyond which the answer is the same. It is 0 if nothing reads the count.
int64_t largest_count_needed(const SearchRequest& request, const NearSpec& near);

// A distance beyond which `where` fails, as it does for NaN. Nullopt if none is found.
std::optional<double> proved_radius(const expr::Expression& where, const expr::Input& distance,
                                    const expr::Assumptions& known);

// The cut of kPrompt or kDelayed, and what `where` asks of that member whatever the other one is.
expr::Expression member_cut(const SearchSpec& search, expr::Subject member);

}  // namespace corrow
