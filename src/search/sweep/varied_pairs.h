#pragma once

#include "search/outputs/output.h"

namespace corrow {

// Tallies, from the pairs of `plan`, those of each of the variants that it stands for. `each` is the output
// that one of them would have.
std::unique_ptr<Output> varied_pairs_output(const Plan& plan, std::span<const SearchSpec> variants,
                                            std::unique_ptr<Output> each);

}  // namespace corrow
