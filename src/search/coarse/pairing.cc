#include "search/coarse/pairing.h"

#include <hwy/contrib/sort/vqsort.h>

#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

constexpr size_t kPrompts = corrow::Plan::kPromptRole;
constexpr size_t kDelayed = corrow::Plan::kDelayedRole;

// In cycles. See journal/sketches.md.
constexpr double kCostOfMask = 8;
constexpr double kCostOfLag = 12;
constexpr double kCostOfLookup = 80;
constexpr double kCostOfCloseWord = 8;

// With no more than this for each word, testing another column of the members would cost more than it saves.
constexpr double kFewCloseTests = 0.5;
constexpr double kFewCandidates = 0.1;

constexpr double kMostEntriesForLags = 8;  // In a window, on average.
constexpr int64_t kMostWordsTried = 1 << 18;

// Few units serve all windows, so that searches share their gaps.
unsigned gap_unit_bits(Nanos window) {
  unsigned bits = 14;
  while (window >> bits >= 255) bits += 4;
  return bits;
}

uint64_t candidate(uint64_t prompt, uint32_t delayed) { return prompt << 32 | delayed; }

std::unique_ptr<Selection> select(Pass& pass, size_t role, std::optional<Skim> common) {
  if (!pass.exact().is_member(role)) return nullptr;
  return pass.select(role, common ? *common : pass.sieve(role).skim_with(pass.sieve(role), pass.sketch()));
}

}  // namespace

Pairing::Choice Pairing::choose(Pass& pass) {
  const corrow::Plan& plan = pass.exact();
  if (!plan.search().window || plan.stretches.size() > 1) return {};
  Sketch& sketch = pass.sketch();
  const Sieve &prompts = pass.sieve(kPrompts), &delayed = pass.sieve(kDelayed);
  if (prompts.most_rows() == 0 || delayed.most_rows() == 0) return {};

  const SegmentInfo& stored = pass.segment().stored;
  const double lasts = static_cast<double>(time_between(stored.first_time, stored.last_time)) + 1;
  const Offsets window = plan.span();
  auto words = [](Skim skim) { return static_cast<double>(skim.rows) / kWordEntries; };
  auto from = [&](const Sieve& anchors, const Sieve& others) {
    const Skim own = anchors.skim_with(anchors, sketch), its = others.skim_with(others, sketch);
    const double in_window = words(its) * static_cast<double>(window.high - window.low) / lasts;
    return (words(own) + words(its)) * kCostOfMask +
           anchors.most_rows() * (kCostOfLookup + kCostOfCloseWord * in_window);
  };
  const Skim common = prompts.skim_with(delayed, sketch);
  const double in_reach = common.rows * static_cast<double>(window.high) / lasts;
  const double by_lags = in_reach > kMostEntriesForLags
                             ? INFINITY
                             : words(common) * (2 * kCostOfMask + kCostOfLag * (1 + 2 * in_reach));
  const double forward = from(prompts, delayed), back = from(delayed, prompts);
  if (by_lags < std::min(forward, back)) return {kByLags, common, in_reach};
  return {back < forward ? kBackward : kForward};
}

Pairing::Pairing(Pass& pass)
    : pass_(pass),
      choice_(choose(pass)),
      prompts_(select(pass, kPrompts, choice_.common)),
      delayed_(select(pass, kDelayed, choice_.common)),
      dead_{{{pass, pass.plan().dead_times[0]}, {pass, pass.plan().dead_times[1]}}} {
  if (pass.exact().request.output != SearchOutput::kCutFlow) {  // It counts the pairs that fail `where` too.
    const Match& where = pass.plan().pair;
    const Bounds& bounds = pass.bounds();
    if (where.same) same_ = bounds.coded(where.same->column);
    has_sphere_ =
        where.sphere && bounds.axes() &&
        closeness_.set_radius(where.sphere->radius / pass.sketch().book(bounds.axes()->front()).step());
  }
  if (choice_.way != kByLags) return;
  auto enough_beside = [&](const Selection& other) {
    return (has_sphere_ ? kFewCloseTests : kFewCandidates) * other.layer().size() /
           other.sieve().most_rows() / choice_.in_reach;
  };
  prompts_->enough = enough_beside(*delayed_);
  delayed_->enough = enough_beside(*prompts_);
}

