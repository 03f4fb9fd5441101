#pragma once

#include "base/table.h"
#include "load/share.h"

namespace corrow::dataset {

inline constexpr size_t kFirstField = 3;  // After time, run and event.

// A column's, none of them rounded.
using Values = std::vector<long double>;
Values values_of(const Column& column);
bool are_same(long double one, long double other);  // Two NaNs are.

// Tells whether a column's values follow from the order of a run's rows and their times. Such a column stays
// as it is when two events of one time change places, so it can't show that none have.
class RowOrder {
 public:
  // The run comes in parts, each in event order. `column` is one of `events`.
  void add(const Table& events, const Column& column);

  // It counts the rows, or gives the time to a neighbour.
  bool is_followed() const;
  // Or it has other even steps, or may be any function of that time or of the place in a tie. But so may an
  // event's own value.
  bool may_be_followed() const;

 private:
  // How the values go with the times to the neighbours on one side.
  struct Gaps {
    // `is_second`: that neighbour is the tie's outermost.
    void add_tied(long double value, bool is_second);
    void add(uint64_t gap, long double value);
    bool are_given() const;
    bool may_decide() const;

    Share zero_in_ties;  // Or no finite number, as a logarithm or a rate would be.
    Share alike_in_ties;
    bool is_equal = true;
    Share rises;           // With the gap, where both change.
    uint64_t level = 0;    // Only the gap does.
    uint64_t erratic = 0;  // Only the value.
    std::optional<long double> in_ties;
    std::optional<std::pair<uint64_t, long double>> last;
  };

  bool splits_a_tie_ = false;
  Share even_steps_;  // Not those among the events of one time, where modules may come in turn.
  Share counts_;      // Those of them that are an integer's steps of 1.
  Gaps since_last_;
  Gaps until_next_;
};

}  // namespace corrow::dataset
