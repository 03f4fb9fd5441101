#pragma once

#include "search/spec/variants.h"
#include "search/sweep/families.h"

// Which searches of a sweep may share their work. They do only where that is shown to change no answer.
namespace corrow {

// The cuts, less the plain efficiencies: tests of energy, and of how far apart the members are. In a sweep
// of live times, this is the `bearing` of the calls below. It is slow to make, so each search gets it once.
expr::Expression bearing_on_live_time(const SearchSpec& search);

// A hash that is the same for all the searches of a family.
uint64_t form_of(const SearchSpec& search, const expr::Expression& bearing);

// Whether the family's plan can be widened to the variant's cuts, window and vetoes.
bool fits(const Variant& variant, const expr::Expression& bearing, const Family& family);

// Whether all else that bears on the answer is the same too. `request` differs from the variant's own only in
// its search. `reach_picks_schema` says that which runs a search reaches may decide its columns' types.
bool agrees(const Variant& variant, const SearchRequest& request, const Family& family,
            bool reach_picks_schema);

}  // namespace corrow
