#include "search/coarse/pairing.h"

#include <hwy/contrib/sort/vqsort.h>

#include "search/coarse/looks.h"
#include "search/coarse/skim_choice.h"
#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

constexpr size_t kPrompts = corrow::Plan::kPromptRole;
constexpr size_t kDelayed = corrow::Plan::kDelayedRole;

// In cycles. See journal/sketches.md.
constexpr double kCostOfGaps = 30;  // For a word.
constexpr double kCostOfLag = 12;   // Likewise.
constexpr double kCostOfNeighbours = 20;
// With no more than this for each word, testing another column of the members would cost more than it saves.
constexpr double kFewCloseTests = 0.5;
constexpr double kFewCandidates = 0.1;
constexpr double kFewAnchors = 0.5;
constexpr double kMembersOfPairs = 0.05;

constexpr double kMostEntriesInReach = Kernels::kNeighbours / 2.0;  // On average.
constexpr size_t kCandidatesWorthThinning = 2;                      // For each member.
// A crowd with more in a window goes by lists.
constexpr size_t kMostLags = 3 * size_t{kWordEntries};
constexpr size_t kWordsWorthThinning = 8;
constexpr int64_t kEffort = 1 << 19;

uint64_t candidate(uint64_t prompt, uint32_t delayed) { return prompt << 32 | delayed; }

std::unique_ptr<Selection> select(Pass& pass, size_t role, std::optional<const Skim*> common) {
  if (!pass.exact().is_member(role)) return nullptr;
  return pass.select(role, common ? *common : pass.list_of(role));
}

// Appends to the first `count` of `room`, and returns them all.
std::span<const uint32_t> entries_of(size_t first_word, std::span<const Mask> masks,
                                     std::vector<uint32_t>& room, size_t count = 0) {
  if (const size_t most = count + masks.size() * kWordEntries + kBitsAtOnce; room.size() < most)
    room.resize(most);
  std::array<uint16_t, Pairing::kMostWords + 1> words;
  size_t filled = 0;
  for (size_t word = 0; word < masks.size(); ++word) {
    words[filled] = word;
    filled += masks[word] != 0;
  }
  uint32_t* end = room.data() + count;
  for (const size_t word : std::span(words).first(filled))
    end = append_bits(masks[word], (first_word + word) * kWordEntries, end);
  return {room.data(), end};
}

void set_bits(std::span<Mask> masks, size_t first, size_t end) {
  for (size_t word = first / kWordEntries; word < masks.size() && word * kWordEntries < end; ++word)
    masks[word] |=
        bits_from(first - std::min(first, word * kWordEntries)) & bits_below(end - word * kWordEntries);
}

}  // namespace

Pairing::Choice Pairing::choose(Pass& pass, bool in_burst) {
  const corrow::Plan& plan = pass.exact();
  if (!plan.search().window || plan.stretches.size() > 1) return {};
  const Sieve &prompts = pass.sieve(kPrompts), &delayed = pass.sieve(kDelayed);
  if (prompts.most_rows() == 0 || delayed.most_rows() == 0) return {};

  const SegmentInfo& stored = pass.segment().stored;
  const double share = static_cast<double>(plan.span().high) /
                       (static_cast<double>(time_between(stored.first_time, stored.last_time)) + 1);
  // A short window holds so many in a segment that is mostly a burst.
  const bool may_crowd = pass.plan().pair.sphere && stored.rows * share < kMostLags;
  if (!may_crowd && std::max(prompts.most_rows(), delayed.most_rows()) * share > kMostEntriesInReach)
    return {};
  const Skim* common = common_list(pass, prompts, delayed);
  if (const Skim* pairs = in_burst ? nullptr : pass.pair_skim();
      pairs && (!common || pairs->rows < common->rows))
    common = pairs;
  const double entries = common ? common->rows : stored.rows;
  // A skim of pairs has stretches of the rare rows, in which each member is commoner than elsewhere.
  const bool of_pairs = common && common == pass.pair_skim();
  const double in_reach = (of_pairs ? stored.rows >> common->least_around() : entries) * share;
  if (in_reach > kMostEntriesInReach) return may_crowd ? Choice{kForward, common, in_reach} : Choice{};
  auto cost_from = [&](const Sieve& member) {
    const double rows = member.most_rows();
    return kCostOfNeighbours *
           (of_pairs ? std::min(rows, entries * (rows / stored.rows + kMembersOfPairs)) : rows);
  };
  // By Way, from kForward on.
  const std::array costs{cost_from(prompts), cost_from(delayed),
                         (kCostOfGaps + kCostOfLag * (1 + 2 * in_reach)) * entries / kWordEntries};
  return {static_cast<Way>(kForward + (std::ranges::min_element(costs) - costs.begin())), common, in_reach};
}

