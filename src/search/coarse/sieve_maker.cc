// Turns a filter into tables for one segment.
//
// A term of one column becomes a table. For a term of several, each column's codes are judged with the others
// anywhere that the tables so far let them be. That gives the codes which fail, and often one column nearly
// decides: the energy of a corrected energy, or the `r` of a radius about another centre. Then the term is
// estimated only for the events whose code in that column leaves it in doubt.
#include <algorithm>

#include "search/coarse/sieve.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using Verdicts = std::array<Verdict, Book::kCodes>;

// A column nearly decides a term if, of the rows that may pass, it leaves under one in so many in doubt.
constexpr size_t kDoubtfulShare = 4;
constexpr size_t kMostKnown = 4 * Book::kCodes;

bool varies(const Estimate& value) { return value.nan || value.range.low != value.range.high; }

// The verdicts of a book's codes. A range of them that is settled as a whole costs one estimate.
template <class Judge>
class CodeJudge {
 public:
  // Unless `is_thorough`, a short range whose two ends are in doubt is taken to be so throughout.
  CodeJudge(const Book& book, Judge judge, bool is_thorough)
      : book_(book), judge_(judge), is_thorough_(is_thorough) {
    verdicts_.fill(kYes);
    descend(1, 0, book.size());
  }
  const Verdicts& verdicts() const { return verdicts_; }

 private:
  Verdict of_node(size_t node) {
    if (!known_[node]) known_[node] = judge_(book_.tree()[node]);
    return *known_[node];
  }

  bool is_hopeless(size_t node, size_t first, size_t count) {
    const auto tree = book_.tree();
    if (is_thorough_ || count * 4 > book_.size() || tree[2 * node].greatest >= tree[2 * node + 1].least)
      return false;
    size_t low = book_.size() + first, high = low + count - 1;
    while (tree[low].rows == 0) ++low;
    while (tree[high].rows == 0) --high;
    return of_node(low) == kMaybe && of_node(high) == kMaybe;
  }

  void descend(size_t node, size_t first, size_t count) {
    if (book_.tree()[node].rows == 0) return;
    const Verdict verdict = of_node(node);
    if (verdict != kMaybe || count == 1 || is_hopeless(node, first, count))
      return std::ranges::fill(std::span(verdicts_).subspan(first, count), verdict), void();
    descend(2 * node, first, count / 2);
    descend(2 * node + 1, first + count / 2, count / 2);
  }

  const Book& book_;
  Judge judge_;
  const bool is_thorough_;
  std::array<std::optional<Verdict>, 2 * Book::kCodes> known_{};
  Verdicts verdicts_;
};

// Integers whose codes are in no order, so that ranges of them are seldom settled as a whole.
bool is_of_flags(const Book& book) {
  for (size_t code = 2; code < std::min<size_t>(book.size(), 16); ++code)
    if (book[code].rows > 0 && book[code].least < book[code - 1].least && book[code].bits == book[code].ones)
      return true;
  return false;
}

Verdicts by_values(const Book& book, Formula::Known& known, auto judge) {
  Verdicts verdicts;
  verdicts.fill(kYes);
  const std::lock_guard lock(known.mutex);
  if (known.verdicts.size() > kMostKnown) known.verdicts.clear();
  for (size_t code = 0; code < book.size(); ++code) {
    const Book::Entry& entry = book[code];
    if (entry.rows == 0) continue;
    // The same bits may stand for a negative number in one run, and a large one in another.
    if (entry.bits != entry.ones || entry.least < 0) {
      verdicts[code] = judge(entry);
      continue;
    }
    const auto [at, is_new] = known.verdicts.try_emplace(entry.bits);
    verdicts[code] = is_new ? at->second = judge(entry) : at->second;
  }
  return verdicts;
}

}  // namespace

