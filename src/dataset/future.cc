#include "dataset/future.h"

#include "dataset/write_limits.h"

namespace corrow::dataset {

void refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) {
  const auto is_near = [end](Nanos known) { return end <= kLongestLead || end - kLongestLead <= known; };
  if (is_near(watermark) || is_near(wall_clock()) || is_near(context.options.cluster_clock())) return;
  const std::chrono::sys_seconds when(
      std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(end)));
  fail(Fault::kInput,
       "run {} reaches {:%F %R} UTC, which is in the future, and its dataset could never take a live run "
       "before "
       "then; check the unit and epoch of 'time', or if it is meant, give 'future' (--future)",
       run, when);
}

}  // namespace corrow::dataset