Pairing::Pairing(Pass& pass, bool in_burst)
    : pass_(pass),
      choice_(choose(pass, in_burst)),
      prompts_(select(pass, kPrompts, choice_.common)),
      delayed_(select(pass, kDelayed, choice_.common)),
      dead_{{{pass, pass.plan().dead_times[0], prompts().layer()},
             {pass, pass.plan().dead_times[1], delayed().layer()}}},
      dead_in_crowds_(dead_[0]),
      members_{{{pass, kPrompts, prompts().layer()}, {pass, kDelayed, delayed().layer()}}},
      // A cut flow counts the pairs that fail `where` too.
      close_(pass, pass.exact().request.output == SearchOutput::kCutFlow ? Match{} : pass.plan().pair) {
  lists_[0].layer = &prompts().layer();
  lists_[1].layer = &delayed().layer();
  if (choice_.way == kByLists) return;
  auto enough_beside = [&](const Selection& other) {
    return (close_.has_sphere() ? kFewCloseTests : kFewCandidates) * other.layer().size() /
           other.sieve().most_rows() / choice_.in_reach;
  };
  prompts_->enough = enough_beside(*delayed_);
  delayed_->enough = enough_beside(*prompts_);
  if (choice_.way == kByLags) return;
  double& of_anchors = (choice_.way == kForward ? prompts_ : delayed_)->enough;
  of_anchors = std::min(of_anchors, kFewAnchors);
}

bool Pairing::add(uint32_t first, uint32_t end, size_t most, Candidates& out) {
  if (delayed().size() == 0) return true;
  const size_t first_word = first / kWordEntries, before = out.size(), counted = counted_;
  std::array<Mask, kMostWords> room;
  const std::span masks = std::span(room).first(parts_for(end, kWordEntries) - first_word);
  std::ranges::fill(masks, ~Mask{0});
  masks.front() &= bits_from(first % kWordEntries);
  masks.back() &= bits_below((end - 1) % kWordEntries + 1);
  effort_ = kEffort;
  bool fits = true;
  if (!delayed_) {
    keep_prompts(first_word, masks);
    for (const uint32_t entry : entries_of(first_word, masks, entries_[0]))
      out.push_back(candidate(entry, entry));
  } else if (choice_.way != kByLists) {
    fits = by_neighbours(first_word, masks, most, out);
    sure_.note(masks.size(), out.size() - before, counted_ - counted);
  } else {
    keep_prompts(first_word, masks);
    dead_[0].thin(prompts_->layer(), first_word, masks);
    fits = by_lists(entries_of(first_word, masks, entries_[0]), most, out);
  }
  if (!fits) out.resize(before), counted_ = counted;
  if (!std::is_sorted(out.begin() + before, out.end()))
    hwy::VQSort(out.data() + before, out.size() - before, hwy::SortAscending());
  // A long tick may reach into two stretches of shifts.
  out.erase(std::unique(out.begin() + before, out.end()), out.end());
  return fits;
}

bool Pairing::keep_prompts(size_t first_word, std::span<Mask> masks) {
  auto is_empty = [](Mask mask) { return mask == 0; };
  bool any = false;
  for (auto first = masks.begin(); (first = std::find_if_not(first, masks.end(), is_empty)) != masks.end();) {
    const auto end = std::find_if(first, masks.end(), is_empty);
    const size_t word = first_word + (first - masks.begin());
    first = std::transform(first, end, prompts_->masks(word, word + (end - first)).begin(), first,
                           std::bit_and());
    any = true;
  }
  return any;
}

