#pragma once

// A seeded synthetic detector, by default modelled on JUNO; docs/detector.md gives the rates. What happens
// in any second depends only on the Detector and that second, so any run can be made alone, on any machine.

#include <algorithm>
#include <optional>
#include <vector>

#include "base/table.h"
#include "sim/random.h"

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

// A further flag, of data quality.
struct QualityFlag {
  enum class Kind {
    kMark,   // Set on events of every sort.
    kNoise,  // Events of its own, with a low energy and no position.
    kNoFit,  // Events of its own, with neither energy nor position.
  };
  Field column;
  unsigned bit = 0;
  double share = 0;  // Of all events.
  Kind kind = Kind::kMark;
};

struct HotSpot {
  Vector at;
  double hz = 0;
  double mean_energy = 0;
  std::optional<size_t> flag;  // The quality flag that nine in ten of its events have.
};

struct Range {
  double least = 0;
  double most = 0;
};

// What a fit writes when it fails.
enum class FailedFit { kNaN, kSentinel, kOrigin, kWild };

inline constexpr double kUsualHz = 1000;
inline constexpr int64_t kUsualRunSeconds = 4000;

struct Detector {
  uint64_t seed = 1;
  Nanos start = 1'767'225'600 * kSecond;   // Of run 1: 2026-01-01.
  int64_t run_seconds = kUsualRunSeconds;  // From the start of one run to the start of the next.
  int64_t gap_seconds = 0;                 // The detector is off for this long at the end of each run.

  double low_energy_hz = 935;  // Below 0.7 MeV.
  double dirt = 1;             // Multiplies radioactivity above 0.7 MeV, Bi-Po and failed fits.
  double reactor_per_day = 83;

  float radius = 17'700;
  unsigned modules = 0;          // If any, an event has a `module` in place of a position.
  double radioactivity_hz = 59;  // Above 0.7 MeV.
  Range radon_hz{0.01, 0.01};    // Bi-Po 214. It drifts within this range from month to month.
  double leak_hz = 0;            // More of it below the top, once a day, which fades within hours.
  double isomer_hz = 0;          // Pairs among the lowest energies, about 1.5 us apart.
  std::vector<HotSpot> hot_spots;
  std::vector<QualityFlag> quality_flags;  // At most 64.

  double capture_energy = 2.223;
  double capture_nanos = 200'000;
  double hits_per_mev = 0;  // If any, adds `hits`.
  bool has_energy = true;
  bool pulse_shape = false;  // Adds `shape` and `rise`, in which captures and alphas stand out.

  Nanos tick = 1;         // Of the clock. It divides a second.
  double echo_share = 0;  // Of events, which trigger again on the same tick.
  FailedFit failed_fit = FailedFit::kNaN;
  bool flags_muons = true;        // If not, adds `outer_hits`, of which a muon has many.
  bool set_means_passed = false;  // In the columns of quality flags other than `flags`.
  bool applied_masks = false;     // Adds NAME_applied to each. A check that was not applied is not passed.
  Vector centre;
  double drift = 0;  // Of the energy scale from run to run. The centre moves by as many metres.

  double outer_hz = 0;  // Triggers of an outer detector: muons with neither energy nor position.

  double neutrons_per_muon = 1.8 / 3.9 / (1 - 0.08);  // Scattered along its track.
  double showering_share = 0.005;                     // Of muons.
  Range cluster_neutrons;                             // At one point of a showering muon's track.
  double cluster_spread = 0;
  double boron_per_neutron = 0;
  double carbon_per_neutron = 0;

  uint64_t history = 0;  // Decides radon's drift and the bursts below, whatever the seed.

  // Bursts that come by themselves, throughout the history.
  double bursts_per_day = 0;
  Range burst_length;       // In seconds.
  double source_share = 0;  // The rest are showers.

  // When further bursts begin, in seconds after `start`.
  std::vector<int64_t> source_bursts;
  std::vector<int64_t> showers;
  int64_t burst_seconds = 10;
  double burst_hz = 100'000;

  unsigned calibration = 1;   // Later ones shift the energies and positions of the same events.
  bool user_columns = false;  // Adds `module` and `cleaning`.

  // When the detector is on in `run`. Runs count from 1.
  Interval recorded(uint32_t run) const;
  bool is_on(Nanos time) const;
  // Resolution and ranges shrink by this in a small detector.
  double length_scale() const { return std::min(1.0, radius / 4000.0); }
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
