#include "search/coarse/join.h"

#include "search/exact/events.h"
#include "search/spec/shifts.h"

namespace corrow::coarse {
namespace {

using expr::Subject;

constexpr size_t kSurveyEntries = 1 << 20;  // These take well under a millisecond.
// Where a row has more candidates, the exact engine is quicker.
constexpr size_t kMostCandidatesPerRow = 2;
// Until each veto's yield is known, the first could be the worst by far.
constexpr size_t kTrialPairs = 32;

Nanos difference(Nanos later, Nanos earlier) {
  Nanos found = 0;
  return !__builtin_sub_overflow(later, earlier, &found) ? found
         : later < earlier                               ? kAllTime.start
                                                         : kAllTime.end;
}

}  // namespace

Join::Join(Pass& pass, bool in_burst)
    : pass_(pass),
      exact_(pass.exact()),
      plan_(pass.plan()),
      pairing_(pass, in_burst),
      edge_(find_edge()),
      prompts_{&pairing_.prompts().layer()},
      delayed_{&pairing_.delayed().layer()},
      pairs_{.prompt = &prompts_, .delayed = exact_.search().window ? &delayed_ : nullptr} {
  if (const Skim* skim = prompts_.layer->skim(); skim && skim->kind == Skim::kOfPairs)
    prompts_.surrounded = delayed_.surrounded = skim->span;
}

uint32_t Join::find_edge() {
  Selection& prompts = pairing_.prompts();
  if (!exact_.search().window || prompts.size() == 0 || pass_.alone().high == kAllTime.end)
    return prompts.size();
  const size_t first = prompts.layer().ticks().first_from(shifted(pass_.alone().high, 1 - exact_.span().high),
                                                          prompts.words() - 1);
  for (size_t word = first / kWordEntries; word < prompts.words(); ++word)
    if (const Mask mask = prompts[word] & bits_from(first - std::min(first, word * kWordEntries)))
      return word * kWordEntries + std::countr_zero(mask);
  return prompts.size();
}

uint32_t Join::gather(uint32_t first, uint32_t end, size_t most, bool& crowded) {
  constexpr size_t kLongest = Pairing::kMostWords * kWordEntries;
  Layer& layer = *prompts_.layer;
  candidates_.clear();
  uint32_t next = first;
  while (next < end && next - first < kSurveyEntries && candidates_.size() < most / 2) {
    const uint32_t until = std::min<size_t>(end, (next / chunk_ + 1) * chunk_);
    const size_t before = candidates_.size();
    if (pairing_.add(next, until, before + most, candidates_)) {
      if (candidates_.size() - before < most / 4) chunk_ = std::min(2 * chunk_, kLongest);
      next = until;
    } else if (chunk_ > kWordEntries &&
               (layer.row(until - 1) - layer.row(next)) * kMostCandidatesPerRow > most) {
      chunk_ = std::max<size_t>(chunk_ / 4, kWordEntries);
    } else {
      crowded = true;
      break;
    }
  }
  return next;
}

Survey Join::survey(uint32_t first, uint32_t end, size_t most) {
  Survey survey{.end = end, .passed = std::vector<int64_t>(2 + plan_.vetoes.size())};
  if (pairing_.prompts().size() == 0) return survey;
  Layer& layer = *prompts_.layer;
  const uint32_t wanted = std::min(layer.entry_from(end), pairing_.prompts().size());
  if (const uint32_t next =
          gather(layer.entry_from(first), std::min(wanted, edge_), most, survey.leaves_next);
      next < wanted) {
    survey.end = layer.row(next);
    survey.leaves_next |= next >= edge_;
  }
  if (candidates_.empty()) return survey;

  take_those_in_window();
  const SearchRequest& request = exact_.request;
  const bool is_flow = request.output == SearchOutput::kCutFlow;
  if (!is_flow) lower(where());
  pass_.sift(corrow::Plan::kPromptRole, prompts_, alive_, own_);
  if (pairs_.delayed) pass_.sift(corrow::Plan::kDelayedRole, delayed_, alive_, own_);
  if (!is_flow) {
    apply_vetoes();
    lower(passes_near_where(pass_, pairs_, alive_));
  } else {
    if (!request.stands_for_several) count_steps(survey);
    untried_.append_range(std::exchange(alive_, {}));
  }

  if (request.output == SearchOutput::kCount && !request.stands_for_several) {
    const size_t before = alive_.size();
    size_t open = 0;
    for (const uint32_t pair : alive_) {
      alive_[open] = pair;
      open += (own_[pair] != kYes) | (doubts_[pair] != 0);
    }
    alive_.resize(open);
    survey.passed.back() = static_cast<int64_t>(before - open);
  }
  for (const uint32_t pair : untried_) doubts_[pair] = 0xFF;
  alive_.append_range(untried_);
  if (!untried_.empty()) std::ranges::sort(alive_);
  survey.open.reserve(alive_.size());
  for (const uint32_t pair : alive_)
    survey.open.emplace_back(prompts_[pair].row(), delayed_[pair].row(), doubts_[pair], own_[pair] == kYes);
  return survey;
}

void Join::take_those_in_window() {
  const size_t count = candidates_.size();
  prompts_.entries.resize(count), delayed_.entries.resize(count);
  for (size_t pair = 0; pair < count; ++pair) {
    prompts_.entries[pair] = candidates_[pair] >> 32;
    delayed_.entries[pair] = static_cast<uint32_t>(candidates_[pair]);
  }
  prompts_.find_times(), delayed_.find_times();
  own_.assign(count, kYes);
  doubts_.assign(count, 0);
  untried_.clear();
  alive_ = all_below(count);
  if (!pairs_.delayed) return;

  const Offsets window = *exact_.search().window;
  const Shifts* const shifts = exact_.search().shifts.get();
  shifts_.resize(shifts ? count : 0);
  pairs_.shifts = shifts ? shifts_.data() : nullptr;
  const bool one_layer = prompts_.layer == delayed_.layer;
  for (uint32_t pair = 0; pair < count; ++pair) {
    const Event prompt = prompts_[pair], delayed = delayed_[pair];
    Moment gap{difference(delayed.own_time.low, prompt.own_time.high),
               difference(delayed.own_time.high, prompt.own_time.low)};
    bool may_be = one_layer ? prompt.entry < delayed.entry : gap.low > 0 || prompt.row() < delayed.row();
    gap.low = std::max<Nanos>(gap.low, 0);
    if (shifts && may_be) {
      const size_t first = shifts->first_from(shifted(gap.low, -window.high));
      const size_t end = shifts->first_from(shifted(gap.high, 1 - window.low));
      if (end > first + 1) untried_.push_back(pair);
      may_be = end == first + 1;
      shifts_[pair] = may_be ? shifts->all()[first] : 0;
      gap = {gap.low - shifts_[pair], shifted(gap.high, -shifts_[pair])};
    }
    may_be &= (gap.high >= window.low) & (gap.low <= window.high);
    own_[pair] =
        static_cast<Verdict>(may_be + (may_be & (gap.low >= window.low) & (gap.high <= window.high)));
  }
  drop(alive_, own_);
}

// `verdicts` are of those alive.
void Join::lower(const Verdicts& verdicts) {
  for (size_t at = 0; at < alive_.size(); ++at) own_[alive_[at]] = std::min(own_[alive_[at]], verdicts[at]);
  drop(alive_, own_);
}

Verdicts Join::where() {
  const Matcher matcher(pass_, plan_.pair, pairs_, delayed_);
  Verdicts verdicts(alive_.size());
  for (size_t at = 0; at < alive_.size(); ++at) verdicts[at] = matcher(alive_[at], alive_[at]);
  return verdicts;
}

Verdicts Join::vetoed(const Veto& veto, const std::vector<Look>& looks, std::span<const uint32_t> among) {
  Anchors pairs = pairs_;
  pairs.place = veto.place;
  Verdicts any = sees(pass_, looks.front(), pairs, among);
  for (const Look& look : looks | std::views::drop(1)) {
    const Indices open = indices_where(among.size(), [&](uint32_t at) { return any[at] != kYes; });
    Indices anchors = open;
    for (uint32_t& anchor : anchors) anchor = among[anchor];
    const Verdicts seen = sees(pass_, look, pairs, anchors);
    for (size_t at = 0; at < open.size(); ++at) any[open[at]] = std::max(any[open[at]], seen[at]);
  }
  return any;
}

void Join::apply_vetoes() {
  // Returns those that it leaves.
  auto apply = [&](uint32_t index, std::span<const uint32_t> among) {
    const Veto& veto = plan_.vetoes[index];
    const auto began = Clock::now() - pass_.sketch().loading;
    Verdicts verdicts = vetoed(veto, veto.looks, among);
    for (size_t at = 0; at < among.size(); ++at)
      doubts_[among[at]] |= verdicts[at] != kNo ? doubt_of(index) : 0;
    if (veto.sure_looks) verdicts = vetoed(veto, *veto.sure_looks, among);
    Indices left = indices_where(among.size(), [&](uint32_t at) { return verdicts[at] != kYes; });
    for (uint32_t& pair : left) pair = among[pair];
    plan_.yields[index].dropped += among.size() - left.size();
    plan_.yields[index].nanoseconds +=
        std::chrono::nanoseconds(Clock::now() - pass_.sketch().loading - began).count();
    return left;
  };
  if (plan_.vetoes.size() > 1 && alive_.size() >= kTrialPairs * kTrialPairs) {
    const Indices trial(std::from_range, alive_ | std::views::stride(alive_.size() / kTrialPairs));
    for (uint32_t index = 0; index < plan_.vetoes.size(); ++index)
      if (plan_.yields[index].nanoseconds == 0) apply(index, trial);
  }
  for (const uint32_t index : by_yield(plan_.yields))
    if (!alive_.empty()) alive_ = apply(index, alive_);
}

// A pair is counted here only if it is sure of each step that it reaches. The others stay alive.
void Join::count_steps(Survey& survey) {
  Indices open;
  // `verdicts` are those of step number `step`.
  auto take_step = [&](size_t step, const Verdicts& verdicts) {
    size_t kept = 0, unsure = 0;
    for (size_t at = 0; at < alive_.size(); ++at) {
      if (verdicts[at] == kMaybe) open.push_back(alive_[at]), ++unsure;
      alive_[kept] = alive_[at];
      kept += verdicts[at] == kYes;
    }
    alive_.resize(kept);
    for (size_t earlier = 0; earlier < step; ++earlier)
      survey.passed[earlier] -= static_cast<int64_t>(unsure);
    survey.passed[step] = static_cast<int64_t>(kept);
  };
  take_step(0, {std::from_range, alive_ | std::views::transform([&](uint32_t pair) { return own_[pair]; })});
  take_step(1, where());
  take_step(1, passes_near_where(pass_, pairs_, alive_));
  for (size_t veto = 0; veto < plan_.vetoes.size(); ++veto) {
    Verdicts verdicts = vetoed(plan_.vetoes[veto], plan_.vetoes[veto].looks, alive_);
    std::ranges::transform(verdicts, verdicts.begin(), negation);
    take_step(2 + veto, verdicts);
  }
  alive_ = std::move(open);
}

}  // namespace corrow::coarse
