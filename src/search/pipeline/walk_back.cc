#include "search/pipeline/walk_back.h"

#include <numeric>

#include "search/pipeline/matcher.h"

namespace corrow {
namespace {

constexpr size_t kMatchesAtOnce = 1 << 10;
constexpr uint64_t kMostTries = 1 << 30;  // No page can end meanwhile.

// Of those at a delayed event's own time, only the earlier ones count.
Spans earlier_events(const Events& prompts, const Events& delayed, Offsets window) {
  const kernels::Ends from{prompts.times(), delayed.times(), -window.high};
  if (window.low > 0) return Spans::between(from, {prompts.times(), delayed.times(), 1 - window.low});
  return Spans::between(from, {{prompts.rows(), prompts.size()}, {delayed.rows(), delayed.size()}});
}

Matches turned(const Matches& matches, size_t events) {
  Indices starts(events + 1);
  for (const uint32_t event : matches.events) ++starts[event + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Matches all{Indices(matches.size()), Indices(matches.size())};
  for (const auto [anchor, event] : std::views::zip(matches.anchors, matches.events))
    all.anchors[starts[event]] = event, all.events[starts[event]++] = anchor;
  return all;
}

}  // namespace

std::optional<Matches> walk_back(const Events& prompts, const Events& delayed, size_t most) {
  const Plan& plan = prompts.reader().plan();
  const Condition& condition = plan.pair_condition;
  if (condition.reach && !condition.reach->line.empty()) return std::nullopt;
  Spans spans = earlier_events(prompts, delayed, plan.span());
  if (spans.size() == 0) return Matches();
  if (spans.total() > kMostTries) return std::nullopt;
  const uint32_t first = spans.anchors.front(), last = spans.anchors.back();
  Matcher matcher({expr::Subject::kPrompt, delayed}, prompts, std::move(spans), condition, Matcher::kJoin);
  Matches all;
  while (!matcher.done()) {
    if (all.size() * (last - first + 1) > most * (matcher.anchor() - first + 1)) return std::nullopt;
    const Matches some = matcher.next(kMatchesAtOnce);
    all.anchors.append_range(some.anchors), all.events.append_range(some.events);
  }
  return turned(all, prompts.size());
}

}  // namespace corrow
