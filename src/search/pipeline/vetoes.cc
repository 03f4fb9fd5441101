#include "search/pipeline/vetoes.h"

#include <algorithm>
#include <ranges>

#include "search/pipeline/looks.h"
#include "search/outputs/output.h"

namespace corrow {
namespace {

using expr::Subject;

bool is_flow(const Plan& plan) { return plan.request.output == SearchOutput::kCutFlow; }

// Marks those of `tried` that the look matches, and takes them out of it.
void mark_matched(const Tuples& anchors, const Look& look, const Events* listed, Indices& tried,
                  std::vector<uint8_t>& marks) {
  if (tried.empty()) return;
  const Indices matched = tried.size() == anchors.size() ? matched_anchors(anchors, look, listed)
                                                         : matched_anchors(anchors.take(tried), look, listed);
  for (uint32_t index : matched) marks[tried[index]] = 1;
  if (!matched.empty()) std::erase_if(tried, [&](uint32_t anchor) { return marks[anchor] != 0; });
}

}  // namespace

Indices order_of_vetoes(const Plan& plan) {
  return is_flow(plan) ? all_below(plan.vetoes.size()) : by_yield(plan.veto_yields);
}

void Candidates::keep(const Indices& indices) {
  if (indices.size() == pairs.size()) return;
  pairs = pairs.take(indices);
  if (doubts.empty()) return;
  for (size_t i = 0; i < indices.size(); ++i) doubts[i] = doubts[indices[i]];
  doubts.resize(indices.size());
}

Tuples apply_vetoes(Candidates candidates, Page& page) {
  const auto& [pairs, doubts, listed] = candidates;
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
        mark_matched(moves ? *moved : pairs, look, listed.empty() ? nullptr : listed[veto], tried, dropped);
      plan.veto_yields[veto].nanoseconds += std::chrono::nanoseconds(Clock::now() - began).count();
      plan.veto_yields[veto].dropped += before - tried.size();
      left -= before - tried.size();
    }
    if (is_flow(plan)) page.count(kFirstVetoStepKey + veto, left);
  }
  if (left == pairs.size()) return std::move(candidates.pairs);
  return pairs.take(indices_where(pairs.size(), [&](uint32_t pair) { return !dropped[pair]; }));
}

}  // namespace corrow
