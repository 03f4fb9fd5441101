#pragma once

#include "search/spec/spec.h"

namespace corrow {

// Readies a search's vetoes for live time. Adds one for each class or near by which its cuts drop pairs, and
// writes into every veto the columns that the cuts fix, such as the pair's module.
//
// A cut that asks for another event is a tag, and costs no time. One that is neither a tag nor a veto of
// every pair is noted in `partial_vetoes`. With shifts, throws kInput for a veto that would not hold in both
// places.
void spell_out_vetoes(SearchSpec& search);

// Whether every pair passes `cut` if the near sees countless events, at the very time and place. Then it is
// no veto.
bool passes_in_a_crowd(const expr::Expression& cut, const NearSpec& near);

// Whether it is something of a pair that a probe does not have: anything but a time, a run or a position.
bool probes_lack(const expr::Input& input);

// The same cut, with a number for each of the user's columns of a member whose value the search fixes.
expr::Expression with_fixed_columns(expr::Expression cut, const SearchSpec& search);

// The key of a request whose `by` is a class. The gateway sets it, unless a column has that name too.
inline constexpr const char* kByClassKey = "by_class";
void mark_by_class(Json& request, const Timeline& timeline);

}  // namespace corrow
