#include "search/spec/probe_dt.h"

#include <algorithm>
#include <ranges>

#include "expr/analysis.h"

namespace corrow {

Offsets possible_dt(const SearchSpec& search) {
  using expr::Input;
  using expr::ValueSet;
  const Offsets window = search.window.value_or(Offsets{});
  const Input prompt = Input::column("time", expr::Subject::kPrompt);
  const Input delayed = Input::column("time", expr::Subject::kDelayed);
  const expr::Expression cut = search.where.relaxed([&](const expr::Expression& test) {
    const std::vector<Input> inputs = test.inputs();
    return std::ranges::contains(inputs, prompt) && std::ranges::contains(inputs, delayed);
  });
  auto allows = [&](Nanos low, Nanos high) {
    const ValueSet between = ValueSet::between(static_cast<double>(low), static_cast<double>(high));
    return expr::can_pass(cut,
                          {{Input::dt(), between}, {prompt, ValueSet::between(0, 0)}, {delayed, between}});
  };
  if (cut.inputs().empty() || !allows(window.low, window.high)) return window;
  // The first that `is_early` rejects.
  auto first_not = [&](auto is_early) {
    Nanos low = window.low, high = window.high + 1;
    while (low < high)
      if (const Nanos middle = low + (high - low) / 2; is_early(middle))
        low = middle + 1;
      else
        high = middle;
    return low;
  };
  const Nanos low = first_not([&](Nanos dt) { return !allows(window.low, dt); });
  return {low, std::max(low, first_not([&](Nanos dt) { return allows(dt, window.high); }) - 1)};
}

}  // namespace corrow
