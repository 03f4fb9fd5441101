#include "search/coarse/sieve.h"

#include <algorithm>

namespace corrow::coarse {
namespace {

// A column is worth its bytes if it clears one bit in so many, judged on this many bits.
constexpr uint64_t kWorthwhileShare = 4;
constexpr uint64_t kTrialBits = 256;

}  // namespace

std::vector<uint32_t> Sieve::Term::doubtful(const Entries& events, std::span<const uint32_t> among) const {
  std::vector<uint32_t> left(std::from_range, among);
  if (sure.empty() || among.empty()) return left;
  const CodeColumn& codes = events.layer->codes(column);
  size_t count = 0;
  for (const uint32_t index : among) {
    const uint8_t code = codes[events.entries[index]];
    left[count] = index;
    count += ~sure.words[code / 64] >> code % 64 & 1;
  }
  left.resize(count);
  return left;
}

const Sieve::Table* Sieve::find(size_t column) const {
  const auto found = std::ranges::find(tables_, column, &Table::column);
  return found == tables_.end() ? nullptr : &*found;
}

void Sieve::lower(const Entries& events, std::span<const uint32_t> among, Verdict* verdicts) const {
  if (at_most_ == kNo)
    for (const uint32_t index : among) verdicts[index] = kNo;
  if (among.empty()) return;
  const uint32_t* entries = events.entries.data();
  for (const Table& table : tables_) {
    const CodeColumn& codes = events.layer->codes(table.column);
    if (!codes.others) {
      for (const uint8_t* const plain = codes.codes; const uint32_t index : among)
        verdicts[index] = std::min(verdicts[index], table.verdicts[plain[entries[index]]]);
      continue;
    }
    // A packed code takes long to find, and the usual one mostly changes nothing.
    constexpr size_t kAtOnce = 256;
    const bool takes_all = table.verdicts[codes.usual] != kYes;
    for (const auto some : among | std::views::chunk(kAtOnce)) {
      std::array<uint32_t, kAtOnce> others;
      size_t count = 0;
      for (const uint32_t index : some) {
        others[count] = index;
        count +=
            (codes.others[entries[index] / kWordEntries] >> entries[index] % kWordEntries & 1) | takes_all;
      }
      for (const uint32_t index : std::span(others).first(count))
        verdicts[index] = std::min(verdicts[index], table.verdicts[codes[entries[index]]]);
    }
  }
}

void Sieve::keep(Layer& layer, size_t first, std::span<Mask> masks, double enough) {
  const Kernels& kernels = Kernels::best();
  size_t left = masks.size() * kWordEntries;
  const auto few = static_cast<size_t>(enough * static_cast<double>(masks.size()));
  for (Table& table : tables_) {
    if (left <= few && &table != &tables_.front()) return;
    const bool is_idle =
        table.tried >= kTrialBits && (table.tried - table.kept) * kWorthwhileShare < table.tried;
    if (table.rows == rows_ || (is_idle && &table != &tables_.front())) continue;
    table.tried += left;
    table.kept += left = kernels.keep(layer.codes(table.column), first, table.may_pass, masks,
                                      masks.size() > kWordEntries && left > masks.size());
  }
  if (!tables_.empty() && tables_.front().rows * kWorthwhileShare < rows_) return;
  for (std::vector<Sieve>& options : choices_) {
    if (std::ranges::any_of(options, [](const Sieve& option) { return option.tables_.empty(); })) continue;
    std::vector<Mask> any(masks.size()), own;
    for (Sieve& option : options) {
      own.assign_range(masks);
      option.keep(layer, first, own, enough);
      std::ranges::transform(any, own, any.begin(), std::bit_or());
    }
    std::ranges::copy(any, masks.begin());
  }
}

void Sieve::keep_sure(Layer& layer, size_t first, std::span<Mask> masks) const {
  if (at_most_ != kYes || std::ranges::any_of(rest_, &CodeBits::empty, &Term::sure))
    return std::ranges::fill(masks, 0), void();
  auto keep_codes = [&](size_t column, auto is_sure) {
    CodeSet sure;
    for (size_t code = 0; code < Book::kCodes; ++code)
      if (is_sure(code)) sure.insert(code);
    Kernels::best().keep(layer.codes(column), first, sure, masks, false);
  };
  for (const Table& table : tables_)
    keep_codes(table.column, [&](size_t code) { return table.verdicts[code] == kYes; });
  for (const Term& term : rest_)
    keep_codes(term.column, [&](size_t code) { return term.sure.words[code / 64] >> code % 64 & 1; });
  for (const std::vector<Sieve>& options : choices_) {
    std::vector<Mask> any(masks.size()), own;
    for (const Sieve& option : options) {
      if (!option.classes().empty()) continue;
      own.assign_range(masks);
      option.keep_sure(layer, first, own);
      std::ranges::transform(any, own, any.begin(), std::bit_or());
    }
    std::ranges::copy(any, masks.begin());
  }
}

void Sieve::prefetch(Layer& layer, size_t word) const {
  for (const Table& table : tables_ | std::views::take(2)) {
    const CodeColumn& column = layer.codes(table.column);
    if (column.others)
      __builtin_prefetch(column.others + word), __builtin_prefetch(column.before + word);
    else
      __builtin_prefetch(column.codes + word * kWordEntries),
          __builtin_prefetch(column.codes + (word ^ 1) * kWordEntries);
  }
}

bool Sieve::lies_in(const Skim& skim) const {
  if (skim.kind == Skim::kOfRarity) return skim.least <= rarity_;
  const Table* table = skim.kind == Skim::kOfCodes ? find(skim.column) : nullptr;
  return table && skim.least <= table->least;
}

Selection::Selection(Sieve& sieve, Layer& layer, uint32_t end_row, Counter& tested)
    : sieve_(sieve),
      layer_(layer),
      tested_(tested),
      size_(sieve.most_rows() > 0 ? layer.entry_from(end_row) : 0),
      filled_(words() / kStripWords + 1),
      masks_(std::make_unique_for_overwrite<Mask[]>(filled_.size() * kStripWords)) {}

void Selection::fill(size_t strip, size_t end) {
  const size_t first = strip * kStripWords;
  for (; strip * kStripWords < end && !filled_[strip]; ++strip) filled_[strip] = 1;
  end = strip * kStripWords;
  const size_t whole = std::clamp<size_t>(size_ / kWordEntries, first, end);
  std::fill(masks_.get() + first, masks_.get() + whole, ~Mask{0});
  for (size_t word = whole; word < end; ++word)
    masks_[word] = bits_below(size_ - std::min<size_t>(size_, word * kWordEntries));
  const size_t count = std::clamp(words(), first, end) - first;
  if (count > 0) sieve_.keep(layer_, first, {masks_.get() + first, count}, enough);
  note_tested(count * kWordEntries);
}

}  // namespace corrow::coarse
