#include "search/coarse/join.h"

#include <hwy/contrib/sort/vqsort.h>

#include "search/coarse/hand_over.h"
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
// Most of a cut flow's candidates fail `where`, and so many cost as much as one pair of the result.
constexpr size_t kFlowCandidatesPerPair = 10;

Nanos difference(Nanos later, Nanos earlier) {
  Nanos found = 0;
  return !__builtin_sub_overflow(later, earlier, &found) ? found
         : later < earlier                               ? kAllTime.start
                                                         : kAllTime.end;
}

// The verdict of each pair at `among`. `judge` gives those of one pair for each of `members`, in their order.
Verdicts once_for_each(const Entries& members, std::span<const uint32_t> among, auto judge) {
  std::vector<uint64_t> order(among.size());  // An entry, and an index into `among`.
  for (size_t at = 0; at < among.size(); ++at) order[at] = uint64_t{members.entries[among[at]]} << 32 | at;
  if (!std::ranges::is_sorted(order)) hwy::VQSort(order.data(), order.size(), hwy::SortAscending());
  auto is_new = [&](size_t at) { return at == 0 || order[at] >> 32 != order[at - 1] >> 32; };
  Indices distinct = indices_where(order.size(), is_new);
  for (uint32_t& pair : distinct) pair = among[static_cast<uint32_t>(order[pair])];
  const Verdicts judged = judge(distinct);
  Verdicts verdicts(among.size());
  for (size_t at = 0, passed = 0; at < order.size(); ++at)
    verdicts[static_cast<uint32_t>(order[at])] = judged[(passed += is_new(at)) - 1];
  return verdicts;
}

bool is_all_tables(const Sieve& sieve) {
  return sieve.rest().empty() && sieve.choices().empty() && sieve.classes().empty();
}

// The verdicts of a member's whole cut.
Verdicts passes_cut(Pass& pass, size_t role, const Entries& members, std::span<const uint32_t> among) {
  auto judge = [&](std::span<const uint32_t> some) {
    Verdicts all(members.size(), kYes), verdicts(some.size());
    Indices left(std::from_range, some);
    pass.sift(role, members, left, all);
    std::ranges::transform(some, verdicts.begin(), [&](uint32_t pair) { return all[pair]; });
    return verdicts;
  };
  const Sieve& sieve = pass.sieve(role);
  return sieve.classes().empty() && sieve.choices().empty() ? judge(among)
                                                            : once_for_each(members, among, judge);
}

}  // namespace

Join::Join(Pass& pass, bool in_burst)
    : pass_(pass),
      exact_(pass.exact()),
      plan_(pass.plan()),
      in_burst_(in_burst),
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
  survey.passed.back() = static_cast<int64_t>(pairing_.take_counted());
  if (candidates_.empty()) return survey;

  take_those_in_tables();
  take_those_in_window();
  const SearchRequest& request = exact_.request;
  const bool is_flow = request.output == SearchOutput::kCutFlow;
  if (!is_flow) lower(where({plan_.pair.visitor, plan_.pair.sphere, plan_.pair.same}, alive_));
  auto would_hand_over = [&](size_t pairs) {
    return !in_burst_ && is_better_exact(pass_, survey.end - first, pairs);
  };
  auto expected_pairs = [&] {
    const size_t stride = alive_.size() / (2 * kTrialPairs) + 1;
    Indices all = std::exchange(alive_, Indices(std::from_range, alive_ | std::views::stride(stride)));
    take_dear_steps();
    drop(all, own_);
    return std::exchange(alive_, std::move(all)).size() * stride;
  };
  if (would_hand_over(alive_.size()) &&
      would_hand_over(is_flow ? alive_.size() / kFlowCandidatesPerPair : expected_pairs())) {
    // Each group of prompts wants few rows, but together they are worth the sketch: see
    // Pass::is_worth_listing().
    for (size_t role = 0; role < exact_.roles.size(); ++role) pass_.selection(role);
    return {.end = first, .leaves_all = true, .passed = std::vector<int64_t>(survey.passed.size())};
  }
  if (!is_flow) {
    take_dear_steps();
  } else {
    lower(passes_cut(pass_, corrow::Plan::kPromptRole, prompts_, alive_));
    if (pairs_.delayed) lower(passes_cut(pass_, corrow::Plan::kDelayedRole, delayed_, alive_));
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
    survey.passed.back() += static_cast<int64_t>(before - open);
  }
  for (const uint32_t pair : untried_) doubts_[pair] = std::numeric_limits<Doubt>::max();
  alive_.append_range(untried_);
  if (!untried_.empty()) std::ranges::sort(alive_);
  survey.open.reserve(alive_.size());
  for (const uint32_t pair : alive_)
    survey.open.emplace_back(prompts_[pair].row(), delayed_[pair].row(), doubts_[pair], own_[pair] == kYes);
  return survey;
}

