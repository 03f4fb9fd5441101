#include "search/pipeline/close_members.h"

#include "search/pipeline/matcher.h"

namespace corrow {
namespace {

constexpr size_t kLeastPromptsEach = 2, kLeastTriesEach = 8;  // For each delayed event.
constexpr size_t kMatchesAtOnce = 1 << 10;
constexpr uint64_t kMostTries = 1 << 30;  // No page can end meanwhile.

Events marked(const Events& events, const std::vector<uint8_t>& marks) {
  return events.take(indices_where(marks.size(), [&](uint32_t at) { return marks[at]; }));
}

}  // namespace

void keep_close_members(Events& prompts, Events& delayed) {
  const Plan& plan = prompts.reader().plan();
  const Condition& condition = plan.pair_condition;
  if (!(condition.reach ? condition.reach->line.empty() : condition.same.has_value()) ||
      prompts.size() < kLeastPromptsEach * delayed.size())
    return;
  Spans spans = Spans::between({prompts.times(), delayed.times(), -plan.span().high},
                               {prompts.times(), delayed.times(), 1 - plan.span().low});
  if (const uint64_t tries = spans.total(); tries <= kLeastTriesEach * spans.size() || tries > kMostTries)
    return;
  const uint32_t first = spans.anchors.front(), last = spans.anchors.back();
  // A distance and an equality are the same from either side, so the members may change places.
  Matcher matcher({expr::Subject::kPrompt, delayed}, prompts, std::move(spans), condition, Matcher::kJoin);
  std::vector<uint8_t> own(prompts.size()), others(delayed.size());
  for (size_t found = 0; !matcher.done();) {
    const Matches matches = matcher.next(kMatchesAtOnce);
    for (const uint32_t prompt : matches.events) own[prompt] = 1;
    for (const uint32_t partner : matches.anchors) others[partner] = 1;
    found += matches.size();
    if (!matcher.done() && 2 * found * (last - first + 1) > prompts.size() * (matcher.anchor() - first + 1))
      return;
  }
  prompts = marked(prompts, own), delayed = marked(delayed, others);
}

}  // namespace corrow
