#pragma once

#include "search/spec/variants.h"
#include "search/sweep/families.h"

// Which searches of a sweep may share their work. They do only where that is shown to change no answer.
namespace corrow {

// A hash that is the same for all the searches of a family.
uint64_t form_of(const SearchSpec& search, SearchOutput output);

// Whether the family's plan can be widened to the variant's cuts, window and vetoes.
bool fits(const Variant& variant, const Family& family);

// Whether all else that bears on the answer is the same too. `request` differs from the variant's own only in
// its search. `reach_picks_schema` says that which runs a search reaches may decide its columns' types.
bool agrees(const Variant& variant, const SearchRequest& request, const Family& family,
            bool reach_picks_schema);

}  // namespace corrow
