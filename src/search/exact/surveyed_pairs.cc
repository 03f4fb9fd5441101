#include "search/exact/surveyed_pairs.h"

#include <algorithm>

#include "search/exact/open_pairs.h"
#include "search/exact/shifted_pairs.h"

namespace corrow {
namespace {

// The coarse pass stops after this many candidates: fewer if a page holds few rows.
constexpr size_t kFewestCandidates = 1 << 8;
constexpr size_t kMostCandidates = 1 << 13;
// The exact engine gets this many rows of a crowd, and twice as many each time that the crowd goes on.
constexpr uint64_t kFirstCrowdRows = 1 << 12;

}  // namespace

SurveyedPairs::SurveyedPairs(coarse::Pass& pass, Reader& reader, Pager& pager, Judge& judge)
    : reader_(reader),
      plan_(reader.plan()),
      segment_(pass.segment()),
      pager_(pager),
      judge_(judge),
      pass_(pass),
      crowd_rows_(kFirstCrowdRows) {}

void SurveyedPairs::step(uint64_t end) {
  reader_.pause_point();
  const uint64_t base = segment_.first_row;
  const std::span<const Skims::Burst> bursts = pass_.sketch().skims().bursts;
  const auto burst = std::ranges::upper_bound(bursts, pager_.cursor.prompt - base, {}, &Skims::Burst::end);
  const bool in_burst = burst != bursts.end() && base + burst->first <= pager_.cursor.prompt;
  if (burst != bursts.end()) end = std::min(end, base + (in_burst ? burst->end : burst->first));
  std::optional<coarse::Join>& join = joins_[in_burst];
  if (!join) join.emplace(pass_, in_burst);
  const coarse::Survey found =
      join->survey(pager_.cursor.prompt - base, end - base,
                   std::clamp(pager_.largest_batch(), kFewestCandidates, kMostCandidates));
  const bool is_flow = plan_.request.output == SearchOutput::kCutFlow;
  for (size_t step = 0; is_flow && step < found.passed.size(); ++step)
    pager_.page.count(step == 0   ? window_step_key(plan_.search())
                      : step == 1 ? kWhereStepKey
                                  : kFirstVetoStepKey + step - 2,
                      found.passed[step]);
  pager_.page.count(kCountKey, found.passed.back());
  // Once it has counted some pairs, the cursor must pass them all.
  const bool may_stop = std::ranges::all_of(found.passed, std::logical_not());
  for (std::span open = found.open; !open.empty();) {
    reader_.pause_point();
    const Reader::Scope scope(reader_);
    const auto began = Clock::now();
    const size_t count = std::min({pager_.batch(), open.size(), kMostOpenPairs});
    Candidates pairs = judge_open_pairs(reader_, segment_, open.first(count));
    if (const auto& where = plan_.pair_condition.program; is_flow) {
      pager_.page.count(window_step_key(plan_.search()), pairs_in_window(pairs.pairs));
      if (where) pairs.keep(pairs.pairs.select(*where));
    }
    judge_.take(std::move(pairs));
    open = open.subspan(count);
    if (open.empty()) break;
    pager_.pace(began);
    if (!may_stop) continue;
    pager_.cursor = {base + open.front().prompt, plan_.search().window ? base + open.front().delayed : 0};
    if (pager_.full()) return;
  }
  pager_.cursor = {base + found.end};
  if (found.leaves_all) exact_until_ = end;
  if (found.leaves_next)
    exact_until_ = std::max(pager_.cursor.prompt + crowd_rows_, a_window_after(found.end));
  crowd_rows_ = found.leaves_next ? std::min<uint64_t>(2 * crowd_rows_, segment_.rows) : kFirstCrowdRows;
}

// The exact engine reads so many rows for one prompt, so it had better get all the prompts among them.
uint64_t SurveyedPairs::a_window_after(uint32_t row) {
  const auto [low, high] = plan_.stretches.front();
  return segment_.first_row +
         reader_.rows_before(segment_, shifted(reader_.time_of(segment_, row), high - low));
}

}  // namespace corrow