Closeness::Columns Pairing::columns_of(Layer& layer) const {
  Closeness::Columns columns{};
  if (has_sphere_) std::ranges::copy(pass_.bounds().positions(layer), columns.begin());
  if (same_ != Bounds::kNoCodes) columns[3] = layer.codes(same_);
  return columns;
}

std::span<const uint32_t> Pairing::entries_of(size_t first_word, std::span<const Mask> masks) {
  std::array<uint16_t, kMostWords + 1> words;
  size_t count = 0, bits = 0;
  for (size_t word = 0; word < masks.size(); ++word) {
    words[count] = word;
    count += masks[word] != 0;
    bits += std::popcount(masks[word]);
  }
  if (entries_.size() < bits + kBitsAtOnce) entries_.resize(bits + kBitsAtOnce);
  uint32_t* end = entries_.data();
  for (const size_t word : std::span(words).first(count))
    end = append_bits(masks[word], (first_word + word) * kWordEntries, end);
  return {entries_.data(), end};
}

bool Pairing::add(uint32_t first, uint32_t end, size_t most, Candidates& out) {
  if (delayed().size() == 0) return true;
  const size_t first_word = first / kWordEntries, before = out.size();
  std::array<Mask, kMostWords> room;
  const std::span<Mask> masks(
      room.begin(),
      std::ranges::copy(prompts_->masks(first_word, parts_for(end, kWordEntries)), room.begin()).out);
  masks.front() &= bits_from(first % kWordEntries);
  masks.back() &= bits_below((end - 1) % kWordEntries + 1);
  words_left_ = kMostWordsTried;
  bool fits = true;
  if (!delayed_) {
    for (const uint32_t entry : entries_of(first_word, masks)) out.push_back(candidate(entry, entry));
  } else if (choice_.way == kByLags) {
    fits = by_lags(first_word, masks, most, out);
  } else {
    dead_[0].thin(prompts_->layer(), first_word, masks);
    fits = choice_.way == kBackward ? backward(first_word, masks, most, out)
                                    : forward(entries_of(first_word, masks), most, out);
  }
  if (!fits) out.resize(before);
  return fits;
}

bool Pairing::by_lags(size_t first_word, std::span<Mask> prompts, size_t most, Candidates& out) {
  Layer& layer = prompts_->layer();
  const Nanos window = pass_.exact().span().high;
  const unsigned unit_bits = gap_unit_bits(window);
  const Kernels::Lags lags{closeness_, columns_of(layer), layer.gaps(unit_bits),
                           static_cast<uint8_t>(window >> unit_bits),
                           static_cast<size_t>(4 + 3 * choice_.in_reach)};
  const Mask* const delayed = delayed_->masks(first_word, first_word + prompts.size() + 1).data();
  std::array<Mask, kMostWords> room;
  const std::span marks = std::span(room).first(prompts.size());
  kernels_.mark_by_lags(lags, first_word * kWordEntries, prompts, delayed, marks.data());
  dead_[0].thin(layer, first_word, marks);

  const std::span<const uint32_t> marked = entries_of(first_word, marks);
  std::array<uint32_t, 512> followers;
  for (const auto some : marked | std::views::chunk(followers.size())) {
    kernels_.followers(lags, some, followers.data());
    for (size_t at = 0; at < some.size(); ++at) {
      const uint32_t prompt = some[at];
      if (followers[at] & Kernels::kBeyond) [[unlikely]] {
        if (!forward({&prompt, 1}, most, out)) return false;
        continue;
      }
      const Mask* const words = delayed + (prompt / kWordEntries - first_word);
      const size_t bit = prompt % kWordEntries;
      for (Mask found = followers[at] & (words[0] >> bit >> 1 | words[1] << (kWordEntries - 1 - bit));
           found != 0; found &= found - 1)
        out.push_back(candidate(prompt, prompt + 1 + std::countr_zero(found)));
    }
    if (out.size() > most) return false;
  }
  return true;
}

const Pairing::Sides& Pairing::sides(bool from_prompts) {
  if (sides_) return *sides_;
  Layer &anchors = (from_prompts ? prompts_ : delayed_)->layer(),
        &others = (from_prompts ? delayed_ : prompts_)->layer();
  return sides_.emplace(from_prompts, columns_of(anchors), columns_of(others), anchors.ticks(),
                        others.ticks());
}

