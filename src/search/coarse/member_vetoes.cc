#include "search/coarse/member_vetoes.h"

#include "search/coarse/looks.h"

namespace corrow::coarse {
namespace {

constexpr size_t kEventsAtOnce = 1 << 12;
// Until each look's yield is known, the first could be the worst by far.
constexpr size_t kTrialEvents = 64;

bool has(const std::vector<Mask>& masks, uint32_t entry) {
  return (masks[entry / kWordEntries] >> entry % kWordEntries & 1) != 0;
}

void insert(std::vector<Mask>& masks, uint32_t entry) {
  masks[entry / kWordEntries] |= Mask{1} << entry % kWordEntries;
}

}  // namespace

void MemberVetoes::thin(Indices& entries) {
  judged_.resize(layer_.words()), alive_.resize(layer_.words());
  const std::vector<Look>& looks = pass_.plan().member_looks[role_];
  std::vector<VetoYield>& yields = pass_.plan().member_yields[role_];
  Entries events{&layer_};
  if (const Skim* skim = layer_.skim(); skim && skim->kind == Skim::kOfPairs) events.surrounded = skim->span;
  const Anchors anchors =
      role_ == corrow::Plan::kPromptRole ? Anchors{.prompt = &events} : Anchors{.delayed = &events};
  for (auto next = entries.begin(); next != entries.end();) {
    const bool is_trial =
        std::ranges::any_of(yields, [](const VetoYield& each) { return each.nanoseconds == 0; });
    events.entries.clear();
    for (; next != entries.end() && events.size() < (is_trial ? kTrialEvents : kEventsAtOnce); ++next)
      if (!has(judged_, *next)) events.entries.push_back(*next), insert(judged_, *next);
    if (events.size() == 0) break;
    events.find_times();
    const Indices all = all_below(events.size());
    Indices left = all;
    Verdicts verdicts(events.size(), kYes);
    pass_.sieve(role_).lower(events, left, verdicts.data());
    drop(left, verdicts);
    for (const uint32_t look : by_yield(yields)) {
      const Indices& among = is_trial ? all : left;
      const auto began = Clock::now() - pass_.sketch().loading;
      const Verdicts seen = sees(pass_, looks[look], anchors, among);
      for (size_t at = 0; at < among.size(); ++at)
        verdicts[among[at]] = seen[at] == kYes ? kNo : verdicts[among[at]];
      yields[look].dropped += std::ranges::count(seen, kYes);
      yields[look].nanoseconds += 1 + (Clock::now() - pass_.sketch().loading - began) / 1ns;
      drop(left, verdicts);
      if (left.empty() && !is_trial) break;
    }
    pass_.sift(role_, events, left, verdicts);
    for (const uint32_t index : left) insert(alive_, events.entries[index]);
  }
  std::erase_if(entries, [&](uint32_t entry) { return !has(alive_, entry); });
}

}  // namespace corrow::coarse
