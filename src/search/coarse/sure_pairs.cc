#include "search/coarse/sure_pairs.h"

#include "search/exact/plan.h"

namespace corrow::coarse {
namespace {

// What these cost, in pairs that are formed and judged. See journal/sure-pairs.md.
constexpr double kCostOfWord = 0.5;
constexpr double kCostOfEvent = 0.25;  // That is looked for.

}  // namespace

void SurePairs::note(size_t words, size_t formed, size_t counted) {
  // If most were formed all the same, it is not tried again at this density.
  const double density = static_cast<double>(formed + counted) / static_cast<double>(words);
  if (pays_ && counted < formed / 2) pays_from_ = std::max(*pays_from_, 2 * density);
  if (!pays_from_ && density > kCostOfWord) pays_from_ = prepare();
  pays_ = pays_from_ && density > *pays_from_;
}

double SurePairs::prepare() {
  const Plan& plan = pass_.plan();
  const SearchRequest& request = pass_.exact().request;
  if (request.output != SearchOutput::kCount || request.stands_for_several || pass_.exact().search().shifts ||
      plan.near_where || plan.pair.rest || plan.pair.sphere.has_value() != close_.has_sphere() ||
      plan.pair.same.has_value() != close_.has_same())
    return INFINITY;
  for (const Veto& veto : plan.vetoes)
    for (const Look& look : veto.looks) looks_.push_back(&look);
  for (const Selection* member : {&prompts_, &delayed_}) {
    for (const auto& [index, negated] : member->sieve().classes()) {
      if (!negated) return INFINITY;
      looks_.push_back(&plan.classes[index].look);
    }
  }
  double events = 0;
  for (const Look* look : looks_) {
    const uint32_t rows = pass_.sieve(look->filter).most_rows();
    // Listing them all would read the whole sketch, which the skim is to spare.
    if (rows > 0 && !prompts_.layer().is_whole() && !pass_.list_of(look->filter)) return INFINITY;
    events += rows;
  }
  return kCostOfWord + kCostOfEvent * events / static_cast<double>(prompts_.layer().words());
}

void SurePairs::keep_well_placed(size_t first_word, std::span<Mask> masks) const {
  auto keep = [&](size_t column, auto is_kept) {
    const Book& book = pass_.sketch().book(column);
    CodeSet codes;
    for (size_t code = 1; code < book.size(); ++code)
      if (is_kept(book, code)) codes.insert(code);
    Kernels::best().keep(prompts_.layer().codes(column), first_word, codes, masks, false);
  };
  if (close_.has_same())
    keep(close_.same(),
         [](const Book& book, uint8_t code) { return book[code].least == book[code].greatest; });
  if (!close_.has_sphere()) return;
  for (const size_t axis : *pass_.bounds().axes())
    keep(axis, [](const Book& book, uint8_t code) { return 1 < code && code < book.last_code(); });
}

void SurePairs::keep_quiet(const Look& look, size_t first_word, std::span<Mask> prompts) const {
  const Ticks& ticks = prompts_.layer().ticks();
  const size_t base = first_word * kWordEntries,
               last = std::min(base + prompts.size() * kWordEntries, ticks.size());
  // From the prompt, whichever member the window is measured from.
  const Nanos from = look.from.offset, to = shifted(look.to.offset, pass_.exact().span().high);
  const Interval times{shifted(ticks[base].low, from), shifted(shifted(ticks[last - 1].high, to), 1)};
  Pass::Found events = pass_.find(look.filter, {&times, 1}, kMostFound);
  if (events.until != kAllTime.end) return std::ranges::fill(prompts, 0), void();
  // Other segments may have anything.
  const Moment alone = pass_.alone();
  if (times.start < alone.low) events.times.push_back({times.start, alone.low});
  if (times.end > alone.high) events.times.push_back({alone.high, times.end});

  std::vector<Nanos> starts, ends;
  for (const Moment& time : events.times)
    starts.push_back(shifted(time.low, -to)), ends.push_back(shifted(shifted(time.high, -from), 1));
  Indices first(starts.size()), end(starts.size());
  Kernels::best().locate(ticks, starts, ends.data(), false, first.data(), end.data());
  for (size_t index = 0; index < first.size(); ++index) {
    const size_t until = std::min<size_t>(end[index], last);
    size_t at = std::max<size_t>(first[index], base);
    if (index > 0 && first[index - 1] <= at) at = std::max<size_t>(at, end[index - 1]);
    for (; at < until; at = (at / kWordEntries + 1) * kWordEntries)
      prompts[at / kWordEntries - first_word] &= ~(bits_below(until - at) << at % kWordEntries);
  }
}

size_t SurePairs::count(const Kernels::Reach& reach, size_t first_word, std::span<const Mask> prompts,
                        std::span<Mask> crowded, std::vector<uint64_t>& out) {
  Layer& layer = prompts_.layer();
  const std::span<const Mask> delayed = delayed_.masks(first_word, first_word + prompts.size() + 1);
  const size_t words = std::min(delayed.size(), layer.words() - first_word);
  std::array<Mask, Kernels::kMostLagWords + 1> sure_prompts{}, sure_delayed{};
  std::fill_n(sure_delayed.begin(), words, ~Mask{0});
  keep_well_placed(first_word, std::span(sure_delayed).first(words));
  std::ranges::transform(prompts, sure_delayed, sure_prompts.begin(), std::bit_and());
  std::ranges::transform(delayed, sure_delayed, sure_delayed.begin(), std::bit_and());
  prompts_.sieve().keep_sure(layer, first_word, std::span(sure_prompts).first(prompts.size()));
  delayed_.sieve().keep_sure(layer, first_word, std::span(sure_delayed).first(words));
  for (const Look* look : looks_)
    keep_quiet(*look, first_word, std::span(sure_prompts).first(prompts.size()));

  Kernels::Surely surely{reach.closeness, pass_.exact().span().low, sure_prompts.data(), sure_delayed.data()};
  if (const auto& sphere = pass_.plan().pair.sphere)
    surely.closeness.set_sure_radius(pass_.bounds().steps_in(sphere->sure_radius).low);
  return Kernels::best().count_by_lags(reach, surely, first_word, prompts, delayed.data(), crowded.data(),
                                       out);
}

}  // namespace corrow::coarse
