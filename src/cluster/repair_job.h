#pragma once

#include "cluster/reader.h"
#include "cluster/repair_plan.h"
#include "cluster/throttle.h"

namespace corrow::cluster {

// Does the job, unless it has ceased to be needed or another node has claimed it. The caller holds the
// volume's lock. Throws kRetry if it is left undone; the catalog then still names the old holder.
void run_job(Context context, Reader& reader, Throttle& throttle, const Job& job,
             const std::stop_token& stop);

}  // namespace corrow::cluster