class Sieve::Maker {
 public:
  // The sieve is one option of `outer`'s, so it need be right only for the rows which that one's tables
  // leave.
  Maker(Sieve& sieve, const Bounds& bounds, const Maker* outer)
      : sieve_(sieve), bounds_(bounds), outer_(outer) {}

  void add(const Filter& filter) {
    sieve_.classes_ = &filter.classes;
    std::vector<Doubt> doubts;
    for (const Formula& term : filter.terms)
      if (Doubt doubt{in_segment(term)};
          std::ranges::count_if(inputs_of(*doubt.term), varies) > 1 || !settle(doubt))
        doubts.push_back(std::move(doubt));
    for (const std::vector<Filter>& choice : filter.choices) {
      std::vector<Sieve> options;
      for (const Filter& option : choice)
        options.push_back(option_with([&](Maker& own) { own.add(option); }));
      add_choice(std::move(options));
    }
    // One term's tables may narrow another's inputs.
    for (int round = 0; round < 2; ++round)
      std::erase_if(doubts, [&](Doubt& doubt) { return settle(doubt); });
    for (const Doubt& doubt : doubts)
      if (doubt.is_nearly_decided || !split(*doubt.term)) leave(doubt);
  }

  void finish() {
    std::erase_if(sieve_.tables_, [&](Table& table) {
      const Book& book = book_of(table.column);
      const Rarity* const rarities = bounds_.sketch().skims().rarities_of(table.column);
      Rarity rarity = rarities ? kRarest : 0;
      bool passes_all = true;
      for (size_t code = book.size(); code-- > 0;) {
        if (book[code].rows == 0) continue;
        passes_all &= table.verdicts[code] == kYes;
        if (table.verdicts[code] == kNo) continue;
        table.may_pass.insert(table.least = code);
        table.rows += book[code].rows;
        if (rarities) rarity = std::min(rarity, rarities[code]);
      }
      sieve_.rarity_ = std::max(sieve_.rarity_, rarity);
      if (table.rows == 0) sieve_.at_most_ = kNo;
      return passes_all;
    });
    if (sieve_.at_most_ == kNo) sieve_.tables_.clear();
    std::ranges::stable_sort(sieve_.tables_, {}, &Table::rows);
  }

 private:
  // A term that no table settles.
  struct Doubt {
    const Formula* term;
    std::vector<Estimate> inputs;  // With which it was last judged.
    // The column whose codes say yes for the most rows.
    size_t column = 0;
    Verdicts verdicts{};
    size_t sure_rows = 0;
    bool is_nearly_decided = false;
  };

  const Book& book_of(size_t column) const { return bounds_.sketch().book(column); }

  // The same term, with what the segment's run and times settle worked out.
  const Formula* in_segment(const Formula& term) {
    std::vector<Estimate> all;
    for (size_t input = 0; input < term.columns.size(); ++input) all.push_back(bounds_.of(term, input));
    if (all.size() < 2) return &term;
    Formula own{term.estimator.within(all)};
    for (const expr::Input& input : own.estimator.inputs()) {
      const size_t index =
          std::ranges::find(term.estimator.inputs(), input) - term.estimator.inputs().begin();
      own.columns.push_back(term.columns[index]);
      own.others.push_back(term.others[index]);
    }
    return sieve_.own_terms_.emplace_back(std::make_shared<Formula>(std::move(own))).get();
  }

  Sieve option_with(auto fill) const {
    Sieve option(sieve_.rows_);
    Maker maker(option, bounds_, this);
    fill(maker);
    maker.finish();
    return option;
  }

  // Lowers the verdict of each code to `verdict_of(code)`.
  void lower(size_t column, auto verdict_of) {
    auto table = std::ranges::find(sieve_.tables_, column, &Table::column);
    if (table == sieve_.tables_.end()) {
      table = sieve_.tables_.emplace(table, column);
      table->verdicts.fill(kYes);
    }
    for (size_t code = 0; code < Book::kCodes; ++code)
      table->verdicts[code] = std::min(table->verdicts[code], verdict_of(code));
  }

