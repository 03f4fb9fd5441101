#include "search/exact/vetoes.h"

#include <algorithm>
#include <ranges>

#include "search/exact/looks.h"
#include "search/outputs/output.h"

namespace corrow {
namespace {

using coarse::doubt_of;
using expr::Subject;

bool is_flow(const Plan& plan) { return plan.request.output == SearchOutput::kCutFlow; }

Indices order_of_vetoes(const Plan& plan) {
  return is_flow(plan) ? all_below(plan.vetoes.size()) : by_yield(plan.veto_yields);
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
    if (is_flow(plan)) page.count(kFirstVetoStepKey + veto, left);
  }
  if (left == pairs.size()) return std::move(candidates.pairs);
  return pairs.take(indices_where(pairs.size(), [&](uint32_t pair) { return !dropped[pair]; }));
}

Screen::Screen(const Events& prompts, const Events& delayed)
    : plan_(prompts.reader().plan()), prompts_(look_around(Subject::kPrompt, prompts)) {
  // No veto of the delayed events can matter if it comes after one that drops every prompt.
  const uint16_t last = std::ranges::max(prompts_, {}, &Fate::sure).sure;
  const bool settled = is_flow(plan_) ? last == 0 : last < plan_.vetoes.size();
  delayed_ = settled ? Member(delayed.size(), {last, last, 0}) : look_around(Subject::kDelayed, delayed);
}

Screen::Member Screen::look_around(Subject member, const Events& events) {
  const Plan& plan = events.reader().plan();
  const Tuples anchors(member, events.part(0, events.size()));
  const auto none = static_cast<uint16_t>(plan.vetoes.size());
  Member fates(events.size(), {none, none, 0});
  Indices alive = all_below(events.size());
  auto matched = [&](const Look& look) {
    if (look.from.anchor != member || alive.empty()) return Indices();
    Indices found = alive.size() == anchors.size() ? matched_anchors(anchors, look)
                                                   : matched_anchors(anchors.take(alive), look);
    for (uint32_t& index : found) index = alive[index];
    return found;
  };
  auto drop_by = [&](uint16_t veto) {
    for (const Look& look : plan.vetoes[veto].surely) {
      for (const uint32_t event : matched(look))
        fates[event].sure = veto, fates[event].doubts |= doubt_of(veto);
      std::erase_if(alive, [&](uint32_t event) { return fates[event].sure != none; });
    }
  };
  if (!is_flow(plan)) std::ranges::for_each(order_of_vetoes(plan), drop_by);
  for (uint16_t veto = 0; veto < none; ++veto) {
    if (is_flow(plan)) drop_by(veto);
    for (const Look& look : plan.vetoes[veto].possibly)
      for (const uint32_t event : matched(look)) {
        fates[event].doubtful = std::min(fates[event].doubtful, veto);
        fates[event].doubts |= doubt_of(veto);
      }
  }
  return fates;
}

void Screen::skip_dead_prompts(Spans& spans) const {
  for (size_t prompt = 0; !is_flow(plan_) && prompt < spans.end.size(); ++prompt)
    if (prompts_[prompt].sure < plan_.vetoes.size()) spans.end[prompt] = 0;
}

Candidates Screen::sift(const Tuples& prompts, const Events& delayed, const Matches& matches,
                        Page& page) const {
  const size_t vetoes = plan_.vetoes.size();
  const bool in_order = is_flow(plan_);
  // These stand between a match and the first veto's step.
  const bool may_settle =
      !in_order || !(plan_.near_where || plan_.search().shifts || plan_.request.stands_for_several);
  std::vector<int64_t> dropped(vetoes + 1);
  const Matches open = matches.take(indices_where(matches.size(), [&](uint32_t match) {
    const Fate &prompt = prompts_[matches.anchors[match]], &other = delayed_[matches.events[match]];
    const uint16_t sure = std::min(prompt.sure, other.sure);
    const bool settled =
        may_settle & (sure < vetoes) & (!in_order | (sure <= std::min(prompt.doubtful, other.doubtful)));
    dropped[sure] += settled;
    return !settled;
  }));
  if (in_order) {
    int64_t left = std::ssize(matches.anchors) - std::ssize(open.anchors);
    page.count(kWhereStepKey, left);
    for (size_t veto = 0; veto < vetoes; ++veto) page.count(kFirstVetoStepKey + veto, left -= dropped[veto]);
  }
  std::vector<Doubt> doubts(open.size());
  for (size_t i = 0; i < open.size(); ++i)
    doubts[i] = prompts_[open.anchors[i]].doubts | delayed_[open.events[i]].doubts;
  return {joined(prompts, delayed, open, Subject::kDelayed), std::move(doubts)};
}

}  // namespace corrow
