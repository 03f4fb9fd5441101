#pragma once

#include "search/exact/events.h"

// What a search asks of the events around others, for classes and vetoes.
namespace corrow {

// The anchors that enough events match. Ascending.
Indices matched_anchors(const Tuples& anchors, const Look& look);

// The indices of those of `events` (the subject kEvent) that are in the class.
Indices class_members(const Tuples& events, const ClassPlan& plan);

}  // namespace corrow
