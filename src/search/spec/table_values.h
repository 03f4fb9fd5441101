#pragma once

#include "expr/analysis.h"

// What a cut can pass, given the values of its tables.
namespace corrow {

// The outermost look-ups of an expression, each once.
std::vector<expr::Expression> lookups_in(const expr::Expression& whole);

// As expr::can_pass(), but it also knows that a quotient by 0 is infinite or NaN.
bool may_pass(const expr::Expression& cut, const expr::Assumptions& known);

// The same cut, and beside it the tests that it implies of where its tables are read: within their edges, and
// in no cell of NaN or 0 in which nothing can pass. So a table by place or part is a cut on those.
expr::Expression with_tables_spelled_out(const expr::Expression& cut);

// A map is a table by run or time and by what is measured, such as the radius. In place of each, this has a
// value that can be any of its cells at that run and time which `known` allows. So the result has only tables
// that are by one or by the other, and passes whatever `cut` could.
expr::Expression with_maps_open(const expr::Expression& cut, const expr::Assumptions& known);

}  // namespace corrow
