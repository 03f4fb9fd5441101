#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/table.h"
#include "expr/exact.h"
#include "expr/expression.h"

namespace corrow::expr {

// The `--set 'NAME = EXPRESSION'` steps of one load. They apply in order, each seeing the file's columns and
// the earlier steps'. `row` numbers the rows of the upload from 0; if the file has such a column, only in
// exactly `event = row`.
//
// Integers and decimal constants are exact fractions throughout, so `time = ticks * 2.5 ns` loses nothing.
// A step sees decimal columns, and what was made from them or leads to `time`, before they are rounded to
// float64. An exact result that float64 would move by a half or more is refused, unless it leads to `time`.
// So is an integer beyond 2^53 beside a float, as in a cut, but for the sum that makes `time`.
// A time that falls between nanoseconds is rounded down, or if it came from those or a float, to the nearest.
// `time` and `saved_time` come out as int64, `run` as uint32, `event` as uint64, energy and position as
// floats, a plain copy of a column in its own type, and anything else as bool, int64, uint64 (if made of
// uint64s) or float64. The types depend on the schema alone, never on the values.
class Derivation {
 public:
  // Throws kInput if a step is malformed. For each float column NAME among `widened`, a batch has a uint8
  // column "bits of NAME" with the width that its values had, which apply() takes out.
  explicit Derivation(const std::vector<std::string>& steps, std::vector<std::string> widened = {});

  // From now on a null acts in a step as in a cut, and where it makes the result NaN, that is null too.
  void keep_nulls() { keeps_nulls_ = true; }

  // Adds or replaces the named columns of the upload's next batch, which may have no rows. The source columns
  // stay. Throws kInput, naming the row, for a null integer or a result that doesn't fit.
  // So it does if `time` comes from a sum of which only one side has a unit, unless the other is 0 or a date.
  void apply(Table& batch, Decimals decimals = {}, const std::vector<std::string>& timestamps = {});

  // After a batch: a step or a column's type gave `time` its unit, so it is no bare number.
  bool knows_time_unit() const { return power_of_time("time") >= 1; }

  // After a batch: the steps made that column from `row`.
  bool comes_from_row(const std::string& column) const { return from_row_.contains(column); }

  // After the last batch: throws kInput if `time` came from floats that step by over 1 ns and `accepted`, or
  // fell between two nanoseconds and no step is accepted.
  void refuse_rounded_times(std::optional<Nanos> accepted) const;

  // For the user, after the last batch: what `row` meant.
  std::vector<std::string> notes() const;

 private:
  struct Step {
    std::string name;
    Expression value;
    bool leads_to_time = false;  // It makes `time`, or a column that such a step reads.
    bool is_read = false;        // By a later step that leads to `time`.
    double coarsest = 0;         // The largest step between neighbouring source floats so far, in ns.
    bool has_fractions = false;
    std::optional<uint64_t> first_moved;  // A row whose time was rounded: see Integers.

    bool numbers_rows() const { return name == "event" && value.text() == "row"; }
    // Integers that came from floats and lead to `time` are added to `digits` too.
    Bytes compute(const ExactRows& rows, Type type, Unrounded& digits);
    // `digits` hold these rows from `first` on.
    void refuse_rounding(const ExactRows& rows, const Unrounded& digits, size_t first) const;
  };
  void take_float_bits(Table& batch);
  Column compute(Step& step, const Table& batch, UnroundedColumns& unrounded);
  Column compute_around_nulls(Step& step, const Table& batch, UnroundedColumns& unrounded);
  // 1 for a time, -1 for a rate, and 0 for a bare number. A timestamp times `1 ns` has 2, and is a time too.
  double power_of_time(const std::string& column) const;
  double power_of_time(const Node& node) const;
  void refuse_second_unit(const Node& node) const;
  void refuse_bare_terms(const Node& node, const ExactRows& rows, bool is_scaled) const;

  std::vector<Step> steps_;
  std::vector<std::string> widened_;
  FloatBits float_bits_;                          // Of the columns so far.
  std::map<std::string, double> powers_of_time_;  // Of the columns so far.
  std::vector<std::string> timestamps_;           // Those of the batch that no step has replaced so far.
  std::set<std::string> from_row_;
  uint64_t rows_seen_ = 0;
  bool ignored_row_column_ = false;
  bool keeps_nulls_ = false;
};

}  // namespace corrow::expr
