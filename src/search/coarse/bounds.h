#pragma once

#include "index/sketch.h"
#include "search/coarse/plan.h"

namespace corrow::coarse {

// An entry of a layer.
struct Event {
  Layer* layer = nullptr;
  uint32_t entry = 0;
  Moment own_time;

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
  // The layer has every rare enough event within so long of each entry that is a member of one of the
  // search's pairs. For the others it does not matter what is seen around them.
  Nanos surrounded = -1;

  size_t size() const { return entries.size(); }
  Event operator[](size_t index) const { return {layer, entries[index], times[index]}; }
  void find_times() {
    times.resize(size());
    if (size() == 0) return;
    const Ticks& ticks = layer->ticks();
    for (size_t index = 0; index < size(); ++index) times[index] = ticks[entries[index]];
  }
};

// Of integers. Beyond 2^53 the nearest float64 may lie on the wrong side.
expr::Estimate between(auto low, auto high) {
  auto outward = [](double nearest, double toward) {
    return std::abs(nearest) < expr::kExactInFloat ? nearest : std::nextafter(nearest, toward);
  };
  return {{outward(static_cast<double>(low), -INFINITY), outward(static_cast<double>(high), INFINITY)},
          false};
}

inline Verdict verdict_of(const expr::Estimate& condition) {
  const auto [low, high] = condition.range;
  const bool can_pass = (low <= 1) & (high >= 1);  // Without a branch.
  return static_cast<Verdict>(can_pass + (can_pass & (low > 0)));
}

// What one segment's sketch says of the values of a plan's columns.
class Bounds {
 public:
  static constexpr size_t kNoCodes = SIZE_MAX;

  Bounds(const corrow::Plan& plan, const Timeline::Segment& segment, Sketch& sketch);

  Sketch& sketch() const { return sketch_; }
  // The sketch's number for a column of a Formula, or kNoCodes.
  size_t coded(size_t column) const { return coded_[std::min(column, coded_.size() - 1)]; }
  size_t coded(const Formula& formula, size_t input) const { return coded(formula.columns[input]); }
  // The same for x, y and z, if all have codes.
  const std::optional<std::array<size_t, 3>>& axes() const { return axes_; }

  // An input of a formula: for the rows of a book's entry, and for any row.
  expr::Estimate of(size_t coded_column, const Book::Entry& entry) const {
    return {{entry.least, entry.greatest},
            entry.nans > 0,
            types_[coded_column] != Type::kBool,
            entry.ones,
            types_[coded_column] == Type::kUInt64 ? expr::Wide{entry.bits}
                                                  : expr::Wide{static_cast<int64_t>(entry.bits)}};
  }
  expr::Estimate of(const Formula& formula, size_t input) const;

  // A distance that is worked out as `radius` is truly so many steps of the grid: the least, and the most.
  // Only given axes().
  expr::Range steps_in(double radius) const;

  using Point = std::array<uint8_t, 3>;
  // Only given axes().
  std::array<const uint8_t*, 3> positions(Layer& layer) const {
    return {layer.plain_codes((*axes_)[0]), layer.plain_codes((*axes_)[1]), layer.plain_codes((*axes_)[2])};
  }
  Point point_of(const Event& event) const {
    return {event.code((*axes_)[0]), event.code((*axes_)[1]), event.code((*axes_)[2])};
  }

 private:
  Sketch& sketch_;
  const Timeline::Segment& segment_;
  const uint32_t run_;
  std::vector<size_t> coded_;
  std::optional<std::array<size_t, 3>> axes_;
  std::vector<Type> types_;  // By the sketch's columns.
};

}  // namespace corrow::coarse
