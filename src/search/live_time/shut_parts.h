#pragma once

#include "search/live_time/witnesses.h"

// Where a cut is shut, by what its witnesses show: next to none of them would pass there, and next to no pair
// was found there, though the rest says that many should be.
//
// The first alone is no proof, since a calibration brings other pairs within the cut. Nor is the second,
// since a rate may truly come and go, or keep to the walls.
namespace corrow {

// A stretch of time that was searched, with what was found.
struct Waited {
  TimeSet times;  // Until there were enough witnesses, or it was given up.
  std::vector<Witnesses::Record> witnesses;
};

struct ShutTime {
  std::vector<Nanos> moments;  // Some of it, ascending.
  double missing = 0;          // Pairs that were due in the waits there.
  double share = 0;            // That they have of the witnesses at other times.
};

// Of the witnesses, only those that are `wanted` count.
std::optional<ShutTime> shut_time(const Witnesses& witnesses, std::span<const Waited> waits,
                                  const RunStarts& runs,
                                  const std::function<bool(const Witnesses::Record&)>& wanted);

// For a cut that the witnesses can't take with them. Only a long stretch without any of them can then tell.
std::optional<ShutTime> time_without_witness(std::span<const Waited> waits);

// The share of the volume in which the cut is shut for that member.
std::optional<double> shut_share(const Witnesses& witnesses, std::span<const Waited> waits,
                                 const RunStarts& runs, const ProbeVolume& volume, expr::Subject member);

}  // namespace corrow