void Pairing::mark_backward(size_t first_word, std::span<Mask> prompts) {
  const Ticks& ticks = reach_->ticks;
  const size_t base = first_word * kWordEntries, end_word = first_word + prompts.size();
  std::array<Mask, kMostWords + 1> marks{};
  // Those after the last prompt are too few to be worth a test, or too many.
  const Nanos after = end_word < ticks.words() ? ticks.start_of(end_word) : kAllTime.end;
  if (after != kAllTime.end)
    set_bits(marks, std::max(base, ticks.first_from(shifted(after, -reach_->window), end_word - 1)) - base,
             prompts.size() * kWordEntries);

  const auto anchors = entries_of(first_word, delayed_->masks(first_word, end_word), entries_[1]);
  found_.resize(std::max(found_.size(), anchors.size()));
  kernels_.neighbours(*reach_, anchors, /*forward=*/false, first_word, prompts, found_.data());
  size_t marked = base;  // All that are in reach of a later anchor are marked, up to here.
  for (size_t at = 0; at < anchors.size(); ++at) {
    if (found_[at] == 0) continue;
    const size_t anchor = anchors[at];
    if (found_[at] & Kernels::kBeyond) {
      if (marked + kWordEntries < anchor)
        marked = std::max(
            marked, ticks.first_from(shifted(ticks[anchor].low, -reach_->window), anchor / kWordEntries));
      set_bits(marks, marked - base, anchor - base);
      marked = anchor;
    } else {
      const size_t first = anchor - Kernels::kNeighbours - base;
      marks[first / kWordEntries] |= Mask{found_[at]} << first % kWordEntries;
      marks[first / kWordEntries + 1] |= Mask{found_[at]} >> 1 >> (kWordEntries - 1 - first % kWordEntries);
    }
  }
  std::ranges::transform(prompts, marks, prompts.begin(), std::bit_and());
}

bool Pairing::by_neighbours(size_t first_word, std::span<Mask> entries, size_t most, Candidates& out) {
  Layer& layer = prompts_->layer();
  const Ticks& ticks = layer.ticks();
  const auto window = static_cast<uint64_t>(pass_.exact().span().high);
  std::array<Mask, kMostWords> room{};
  const std::span crowded = std::span(room).first(entries.size());
  for (size_t word = first_word; word < std::min(first_word + entries.size(), ticks.words() - 1); ++word)
    if (time_between(ticks.start_of(word), ticks.start_of(word + 1)) / (kWordEntries / Kernels::kNeighbours) <
        window)
      std::swap(entries[word - first_word], crowded[word - first_word]);
  if (keep_prompts(first_word, entries)) add_neighbours(first_word, entries, crowded, out);
  if (out.size() > most) return false;
  // Either step may leave nothing for the other, as a source's flag or a long veto does.
  const size_t sample = std::ranges::find_if(crowded, std::identity()) - crowded.begin();
  if (sample == crowded.size()) return true;
  if ((*prompts_)[first_word + sample] == 0) keep_prompts(first_word, crowded);
  dead_in_crowds_.thin(layer, first_word, crowded);
  if (!keep_prompts(first_word, crowded)) return true;
  add_crowds(first_word, crowded, most, out);
  return by_lists(entries_of(first_word, crowded, entries_[0]), most, out);
}

const Kernels::Reach& Pairing::reach() {
  Layer& layer = prompts_->layer();
  if (!reach_)
    reach_.emplace(close_.closeness(), close_.columns_of(layer), layer.ticks(), pass_.exact().span().high);
  return *reach_;
}

bool Pairing::may_reach_delayed(size_t word) {
  const Ticks& ticks = reach().ticks;
  const Nanos last = shifted(ticks.start_of(std::min(word + 1, ticks.words() - 1)), reach_->window);
  for (size_t next = word; next < delayed_->words() && ticks.start_of(next) <= last; ++next)
    if ((*delayed_)[next] != 0 || (next - word) * kWordEntries > kMostLags) return true;
  return false;
}

size_t Pairing::lags_in_reach(size_t word, size_t guess) {
  constexpr size_t kPart = 16;
  const Ticks& ticks = reach().ticks;
  size_t lags = std::max(guess, 2 * kPart) - kPart;
  for (size_t first = word * kWordEntries; first < std::min((word + 1) * kWordEntries, ticks.size());
       first += kPart) {
    const Nanos last = shifted(ticks[std::min(first + kPart, ticks.size()) - 1].high, reach_->window);
    while (lags <= kMostLags && first + lags + 1 < ticks.size() && ticks[first + lags + 1].low <= last)
      lags += kPart;
  }
  return lags;
}

