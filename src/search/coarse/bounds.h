#pragma once

#include "index/sketch.h"
#include "search/coarse/plan.h"

namespace corrow::coarse {

// An entry of a layer.
struct Event {
  Layer* layer = nullptr;
  uint32_t entry = 0;
  Moment own_time;
  Nanos move = 0;  // By a shift.

  Moment time() const { return {shifted(own_time.low, move), shifted(own_time.high, move)}; }
  uint8_t code(size_t column) const { return layer->codes(column)[entry]; }
  uint32_t row() const { return layer->row(entry); }
  bool is(const Event& other) const {
    if (layer == other.layer) return entry == other.entry;
    return own_time.low <= other.own_time.high && other.own_time.low <= own_time.high && row() == other.row();
  }
};

// Entries of one layer.
struct Entries {
  Layer* layer = nullptr;
  std::vector<uint32_t> entries;
  std::vector<Moment> times;

  size_t size() const { return entries.size(); }
  Event operator[](size_t index) const { return {layer, entries[index], times[index]}; }
  void find_times() {
    times.resize(size());
    if (size() == 0) return;
    const Ticks& ticks = layer->ticks();
    for (size_t index = 0; index < size(); ++index) times[index] = ticks[entries[index]];
  }
};

// By expr::Subject; null for those that are absent.
struct Subjects : std::array<const Event*, expr::kSubjects> {
  Subjects() : array{} {}
  const Event*& operator[](expr::Subject subject) { return data()[std::to_underlying(subject)]; }
  const Event* operator[](expr::Subject subject) const { return data()[std::to_underlying(subject)]; }
};

inline Verdict verdict_of(const expr::Estimate& condition) {
  return !condition.can_be(true) ? kNo : condition.can_be(false) ? kMaybe : kYes;
}

// What one segment's sketch says of the values of a plan's columns.
class Bounds {
 public:
  static constexpr size_t kNoCodes = SIZE_MAX;

  Bounds(const corrow::Plan& plan, const Timeline::Segment& segment, Sketch& sketch);

  Sketch& sketch() const { return sketch_; }
  // The sketch's number for a column of a Formula, or kNoCodes.
  size_t coded(size_t column) const { return coded_[std::min(column, coded_.size() - 1)]; }
  size_t coded(const Formula& formula, size_t input) const;
  // The same for x, y and z, if all have codes.
  const std::optional<std::array<size_t, 3>>& axes() const { return axes_; }

  // An input of a formula: for the rows of a book's entry; for any row; and for these events. The last is not
  // for a class or a near.
  expr::Estimate of(size_t coded_column, const Book::Entry& entry) const;
  expr::Estimate of(const Formula& formula, size_t input) const;
  expr::Estimate of(const Formula& formula, size_t input, const Subjects& subjects) const;

  using Point = std::array<uint8_t, 3>;
  // Only given axes().
  std::array<const uint8_t*, 3> positions(Layer& layer) const {
    return {layer.codes((*axes_)[0]), layer.codes((*axes_)[1]), layer.codes((*axes_)[2])};
  }
  Point point_of(const Event& event) const {
    return {event.code((*axes_)[0]), event.code((*axes_)[1]), event.code((*axes_)[2])};
  }
  // The sum is in the order of the exact one. It has no number if a coordinate is NaN.
  expr::Estimate squared_distance(Point to, Point from) const {
    expr::Estimate sum{{0, 0}, false};
    double finite = 0;
    for (size_t axis = 0; axis < 3; ++axis) {
      const Book::Entry &a = (*axis_books_[axis])[to[axis]], &b = (*axis_books_[axis])[from[axis]];
      const double up = a.greatest - b.least, down = b.greatest - a.least;
      const double near = std::min(std::min(up, down), 0.0), far = std::max(up, down);
      sum.range = {sum.range.low + near * near, sum.range.high + far * far};
      finite += up + down;
    }
    if (std::isfinite(finite)) [[likely]]
      return sum;
    return std::ranges::contains(to, 0) || std::ranges::contains(from, 0)
               ? expr::Estimate{{INFINITY, -INFINITY}}
               : expr::Estimate{{0, INFINITY}};
  }

 private:
  Sketch& sketch_;
  const Timeline::Segment& segment_;
  const uint32_t run_;
  std::vector<size_t> coded_;
  std::optional<std::array<size_t, 3>> axes_;
  std::array<const Book*, 3> axis_books_{};
};

}  // namespace corrow::coarse
