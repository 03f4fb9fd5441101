#pragma once

#include <ctime>
#include <map>
#include <mutex>

#include "base/types.h"

namespace corrow {

// The processor time that one call has had, even from threads that are still at it. Safe to use from many
// threads.
class Effort {
 public:
  // The calling thread works for the call between these.
  void begin();
  void end();

  Duration spent() const;

 private:
  mutable std::mutex mutex_;
  std::map<clockid_t, Duration> begun_;  // By each thread's own clock.
  Duration ended_{};
};

}  // namespace corrow