void Pairing::add_crowds(size_t first_word, std::span<Mask> crowded, size_t most, Candidates& out) {
  // It takes some entries beyond the window, which only a sphere makes few.
  if (!close_.has_sphere()) return;
  // These start so many words before the first.
  constexpr size_t kMargin = kMostLags / kWordEntries + 1;
  std::array<Mask, kMostWords + 3 * kMargin> prompts{}, delayed{};
  std::array<uint8_t, prompts.size()> lags{};  // In reach of each word's anchors.
  // No word lies before the layer's first.
  const bool forward = prompts_->sieve().most_rows() <= delayed_->sieve().most_rows() || first_word < kMargin;
  size_t taken = 0;
  for (size_t at = 0, count = 0; at < crowded.size(); ++at) {
    const size_t word = first_word + at;
    if (crowded[at] == 0) continue;
    if (!may_reach_delayed(word)) {
      crowded[at] = 0;
      continue;
    }
    count = lags_in_reach(word, count);
    if (count > kMostLags) continue;
    taken += std::popcount(prompts[kMargin + at] = crowded[at]);
    std::ranges::copy(
        delayed_->masks(word, std::min(word + parts_for(count, kWordEntries) + 1, delayed_->words())),
        &delayed[kMargin + at]);
    for (uint8_t& each :
         std::span(lags).subspan(kMargin + at, forward ? 1 : parts_for(count, kWordEntries) + 1))
      each = std::max<uint8_t>(each, count);
  }
  const size_t before = out.size();
  // More are better thinned out by their members' vetoes.
  most = std::min(most, before + std::max(kCandidatesWorthThinning * taken, most / 8));
  const auto &anchors = forward ? prompts : delayed, &others = forward ? delayed : prompts;
  for (size_t at = kMargin; at < crowded.size() + 2 * kMargin && out.size() <= most; ++at)
    if (lags[at] > 0 && anchors[at] != 0)
      kernels_.join_crowd(reach(), first_word + at - kMargin, anchors[at], forward, lags[at], &others[at],
                          out);
  if (out.size() > most) return out.resize(before);
  std::ranges::transform(crowded, std::span(prompts).subspan(kMargin), crowded.begin(), std::bit_xor());
}

void Pairing::add_neighbours(size_t first_word, std::span<Mask> prompts, std::span<Mask> crowded,
                             Candidates& out) {
  if (sure_.pays()) {
    counted_ += sure_.count(reach(), first_word, prompts, crowded, out);
    return;
  }
  Layer& layer = prompts_->layer();
  reach();
  const std::span<const Mask> delayed = delayed_->masks(first_word, first_word + prompts.size() + 1);
  if (choice_.way == kBackward) mark_backward(first_word, prompts);
  if (choice_.way == kByLags)
    kernels_.mark_by_lags(*reach_, static_cast<size_t>(4 + 3 * choice_.in_reach), first_word, prompts,
                          delayed.data());

  const std::span<const uint32_t> marked = entries_of(first_word, prompts, entries_[0]);
  found_.resize(std::max(found_.size(), marked.size()));
  kernels_.neighbours(*reach_, marked, /*forward=*/true, first_word, delayed, found_.data());
  size_t kept = 0;
  for (size_t at = 0; at < marked.size(); ++at) {
    entries_[0][kept] = marked[at];
    found_[kept] = found_[at];
    kept += found_[at] != 0;
  }
  auto bit_of = [](uint32_t entry) { return Mask{1} << entry % kWordEntries; };
  std::ranges::fill(prompts, 0);
  for (const uint32_t prompt : marked.first(kept))
    prompts[prompt / kWordEntries - first_word] |= bit_of(prompt);
  dead_[0].thin(layer, first_word, prompts);
  for (size_t at = 0; at < kept; ++at) {
    const uint32_t prompt = marked[at];
    if ((prompts[prompt / kWordEntries - first_word] & bit_of(prompt)) == 0) continue;
    if (found_[at] & Kernels::kBeyond) {
      crowded[prompt / kWordEntries - first_word] |= bit_of(prompt);
      continue;
    }
    for (uint32_t bits = found_[at]; bits != 0; bits &= bits - 1)
      out.push_back(candidate(prompt, prompt + 1 + std::countr_zero(bits)));
  }
}

void Pairing::complete(List& list) const {
  list.find_times();
  close_.gather(list, list);
}

