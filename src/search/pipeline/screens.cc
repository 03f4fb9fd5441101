#include "search/pipeline/screens.h"

#include <cmath>

#include "expr/estimate.h"
#include "search/pipeline/events.h"

namespace corrow {

std::vector<expr::Expression> screens_of(const expr::Expression& cut, const Plan& plan) {
  using enum expr::Op;
  using expr::Expression;
  std::map<expr::Input, Expression> columns;
  expr::with_parts_replaced(cut, [&](const Expression& part) {
    if (part.root().op == kInput && part.root().input.source == expr::Source::kColumn)
      columns.try_emplace(part.root().input, part);
    return std::optional<Expression>();
  });
  std::vector<Expression> screens;
  for (const auto& [input, column] : columns) {
    const size_t index = index_of(plan.schema(), input.name);
    const bool is_real = is_float(plan.schema()[index].type);
    if (index < kFirstSelectionColumn || plan.is_nullable(index)) continue;
    // All below this pass. The powers of minus infinity are positive, which would spoil any lower limit.
    constexpr double kLowest = -0x1p100;
    const expr::Estimate values = expr::proved_values(
        cut, input, {{input, expr::ValueSet::between(kLowest, expr::kInfinity, is_real)}});
    std::vector<Expression> limits;
    auto add = [&](const Expression& lower, const Expression& upper) {
      limits.push_back(values.nan ? Expression::of(kLess, {upper, lower}).negated()
                                  : Expression::of(kLessEqual, {lower, upper}));
    };
    const auto [low, high] = values.range;
    if (std::isfinite(low) && low > kLowest) add(Expression::of(expr::Number{.real = low}), column);
    if (std::isfinite(high)) add(column, Expression::of(expr::Number{.real = high}));
    if (limits.empty()) continue;
    const Expression lowest = Expression::of(kLess, {column, Expression::of(expr::Number{.real = kLowest})});
    screens.push_back(is_real ? Expression::any_of({Expression::all_of(limits), lowest})
                              : Expression::all_of(limits));
  }
  return screens;
}

}  // namespace corrow