void Join::take_those_in_tables() {
  const size_t count = candidates_.size();
  prompts_.entries.resize(count), delayed_.entries.resize(count);
  for (size_t pair = 0; pair < count; ++pair) {
    prompts_.entries[pair] = candidates_[pair] >> 32;
    delayed_.entries[pair] = static_cast<uint32_t>(candidates_[pair]);
  }
  own_.assign(count, kYes);
  alive_ = all_below(count);
  for (size_t role = 0; role < exact_.roles.size() && exact_.is_member(role); ++role) {
    pass_.sieve(role).lower(role == corrow::Plan::kPromptRole ? prompts_ : delayed_, alive_, own_.data());
    drop(alive_, own_);
  }
  for (size_t at = 0; const uint32_t pair : alive_) {
    prompts_.entries[at] = prompts_.entries[pair], delayed_.entries[at] = delayed_.entries[pair];
    own_[at++] = own_[pair];
  }
  prompts_.entries.resize(alive_.size()), delayed_.entries.resize(alive_.size()), own_.resize(alive_.size());
}

void Join::take_those_in_window() {
  const size_t count = own_.size();
  prompts_.find_times(), delayed_.find_times();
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
    const bool is_sure = may_be & (gap.low >= window.low) & (gap.high <= window.high);
    own_[pair] = std::min(own_[pair], static_cast<Verdict>(may_be + is_sure));
  }
  drop(alive_, own_);
}

// `verdicts` are of those alive.
void Join::lower(const Verdicts& verdicts) {
  for (size_t at = 0; at < alive_.size(); ++at) own_[alive_[at]] = std::min(own_[alive_[at]], verdicts[at]);
  drop(alive_, own_);
}

Verdicts Join::where(const Match& match, std::span<const uint32_t> among) {
  Verdicts verdicts(among.size(), kYes);
  Matcher(pass_, match, pairs_, delayed_).lower(among, among, verdicts.data());
  return verdicts;
}

// A look that is more than a window is taken around each member once, if it can be.
Verdicts Join::seen_by(const Look& look, Subject place, std::span<const uint32_t> among) {
  const Match& match = look.match;
  if (!look.is_of_one_member || !(match.sphere || match.same || match.rest)) {
    Anchors pairs = pairs_;
    pairs.place = place;
    return sees(pass_, look, pairs, among);
  }
  const bool by_prompt = look.from.anchor == Subject::kPrompt;
  const Anchors members = by_prompt ? Anchors{.prompt = &prompts_} : Anchors{.delayed = &delayed_};
  return once_for_each(*members.part(look.from.anchor), among,
                       [&](const Indices& some) { return sees(pass_, look, members, some); });
}