void Pairing::add_close(const Sides& sides, uint32_t anchor, size_t first, std::span<const Mask> masks,
                        Moment times, Candidates& out) {
  const auto& [is_prompt, anchors, columns, anchor_ticks, ticks] = sides;
  std::array<Mask, kWordEntries> close;
  words_left_ -= std::ssize(masks) + 1;
  for (size_t done = 0; done < masks.size(); done += close.size()) {
    const size_t count = std::min(close.size(), masks.size() - done);
    Mask filled = kernels_.find_close(closeness_, anchors, anchor, columns, (first + done) * kWordEntries,
                                      masks.subspan(done, count), close.data());
    for (; filled != 0; filled &= filled - 1) {
      const size_t at = done + std::countr_zero(filled), word = first + at;
      Mask mask = close[at - done];
      if (at == 0) mask &= bits_from(ticks.count_before(word, times.low));
      if (at + 1 == masks.size() && mask != 0) mask &= bits_below(ticks.count_up_to(word, times.high));
      for (; mask != 0; mask &= mask - 1) {
        const uint32_t other = word * kWordEntries + std::countr_zero(mask);
        out.push_back(is_prompt ? candidate(anchor, other) : candidate(other, anchor));
      }
    }
  }
}

bool Pairing::forward(std::span<const uint32_t> prompts, size_t most, Candidates& out) {
  if (prompts.empty()) return true;
  const Sides& both = sides(true);
  const Ticks &own_ticks = both.anchor_ticks, &ticks = both.ticks;
  const std::vector<Offsets>& stretches = pass_.exact().stretches;
  for (const uint32_t prompt : prompts) {
    const Moment time = own_ticks[prompt];
    const size_t before = out.size();
    for (const auto& [low, high] : stretches) {
      const Moment window{shifted(time.low, low), shifted(time.high, high)};
      const size_t first = std::min(delayed_->word_at(window.low), delayed_->words());
      size_t end = first;
      while (end < delayed_->words() && ticks.start_of(end) <= window.high) ++end;
      add_close(both, prompt, first, delayed_->masks(first, end), window, out);
      if (out.size() > most || words_left_ < 0) return false;
    }
    if (stretches.size() > 1) {  // A long tick may reach into two.
      std::sort(out.begin() + before, out.end());
      out.erase(std::unique(out.begin() + before, out.end()), out.end());
    }
  }
  return true;
}

bool Pairing::backward(size_t first_word, std::span<Mask> prompts, size_t most, Candidates& out) {
  auto is_filled = [](Mask mask) { return mask != 0; };
  prompts = {prompts.begin(), std::ranges::find_if(prompts | std::views::reverse, is_filled).base()};
  if (prompts.empty()) return true;
  const Sides& both = sides(false);
  const Ticks &own_ticks = both.anchor_ticks, &ticks = both.ticks;
  const Offsets window = pass_.exact().span();
  const size_t end_word = first_word + prompts.size(), before = out.size();
  const Nanos latest =
      shifted(ticks[(end_word - 1) * kWordEntries + std::bit_width(prompts.back()) - 1].high, window.high);
  size_t low = first_word + (std::ranges::find_if(prompts, is_filled) - prompts.begin()),
         high = low;  // The last window's words.
  std::array<Mask, kMostWords> room;
  for (size_t word = delayed_->word_at(shifted(ticks.start_of(low), window.low)), end = word;; word = end) {
    while (end < std::min(delayed_->words(), word + kMostWords) && own_ticks.start_of(end) <= latest) ++end;
    if (end == word) break;
    const std::span<Mask> anchors(room.begin(),
                                  std::ranges::copy(delayed_->masks(word, end), room.begin()).out);
    dead_[1].thin(delayed_->layer(), word, anchors);
    for (const uint32_t anchor : entries_of(word, anchors)) {
      const Moment time = own_ticks[anchor];
      const Moment times{shifted(time.low, -window.high), shifted(time.high, -window.low)};
      low = std::max(first_word, ticks.word_at(times.low, low));
      if (low >= end_word) break;
      while (high < end_word && ticks.start_of(high) <= times.high) ++high;
      if (high > low) add_close(both, anchor, low, prompts.subspan(low - first_word, high - low), times, out);
      if (out.size() > most || words_left_ < 0) return false;
    }
  }
  hwy::VQSort(out.data() + before, out.size() - before, hwy::SortAscending());
  return true;
}

}  // namespace corrow::coarse
