#pragma once

#include <optional>

#include "base/table.h"

namespace corrow::dataset {

// Tells whether a reprocessing has corrected a clock's rate: the events' new times lie on one straight line
// over their saved ones, but for rounding. Each then says its saved time as exactly as under a plain shift.
class Drift {
 public:
  // In event order. `is_known`: its record shows that it is the saved event.
  void add(Nanos saved, Nanos now, bool is_known);
  // Takes some of the saved version's times in order, also those of events that are gone.
  void look_at(std::span<const Nanos> saved);

  bool is_steady(uint64_t saved_events) const;

 private:
  struct Point {
    long double saved = 0;
    long double shift = 0;
  };

  std::optional<Point> first_;
  Point last_;
  long double least_rate_ = -1;  // These two bound the lines that fit.
  long double greatest_rate_ = 1;
  long double longest_gap_ = 0;
  bool keeps_gaps_ = true;  // None has changed by half, as in a pulser's run that has lost an event.
  bool has_known_ = false;
  bool has_close_pair_ = false;  // If one of them is gone, the other may pass for it.
  uint64_t events_ = 0;
};

}  // namespace corrow::dataset
