#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/types.h"

namespace corrow {

// A gateway's one budget for calls that repeat work, whatever the reason. The client's `Thrifty` is its like.
// Safe to use from many threads.
class Allowance {
 public:
  static constexpr double kShare = 0.05;  // Of the first calls.
  // What can be saved up, or owed: this, or the calls of the widest search. The slices of one node may have
  // that many spares.
  static constexpr int kBurst = 32;
  // But no more than this. Where gateways are many, each search may find all of it saved up.
  static constexpr int kMostSaved = 4 * kBurst;

  // Calls are repeated even without room if their node is lost.
  void note_calls(size_t first, size_t repeated) {
    std::lock_guard lock(mutex_);
    const double growth = std::clamp<double>(first - burst_, 0, kMostSaved - burst_);
    burst_ += growth;
    calls_ = std::clamp(calls_now() + growth + kShare * first - repeated, -burst_, burst_);
  }

  bool has_room() {
    std::lock_guard lock(mutex_);
    return calls_now() > 0;
  }

 private:
  // It also earns a call each second, or a gateway with few searches would stay in debt for hours.
  double calls_now() {
    const auto now = Clock::now();
    const double earned = (now - std::exchange(updated_, now)) / 1.0s;
    return calls_ = std::min(calls_ + earned, burst_);
  }

  std::mutex mutex_;
  double burst_ = kBurst;
  double calls_ = kBurst;
  Clock::time_point updated_ = Clock::now();
};

}  // namespace corrow
