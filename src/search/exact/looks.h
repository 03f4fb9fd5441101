#pragma once

#include "search/exact/events.h"

// What a search asks of the events around others, for classes and vetoes.
namespace corrow {

// The anchors that enough events match. Ascending.
Indices matched_anchors(const Tuples& anchors, const Look& look);

// For each of `events`, 1 if it is in the plan's class `index`, and otherwise 0.
std::vector<uint8_t> class_flags(Events events, size_t index);

}  // namespace corrow
