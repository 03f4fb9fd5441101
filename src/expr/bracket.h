#pragma once

#include "expr/expression.h"

namespace corrow::expr {

// The same cut, in which each limit on a calibrated quantity has become a kBracketed node. That also holds
// two cuts with plain limits on what is stored: a looser, which it implies, and a stricter, which implies it.
// With a `scale` from 0.98 to 1.02, `energy * scale > 2` lies between `energy > 1.96` and `energy > 2.05`.
//
// Only a table's least and greatest values go into them, so a skim can serve the cut. The
// stricter cut holds only for the runs that the tables list.
//
// They hold two more copies of what each table is `by`. So a limit that has a kBracketed node within it stays
// as it is, or the cut would triple with each level.
Expression bracketed(const Expression& cut);

}  // namespace corrow::expr
