#include "search/coarse/skim_choice.h"

#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

const Skim* first_skim(Pass& pass, auto serves) {
  const std::vector<Skim>& all = pass.sketch().skims().all;
  const auto found = std::ranges::find_if(all, serves);
  return found == all.end() ? nullptr : &*found;
}

// Whether a class of the sieve passes only events that the skim of followers has.
bool follows_in(Pass& pass, const Sieve& sieve, const Skim& skim) {
  return std::ranges::any_of(sieve.classes(), [&](const Filter::Literal& literal) {
    const Look& look = pass.plan().classes[literal.index].look;
    return !literal.negated && -skim.span <= look.from.offset && look.to.offset <= 0 &&
           skim.least <= pass.sieve(look.filter).rarity();
  });
}

// As in Skim::reach.
uint32_t reach_of_pairs(Pass& pass) {
  // A cut flow counts the pairs that fail `where` too.
  if (pass.exact().request.output == SearchOutput::kCutFlow) return Skim::kAnyReach;
  const Match& match = pass.plan().pair;
  const Bounds& bounds = pass.bounds();
  if (const uint32_t key = pass.sketch().skims().key; key != Skims::kNoKey)
    return match.same && bounds.coded(match.same->column) == key ? 0 : Skim::kAnyReach;
  // A skim knows only the stored positions.
  if (!match.sphere || !bounds.axes() || pass.sketch().is_added(bounds.axes()->front()))
    return Skim::kAnyReach;
  const double steps = std::max(bounds.steps_in(match.sphere->radius).high + kGridRounding, 0.0);
  return steps < Book::kCodes ? static_cast<uint32_t>(steps * steps) : Skim::kAnyReach;
}

// The looks around a pair for whose events there is no list.
std::vector<const Look*> looks_without_lists(Pass& pass) {
  const Plan& plan = pass.plan();
  std::vector<const Look*> looks;
  auto note = [&](const Look& look) {
    if (!pass.list_of(look.filter)) looks.push_back(&look);
  };
  for (const Veto& veto : plan.vetoes) std::ranges::for_each(veto.looks, note);
  for (const Near& near : plan.near) std::ranges::for_each(near.looks, note);
  for (const size_t role : {corrow::Plan::kPromptRole, corrow::Plan::kDelayedRole})
    for (const Filter::Literal& literal : plan.filters[role].classes) note(plan.classes[literal.index].look);
  return looks;
}

}  // namespace

const Skim* choose_list(Pass& pass, size_t filter) {
  const Sieve& sieve = pass.sieve(filter);
  return first_skim(pass, [&](const Skim& skim) {
    return skim.kind == Skim::kOfFollowers ? follows_in(pass, sieve, skim) : sieve.lies_in(skim);
  });
}

const Skim* common_list(Pass& pass, const Sieve& one, const Sieve& other) {
  return first_skim(pass, [&](const Skim& skim) { return one.lies_in(skim) && other.lies_in(skim); });
}

const Skim* choose_pair_skim(Pass& pass) {
  const corrow::Plan& exact = pass.exact();
  if (!exact.search().window || exact.search().shifts || exact.request.output == SearchOutput::kLiveTime)
    return nullptr;
  const Rarity prompt = pass.sieve(corrow::Plan::kPromptRole).rarity(),
               delayed = pass.sieve(corrow::Plan::kDelayedRole).rarity();
  const uint32_t reach = reach_of_pairs(pass);
  auto has_pairs = [&](const Skim& skim) {
    return skim.kind >= Skim::kOfFollowers && skim.least <= prompt && skim.least_delayed <= delayed &&
           reach <= skim.reach && exact.span().high <= skim.span;
  };
  if (!first_skim(pass, has_pairs)) return nullptr;
  const std::vector<const Look*> looks = looks_without_lists(pass);
  const Skim* best = nullptr;
  ptrdiff_t most_served = -1;
  for (const Skim& skim : pass.sketch().skims().all | std::views::filter(has_pairs)) {
    const ptrdiff_t served = std::ranges::count_if(looks, [&](const Look* look) {
      return skim.kind == Skim::kOfPairs && reach_of(*look) <= skim.span &&
             skim.least_around() <= pass.sieve(look->filter).rarity();
    });
    if (served > most_served) best = &skim, most_served = served;
  }
  return best;
}

}  // namespace corrow::coarse
