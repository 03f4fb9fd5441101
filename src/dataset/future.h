#pragma once

#include "dataset/context.h"

namespace corrow::dataset {

// A watermark never goes back, so one write with times far ahead would shut out the live run until then.
// Throws kInput if `end` is over a day past both `watermark` and the present. A wrong clock on this node
// refuses nothing.
void refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark);

}  // namespace corrow::dataset
