#pragma once

#include "search/pipeline/window.h"

namespace corrow {

// The pairs within Plan::span() that pass the kernel's part of Plan::pair_condition, with the prompts as
// their anchors. They are found from each delayed event, so a prompt costs little unless it has one.
// Nullopt if they seem to be over `most`, or the condition is not the same from either side.
std::optional<Matches> walk_back(const Events& prompts, const Events& delayed, size_t most);

}  // namespace corrow
