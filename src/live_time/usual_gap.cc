#include "live_time/usual_gap.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace corrow {

double usual_gap(const Presence& presence, double time) {
  auto length_of = [](size_t bits) { return std::ldexp(std::numbers::sqrt2 / 2, static_cast<int>(bits)); };
  double gap = 0;
  for (double limit = kMostGaps * time / static_cast<double>(presence.count);; limit = kMostGaps * gap) {
    double sum = 0, squares = 0;
    uint64_t odd = std::min(kOddGaps, presence.count / 4);
    for (size_t bits = presence.gaps.size() - 1; bits > 0; --bits) {
      if (presence.gaps[bits] == 0 || length_of(bits) > limit) continue;
      const uint64_t skipped = std::min(odd, presence.gaps[bits]);
      odd -= skipped;
      const double own = static_cast<double>(presence.gaps[bits] - skipped) * length_of(bits);
      sum += own, squares += own * length_of(bits);
    }
    gap = sum > 0 ? squares / sum / 2 : 0;
    if (kMostGaps * gap <= limit) return gap;
  }
}

}  // namespace corrow
