#pragma once

#include <algorithm>
#include <cmath>

#include "base/threads.h"
#include "index/skim_rules.h"

namespace corrow {

// As in SkimRules::bounds.
std::vector<ValueLimits> bounds_of(const Table& segment, ThreadPool* helpers);

// For each of `rules.all`, the rows that it promises and perhaps a few more, ascending. Answers depend on
// this and on bounds_of(), and on nothing else that makes skims. The last band must have no box.
std::vector<std::vector<uint32_t>> rows_by_rules(const Table& segment, const SkimRules& rules,
                                                 ThreadPool* helpers);

// The columns x, y and z, if a segment has them all as floats.
class Positions {
 public:
  explicit Positions(const Table& segment);

  bool exist() const { return axes_[0] != nullptr; }
  const std::array<const Column*, 3>& axes() const { return axes_; }
  bool has_column(const Column& column) const { return std::ranges::contains(axes_, &column); }
  double radius(uint32_t row) const {
    return std::hypot(at(*axes_[0], row), at(*axes_[1], row), at(*axes_[2], row));
  }
  double squared_distance(uint32_t row, uint32_t other) const {
    double sum = 0;
    for (const Column* axis : axes_) {
      const double apart = at(*axis, row) - at(*axis, other);
      sum += apart * apart;
    }
    return sum;
  }

 private:
  static double at(const Column& axis, uint32_t row) {
    return axis.field.type == Type::kFloat32 ? axis.values<float>()[row] : axis.values<double>()[row];
  }

  std::array<const Column*, 3> axes_{};
};

// Of a column of integers.
inline bool are_equal(const Column& column, uint32_t row, uint32_t other) {
  return visit_type(column.field.type,
                    [&]<class T>(T) { return column.values<T>()[row] == column.values<T>()[other]; });
}

}  // namespace corrow
