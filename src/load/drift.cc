#include "load/drift.h"

#include <algorithm>
#include <cmath>

namespace corrow::dataset {
namespace {

// Of the difference between two times, each of which may have been rounded either way.
constexpr uint64_t kRounding = 2;

}  // namespace

void Drift::look_at(std::span<const Nanos> saved) {
  const auto are_close = [](uint64_t one, uint64_t next) {
    return one != next && next - one <= 2 * kRounding;
  };
  has_close_pair_ |= std::ranges::adjacent_find(saved, are_close) != saved.end();
}

void Drift::add(Nanos saved, Nanos now, bool is_known) {
  ++events_;
  has_known_ |= is_known;
  const Point point{static_cast<long double>(saved), static_cast<long double>(now) - saved};
  if (!first_) first_ = last_ = point;
  const long double gap = point.saved - last_.saved, change = point.shift - last_.shift;
  keeps_gaps_ &= change == 0 || 2 * std::abs(change) < std::abs(gap);
  longest_gap_ = std::max(longest_gap_, gap);
  last_ = point;
  const long double span = point.saved - first_->saved, drift = point.shift - first_->shift;
  if (span == 0) return;
  const auto [least, greatest] = std::minmax({(drift - kRounding) / span, (drift + kRounding) / span});
  least_rate_ = std::max(least_rate_, least);
  greatest_rate_ = std::min(greatest_rate_, greatest);
}

bool Drift::is_steady(uint64_t saved_events) const {
  if (has_close_pair_ && events_ < saved_events) return false;
  // Some line goes through any two bunches of events.
  return has_known_ && keeps_gaps_ && least_rate_ <= greatest_rate_ &&
         2 * longest_gap_ <= last_.saved - first_->saved;
}

}  // namespace corrow::dataset
