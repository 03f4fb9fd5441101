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

  bool is_steady() const;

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
};

}  // namespace corrow::dataset
