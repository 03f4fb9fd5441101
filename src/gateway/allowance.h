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
  void note_calls(size_t first, size_t repeated, Clock::time_point now = Clock::now()) {
    std::lock_guard lock(mutex_);
    const double before = calls_now(now) - burst();
    widest_ = std::max(widest_, first);
    calls_ = std::clamp(before + burst() + kShare * first - repeated, -burst(), burst());
  }

  bool has_room(Clock::time_point now = Clock::now()) {
    std::lock_guard lock(mutex_);
    return calls_now(now) > 0;
  }

 private:
  // It also earns a call each second, or a gateway with few searches would stay in debt for hours. But where
  // searches are wide, gateways are many. All together earn no more than kBurst of them.
  double calls_now(Clock::time_point now) {
    const double earned = (now - std::exchange(updated_, now)) / 1.0s * kBurst / widest_;
    return calls_ = std::min(calls_ + earned, burst());
  }
  double burst() const { return std::min<double>(widest_, kMostSaved); }

  std::mutex mutex_;
  size_t widest_ = kBurst;
  double calls_ = kBurst;
  Clock::time_point updated_ = Clock::now();
};

}  // namespace corrow
