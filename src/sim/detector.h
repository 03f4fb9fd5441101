#pragma once

// A seeded synthetic detector, modelled on JUNO; docs/detector.md gives the physics. What happens in any
// second depends only on the Detector and that second, so any run can be made alone, on any machine.

#include <vector>

#include "base/table.h"

namespace corrow::sim {

inline constexpr Nanos kSecond = 1'000'000'000;

// Bits of the `flags` column.
enum Flag : uint32_t {
  kMuon = 1,
  kGoodTrack = 2,  // x, y, z is the middle of the track, and ux, uy, uz its direction.
  kBadTrack = 4,   // The muon crossed the detector, but its track could not be fitted.
  kShower = 8,
  kSource = 16,  // From a calibration source.
};

struct Detector {
  uint64_t seed = 1;
  Nanos start = 1'767'225'600 * kSecond;  // Of run 1: 2026-01-01.
  int64_t run_seconds = 4000;             // From the start of one run to the start of the next.
  int64_t gap_seconds = 0;                // The detector is off for this long at the end of each run.

  double low_energy_hz = 935;  // Below 0.7 MeV.
  double dirt = 1;             // Multiplies radioactivity above 0.7 MeV, Bi-Po and failed fits.
  double reactor_per_day = 83;

  // When bursts begin, in seconds after `start`.
  std::vector<int64_t> source_bursts;
  std::vector<int64_t> showers;
  int64_t burst_seconds = 10;
  double burst_hz = 100'000;

  unsigned calibration = 1;   // Later ones shift the energies and positions of the same events.
  bool user_columns = false;  // Adds `module` and `cleaning`.

  // When the detector is on in `run`. Runs count from 1.
  Interval recorded(uint32_t run) const;
  bool is_on(Nanos time) const;
  // time, run, event, energy, x, y, z, flags, ux, uy, uz, and the user columns.
  Schema schema() const;
};

// One run's events in event order, a piece at a time. `event` counts from 0.
class RunGenerator {
 public:
  RunGenerator(Detector detector, uint32_t run);

  bool done() const { return second_ == end_second_; }
  // The events of the next `seconds` seconds, or of as many as are left.
  Table next(int64_t seconds);

 private:
  Detector detector_;
  uint32_t run_;
  int64_t second_;
  int64_t end_second_;
  uint64_t next_event_ = 0;
};

inline Table generate_run(const Detector& detector, uint32_t run) {
  return RunGenerator(detector, run).next(detector.run_seconds);
}

}  // namespace corrow::sim
