#include "search/exact/looks.h"

#include <algorithm>

#include "search/exact/look_steps.h"

namespace corrow {
namespace {

constexpr size_t kFirstRound = 16;  // The events that are tried for each anchor.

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
  const std::shared_ptr<const Grid> grid = grid_for(anchors, events, left, look.condition);
  for (size_t length = grid ? static_cast<size_t>(kFirstRound / std::max(grid->share(), 1e-6)) : kFirstRound;;
       length *= 4) {
    Spans round = left;
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor) {
      left.first[anchor] += scores[anchor] == needed ? 0 : std::min(length, left.length(anchor));
      round.end[anchor] = left.first[anchor];
    }
    if (round.total(anchors.size()) == 0) return;
    for_each_batch(anchors, events, round, look, own, grid, [&](const Matches& matches) {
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

std::vector<uint8_t> class_flags(Events events, size_t index) {
  Reader& reader = events.reader();
  const ClassPlan& plan = reader.plan().classes[index];
  auto judge = [&](Events some) {
    std::vector<uint8_t> flags(some.size());
    const Tuples all(expr::Subject::kEvent, std::move(some));
    const Indices candidates = all.select(plan.events);
    for (const uint32_t member : matched_anchors(all.take(candidates), plan.look))
      flags[candidates[member]] = 1;
    return flags;
  };
  if (!plan.is_nested) return judge(std::move(events));
  std::vector<uint64_t> rows(events.size());
  for (size_t at = 0; at < rows.size(); ++at) rows[at] = events.row(at);
  return reader.class_memo.verdicts(index, rows,
                                    [&](const Indices& unknown) { return judge(events.take(unknown)); });
}

}  // namespace corrow