bool Pairing::list_delayed(Offsets stretch) {
  auto& [prompts, list] = lists_;
  const Ticks& ticks = delayed_->layer().ticks();
  std::array<Mask, kMostWords> room;
  std::span<const uint32_t> all;
  size_t end = 0;
  for (auto next = prompts.times.begin(); next != prompts.times.end() && effort_ >= 0;) {
    // These windows have no gap between them.
    Moment times{shifted(next->low, stretch.low), shifted(next->high, stretch.high)};
    for (++next; next != prompts.times.end() && shifted(next->low, stretch.low) <= times.high; ++next)
      times.high = std::max(times.high, shifted(next->high, stretch.high));
    for (size_t word = end = std::max(end, delayed_->word_at(times.low)); effort_ >= 0; word = end) {
      while (end < std::min(delayed_->words(), word + kMostWords) && ticks.start_of(end) <= times.high) ++end;
      if (end == word) break;
      const std::span<Mask> masks(room.begin(),
                                  std::ranges::copy(delayed_->masks(word, end), room.begin()).out);
      if (masks.size() >= kWordsWorthThinning) dead_[1].thin(delayed_->layer(), word, masks);
      const size_t before = all.size();
      all = entries_of(word, masks, entries_[1], before);
      effort_ -= static_cast<int64_t>(masks.size() + 2 * (all.size() - before));
    }
  }
  if (--effort_ < 0) return false;
  list.entries.assign_range(all);
  complete(list);
  return true;
}

bool Pairing::by_lists(std::span<const uint32_t> entries, size_t most, Candidates& out) {
  if (entries.empty()) return true;
  const size_t before = out.size();
  const int64_t effort = effort_;
  for (std::array thins{thins_prompts_, false};; effort_ = effort, out.resize(before)) {
    List& prompts = lists_[kPrompts];
    prompts.entries.assign_range(entries);
    if (thins[kPrompts]) members_[kPrompts].thin(prompts.entries);
    thins_prompts_ = 2 * prompts.size() < entries.size();
    if (prompts.size() == 0) return true;
    complete(prompts);
    size_t expected = 0;
    auto joins = [&](Offsets stretch) { return join_stretch(stretch, thins[kDelayed], most, out, expected); };
    if (std::ranges::all_of(pass_.exact().stretches, joins)) return true;
    if (pass_.exact().request.output == SearchOutput::kCutFlow) return false;  // It counts vetoed pairs too.
    // So few prompts would else go to the exact engine.
    const bool is_last_try = entries.size() <= kWordEntries;
    if (!thins[kPrompts] && (is_last_try || expected > kCandidatesWorthThinning * prompts.size()))
      thins[kPrompts] = true;
    else if (!thins[kDelayed] && expected > kCandidatesWorthThinning * lists_[kDelayed].size())
      thins[kDelayed] = true;
    else
      return false;
  }
}

bool Pairing::join_stretch(Offsets stretch, bool thins, size_t most, Candidates& out, size_t& expected) {
  auto& [prompts, delayed] = lists_;
  const auto [low, high] = stretch;
  if (!list_delayed(stretch)) return false;
  if (thins) members_[kDelayed].thin(delayed.entries), complete(delayed);
  const bool forward = prompts.size() <= delayed.size();
  const List &anchors = forward ? prompts : delayed, &others = forward ? delayed : prompts;
  Windows windows{std::vector<Nanos>(anchors.size()), std::vector<Nanos>(anchors.size())};
  for (size_t at = 0; at < anchors.size(); ++at) {
    windows.start[at] = shifted(anchors.times[at].low, forward ? low : -high);
    windows.end[at] = shifted(anchors.times[at].high, 1 + (forward ? high : -low));
  }
  const Spans spans = spans_of(others, windows);
  const uint64_t tries = spans.total(anchors.size());
  effort_ -= static_cast<int64_t>(anchors.size() + tries / kWordEntries);
  if (effort_ < 0) return expected = tries / kWordEntries, false;
  const size_t before = out.size();
  if (!kernels_.join_lists(close_.closeness(), anchors.columns, others.columns, spans.first, spans.end, most,
                           out)) {
    if (out.size() > before) expected = (out.size() - before) * tries / spans.total((out.back() >> 32) + 1);
    return false;
  }
  for (uint64_t& pair : std::span(out).subspan(before)) {
    const uint32_t anchor = anchors.entries[pair >> 32], other = others.entries[static_cast<uint32_t>(pair)];
    pair = forward ? candidate(anchor, other) : candidate(other, anchor);
  }
  return true;
}

}  // namespace corrow::coarse
