#include "search/coarse/bounds.h"

#include "search/exact/events.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::Source;

}  // namespace

Bounds::Bounds(const corrow::Plan& plan, const Timeline::Segment& segment, Sketch& sketch)
    : sketch_(sketch), segment_(segment), run_(plan.timeline->runs[segment.run].number) {
  const Footer& footer = sketch.footer();
  auto add = [&](size_t column, bool exists) {
    coded_.push_back(exists && footer.has_codes(column) ? column : kNoCodes);
  };
  coded_.reserve(plan.schema().size() + Formula::kExtras + 1);
  types_.reserve(sketch.columns());
  for (const Field& field : plan.schema()) {
    size_t column = coded_.size();
    if (column >= footer.schema.size() || footer.schema[column].name != field.name)
      column = index_of(footer.schema, field.name);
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
      if (!added->is_worth_coding(*own)) coded_[column] = kNoCodes;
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
    return of(column, sketch_.book(column).all());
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

}  // namespace corrow::coarse
