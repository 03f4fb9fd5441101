#pragma once

#include <cmath>

#include "base/types.h"

namespace corrow {

// A sum of times, which falls by a factor of e in each `memory`.
class Fading {
 public:
  using Seconds = std::chrono::duration<double>;

  explicit Fading(Seconds memory) : memory_(memory) {}

  Seconds at(Clock::time_point now) const { return sum_ * std::exp((updated_ - now) / memory_); }
  void set(Seconds sum, Clock::time_point now) {
    sum_ = sum;
    updated_ = now;
  }
  void add(Seconds more, Clock::time_point now) { set(at(now) + more, now); }

 private:
  Seconds memory_;
  Seconds sum_{};
  Clock::time_point updated_;
};

}  // namespace corrow
