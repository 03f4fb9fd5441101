#pragma once

#include "search/sweep/ladders.h"

namespace corrow {

// One look of a veto that differs among the variants of a plan. Each variant sees those of the look's matches
// that pass its test.
struct VariedLook {
  const Look* look;
  Ladders ladders;
  std::vector<size_t> tests;  // For each variant.
};

// For each of the plan's vetoes, its looks; none if all variants have the very same veto.
std::vector<std::vector<VariedLook>> varied_vetoes(const Plan& plan, std::span<const SearchSpec> variants);

}  // namespace corrow
