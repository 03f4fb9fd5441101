#pragma once

#include "search/events.h"

// What a search asks of the events around others: classes, vetoes and near columns.
namespace corrow {

// The anchors that some event matches. Ascending.
Indices matched_anchors(const Tuples& anchors, const Look& look);

// The indices of those of `events` (the subject kEvent) that are in the class.
Indices class_members(const Tuples& events, const ClassPlan& plan);

// The plan's near columns for these pairs.
Table near_columns(const Tuples& pairs, const Plan& plan);

}  // namespace corrow
