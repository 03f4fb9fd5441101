#include "search/sweep/hulls.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/role.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using Cuts = std::vector<Expression>;

struct Proofs {
  Classes classes;

  bool operator()(const Expression& given, const Expression& wanted) const {
    return implies(given, classes, wanted, classes);
  }
  bool implies_any(const Expression& given, const Cuts& wanted) const {
    return std::ranges::any_of(wanted, [&](const Expression& each) { return (*this)(given, each); });
  }
};

bool all_same(std::span<const Expression> cuts) {
  return std::ranges::all_of(cuts,
                             [&](const Expression& cut) { return &cut.root() == &cuts.front().root(); });
}

// The limits that all the cuts set on their column, if they read just one.
Cuts common_limits(const Cuts& cuts) {
  const std::vector<expr::Input> inputs = Expression::any_of(cuts).inputs();
  if (inputs.size() != 1 || inputs[0].source != expr::Source::kColumn) return {};
  expr::ValueSet all;
  for (const Expression& cut : cuts) all = unite(all, implied(cut, inputs[0]));
  Cuts limits;
  const auto [low, high] = all.hull();
  auto number = [](double limit) { return Expression::of(expr::Number::of(limit)); };
  if (!all.nan && std::abs(low) < expr::kExactInFloat)
    limits.push_back(Expression::of(expr::Op::kLessEqual, {number(low), expression_of(inputs[0])}));
  if (!all.nan && std::abs(high) < expr::kExactInFloat)
    limits.push_back(Expression::of(expr::Op::kLessEqual, {expression_of(inputs[0]), number(high)}));
  return limits;
}

// `earlier` orders the starts of windows so that the one to take comes first.
template <class Join, class Order>
LookSpec joined_look(std::span<const LookSpec* const> looks, Classes classes, Join join, Order earlier) {
  LookSpec made = *looks.front();
  for (auto cut : {&LookSpec::events, &LookSpec::where})
    made.*cut = join(Cuts(std::from_range, looks | std::views::transform(cut)), classes);
  for (const LookSpec* look : looks) {
    made.from.offset = std::min(made.from.offset, look->from.offset, earlier);
    made.to.offset = std::max(made.to.offset, look->to.offset, earlier);
  }
  return made;
}

}  // namespace

// Keeps the conjuncts that every cut implies. Where those lose a limit altogether, as when a scale factor
// varies, it adds the widest limits of their rests, or else that the rest of some one cut must hold.
Expression loosest(std::span<const Expression> cuts, Classes classes) {
  const Proofs proves{classes};
  Expression hull = split_by(cuts.front(), expr::Source::kNear).first;
  if (all_same(cuts)) return hull;
  bool lost = false;
  for (const Expression& cut : cuts.subspan(1)) {
    Cuts kept, dropped;
    for (const Expression& part : hull.conjuncts()) (proves(cut, part) ? kept : dropped).push_back(part);
    if (dropped.empty()) continue;
    for (const Expression& part : cut.conjuncts())
      if (proves(hull, part) && !proves(Expression::all_of(kept), part)) kept.push_back(part);
    lost |=
        !std::ranges::all_of(dropped, [&](const Expression& part) { return proves.implies_any(part, kept); });
    hull = Expression::all_of(kept);
  }
  if (!lost) return hull;
  const Cuts kept = hull.conjuncts();
  Cuts rests;
  for (const Expression& cut : cuts) {
    Cuts rest = split_by(cut, expr::Source::kNear).first.conjuncts();
    std::erase_if(rest, [&](const Expression& part) { return proves.implies_any(part, kept); });
    rests.push_back(Expression::all_of(rest));
  }
  const Cuts limits = common_limits(rests);
  return Expression::all_of({hull, limits.empty() ? Expression::any_of(rests) : Expression::all_of(limits)});
}

Expression strictest(std::span<const Expression> cuts, Classes classes) {
  if (all_same(cuts)) return cuts.front();
  const Proofs proves{classes};
  Cuts kept;
  for (const Expression& cut : cuts) {
    for (const Expression& part : cut.conjuncts()) {
      if (proves(Expression::all_of(kept), part)) continue;
      std::erase_if(kept, [&](const Expression& other) { return proves(part, other); });
      kept.push_back(part);
    }
  }
  return Expression::all_of(kept);
}

Cuts beyond(const Expression& hull, const Expression& cut, Classes classes) {
  if (&hull.root() == &cut.root()) return {};
  Cuts parts = cut.conjuncts();
  std::erase_if(parts, [&](const Expression& part) { return Proofs{classes}(hull, part); });
  return parts;
}

LookSpec widest(std::span<const LookSpec* const> looks, Classes classes) {
  return joined_look(looks, classes, loosest, std::less());
}

LookSpec narrowest(std::span<const LookSpec* const> looks, Classes classes) {
  return joined_look(looks, classes, strictest, std::greater());
}

}  // namespace corrow
