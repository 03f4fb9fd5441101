#pragma once

#include <mutex>

#include "base/types.h"

namespace corrow {

// How a node's reads for searches compare with those of a sound spinning disk. Safe to use from many threads.
class DiskPace {
 public:
  void note_read(size_t bytes, Duration took, Clock::time_point now = Clock::now());

  // The time of all reads, but of each no more than a sound disk would need. So it keeps pace with the clock
  // while a disk works hard, and falls far behind while one fails, however many reads the kernel's cache
  // serves meanwhile.
  Duration delivered() const;
  // How many times longer the latest reads took than a sound disk may. At least 1, which it also is once
  // there have been none for a while.
  float slowness(Clock::time_point now = Clock::now()) const;

 private:
  float recent_at(Clock::time_point now) const;

  mutable std::mutex mutex_;
  Duration delivered_{};
  float recent_ = 1;
  Clock::time_point last_read_;
};

}  // namespace corrow
