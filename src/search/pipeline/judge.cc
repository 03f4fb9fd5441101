#include "search/pipeline/judge.h"

#include <algorithm>

#include "search/pipeline/near.h"
#include "search/pipeline/shifted_pairs.h"
#include "search/pipeline/third_events.h"

namespace corrow {

bool Judge::only_counts(const Known& known) const {
  return (plan_.request.output == SearchOutput::kCount || is_flow()) && !plan_.request.stands_for_several &&
         plan_.pair_condition.rest.passes_all() && !plan_.near_where && !plan_.search().shifts &&
         (known.dropped_by || std::ranges::all_of(plan_.vetoes, [&](const VetoPlan& veto) {
            return looks_of(veto, known.settled).empty();
          }));
}

void Judge::take_count(int64_t pairs, const Known& known) {
  if (!known.dropped_by) pager_.page.count(kCountKey, pairs);
  if (!is_flow()) return;
  pager_.page.count(kWhereStepKey, pairs);
  for (size_t veto = 0; veto < plan_.vetoes.size() && &plan_.vetoes[veto] != known.dropped_by; ++veto)
    pager_.page.count(kFirstVetoStepKey + veto, pairs);
}

std::optional<Indices> Judge::passing(size_t check, Tuples& pairs, const Known& known) const {
  if (const Filter& rest = plan_.pair_condition.rest; check == Plan::kWhereCheck)
    return rest.passes_all() ? std::nullopt : std::optional(pairs.select(rest));
  if (check == Plan::kNearCheck) {
    if (!plan_.near_where) return std::nullopt;
    if (pairs.near.columns.empty()) pairs.near = near_columns(pairs, plan_);
    return pairs.select(*plan_.near_where);
  }
  const VetoPlan& veto = plan_.vetoes[check - Plan::kFirstVetoCheck];
  if (&veto == known.dropped_by) return Indices();
  const Looks looks = looks_of(veto, known.settled);
  if (looks.empty()) return std::nullopt;
  const std::vector<uint8_t> dropped = veto.place == expr::Subject::kDelayed
                                           ? matched(pairs.in_delayed_place(), looks)
                                           : matched(pairs, looks);
  return indices_where(pairs.size(), [&](uint32_t pair) { return !dropped[pair]; });
}

void Judge::apply(std::span<const uint32_t> checks, Tuples& pairs, const Known& known) {
  for (const uint32_t check : checks) {
    if (pairs.size() == 0) return;
    const auto began = Clock::now();
    if (const std::optional<Indices> kept = passing(check, pairs, known)) {
      plan_.check_yields[check].note(
          Clock::now() - began, pairs.size(),
          1 - static_cast<double>(kept->size()) / static_cast<double>(pairs.size()));
      if (kept->size() < pairs.size()) pairs = pairs.take(*kept);
    }
    if (is_flow() && check != Plan::kWhereCheck)
      pager_.page.count(
          check == Plan::kNearCheck ? kWhereStepKey : kFirstVetoStepKey + check - Plan::kFirstVetoCheck,
          pairs.size());
  }
}

Indices Judge::by_price(const Tuples& pairs) const {
  if (pairs.size() == 0 || plan_.vetoes.empty()) return all_below(plan_.check_yields.size());
  const Events& prompts = pairs[expr::Subject::kPrompt];
  const Interval times{prompts.times().front(), prompts.times().back() + 1};
  std::vector<std::pair<double, uint32_t>> prices;
  for (uint32_t check = 0; const Yield& yield : plan_.check_yields) {
    const double cost =
        check < Plan::kFirstVetoCheck
            ? 0
            : cost_of_look(prompts.reader(), plan_.vetoes[check - Plan::kFirstVetoCheck].looks.front(), times,
                           pairs.size());
    prices.emplace_back(yield.price(cost), check++);
  }
  std::ranges::sort(prices);
  return {std::from_range, std::views::values(prices)};
}

void Judge::take(Tuples pairs, const Known& known) {
  if (plan_.search().shifts) pairs = under_shifts(pairs);
  Indices checks = is_flow() ? all_below(plan_.check_yields.size()) : by_price(pairs);
  if (plan_.request.stands_for_several) {
    apply({{Plan::kWhereCheck}}, pairs, known);
    if (pairs.size() > 0) sink_.add(pairs, pager_.page);
    return;
  }
  if (plan_.search().every_third) {
    // A cut flow counts rows at each veto. Otherwise the vetoes need see each pair only once.
    const auto of_rows = std::ranges::stable_partition(checks, [&](uint32_t check) {
      return check == Plan::kWhereCheck || (check != Plan::kNearCheck && !is_flow());
    });
    apply({checks.begin(), of_rows.begin()}, pairs, known);
    return add_third_events(std::move(pairs), pager_, [&](Tuples& rows) { apply(of_rows, rows, known); });
  }
  apply(checks, pairs, known);
  if (pairs.size() == 0) return;
  if (sink_.needs_near && pairs.near.columns.empty()) pairs.near = near_columns(pairs, plan_);
  pager_.add(pairs, pager_.gives_rows() ? pager_.cursors_of(pairs) : std::vector<Cursor>());
}

}  // namespace corrow
