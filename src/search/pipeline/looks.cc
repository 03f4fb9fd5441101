#include "search/pipeline/looks.h"

#include <algorithm>

#include "search/pipeline/look_steps.h"
#include "search/pipeline/sight.h"

namespace corrow {
namespace {

constexpr size_t kFirstRound = 16;  // The events that are tried for each anchor.

// Each span is tried in rounds of growing length, since its first few events may settle it.
void add_matches(const Tuples& anchors, const Events& events, Spans left, const Look& look, int64_t enough,
                 std::span<int64_t> counts) {
  const OwnEvents own(anchors, events);
  const std::shared_ptr<const Grid> grid = grid_for(anchors, events, left, look.condition);
  for (size_t length = grid ? static_cast<size_t>(kFirstRound / std::max(grid->share(), 1e-6)) : kFirstRound;;
       length *= 4) {
    Spans round = left;
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor) {
      left.first[anchor] += counts[anchor] >= enough ? 0 : std::min(length, left.length(anchor));
      round.end[anchor] = left.first[anchor];
    }
    if (round.total(anchors.size()) == 0) return;
    for_each_batch(anchors, events, round, look, own, grid, [&](const Matches& matches) {
      for (const uint32_t anchor : matches.anchors) ++counts[anchor];
    });
  }
}

// For a look without a condition.
void add_spans(const Tuples& anchors, const Events& events, const Spans& spans, std::span<int64_t> counts) {
  const OwnEvents own(anchors, events);
  for (size_t anchor = 0; anchor < anchors.size(); ++anchor)
    counts[anchor] += static_cast<int64_t>(spans.length(anchor) -
                                           own.among(anchor, spans.first[anchor], spans.end[anchor]).size());
}

}  // namespace

std::vector<int64_t> count_matches(const Tuples& anchors, const Look& look, int64_t enough,
                                   const Events* listed) {
  const Windows windows = Windows::of(anchors, look.from, look.to);
  std::vector<int64_t> counts(anchors.size());
  std::optional<Sight> sight;
  auto add_seen = [&](const Events& events) {
    if (!sight) sight.emplace(anchors, look.condition, windows);
    const std::vector<int64_t> seen = sight->count(events, enough);
    const Indices unsure = indices_where(seen.size(), [&](uint32_t anchor) {
      counts[anchor] += std::max<int64_t>(seen[anchor], 0);
      return seen[anchor] == kernels::kUnsure;
    });
    if (unsure.empty()) return;
    std::vector<int64_t> theirs(unsure.size());
    add_matches(anchors.take(unsure), events, locate(events, windows.take(unsure)), look, enough, theirs);
    for (const auto [anchor, count] : std::views::zip(unsure, theirs)) counts[anchor] += count;
  };
  auto add = [&](const Events& events) {
    if (!look.condition.plain)
      add_matches(anchors, events, locate(events, windows), look, enough, counts);
    else if (!look.condition.program && std::cmp_greater(enough, kFirstRound))
      add_spans(anchors, events, locate(events, windows), counts);
    else
      add_seen(events);
    return std::ranges::any_of(counts, [&](int64_t count) { return count < enough; });
  };
  if (!listed)
    for_each_chunk(anchors[look.from.anchor].reader(), look, windows, add);
  else if (listed->size() > 0)
    add(*listed);
  return counts;
}

Indices matched_anchors(const Tuples& anchors, const Look& look, const Events* listed) {
  const std::vector<int64_t> counts = count_matches(anchors, look, look.at_least, listed);
  return indices_where(counts.size(), [&](uint32_t anchor) { return counts[anchor] >= look.at_least; });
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
