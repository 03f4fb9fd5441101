#include "writing/present.h"

#include "snapshots/request.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

bool is_near(Nanos end, Nanos known) { return end <= kLongestLead || end - kLongestLead <= known; }

std::chrono::sys_seconds date_of(Nanos time) {
  return std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time)));
}

}  // namespace

Present::Present(const Json& request)
    : future_is_meant_(flag_of(request, "future")), client_clock_(optional_time_of(request, "clock")) {}

void Present::refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) const {
  if (future_is_meant_ || end <= watermark || end <= context.last_present) return;
  if (client_clock_ && is_near(end, *client_clock_) && is_near(end, wall_clock())) return;
  const Nanos now = context.options.cluster_clock();
  context.last_present = now;
  if (is_near(end, now)) return;
  fail(
      Fault::kInput,
      "run {} reaches {:%F %R} UTC, which is in the future: it is now {:%F %R} UTC. Its dataset could take "
      "no "
      "live events before then; check the time zone, unit and epoch of the times, or if they are meant, give "
      "'future' (--future)",
      run, date_of(end), date_of(now));
}

void Present::refuse_future_step(const Context& context, uint32_t run, Nanos end,
                                 std::optional<Nanos> watermark) const {
  // The live writer is the one that all this protects, so no node's clock may stop it.
  if (client_clock_ && is_near(end, *client_clock_)) return;
  // One that shows no clock may take short steps, but not those that would take it ahead of this node's.
  if (!client_clock_ && watermark && is_near(end, *watermark) &&
      is_near(end, wall_clock()) == is_near(*watermark, wall_clock()))
    return;
  refuse_future(context, run, end, kNoWatermark);
}

}  // namespace corrow::dataset
