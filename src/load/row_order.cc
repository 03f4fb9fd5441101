#include "load/row_order.h"

#include <cmath>

#include "snapshots/events.h"

namespace corrow::dataset {

bool are_same(long double one, long double other) {
  return one == other || (std::isnan(one) && std::isnan(other));
}

Values values_of(const Column& column) {
  return visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>)
      return Values(std::from_range, column.values<T>());
    else
      return Values();
  });
}

void RowOrder::Gaps::add_tied(long double value, bool is_second) {
  zero_in_ties.add(!std::isnormal(value));
  if (!is_second) return;
  alike_in_ties.add(are_same(value, in_ties.value_or(value)));
  in_ties = value;
}

void RowOrder::Gaps::add(uint64_t gap, long double value) {
  if (std::isnan(value)) return;
  is_equal &= value == gap;
  const auto [last_gap, last_value] = last.value_or(std::pair(gap, value));
  if (value == last_value) {
    level += gap != last_gap;
  } else if (gap == last_gap) {
    ++erratic;
  } else {
    rises.add((value > last_value) == (gap > last_gap));
  }
  last = {gap, value};
}

bool RowOrder::Gaps::are_given() const {
  return zero_in_ties.is_rule() && last &&
         (is_equal || Share{rises.held, rises.failed + level + erratic}.is_rule());
}

bool RowOrder::Gaps::may_decide() const {
  const auto [against, along] = std::minmax(rises.held, rises.failed);
  return alike_in_ties.is_rule() && (against + erratic == 0 || Share{along, against + erratic}.is_rule());
}

void RowOrder::add(const Table& events, const Column& column) {
  const std::span<const Nanos> times = times_of(events);
  const Values values = values_of(column);
  const long double precision = column.field.type == Type::kFloat32   ? std::numeric_limits<float>::epsilon()
                                : column.field.type == Type::kFloat64 ? std::numeric_limits<double>::epsilon()
                                                                      : 0;
  for (size_t row = 1; row < events.rows; ++row) {
    const long double before = values[row - 1], value = values[row];
    if (const uint64_t gap = static_cast<uint64_t>(times[row]) - static_cast<uint64_t>(times[row - 1])) {
      since_last_.add(gap, value);
      until_next_.add(gap, before);
    } else {
      splits_a_tie_ |= !are_same(before, value);
      since_last_.add_tied(value, row > 1 && times[row - 2] != times[row]);
      until_next_.add_tied(before, row + 1 < events.rows && times[row + 1] != times[row]);
    }
    if (row == 1 || times[row - 2] == times[row]) continue;
    const long double step = value - before, rounding = 4 * std::abs(value) * precision;
    const bool is_even = step != 0 && std::abs(step - (before - values[row - 2])) <= rounding;
    even_steps_.add(is_even);
    counts_.add(is_even && !is_float(column.field.type) && std::abs(step) == 1);
  }
}

bool RowOrder::is_followed() const {
  return splits_a_tie_ && (counts_.is_rule() || since_last_.are_given() || until_next_.are_given());
}

bool RowOrder::may_be_followed() const {
  return is_followed() ||
         (splits_a_tie_ && (even_steps_.is_rule() || since_last_.may_decide() || until_next_.may_decide()));
}

}  // namespace corrow::dataset
