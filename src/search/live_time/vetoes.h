#pragma once

#include "search/spec/spec.h"

namespace corrow {

// Readies a search's vetoes for live time. Adds one for each class or near by which its cuts drop pairs, and
// writes into every veto the columns that the cuts fix, such as the pair's module.
//
// A cut that asks for another event is a tag, and costs no time. Throws kInput for a cut on a class or a near
// that is neither a tag nor a veto of every pair.
// With shifts it also does so for one that would not hold in both places.
void spell_out_vetoes(SearchSpec& search);

// The looks of the classes and nears that must see some event for a pair to pass.
std::vector<LookSpec> tags_of(const SearchSpec& search);

// A cut on the search's pairs, with a number for each column of the user's whose value the search fixes.
expr::Expression with_fixed_columns(expr::Expression cut, const SearchSpec& search);

}  // namespace corrow
