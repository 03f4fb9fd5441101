#include "sim/readout.h"

namespace corrow::sim {
namespace {

constexpr uint64_t kDriftStream = 100;  // Apart from those of the processes.

// What a failed fit writes in place of NaN.
Event stand_in(const Detector& detector, Nanos time) {
  if (detector.failed_fit == FailedFit::kSentinel) return {.energy = -999, .at = {-99'999, -99'999, -99'999}};
  if (detector.failed_fit == FailedFit::kOrigin) return {};
  Random random = Random(time).fork(5);
  const auto away = static_cast<float>(detector.radius * random.log_uniform(0.1, 1e6));
  return {.energy = static_cast<float>(random.log_uniform(1e-3, 1e9)), .at = random.direction() * away};
}

}  // namespace

Correction correction_at(const Detector& detector, Nanos time) {
  const int64_t period = (time - detector.start) / (kUsualRunSeconds * kSecond);
  Random random = Random(detector.history).fork(kDriftStream).fork(period);
  const auto wander = static_cast<float>(1000 * detector.drift * detector.length_scale());
  return {detector.centre + random.in_ball() * wander,
          static_cast<float>(1 + detector.drift * random.uniform(-1, 1))};
}

Event as_recorded(const Detector& detector, const Correction& correction, Event event) {
  if (detector.drift > 0) {
    event.at = event.at + correction.centre;
    event.energy /= correction.scale;
  }
  if (detector.failed_fit != FailedFit::kNaN && std::isnan(event.at.x) && (event.flags & kMuon) == 0) {
    const Event written = stand_in(detector, event.time);
    event.at = written.at;
    if (std::isnan(event.energy)) event.energy = written.energy;
  }
  if (!detector.flags_muons) event.flags &= kSource;
  if (detector.tick > 1) event.time -= event.time % detector.tick;
  return event;
}

}  // namespace corrow::sim
