#pragma once

#include <cmath>
#include <vector>

#include "load/stretch.h"

namespace corrow::dataset {

// How far the uploaded values of a column are from stored ones, whatever its calibration.
//
// The distinct values in a sample of the stored rows are the marks of a scale, on which distances are
// measured. An uploaded value goes there as it is, or by its rank if that fits better.
class Likeness {
 public:
  // `column` outlives this. `matches` has some, in the order of the `stored_rows` rows.
  Likeness(const SharedColumn& column, Stretch matches, size_t stored_rows);

  // Places on the scale.
  double given(uint32_t row) const { return calibration_(column_.given_number(row)); }
  double stored(uint32_t at) const { return scale_(column_.stored_number(at)); }
  double distance(Match match) const { return std::abs(given(match.row) - stored(match.at)); }

  // Nearly every event is this near to its stored value.
  double tolerance() const { return tolerance_; }
  // Whether that is far nearer than by chance.
  bool follows() const { return follows_; }
  // A value that is within this of the stored one may as well be equal to it.
  double grain(uint32_t at) const;
  // Whether the stored value is one that many events have, and no measurement.
  bool is_label(uint32_t at) const { return width(at) >= 0.25; }
  // Whether it has so many digits that hardly any other is equal to it.
  bool is_unique(uint32_t at) const { return width(at) <= 1.0 / 32; }

 private:
  // Straight between its points. It is a step further for a value beyond them, and has a place apart for NaN.
  struct Curve {
    std::vector<double> from;  // Rises.
    std::vector<double> to;
    double operator()(double value) const;
  };

  void mark_scale();
  // How much of the scale the stored value takes.
  double width(uint32_t at) const;
  Curve by_rank(Stretch sample, bool reversed) const;
  double misfit(const Curve& curve, Stretch sample) const;

  const SharedColumn& column_;
  size_t stored_rows_;
  Curve scale_;
  std::vector<double> shares_;  // Of the sample, that repeats the value of each mark.
  double resolution_ = INFINITY;
  Curve calibration_;
  bool is_by_rank_ = false;
  double tolerance_ = 0;
  bool follows_ = false;
};

}  // namespace corrow::dataset
