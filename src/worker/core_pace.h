#pragma once

#include "base/fading.h"

namespace corrow {

// How long the calling thread has been ready to run but had no core, since it last asked.
Duration take_wait_for_core();

// What a node's searches really get of its cores, which they share with its other threads and with whatever
// else runs on the machine. For one thread at a time.
class CorePace {
 public:
  explicit CorePace(unsigned cores) : cores_(cores) {}

  // Of those that are queued or running.
  void count_units(int change, Clock::time_point now);
  void note_work(Duration work, Duration wait_for_core, Clock::time_point now);

  // How many times longer work has lately taken for want of a core. At least 1, and a slow disk adds nothing.
  float stretch(Clock::time_point now) const;

 private:
  static constexpr Duration kMemory = 2s;

  const unsigned cores_;
  int units_ = 0;
  Clock::time_point counted_;
  Fading occupied_{kMemory};  // The time with any unit, for each core that had one.
  Fading work_{kMemory};
  Fading wait_{kMemory};
};

}  // namespace corrow