Verdicts Join::vetoed(const Veto& veto, const std::vector<Look>& looks, std::span<const uint32_t> among) {
  Verdicts any = seen_by(looks.front(), veto.place, among);
  for (const Look& look : looks | std::views::drop(1)) {
    const Indices open = indices_where(among.size(), [&](uint32_t at) { return any[at] != kYes; });
    Indices anchors = open;
    for (uint32_t& anchor : anchors) anchor = among[anchor];
    const Verdicts seen = seen_by(look, veto.place, anchors);
    for (size_t at = 0; at < open.size(); ++at) any[open[at]] = std::max(any[open[at]], seen[at]);
  }
  return any;
}

// A formula or a class may cost more than a veto, so all go by their yield.
void Join::take_dear_steps() {
  auto is_needed = [&](size_t step) {
    if (step < plan_.vetoes.size()) return true;
    step -= plan_.vetoes.size();
    if (step >= Plan::kWhere)
      return step == Plan::kWhere ? plan_.pair.rest.has_value() : plan_.near_where.has_value();
    return exact_.is_member(step) && !is_all_tables(pass_.sieve(step));
  };
  auto needed_steps = [&] {
    return Indices(std::from_range, by_yield(plan_.yields) | std::views::filter(is_needed));
  };
  Indices steps = needed_steps();
  if (steps.size() > 1 && alive_.size() >= kTrialPairs * kTrialPairs) {
    const Indices trial(std::from_range, alive_ | std::views::stride(alive_.size() / kTrialPairs));
    for (const uint32_t step : steps) {
      if (plan_.yields[step].nanoseconds > 0) continue;
      Verdicts before = own_;
      take_dear_step(step, trial);
      own_ = std::move(before);
    }
    steps = needed_steps();
  }
  for (const uint32_t step : steps)
    if (!alive_.empty()) alive_ = take_dear_step(step, std::move(alive_));
}

Indices Join::take_dear_step(size_t step, Indices among) {
  const auto began = Clock::now() - pass_.sketch().loading;
  const size_t before = among.size();
  if (step < plan_.vetoes.size()) {
    const Veto& veto = plan_.vetoes[step];
    Verdicts verdicts = vetoed(veto, veto.looks, among);
    // Most vetoes see nothing around most pairs.
    Indices seen = indices_where(among.size(), [&](uint32_t at) { return verdicts[at] != kNo; });
    for (size_t at = 0; at < seen.size(); ++at) verdicts[at] = verdicts[seen[at]], seen[at] = among[seen[at]];
    for (const uint32_t pair : seen) doubts_[pair] |= doubt_of(step);
    if (veto.sure_looks) verdicts = vetoed(veto, *veto.sure_looks, seen);
    for (size_t at = 0; at < seen.size(); ++at)
      own_[seen[at]] = static_cast<Verdict>(own_[seen[at]] * (verdicts[at] != kYes));
  } else {
    const size_t other = step - plan_.vetoes.size();
    const Verdicts verdicts =
        other == Plan::kWhere ? where(plan_.pair, among)
        : other == Plan::kNearWhere
            ? passes_near_where(pass_, pairs_, among)
            : passes_cut(pass_, other, other == Plan::kPromptCut ? prompts_ : delayed_, among);
    for (size_t at = 0; at < among.size(); ++at) own_[among[at]] = std::min(own_[among[at]], verdicts[at]);
  }
  drop(among, own_);
  plan_.yields[step].dropped += before - among.size();
  plan_.yields[step].nanoseconds += (Clock::now() - pass_.sketch().loading - began) / 1ns;
  return among;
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
  take_step(1, where(plan_.pair, alive_));
  take_step(1, passes_near_where(pass_, pairs_, alive_));
  for (size_t veto = 0; veto < plan_.vetoes.size(); ++veto) {
    Verdicts verdicts = vetoed(plan_.vetoes[veto], plan_.vetoes[veto].looks, alive_);
    std::ranges::transform(verdicts, verdicts.begin(), negation);
    take_step(2 + veto, verdicts);
  }
  alive_ = std::move(open);
}

}  // namespace corrow::coarse
