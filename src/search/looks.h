#pragma once

#include "search/events.h"

// What a search asks of the events around others: classes, vetoes and near columns.
namespace corrow {

// The anchors that some event matches, or with `matched` false, those that none does. Ascending.
Indices anchors_where(const Tuples& anchors, const Look& look, bool matched);

// The indices of those of `events` (the subject kEvent) that are in the class.
Indices class_members(const Tuples& events, const ClassPlan& plan);

// The pairs that the veto leaves.
Tuples apply_veto(Tuples pairs, const VetoPlan& veto);

// The plan's near columns for these pairs.
Table near_columns(const Tuples& pairs, const Plan& plan);

}  // namespace corrow
