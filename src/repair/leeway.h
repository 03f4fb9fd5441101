#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/types.h"

namespace corrow::cluster {

// How long a scrub may stand aside: a quarter of all time, of which it can save up five minutes.
class Leeway {
 public:
  // False if there is too little left for `pause`.
  bool spend(Duration pause, Clock::time_point now) {
    saved_ = std::min(saved_ + (now - std::exchange(counted_, now).value_or(now)) / 4, kMostSaved);
    if (saved_ < pause) return false;
    saved_ -= pause;
    return true;
  }

 private:
  static constexpr Duration kMostSaved = 5min;

  Duration saved_ = kMostSaved;
  std::optional<Clock::time_point> counted_;
};

}  // namespace corrow::cluster
