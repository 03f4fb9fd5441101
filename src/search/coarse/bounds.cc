#include "search/coarse/bounds.h"

#include "search/exact/events.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::Source;

// Beyond 2^53 the nearest float64 may lie on the wrong side.
Estimate between(auto low, auto high) {
  auto outward = [](double nearest, double toward) {
    return std::abs(nearest) < expr::kExactInFloat ? nearest : std::nextafter(nearest, toward);
  };
  return {{outward(static_cast<double>(low), -INFINITY), outward(static_cast<double>(high), INFINITY)},
          false};
}

}  // namespace

Bounds::Bounds(const corrow::Plan& plan, const Timeline::Segment& segment, Sketch& sketch)
    : sketch_(sketch), segment_(segment), run_(plan.timeline->runs[segment.run].number) {
  const Footer& footer = sketch.footer();
  auto add = [&](size_t column, bool exists) {
    coded_.push_back(exists && footer.has_codes(column) ? column : kNoCodes);
  };
  for (const Field& field : plan.schema()) {
    const size_t column = index_of(footer.schema, field.name);
    add(column, column < footer.schema.size());
  }
  add(footer.r_column(), true);
  add(footer.rho_column(), true);
  coded_.push_back(kNoCodes);
  for (const Field& field : footer.schema) types_.push_back(field.type);
  types_.resize(sketch.columns(), Type::kFloat64);
  const size_t r = plan.schema().size();
  if (const AddedSketch* added = sketch.added()) {
    for (const auto& [column, field] : std::views::enumerate(plan.schema())) {
      const std::optional<size_t> own = added->column_of(field.name);
      if (!own) continue;
      coded_[column] = footer.sketch_columns() + *own;
      types_[coded_[column]] = added->type(*own);
    }
    if (added->r_column()) coded_[r + 1] = 1 + (coded_[r] = footer.sketch_columns() + *added->r_column());
  }
  if (plan.position_columns && coded_[r] != kNoCodes) {
    const auto [x, y, z] = *plan.position_columns;
    axes_ = {coded_[x], coded_[y], coded_[z]};
  }
}

Estimate Bounds::of(const Formula& formula, size_t input) const {
  if (const size_t column = coded(formula, input); column != kNoCodes)
    return of(column, sketch_.book(column).tree()[1]);
  const expr::Input& written = formula.estimator.inputs()[input];
  const SegmentInfo& stored = segment_.stored;
  if (written.source == Source::kColumn) {
    if (formula.columns[input] == kTimeColumn) return between(stored.first_time, stored.last_time);
    if (formula.columns[input] == kRunColumn) return between(run_, run_);
    if (formula.columns[input] == kEventColumn) return between(stored.min_event, stored.max_event);
  }
  return expr::possible_values(written);
}

expr::Range Bounds::steps_in(double radius) const {
  constexpr double kUnderflow = 0x1p-535;  // Squares that underflow move a distance by less than this.
  const double step = sketch_.book(axes_->front()).step();
  return {(radius - kUnderflow) / step, (radius + kUnderflow) / step};
}

// The sum is in the order of the exact one.
Estimate Bounds::distance(Point to, Point from) const {
  expr::Range sum{0, 0};
  for (size_t axis = 0; axis < 3; ++axis) {
    const Book& book = sketch_.book((*axes_)[axis]);
    const Book::Entry &a = book[to[axis]], &b = book[from[axis]];
    if (a.nans + b.nans > 0) return {{INFINITY, -INFINITY}};
    const double up = a.greatest - b.least, down = b.greatest - a.least;
    if (!std::isfinite(up + down)) return {{0, INFINITY}};
    const double near = std::min({up, down, 0.0}), far = std::max(up, down);
    sum = {sum.low + near * near, sum.high + far * far};
  }
  return {{std::sqrt(sum.low), std::sqrt(sum.high)}, false};
}

Estimate Bounds::without_codes(const Formula& formula, size_t input, const Subjects& subjects) const {
  const expr::Input& written = formula.estimator.inputs()[input];
  const Event* event = subjects[written.subject];
  if (written.source == Source::kDistance && axes_)
    return distance(point_of(*event), point_of(*subjects[written.from]));
  if (written.source == Source::kDt) {
    const Moment to = event->time(), from = subjects[written.from]->time();
    Nanos low = 0, high = 0;
    if (__builtin_sub_overflow(to.low, from.high, &low) || __builtin_sub_overflow(to.high, from.low, &high))
      return expr::possible_values(written);
    return between(low, high);
  }
  if (written.source == Source::kColumn && formula.columns[input] == kTimeColumn) {
    const Moment time = written.unshifted ? event->own_time : event->time();
    return between(time.low, time.high);
  }
  if (written.source == Source::kColumn && formula.columns[input] == kEventColumn) {
    const BlockBounds& block = sketch_.footer().blocks[event->row() / kBlockRows];
    return between(block.min_event, block.max_event);
  }
  return of(formula, input);
}

}  // namespace corrow::coarse
