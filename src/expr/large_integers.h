#pragma once

#include "expr/exact.h"

// A cut refuses a sum or choice in which a float would round an integer. A step works it out instead.
namespace corrow::expr {

// `result` has the values of `expression` in `rows`, whose columns may have nulls. Replaces those for which
// such an integer was rounded, and says whether there were any.
bool restore_large_integers(const Expression& expression, const ExactRows& rows, Column& result);

}  // namespace corrow::expr
