#pragma once

#include "repair/courtesy.h"
#include "repair/repair_plan.h"
#include "repair/throttle.h"
#include "volumes/reader.h"

namespace corrow::cluster {

struct Pacing {
  Throttle& throttle;
  Courtesy& courtesy;
  bool takes_small_steps = false;
};

// Does the job, unless it has ceased to be needed or another node has claimed it. The caller holds the
// volume's lock. Throws kRetry if it is left undone; the catalog then still names the old holder.
void run_job(Context context, Reader& reader, const Pacing& pacing, const Job& job,
             const std::stop_token& stop);

}  // namespace corrow::cluster
