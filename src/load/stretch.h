#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/table.h"

namespace corrow::dataset {

// An uploaded row, and the stored row that it is taken for.
struct Match {
  uint32_t row;
  uint32_t at;
};
using Stretch = std::span<const Match>;

// From `event` on, the uploaded events have in `column` the values of the stored ones from `other` on.
struct Slip {
  std::string column;  // Empty if nothing shows either that they are those events, or that they are not.
  uint64_t event = 0;
  uint64_t other = 0;
};

// Of up to a thousand or so of the values at 1 to `count` - 1.
double quantile(double share, size_t count, auto value) {
  std::vector<double> values;
  for (size_t index = 1; index < count; index += count / 1024 + 1) values.push_back(value(index));
  const auto wanted = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, wanted);
  return *wanted;
}

// Finds the rows of a table by their event numbers.
class RowsByNumber {
 public:
  explicit RowsByNumber(const Table& events);

  // It is quickest if that is the row `guess`.
  std::optional<uint32_t> find(uint64_t number, size_t guess) const;

 private:
  std::span<const uint64_t> numbers_;
  std::vector<uint32_t> order_;
};

// A column that the upload and the stored rows both have. If they differ in its type, values are
// compared in one that both fit, or in the coarser of two floats.
class SharedColumn {
 public:
  SharedColumn(const Column& given, const Column& stored);

  // How well the values rise and fall as the stored ones do. A new calibration keeps nearly all of that.
  struct Fit {
    double misses = 0;    // A share of the steps.
    double evidence = 0;  // The odds against so few by chance, as a natural logarithm.
  };

  const std::string& name() const { return given_->field.name; }
  std::string_view given(uint32_t row) const;
  std::string_view stored(uint32_t at) const;
  // Finite, or NaN.
  double given_number(uint32_t row) const;
  double stored_number(uint32_t at) const;
  bool keeps(Match match) const;
  bool keeps(Stretch stretch) const;
  Fit fit(Stretch stretch) const;
  // Whether there are too many values for all to be kept by chance.
  bool varies(Stretch stretch) const;
  // As a count of the rows would, whichever events they are.
  bool rises_around(Stretch stretch) const;
  // The first stored row with the value of `row`.
  std::optional<uint32_t> find(uint32_t row) const;

 private:
  const Column* given_;
  const Column* stored_;
  std::vector<std::shared_ptr<const Column>> converted_;
};

// Holds stretches of uploaded events against their rivals: the stored events whose numbers are all higher or
// lower by the same amount. Either side may lack any of the numbers.
class StretchJudge {
 public:
  static constexpr int64_t kNearRivals = 256;  // On each side.
  static constexpr size_t kLeastValues = 6;    // Fewer might be equal by chance.
  // The evidence at which a column counts as following the stored one, and that below which it plainly does
  // not.
  static constexpr double kFollows = 20;
  static constexpr double kStrays = 4;

  // Both are in event order, and outlive this.
  StretchJudge(const Table& events, const Table& stored);

  const Table& stored() const { return stored_; }
  const std::vector<SharedColumn>& columns() const { return columns_; }
  // By how much the numbers count.
  uint64_t number_step() const { return number_step_; }
  double correction_between(Match from, Match to) const;

  // A rival that a column shows the stretch to be, or else one that nothing rules out. `before` is the match
  // on the other side of a jump in the correction, if the stretch follows one.
  std::optional<Slip> judge(Stretch stretch, std::optional<Match> before = {}) const;
  // A rival that nothing rules out, and in which it has the correction of `beside` to within `tolerance`.
  std::optional<Slip> rival_like(Stretch stretch, Match beside, double tolerance) const;

 private:
  class Trial;

  long double correction(Match match) const;
  // The stored row at which `row` would have most nearly that correction.
  uint32_t nearest(uint32_t row, long double correction) const;

  const Table& events_;
  const Table& stored_;
  RowsByNumber stored_rows_;
  uint64_t number_step_ = 0;
  std::vector<SharedColumn> columns_;
};

}  // namespace corrow::dataset
