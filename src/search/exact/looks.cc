#include "search/exact/looks.h"

#include <algorithm>

#include "search/exact/look_steps.h"

namespace corrow {
namespace {

// An event scores 2, or 1 if it is the first that may be the anchor's partner.
uint32_t score_needed(const Look& look) { return 2 * look.at_least; }

// Each span is tried in rounds of growing length, since its first few events may settle it.
void score_matches(const Tuples& anchors, const Events& events, Spans left, const Look& look,
                   std::vector<uint32_t>& scores) {
  const std::span<const Nanos> anchor_times = anchors[look.from.anchor].times();
  const std::span<const Nanos> times = events.times();
  const OwnEvents own(anchors, events);
  const uint32_t needed = score_needed(look);
  auto score = [&](size_t anchor, size_t event) {
    const bool may_be_partner = look.partner &&
                                shifted(anchor_times[anchor], look.partner->low) <= times[event] &&
                                times[event] <= shifted(anchor_times[anchor], look.partner->high);
    scores[anchor] = std::min(needed, scores[anchor] + (may_be_partner && scores[anchor] == 0 ? 1 : 2));
  };
  if (!look.condition.program && look.at_least > 1) {
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor) {
      const size_t count =
          left.length(anchor) - own.among(anchor, left.first[anchor], left.end[anchor]).size();
      scores[anchor] = std::min<size_t>(needed, scores[anchor] + 2 * count);
    }
    return;
  }
  if (!look.condition.program) {
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor)
      for (size_t event = left.first[anchor]; event < left.end[anchor] && scores[anchor] < needed; ++event)
        if (!own.include(anchor, event)) score(anchor, event);
    return;
  }
  for (size_t length = 16;; length *= 4) {
    Spans round = left;
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor) {
      left.first[anchor] += scores[anchor] == needed ? 0 : std::min(length, left.length(anchor));
      round.end[anchor] = left.first[anchor];
    }
    if (round.total(anchors.size()) == 0) return;
    for_each_batch(anchors, events, round, look, own, [&](const Matches& matches) {
      for (size_t i = 0; i < matches.size(); ++i) score(matches.anchors[i], matches.events[i]);
    });
  }
}

}  // namespace

Indices matched_anchors(const Tuples& anchors, const Look& look) {
  const uint32_t needed = score_needed(look);
  std::vector<uint32_t> scores(anchors.size());
  for_each_chunk(anchors, look, [&](const Events& events, Spans spans) {
    score_matches(anchors, events, std::move(spans), look, scores);
    return std::ranges::min(scores) < needed;
  });
  return indices_where(scores.size(), [&](uint32_t anchor) { return scores[anchor] == needed; });
}

Indices class_members(const Tuples& events, const ClassPlan& plan) {
  Indices candidates = events.select(plan.events);
  Indices members = matched_anchors(events.take(candidates), plan.look);
  for (uint32_t& member : members) member = candidates[member];
  return members;
}

}  // namespace corrow
