#pragma once

#include <cstdint>

#include "base/error.h"

// Work whose length depends on a request counts its steps, of about 10 ns each. That is all it takes for the
// work to be cancelled, and for its memory to be counted: see Meter::Work.
namespace corrow {

struct StepCount {
  uint64_t taken = 0;
  uint64_t next_look = 0;
};
inline constinit thread_local StepCount steps_of_thread;

// Throws if the thread's StepLimit or its meter allows no more. It may wait, so hold no lock.
void look_at_meter();

// Now and then it calls look_at_meter().
inline void take_steps(uint64_t count = 1) {
  steps_of_thread.taken += count;
  if (steps_of_thread.taken > steps_of_thread.next_look) [[unlikely]]
    look_at_meter();
}

// While it lives, its thread may take this many steps, and then throws `beyond`. The innermost limit applies.
class StepLimit {
 public:
  StepLimit(uint64_t steps, Error beyond);
  StepLimit(const StepLimit&) = delete;
  StepLimit& operator=(const StepLimit&) = delete;
  ~StepLimit();

 private:
  friend void look_at_meter();

  const uint64_t end_;
  const Error beyond_;
  const StepLimit* const outer_;
};

// For a store with a budget of its own, such as the cache: it has taken over this many bytes that the thread
// allocated, or if negative, has left them to the thread to free.
void hand_over_bytes(int64_t bytes);

}  // namespace corrow
