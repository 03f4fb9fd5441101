#pragma once

// What happens in the detector, second by second. Seconds count from Detector::start.

#include <vector>

#include "sim/detector.h"
#include "sim/random.h"

namespace corrow::sim {

// As reconstructed: MeV and mm, with NaN where the fit failed.
struct Event {
  Nanos time = 0;
  float energy = 0;
  uint32_t flags = 0;
  Vector at;
  Vector direction;
  bool heavy = false;    // An alpha or a capture, which a pulse shape can tell from the rest.
  uint64_t quality = 0;  // A bit for each of Detector::quality_flags.
};

// The numbers appear in truth files.
enum class PairKind : uint8_t { kReactor = 0, kLithium = 1, kBiPo214 = 2, kBiPo212 = 3 };

struct Pair {
  PairKind kind = PairKind::kReactor;
  Event prompt;
  Event delayed;
};

struct Burst {
  int64_t first_second = 0;
  double seconds = 0;
  bool source = false;  // Otherwise a shower.
};

// The bursts under way in `second`: at most one of each sort.
std::vector<Burst> bursts_in(const Detector& detector, int64_t second);

// Bi-Po 214 pairs a second.
double radon_hz(const Detector& detector, int64_t second);

// The event rate outside bursts, at the start.
double steady_hz(const Detector& detector);

// Everything seen in `second`, in time order.
std::vector<Event> events_in(const Detector& detector, int64_t second);

// The muons seen in `second`, in no order.
std::vector<Event> muons_in(const Detector& detector, int64_t second);

// The correlated pairs whose cause lies in `second`. Both members come within kPairReach seconds after it,
// and those of Bi-Po by the next second.
std::vector<Pair> pairs_from(const Detector& detector, int64_t second, bool with_bi_po);
inline constexpr int64_t kPairReach = 6;

}  // namespace corrow::sim
