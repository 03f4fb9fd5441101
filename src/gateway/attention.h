#pragma once

#include <vector>

#include "base/types.h"
#include "worker/slice_call.h"

namespace corrow {

inline constexpr Duration kWorthAMove = 50ms;  // The least.
// What it costs another holder to read what a search needs of a segment. A search bears with a slow or silent
// node for this long, so that a hiccup does not set the spares reading.
Duration worth_a_move(uint32_t segment_rows);
inline constexpr size_t kMostInTrouble = 2;
// A call that has had no work for this long is hedged, whatever the other nodes give theirs.
inline constexpr Duration kOverdue = 4s;
// And one that has had none for this long is given up.
inline constexpr Duration kLost = 15s;

// What a search expects of a sound node.
struct Norm {
  double share = 0;       // Of a core.
  Duration patience{};    // No call that is younger is worth moving.
  bool presumed = false;  // There were too few nodes to compare.
  float slowness = 1;     // Of its disk.
};

// From the `shares` of some of the `nodes` that a search has called. Load that slows them all lowers it, and
// two nodes in trouble don't.
Norm norm_of(std::vector<double> shares, size_t nodes, Duration patience);
// Likewise from the slownesses of their disks.
float usual_slowness(std::vector<float> slownesses);

// How much of a core or of a sound disk a node gave to a call. A search judges its nodes by this and not by
// their times, since a call that is long for its dense rows would be as long anywhere, and longer on a node
// that has nothing of them in memory.
struct Attention {
  Duration took{};
  Duration work{};  // Processor time.
  // The node is hard at work, at the usual pace. So the call just waits for its turn, as it would elsewhere.
  bool busy = false;
  DiskWork disk;

  // From 0 to 1.
  double share() const;
  // The slowest disk to which the call is worth moving, and at least a sound one. A disk that is N times as
  // slow makes a move cost N times the `patience`, and one that keeps pace with it is busy, not failing.
  float slowest_relief(Duration patience) const;
  bool is_poor(const Norm& norm) const;
  // By some norm.
  bool may_be_poor() const;
};

}  // namespace corrow
