#pragma once

#include "repair/repair_plan.h"
#include "repair/throttle.h"
#include "volumes/reader.h"

namespace corrow::cluster {

// Does the job, unless it has ceased to be needed or another node has claimed it. The caller holds the
// volume's lock. Throws kRetry if it is left undone; the catalog then still names the old holder.
void run_job(Context context, Reader& reader, Throttle& throttle, const Job& job,
             const std::stop_token& stop);

}  // namespace corrow::cluster
