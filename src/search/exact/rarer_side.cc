#include "search/exact/rarer_side.h"

#include <algorithm>

#include "search/exact/window.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr ChunkLimits kPromptChunk{1 << 15, 32, 256};
constexpr ChunkLimits kRareChunk{1 << 11, 32, 256};
constexpr ChunkLimits kSample{1, 1, 1};
constexpr double kRarerBy = 4;

double sampled_share(Reader& reader, size_t role, RowRange rows) {
  Scan scan(reader, role, {kAllTime}, rows);
  auto count = static_cast<double>(scan.next(kSample).size());
  return count / static_cast<double>((scan.done() ? rows.end : scan.row()) - rows.first);
}

PromptChunk prompts_at(Reader& reader, std::vector<Interval> times, RowRange rows) {
  Scan scan(reader, Plan::kPromptRole, std::move(times), rows);
  if (only_tallies_singles(reader.plan())) scan.give_up_order();
  Events prompts = scan.next(kPromptChunk);
  return {std::move(prompts), scan.done() ? rows.end : scan.row()};
}

// The pair's sphere alone, from the delayed side. A cut flow also counts the pairs outside it.
Condition looking_back(const Plan& plan) {
  const auto& sphere = plan.pair_condition.sphere;
  if (!sphere || plan.request.output == SearchOutput::kCutFlow) return {};
  return {.sphere = {{Subject::kDelayed, sphere->radius, sphere->squared}}};
}

}  // namespace

bool only_tallies_singles(const Plan& plan) {
  return plan.roles.size() == 1 && plan.request.output != SearchOutput::kRows;
}

bool delayed_is_rarer(Reader& reader, RowRange rows) {
  const Plan& plan = reader.plan();
  if (!plan.search().window) return false;
  Reader::Scope scope(reader);
  return sampled_share(reader, Plan::kDelayedRole, rows) * kRarerBy <
         sampled_share(reader, Plan::kPromptRole, rows);
}

PromptChunk all_prompts(Reader& reader, RowRange rows) { return prompts_at(reader, {kAllTime}, rows); }

PromptChunk promising_prompts(Reader& reader, RowRange rows) {
  const Plan& plan = reader.plan();
  const Timeline::Segment& segment = reader.segment_at(rows.first);
  const Offsets window = plan.span();
  Scan scan(reader, Plan::kDelayedRole, {kAllTime}, {rows.first, segment.first_row + segment.rows});
  Tuples delayed(Subject::kDelayed, scan.next(kRareChunk));
  Windows windows = Windows::of(delayed, {Subject::kDelayed, -window.high}, {Subject::kDelayed, -window.low});

  // Prompts from this time on may pair with delayed events beyond the chunk, so they are all kept.
  Nanos open_from = shifted(scan.done() ? segment.stored.last_time : scan.time(), -window.high);
  std::vector<Interval> times = windows.united();
  while (!times.empty() && times.back().start >= open_from) times.pop_back();
  if (times.empty() || times.back().end < open_from) times.push_back({.start = open_from});
  times.back().end = kAllTime.end;
  PromptChunk chunk = prompts_at(reader, std::move(times),
                                 {rows.first, scan.done() ? rows.end : std::min(rows.end, scan.row())});

  const Events& prompts = chunk.prompts;
  Spans spans = locate(prompts, windows);
  for (size_t i = 0; i < delayed.size(); ++i)  // An event that passes both cuts is not its own prompt.
    if (spans.length(i) > 0 && prompts.place(spans.end[i] - 1) == delayed[Subject::kDelayed].place(i))
      --spans.end[i];
  bool times_suffice = spans.total(delayed.size()) < prompts.size() / 4;
  Condition condition = times_suffice ? Condition{} : looking_back(plan);
  Matcher matcher(delayed, prompts, spans, condition);
  Indices kept = matcher.next(prompts.size() / 2).events;
  if (!matcher.done()) return chunk;  // Too many have a partner for this to pay.
  for (size_t i = std::ranges::lower_bound(prompts.times(), open_from) - prompts.times().begin();
       i < prompts.size(); ++i)
    kept.push_back(i);
  std::ranges::sort(kept);
  kept.erase(std::ranges::unique(kept).begin(), kept.end());
  return {prompts.take(kept), chunk.end};
}

}  // namespace corrow
