#pragma once

#include "search/coarse/pass.h"

// Which of a segment's skims can stand in for its whole sketch. Each returns the smallest, or null.
namespace corrow::coarse {

// It has every event that passes the filter.
const Skim* choose_list(Pass& pass, size_t filter);
// It has every event that passes either.
const Skim* common_list(Pass& pass, const Sieve& one, const Sieve& other);
// See Pass::pair_skim(). One that also has what the search looks for around its pairs goes first.
const Skim* choose_pair_skim(Pass& pass);

}  // namespace corrow::coarse
