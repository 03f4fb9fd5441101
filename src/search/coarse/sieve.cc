#include "search/coarse/sieve.h"

#include <algorithm>

namespace corrow::coarse {
namespace {

// A column is worth its bytes if it clears one bit in so many, judged on this many bits.
constexpr uint64_t kWorthwhileShare = 4;
constexpr uint64_t kTrialBits = 256;

// Lowers the verdicts of the codes under `node`. A range of codes that is settled as a whole costs one
// estimate.
void judge_codes(const Book& book, size_t node, auto& judge, std::span<Verdict> verdicts) {
  if (book.tree()[node].rows == 0) return;
  const Verdict verdict = judge(book.tree()[node]);
  if (verdict == kMaybe && verdicts.size() > 1) {
    judge_codes(book, 2 * node, judge, verdicts.first(verdicts.size() / 2));
    judge_codes(book, 2 * node + 1, judge, verdicts.last(verdicts.size() / 2));
  } else {
    for (Verdict& each : verdicts) each = std::min(each, verdict);
  }
}

}  // namespace

Sieve::Sieve(const Filter& filter, const Bounds& bounds)
    : rows_(bounds.sketch().footer().rows), classes_(&filter.classes) {
  for (const Formula& term : filter.terms) add_term(term, bounds);
  for (const std::vector<Filter>& choice : filter.choices) {
    std::vector<Sieve> options;
    for (const Filter& option : choice) options.emplace_back(option, bounds);
    add_choice(std::move(options));
  }
  std::erase_if(tables_, [&](Table& table) {
    const Book& book = bounds.sketch().book(table.column);
    bool passes_all = true;
    for (size_t code = book.size(); code-- > 0;) {
      if (book[code].rows == 0) continue;
      passes_all &= table.verdicts[code] == kYes;
      if (table.verdicts[code] == kNo) continue;
      table.may_pass.insert(table.least = code);
      table.rows += book[code].rows;
    }
    if (table.rows == 0) at_most_ = kNo;
    return passes_all;
  });
  if (at_most_ == kNo) tables_.clear();
  std::ranges::stable_sort(tables_, {}, &Table::rows);
}

const Sieve::Table* Sieve::find(size_t column) const {
  const auto found = std::ranges::find(tables_, column, &Table::column);
  return found == tables_.end() ? nullptr : &*found;
}

Sieve::Table& Sieve::table_for(size_t column) {
  if (const auto found = std::ranges::find(tables_, column, &Table::column); found != tables_.end())
    return *found;
  Table& table = tables_.emplace_back(column);
  table.verdicts.fill(kYes);
  return table;
}

// A term of one column becomes a table. One of several gives each of them the codes that fail whatever the
// others are.
void Sieve::add_term(const Formula& term, const Bounds& bounds) {
  std::vector<expr::Estimate> any;
  for (size_t input = 0; input < term.columns.size(); ++input) any.push_back(bounds.of(term, input));
  const Verdict of_all = verdict_of(term.estimator([&](size_t input) { return any[input]; }));
  if (of_all != kMaybe) {
    at_most_ = std::min(at_most_, of_all);
    return;
  }
  auto varies = [](const expr::Estimate& value) { return value.nan || value.range.low != value.range.high; };
  bool settled = false;
  for (size_t input = 0; input < any.size(); ++input) {
    const size_t column = bounds.coded(term, input);
    if (column == Bounds::kNoCodes || !varies(any[input])) continue;
    settled = std::ranges::count_if(any, varies) == 1;
    auto judge = [&](const Book::Entry& entry) {
      return verdict_of(
          term.estimator([&](size_t each) { return each == input ? bounds.of(column, entry) : any[each]; }));
    };
    const Book& book = bounds.sketch().book(column);
    std::array<Verdict, Book::kCodes> verdicts;
    verdicts.fill(kYes);
    judge_codes(book, 1, judge, std::span(verdicts).first(book.size()));
    for (auto&& [all, own] : std::views::zip(table_for(column).verdicts, verdicts))
      if (settled || own == kNo) all = std::min(all, own);
  }
  if (!settled) rest_.push_back(&term);
}

// A code that every option fails, fails the choice.
void Sieve::add_choice(std::vector<Sieve> options) {
  std::erase_if(options, [](const Sieve& option) { return option.at_most_ == kNo; });
  if (options.empty()) {
    at_most_ = kNo;
    return;
  }
  for (const Table& first : options.front().tables_) {
    std::array<Verdict, Book::kCodes> any{};
    for (const Sieve& option : options) {
      const Table* own = option.find(first.column);
      for (size_t code = 0; code < any.size(); ++code)
        any[code] = std::max(any[code], own ? own->verdicts[code] : kYes);
    }
    for (auto&& [all, each] : std::views::zip(table_for(first.column).verdicts, any))
      if (each == kNo) all = kNo;
  }
  choices_.push_back(std::move(options));
}

void Sieve::lower(const Entries& events, std::span<const uint32_t> among, Verdict* verdicts) const {
  if (at_most_ == kNo)
    for (const uint32_t index : among) verdicts[index] = kNo;
  if (among.empty()) return;
  const uint32_t* entries = events.entries.data();
  for (const Table& table : tables_) {
    const CodeColumn& codes = events.layer->codes(table.column);
    for (const uint32_t index : among)
      verdicts[index] = std::min(verdicts[index], table.verdicts[codes[entries[index]]]);
  }
}

bool Sieve::surely_passes(Layer& layer, uint32_t entry) const {
  auto passes = [&](const Sieve& option) { return option.surely_passes(layer, entry); };
  return at_most_ == kYes && rest_.empty() && classes_->empty() &&
         std::ranges::all_of(
             tables_,
             [&](const Table& table) { return table.verdicts[layer.codes(table.column)[entry]] == kYes; }) &&
         std::ranges::all_of(choices_,
                             [&](const auto& options) { return std::ranges::any_of(options, passes); });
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

Skim Sieve::skim_with(const Sieve& other, Sketch& sketch) const {
  // Only the skim that would be the best is asked for.
  const Table* lead = nullptr;
  size_t least = 0, fewest = rows_;
  for (const Table& table : tables_) {
    const Table* its = other.find(table.column);
    if (!its) continue;
    const size_t code = std::min(table.least, its->least);
    size_t rows = 0;
    for (const Book& book = sketch.book(table.column);
         const Book::Entry& entry : book.tree().subspan(book.size() + code))
      rows += entry.rows;
    if (rows < fewest) lead = &table, least = code, fewest = rows;
  }
  return lead ? sketch.skim_from(lead->column, least) : sketch.whole();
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
  words_filled_ += count;
}

}  // namespace corrow::coarse
