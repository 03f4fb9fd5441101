#pragma once

#include <span>

#include "base/json.h"

// The arithmetic of one row of an answer, which may be the sum over several parts of the detector.
namespace corrow {

struct PartFigures {
  int64_t count = 0;
  double variance = 0;              // Of the count.
  const Json* live_time = nullptr;  // Its row of live time, if it has one.
  double usual_rate = 0;            // Of the part in all rows, in Hz.
};

double live_of(const PartFigures& part);
bool is_live(const PartFigures& part);

// Gives `row` its `recorded`, `live` and `error`. For several parts, `live` is the time by which their count
// gives the sum of their rates.
void add_live_time(Json& row, std::span<const PartFigures> parts);
// Gives it its `count`, `live`, `rate`, `error`, `low` and `high`. `per_count` is variance_per_count().
void add_rate(Json& row, std::span<const PartFigures> parts, double per_count);

}  // namespace corrow