  // kNo for the codes that some table fails. Nullopt if the column has none.
  std::optional<Verdicts> so_far(size_t column) const {
    std::optional<Verdicts> all = outer_ ? outer_->so_far(column) : std::nullopt;
    const Table* own = sieve_.find(column);
    if (!own || !all) return own ? own->verdicts : all;
    std::ranges::transform(*all, own->verdicts, all->begin(),
                           [](Verdict a, Verdict b) { return std::min(a, b); });
    return all;
  }

  void for_codes_left(size_t column, auto visit) const {
    const Book& book = book_of(column);
    const std::optional<Verdicts> verdicts = so_far(column);
    for (size_t code = 0; code < book.size(); ++code)
      if (book[code].rows > 0 && (!verdicts || (*verdicts)[code] != kNo)) visit(code, book[code]);
  }

  Estimate input_of(const Formula& term, size_t input) const {
    const size_t column = bounds_.coded(term, input);
    if (column == Bounds::kNoCodes || term.columns.size() == 1) return bounds_.of(term, input);
    Book::Entry all = Book::Entry::of_no_rows();
    for_codes_left(column, [&](size_t, const Book::Entry& entry) {
      all = {std::min(all.least, entry.least),
             std::max(all.greatest, entry.greatest),
             all.bits | entry.bits,
             all.ones & entry.ones,
             all.rows + entry.rows,
             all.nans + entry.nans};
    });
    return bounds_.of(column, all);
  }

  std::vector<Estimate> inputs_of(const Formula& term) const {
    std::vector<Estimate> inputs;
    for (size_t input = 0; input < term.columns.size(); ++input) inputs.push_back(input_of(term, input));
    return inputs;
  }

  // Adds what the term says of each column. True if that is all that the sketch can say of it.
  bool settle(Doubt& doubt) {
    if (sieve_.at_most_ == kNo) return true;
    if (doubt.is_nearly_decided) return false;
    const Formula& term = *doubt.term;
    std::vector<Estimate> any = inputs_of(term);
    auto is_same = [](const Estimate& a, const Estimate& b) { return a.range == b.range && a.nan == b.nan; };
    if (!any.empty() && std::ranges::equal(any, doubt.inputs, is_same)) return false;
    doubt.inputs = any;
    if (const Verdict all = verdict_of(term.estimator([&](size_t input) { return any[input]; }));
        all != kMaybe) {
      sieve_.at_most_ = std::min(sieve_.at_most_, all);
      return true;
    }
    for (size_t input = 0; input < any.size() && !doubt.is_nearly_decided; ++input) {
      const size_t column = bounds_.coded(term, input);
      if (column == Bounds::kNoCodes || !varies(any[input])) continue;
      const bool is_alone = std::ranges::count_if(any, varies) == 1;
      auto judge = [&](const Book::Entry& entry) {
        any[input] = bounds_.of(column, entry);
        return verdict_of(term.estimator([&](size_t each) { return any[each]; }));
      };
      const Verdicts own = any.size() == 1 && is_of_flags(book_of(column))
                               ? by_values(book_of(column), *term.known, judge)
                               : CodeJudge(book_of(column), judge, is_alone).verdicts();
      std::array<size_t, 3> rows{};
      if (!is_alone)
        for_codes_left(column, [&](size_t code, const Book::Entry& entry) { rows[own[code]] += entry.rows; });
      const bool settles = rows[kMaybe] == 0;
      lower(column, [&](size_t code) { return settles || own[code] == kNo ? own[code] : kYes; });
      if (settles) return true;
      any[input] = input_of(term, input);
      doubt.is_nearly_decided = rows[kMaybe] * kDoubtfulShare < rows[kMaybe] + rows[kYes];
      if (rows[kYes] > doubt.sure_rows || doubt.is_nearly_decided)
        doubt.column = column, doubt.verdicts = own, doubt.sure_rows = rows[kYes];
    }
    return false;
  }

