#include "search/pipeline/shifted_pairs.h"

#include "search/spec/shifts.h"

namespace corrow {

namespace {

size_t shifts_for(Nanos gap, const SearchSpec& search) {
  return search.shifts->first_from(gap - search.window->low + 1) -
         search.shifts->first_from(gap - search.window->high);
}

}  // namespace

// It goes by the events of each span, or by the shifts if those are fewer.
uint64_t pairs_in_window(const Events& prompts, const Events& delayed, const Spans& spans) {
  const SearchSpec& search = prompts.reader().plan().search();
  const size_t anchors = spans.size();
  const uint64_t tries = spans.total();
  if (!search.shifts || tries == 0) return tries;
  const Events repeated = prompts.take(spans.anchors);
  const std::span<const Nanos> own = repeated.times(), times = delayed.times();
  uint64_t count = 0;
  if (tries < anchors * search.shifts->all().size()) {
    for (size_t anchor = 0; anchor < anchors; ++anchor) {
      if (anchor % 64 == 0) prompts.reader().pause_point();
      for (size_t event = spans.first[anchor]; event < spans.end[anchor]; ++event)
        count += shifts_for(times[event] - own[anchor], search);
    }
    return count;
  }
  std::vector<Nanos> keys(anchors);
  auto first_from = [&](Nanos offset) {
    return kernels::shift_all(own, offset, keys.data()), locate(times, keys);
  };
  for (const Nanos shift : search.shifts->all()) {
    prompts.reader().pause_point();
    const Indices first = first_from(shift + search.window->low),
                  end = first_from(shift + search.window->high + 1);
    for (size_t anchor = 0; anchor < anchors; ++anchor) {
      const uint32_t from = std::max(first[anchor], spans.first[anchor]);
      count += std::max(from, std::min(end[anchor], spans.end[anchor])) - from;
    }
  }
  return count;
}

Tuples under_shifts(const Tuples& pairs) {
  using enum expr::Subject;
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
  Tuples found(kPrompt, pairs[kPrompt].take(taken));
  found.add(kDelayed, pairs[kDelayed].take(taken).moved_by(std::move(moves)));
  return found;
}

}  // namespace corrow
