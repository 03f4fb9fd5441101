#include "search/exact/vetoes.h"

#include <algorithm>
#include <ranges>

#include "search/exact/looks.h"
#include "search/outputs/output.h"

namespace corrow {
namespace {

using coarse::doubt_of;
using expr::Subject;

Indices order_of_vetoes(const Plan& plan) {
  return plan.request.output == SearchOutput::kCutFlow ? all_below(plan.vetoes.size())
                                                       : by_yield(plan.veto_yields);
}

// Marks those of `tried` that the look matches, and takes them out of it.
void mark_matched(const Tuples& anchors, const Look& look, Indices& tried, std::vector<uint8_t>& marks) {
  if (tried.empty()) return;
  const Indices matched = tried.size() == anchors.size() ? matched_anchors(anchors, look)
                                                         : matched_anchors(anchors.take(tried), look);
  for (uint32_t index : matched) marks[tried[index]] = 1;
  if (!matched.empty()) std::erase_if(tried, [&](uint32_t anchor) { return marks[anchor] != 0; });
}

}  // namespace

void Candidates::keep(const Indices& indices) {
  if (indices.size() == pairs.size()) return;
  pairs = pairs.take(indices);
  if (doubts.empty()) return;
  for (size_t i = 0; i < indices.size(); ++i) doubts[i] = doubts[indices[i]];
  doubts.resize(indices.size());
}

Tuples apply_vetoes(Candidates candidates, Page& page) {
  const auto& [pairs, doubts] = candidates;
  const Plan& plan = pairs[Subject::kPrompt].reader().plan();
  if (plan.vetoes.empty()) return std::move(candidates.pairs);
  std::vector<uint8_t> dropped(pairs.size());
  const Indices doubtful = indices_where(doubts.size(), [&](uint32_t pair) { return doubts[pair] != 0; });
  size_t left = pairs.size();
  std::optional<Tuples> moved;
  for (uint32_t veto : order_of_vetoes(plan)) {
    Indices tried;
    if (!doubts.empty()) {
      tried = indices_where(doubtful.size(), [&](uint32_t i) {
        return ((doubts[doubtful[i]] & doubt_of(veto)) != 0) & !dropped[doubtful[i]];
      });
      for (uint32_t& pair : tried) pair = doubtful[pair];
    } else if (left > 0) {
      tried = indices_where(pairs.size(), [&](uint32_t pair) { return !dropped[pair]; });
    }
    if (const size_t before = tried.size(); before > 0) {
      const auto began = Clock::now();
      const bool moves = plan.vetoes[veto].place == Subject::kDelayed;
      if (moves && !moved) moved = pairs.in_delayed_place();
      for (const Look& look : plan.vetoes[veto].looks)
        mark_matched(moves ? *moved : pairs, look, tried, dropped);
      plan.veto_yields[veto].nanoseconds += std::chrono::nanoseconds(Clock::now() - began).count();
      plan.veto_yields[veto].dropped += before - tried.size();
      left -= before - tried.size();
    }
    if (plan.request.output == SearchOutput::kCutFlow) page.count(kFirstVetoStepKey + veto, left);
  }
  if (left == pairs.size()) return std::move(candidates.pairs);
  return pairs.take(indices_where(pairs.size(), [&](uint32_t pair) { return !dropped[pair]; }));
}

Screen::Screen(const Events& prompts, const Events& delayed)
    : prompts_(look_around(Subject::kPrompt, prompts)) {
  const bool any_left = std::ranges::contains(prompts_.dead, 0);
  delayed_ =
      any_left ? look_around(Subject::kDelayed, delayed) : Member{std::vector<uint8_t>(delayed.size(), 1)};
}

Screen::Member Screen::look_around(Subject member, const Events& events) {
  const Plan& plan = events.reader().plan();
  const Tuples anchors(member, events.part(0, events.size()));
  Member found{std::vector<uint8_t>(events.size()), std::vector<Doubt>(events.size())};
  Indices alive = all_below(events.size());
  if (plan.request.output != SearchOutput::kCutFlow)
    for (uint32_t veto : order_of_vetoes(plan))
      for (const Look& look : plan.vetoes[veto].surely)
        if (look.from.anchor == member) mark_matched(anchors, look, alive, found.dead);

  const Tuples left = anchors.take(alive);
  for (size_t veto = 0; veto < plan.vetoes.size(); ++veto)
    for (const Look& look : plan.vetoes[veto].possibly)
      if (look.from.anchor == member)
        for (uint32_t index : matched_anchors(left, look)) found.doubts[alive[index]] |= doubt_of(veto);
  return found;
}

void Screen::skip_dead_prompts(Spans& spans) const {
  for (size_t prompt = 0; prompt < spans.end.size(); ++prompt)
    if (prompts_.dead[prompt]) spans.end[prompt] = 0;
}

Candidates Screen::sift(const Tuples& prompts, const Events& delayed, const Matches& matches) const {
  const Matches alive = matches.take(
      indices_where(matches.size(), [&](uint32_t i) { return !delayed_.dead[matches.events[i]]; }));
  std::vector<Doubt> doubts(alive.size());
  for (size_t i = 0; i < alive.size(); ++i)
    doubts[i] = prompts_.doubts[alive.anchors[i]] | delayed_.doubts[alive.events[i]];
  return {joined(prompts, delayed, alive, Subject::kDelayed), std::move(doubts)};
}

}  // namespace corrow
