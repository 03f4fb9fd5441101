#include "search/pipeline/pair_counter.h"

#include <algorithm>

#include "search/pipeline/sight.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Subject;

// Each takes some tens of milliseconds.
constexpr double kMostTried = 1 << 30;
constexpr double kMostFormed = 1 << 18;

constexpr Nanos kMostPeriodPerWidth = 32;

// Nullopt unless the search has even shifts, close together, whose windows don't overlap.
std::optional<Sight::Comb> comb_of(const Plan& plan) {
  const SearchSpec& search = plan.search();
  const Nanos width = search.window->high - search.window->low;
  if (!search.shifts || plan.stretches.size() > 1 || search.shifts->step() <= width) return std::nullopt;
  // The events between far narrower windows are better skipped: see ExactPairs::part_stretches().
  if (!plan.pair_condition.sphere && *search.shifts->step() / kMostPeriodPerWidth > width)
    return std::nullopt;
  return {{*search.shifts->step(), width}};
}

}  // namespace

bool PairCounter::serves(const Plan& plan) {
  const SearchRequest& request = plan.request;
  return (request.output == SearchOutput::kCount || request.output == SearchOutput::kCutFlow) &&
         !request.stands_for_several && !plan.near_where && plan.pair_condition.plain &&
         (!plan.search().shifts || (comb_of(plan) && !plan.shifted_where));
}

PairCounter::PairCounter(const Screen& screen, const Events& delayed, Judge& judge, Pager& pager)
    : screen_(screen), plan_(delayed.reader().plan()), judge_(judge), pager_(pager) {
  const size_t levels = plan_.vetoes.size() + 1;
  const std::span<const Screen::Fate> fates = screen.delayed();
  std::vector<Indices> by_fate(levels * levels);
  for (const uint32_t event :
       indices_where(fates.size(), [&](uint32_t at) { return screen.matters(fates[at]); }))
    by_fate[fates[event].sure * levels + fates[event].doubtful].push_back(event);
  for (const Indices& indices : by_fate)
    if (!indices.empty()) kinds_.emplace_back(fates[indices.front()], indices, delayed.take(indices));
}

size_t PairCounter::prompts_at_once(const Spans& spans, double pairs) const {
  auto share_in_doubt = [&](std::span<const Screen::Fate> fates) {
    const auto open = std::ranges::count_if(
        fates, [&](const Screen::Fate& fate) { return screen_.matters(fate) & !fate.is_settled(); });
    return static_cast<double>(open) / static_cast<double>(fates.size() + 1);
  };
  const size_t prompts = spans.first.size();
  const double parts =
      std::max(static_cast<double>(spans.total(prompts)) / kMostTried,
               pairs * (share_in_doubt(screen_.prompts()) + share_in_doubt(screen_.delayed())) / kMostFormed);
  return parts_for(prompts, static_cast<size_t>(parts) + 1);
}

void PairCounter::count(const Events& prompts, const Spans& spans, size_t first, size_t end) const {
  const std::span<const Screen::Fate> fates = screen_.prompts();
  Indices among = indices_where(end - first, [&](uint32_t at) {
    return screen_.matters(fates[first + at]) & (spans.length(first + at) > 0);
  });
  if (among.empty() || kinds_.empty()) return;
  for (uint32_t& prompt : among) prompt += first;
  const Tuples anchors(Subject::kPrompt, prompts.take(among));
  const Windows windows =
      Windows::of(anchors, {Subject::kPrompt, plan_.span().low}, {Subject::kPrompt, plan_.span().high});
  Sight sight(anchors, plan_.pair_condition, windows, comb_of(plan_));
  auto lengths = [&](const Spans& own) -> std::vector<int64_t> {
    return {std::from_range, std::views::iota(size_t{0}, among.size()) |
                                 std::views::transform([&](size_t at) { return own.length(at); })};
  };
  std::vector<int64_t> pairs(plan_.vetoes.size() + 1);
  for (const Kind& kind : kinds_) {
    const std::vector<int64_t> counts = plan_.pair_condition.program || plan_.search().shifts
                                            ? sight.count(kind.events, INT64_MAX)
                                            : lengths(spans.within(among, kind.indices));
    Indices open = indices_where(among.size(), [&](uint32_t at) {
      const Screen::Fate fate = fates[among[at]].with(kind.fate);
      const bool is_known = fate.is_settled() & (counts[at] != kernels::kUnsure);
      pairs[fate.sure] += is_known * counts[at];
      return !is_known & (counts[at] != 0);
    });
    for (uint32_t& at : open) at = among[at];
    if (!open.empty()) form(prompts, spans, open, kind);
  }
  screen_.tally(pairs, pager_.page);
}

void PairCounter::form(const Events& prompts, const Spans& spans, const Indices& open,
                       const Kind& kind) const {
  const Tuples anchors(Subject::kPrompt, prompts.take(open));
  const Spans own = spans.within(open, kind.indices);
  const Condition& condition = plan_.pair_condition;
  for (Matcher matcher(anchors, kind.events, own, condition, grid_for(anchors, kind.events, own, condition));
       !matcher.done();) {
    const Matches matches = matcher.next(Pager::kLargestBatch);
    std::vector<Doubt> doubts(matches.size());
    for (size_t match = 0; match < matches.size(); ++match)
      doubts[match] = screen_.prompts()[open[matches.anchors[match]]].doubts |
                      screen_.delayed()[kind.indices[matches.events[match]]].doubts;
    judge_.take(
        {joined(anchors, kind.events, matches, Subject::kDelayed), std::move(doubts), screen_.listed()});
  }
}

}  // namespace corrow
