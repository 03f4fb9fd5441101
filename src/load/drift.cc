#include "load/drift.h"

#include <algorithm>
#include <cmath>

namespace corrow::dataset {

void Drift::add(Nanos saved, Nanos now, bool is_known) {
  has_known_ |= is_known;
  const Point point{static_cast<long double>(saved), static_cast<long double>(now) - saved};
  if (!first_) first_ = last_ = point;
  const long double gap = point.saved - last_.saved, change = point.shift - last_.shift;
  keeps_gaps_ &= change == 0 || 2 * std::abs(change) < std::abs(gap);
  longest_gap_ = std::max(longest_gap_, gap);
  last_ = point;
  const long double span = point.saved - first_->saved, drift = point.shift - first_->shift;
  if (span == 0) return;
  // Each of the two may have been rounded either way.
  const auto [least, greatest] = std::minmax({(drift - 2) / span, (drift + 2) / span});
  least_rate_ = std::max(least_rate_, least);
  greatest_rate_ = std::min(greatest_rate_, greatest);
}

// Some line goes through any two bunches of events.
bool Drift::is_steady() const {
  return has_known_ && keeps_gaps_ && least_rate_ <= greatest_rate_ &&
         2 * longest_gap_ <= last_.saved - first_->saved;
}

}  // namespace corrow::dataset
