#pragma once

#include "search/coarse/pass.h"

namespace corrow::coarse {

// In a crowd each event is in many pairs, and one vetoing event before it drops them all, and those of its
// neighbours. This takes such events out before any pair is formed.
class DeadTimes {
 public:
  // The events are those of `layer`.
  DeadTimes(Pass& pass, std::span<const DeadTime> planned, const Layer& layer);

  // Clears bits of `masks`, which are the layer's from word `first` on.
  void thin(Layer& layer, size_t first, std::span<Mask> masks);

 private:
  // Where a dead time takes out few, it is tried ever more seldom.
  struct Tried {
    DeadTime dead;
    uint32_t pause = 0;  // In calls.
    uint32_t wait = 0;
  };

  // About how many events dead_in() would take.
  double expected(const DeadTime& dead, const TimeSet& times);
  // Most of `times` that are dead, and perhaps others. Adds the events that it took to `work`.
  TimeSet dead_in(const DeadTime& dead, const TimeSet& times, size_t& work);

  Pass& pass_;
  std::vector<Tried> all_;
};

}  // namespace corrow::coarse
