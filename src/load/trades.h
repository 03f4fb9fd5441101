#pragma once

#include "load/row_order.h"

namespace corrow::dataset {

// What one column shows of events of one time changing places, though it was calibrated or fitted again.
//
// It goes by the order of the values, which a calibration keeps. A tie has traded if its events fit one
// another's saved ranks, and miss their own by far more than the run's ranks have changed otherwise.
class Trades {
 public:
  using Pair = std::pair<uint32_t, uint32_t>;

  // For some stored rows in event order: their times and values, and the upload's values or NaN. Returns two
  // of them that have traded. Unless it `bears_noise`, it stops at the first sign of a new fit.
  std::optional<Pair> compare(std::span<const Nanos> times, const Values& before, const Values& now,
                              bool bears_noise);

  // No two neighbours have changed their order, tied or not.
  bool keeps_all_order() const { return within_ties_.failed + between_times_.failed == 0; }
  // Ties keep theirs, but for the noise of a new fit.
  bool keeps_ties() const { return within_ties_.is_rule() && (within_ties_.failed == 0 || is_noisy_); }
  // Where a tie has turned, ranks have changed in other ways too.
  bool is_noisy() const { return is_noisy_; }

 private:
  Share within_ties_;
  Share between_times_;
  bool is_noisy_ = false;
};

}  // namespace corrow::dataset