  // Leaves the term to be estimated for each event, unless one of its codes says yes.
  void leave(const Doubt& doubt) {
    if (doubt.sure_rows == 0) return sieve_.rest_.push_back(doubt.term);
    std::vector<Sieve> options;
    options.push_back(option_with([&](Maker& own) {
      own.lower(doubt.column, [&](size_t code) { return doubt.verdicts[code] == kYes ? kYes : kNo; });
    }));
    options.push_back(option_with([&](Maker& own) { own.sieve_.rest_.push_back(doubt.term); }));
    add_choice(std::move(options));
  }

  // Where most rows have one value in one of a term's two columns, as with masks, the term is a table of the
  // other for those rows. False if there is no such value.
  bool split(const Formula& term) {
    const std::vector<Estimate> any = inputs_of(term);
    if (std::ranges::count_if(any, varies) != 2) return false;
    size_t column = Bounds::kNoCodes, usual = 0, most = sieve_.rows_ / 2;
    for (size_t input = 0; input < any.size(); ++input) {
      const size_t own = bounds_.coded(term, input);
      if (own == Bounds::kNoCodes || !varies(any[input])) continue;
      for_codes_left(own, [&](size_t code, const Book::Entry& entry) {
        if (entry.rows > most && !varies(bounds_.of(own, entry)))
          column = own, usual = code, most = entry.rows;
      });
    }
    if (column == Bounds::kNoCodes) return false;
    std::vector<Sieve> options;
    for (const bool is_usual : {true, false})
      options.push_back(option_with([&](Maker& own) {
        own.lower(column, [&](size_t code) { return (code == usual) == is_usual ? kYes : kNo; });
        if (Doubt doubt{&term}; !own.settle(doubt)) own.leave(doubt);
      }));
    add_choice(std::move(options));
    return true;
  }

  // A code that every option fails, fails the choice. Options that are tables of one column become one.
  void add_choice(std::vector<Sieve> options) {
    std::erase_if(options, [](const Sieve& option) { return option.at_most_ == kNo; });
    if (options.empty()) {
      sieve_.at_most_ = kNo;
      return;
    }
    auto is_tables = [](const Sieve& each) {
      return each.rest_.empty() && each.choices_.empty() && each.classes_->empty();
    };
    if (std::ranges::any_of(options,
                            [&](const Sieve& each) { return is_tables(each) && each.tables_.empty(); }))
      return;
    const bool merges = std::ranges::all_of(options, [&](const Sieve& each) {
      return is_tables(each) && (options.size() == 1 ||
                                 (each.tables_.size() == 1 && options.front().find(each.tables_[0].column)));
    });
    for (const Table& first : options.front().tables_) {
      Verdicts any{};
      for (const Sieve& option : options) {
        const Table* own = option.find(first.column);
        for (size_t code = 0; code < any.size(); ++code)
          any[code] = std::max(any[code], own ? own->verdicts[code] : kYes);
      }
      lower(first.column, [&](size_t code) { return merges || any[code] == kNo ? any[code] : kYes; });
    }
    sieve_.rarity_ =
        std::max(sieve_.rarity_, std::ranges::min(options | std::views::transform(&Sieve::rarity)));
    if (!merges) sieve_.choices_.push_back(std::move(options));
  }

  Sieve& sieve_;
  const Bounds& bounds_;
  const Maker* outer_;
};

Sieve::Sieve(uint32_t rows) : rows_(rows) {
  static const std::vector<Filter::Literal> kNone;
  classes_ = &kNone;
}

Sieve::Sieve(const Filter& filter, const Bounds& bounds) : Sieve(bounds.sketch().footer().rows) {
  Maker maker(*this, bounds, nullptr);
  maker.add(filter);
  maker.finish();
}

}  // namespace corrow::coarse
