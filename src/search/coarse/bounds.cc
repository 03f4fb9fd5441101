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
  if (plan.position_columns && footer.has_codes(footer.r_column())) {
    const auto [x, y, z] = *plan.position_columns;
    axes_ = {coded_[x], coded_[y], coded_[z]};
    for (size_t axis = 0; axis < 3; ++axis) axis_books_[axis] = &sketch.book((*axes_)[axis]);
  }
}

size_t Bounds::coded(const Formula& formula, size_t input) const {
  const Source source = formula.estimator.inputs()[input].source;
  return source == Source::kColumn || source == Source::kR || source == Source::kRho
             ? coded(formula.numbers[input])
             : kNoCodes;
}

Estimate Bounds::of(size_t coded_column, const Book::Entry& entry) const {
  const Schema& schema = sketch_.footer().schema;
  const bool is_unsigned = coded_column < schema.size() && schema[coded_column].type == Type::kUInt64;
  return {{entry.least, entry.greatest},
          entry.nans > 0,
          entry.ones,
          is_unsigned ? expr::Wide{entry.bits} : expr::Wide{static_cast<int64_t>(entry.bits)}};
}

Estimate Bounds::of(const Formula& formula, size_t input) const {
  if (const size_t column = coded(formula, input); column != kNoCodes)
    return of(column, sketch_.book(column).tree()[1]);
  const expr::Input& written = formula.estimator.inputs()[input];
  const SegmentInfo& stored = segment_.stored;
  if (written.source == Source::kColumn) {
    if (formula.numbers[input] == kTimeColumn) return between(stored.first_time, stored.last_time);
    if (formula.numbers[input] == kRunColumn) return between(run_, run_);
    if (formula.numbers[input] == kEventColumn) return between(stored.min_event, stored.max_event);
  }
  return expr::possible_values(written);
}

Estimate Bounds::of(const Formula& formula, size_t input, const Subjects& subjects) const {
  const expr::Input& written = formula.estimator.inputs()[input];
  const Event* event = subjects[written.subject];
  if (const size_t column = coded(formula, input); column != kNoCodes)
    return of(column, sketch_.book(column)[event->code(column)]);
  if (written.source == Source::kDistance && axes_) {
    Estimate length = squared_distance(point_of(*event), point_of(*subjects[written.from]));
    if (length.has_numbers()) length.range = {std::sqrt(length.range.low), std::sqrt(length.range.high)};
    return length;
  }
  if (written.source == Source::kDt) {
    const Moment to = event->time(), from = subjects[written.from]->time();
    Nanos low = 0, high = 0;
    if (__builtin_sub_overflow(to.low, from.high, &low) || __builtin_sub_overflow(to.high, from.low, &high))
      return expr::possible_values(written);
    return between(low, high);
  }
  if (written.source == Source::kColumn && formula.numbers[input] == kTimeColumn) {
    const Moment time = written.unshifted ? event->own_time : event->time();
    return between(time.low, time.high);
  }
  return of(formula, input);
}

}  // namespace corrow::coarse
