#include "search/exact/shifted_pairs.h"

#include "search/outputs/output.h"
#include "search/spec/shifts.h"

namespace corrow {

Candidates under_shifts(const Candidates& candidates, Page& page) {
  using enum expr::Subject;
  const Tuples& pairs = candidates.pairs;
  const Plan& plan = pairs[kPrompt].reader().plan();
  const Shifts& shifts = *plan.search().shifts;
  const Offsets window = *plan.search().window;
  const std::span<const Nanos> all = shifts.all(), prompts = pairs[kPrompt].times(),
                               delayed = pairs[kDelayed].times();
  Indices taken;
  std::vector<Nanos> moves;
  taken.reserve(pairs.size());
  moves.reserve(pairs.size());
  for (uint32_t pair = 0; pair < pairs.size(); ++pair) {
    const Nanos gap = delayed[pair] - prompts[pair];
    for (size_t at = shifts.first_from(gap - window.high); at < all.size() && all[at] <= gap - window.low;
         ++at) {
      taken.push_back(pair);
      moves.push_back(-all[at]);
    }
  }
  Candidates found{{kPrompt, pairs[kPrompt].take(taken)}};
  found.pairs.add(kDelayed, pairs[kDelayed].take(taken).moved_by(std::move(moves)));
  if (!candidates.doubts.empty())
    for (uint32_t pair : taken) found.doubts.push_back(candidates.doubts[pair]);
  page.count(kShiftedWindowStepKey, std::ssize(taken));
  if (plan.shifted_where) found.keep(found.pairs.select(*plan.shifted_where));
  return found;
}

}  // namespace corrow
