#pragma once

#include "search/pipeline/events.h"

// What a search asks of the events around others, for classes and vetoes.
namespace corrow {

// For each anchor, how many events match it. It may stop counting at `enough`. `listed` are the look's events
// in all the anchors' windows, if they are at hand.
std::vector<int64_t> count_matches(const Tuples& anchors, const Look& look, int64_t enough,
                                   const Events* listed = nullptr);
// The anchors that enough events match. Ascending.
Indices matched_anchors(const Tuples& anchors, const Look& look, const Events* listed = nullptr);

// For each of `events`, 1 if it is in the plan's class `index`, and otherwise 0.
std::vector<uint8_t> class_flags(Events events, size_t index);

}  // namespace corrow
