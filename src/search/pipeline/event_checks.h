#pragma once

#include "search/pipeline/scan.h"

// A search is refused if an event in its reach has a key that a table lacks, a value that its column's
// common type can't hold, or an integer that a float beside it would round. The verdict depends on the
// snapshot alone: not on the cuts, on what happens to be read, or on how the rows are cut into segments and
// pages.
namespace corrow {

// Gives the plan its `event_checks`, and their roles.
void plan_event_checks(Plan& plan);

// These throw kInput.

// For the reach of those of `rows` that are in scope. They lie in one segment. It leaves out some of what the
// rows before them reach.
void check_events_around(RowRange rows, Reader& reader);
// For the reach of a prompt at any of `times`.
void check_events_around(const TimeSet& times, Reader& reader);

}  // namespace corrow
