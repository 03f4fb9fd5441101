#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Waits for the loads that recorded their versions before the load `write` did, and have yet to publish. All
// of a dataset's loads publish by swapping one record, so trying together only makes the catalog refuse all
// but one. The order is advice: this returns as soon as the queue stands still.
void wait_for_turn(Context& context, const std::string& dataset, uint64_t write);

}  // namespace corrow::dataset
