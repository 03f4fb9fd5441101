// Turns a filter into tables for one segment.
//
// A term of one column becomes a table. For a term of several, each column's codes are judged with the others
// anywhere that the tables so far let them be. That gives the codes which fail, and often one column nearly
// decides: the energy of a corrected energy, or the `r` of a radius about another centre. Then the term is
// estimated only for the events whose code in that column leaves it in doubt.
#include <algorithm>

#include "search/coarse/code_verdicts.h"
#include "search/coarse/sieve.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;

// A column nearly decides a term if, of the rows that may pass, it leaves under one in so many in doubt.
constexpr size_t kDoubtfulShare = 4;
// Or under one in so many of all rows.
constexpr size_t kNegligibleShare = 64;
// In a longer segment, limits that hold for all runs leave more events in doubt than its own would cost.
constexpr uint32_t kMostRowsForCommonLimits = 1 << 19;

bool varies(const Estimate& value) { return value.nan || value.range.low != value.range.high; }

// A byte of 0 or 1 for each of the eight codes from `first` on.
uint64_t as_bytes(const CodeBits& codes, size_t first) {
  constexpr uint64_t kOnes = 0x0101010101010101, kDiagonal = 0x8040201008040201;
  return (((codes.words[first / 64] >> first % 64 & 0xFF) * kOnes & kDiagonal) + 0x7F * kOnes) >> 7 & kOnes;
}

}  // namespace

class Sieve::Maker {
 public:
  // The sieve is one option of `outer`'s, so it need be right only for the rows which that one's tables
  // leave.
  Maker(const Bounds& bounds, const Maker* outer)
      : sieve_(bounds.sketch().footer().rows), bounds_(bounds), outer_(outer) {}

  Maker& add(const Filter& filter) {
    sieve_.classes_ = &filter.classes;
    absl::InlinedVector<Doubt, 2> doubts;
    // Asking for a book begins to fetch it, and so the waits for memory overlap.
    for (const Formula& term : filter.terms)
      for (const size_t column : term.columns)
        if (bounds_.coded(column) != Bounds::kNoCodes) book_of(bounds_.coded(column));
    for (const Formula& term : filter.terms)
      if (Doubt doubt{&term}; term.columns.size() > 1 || !settle(doubt)) doubts.push_back(std::move(doubt));
    for (const std::vector<Filter>& choice : filter.choices) {
      Options options;
      for (const Filter& option : choice) options.emplace_back(bounds_, this).add(option);
      add_choice(options);
    }
    // One term's tables may narrow another's inputs.
    if (sieve_.rows_ <= kMostRowsForCommonLimits)
      for (Doubt& doubt : doubts) doubt.is_settled = settle(doubt);
    for (int round = 0; round < 2; ++round) {
      for (Doubt& doubt : doubts) {
        if (doubt.is_settled || doubt.is_nearly_decided) continue;
        if (round == 0) doubt = {in_segment(*doubt.term)};
        doubt.is_settled = settle(doubt);
      }
    }
    for (const Doubt& doubt : doubts)
      if (!doubt.is_settled && (doubt.is_nearly_decided || !split(*doubt.term))) leave(doubt);
    return *this;
  }

  Sieve finish() {
    if (sieve_.at_most_ == kNo) return sieve_.rarity_ = kRarest, std::move(sieve_);
    for (Column& column : columns_) column.rows = book_of(column.number).rows_with(column.verdicts.may_pass);
    std::ranges::sort(columns_, {},
                      [](const Column& column) { return std::pair(column.rows, column.number); });
    sieve_.tables_.reserve(columns_.size());
    for (const Column& column : columns_) add_table(column);
    return std::move(sieve_);
  }

 private:
  using Options = absl::InlinedVector<Maker, 2>;
  // One that does not surely pass all rows.
  struct Column {
    size_t number;
    CodeVerdicts verdicts;
    uint32_t rows = 0;
  };
  // A term that may take more than one table.
  struct Doubt {
    const Formula* term;
    Inputs inputs;  // With which it was last judged.
    // The column whose codes say yes for the most rows.
    size_t column = 0;
    CodeBits sure;
    size_t sure_rows = 0;
    bool is_nearly_decided = false;
    bool is_settled = false;
  };

  const Book& book_of(size_t column) const { return bounds_.sketch().book(column); }

  void add_table(const Column& column) {
    Table& table = sieve_.tables_.emplace_back(column.number);
    table.least = column.verdicts.may_pass.front();
    table.rows = column.rows;
    std::array<uint64_t, Book::kCodes / 8> verdicts;
    std::array<uint64_t, 4> set{};
#pragma GCC unroll 32
    for (size_t code = 0; code < Book::kCodes; code += 8) {
      const uint64_t may_pass = as_bytes(column.verdicts.may_pass, code);
      verdicts[code / 8] = may_pass + as_bytes(column.verdicts.sure, code);
      set[code / 128 * 2 + code / 8 % 2] |= may_pass << code / 16 % 8;
    }
    table.verdicts = std::bit_cast<decltype(table.verdicts)>(verdicts);
    table.may_pass = std::bit_cast<CodeSet>(set);

    const Rarity* const rarities = bounds_.sketch().skims().rarities_of(column.number);
    if (!rarities) return;
    Rarity least = kRarest;
    for (size_t code = 0; code < Book::kCodes; ++code)
      least = std::min<Rarity>(least, rarities[code] | -(table.verdicts[code] == kNo));
    sieve_.rarity_ = std::max(sieve_.rarity_, least);
  }

  // The same term, with what the segment's run and times settle worked out.
  const Formula* in_segment(const Formula& term) {
    if (term.columns.size() < 2) return &term;
    Inputs all;
    for (size_t input = 0; input < term.columns.size(); ++input) all.push_back(bounds_.of(term, input));
    Formula own{term.estimator.within(all)};
    for (const expr::Input& input : own.estimator.inputs()) {
      const size_t index =
          std::ranges::find(term.estimator.inputs(), input) - term.estimator.inputs().begin();
      own.columns.push_back(term.columns[index]);
      own.others.push_back(term.others[index]);
    }
    return sieve_.own_terms_.emplace_back(std::make_shared<Formula>(std::move(own))).get();
  }

  CodeVerdicts verdicts_of(size_t column) const {
    const auto* const own = std::ranges::find(columns_, column, &Column::number);
    return own != columns_.end() ? own->verdicts
                                 : CodeVerdicts{book_of(column).codes(), book_of(column).codes()};
  }

  void lower(size_t column, const CodeVerdicts& to) {
    if (to.sure == book_of(column).codes()) return;
    auto* own = std::ranges::find(columns_, column, &Column::number);
    if (own == columns_.end()) own = &columns_.emplace_back(column, to);
    own->verdicts = {own->verdicts.may_pass & to.may_pass, own->verdicts.sure & to.sure};
    if (own->verdicts.may_pass.empty()) sieve_.at_most_ = kNo;
  }

  // Those that no table so far fails.
  CodeBits codes_left(size_t column) const {
    const CodeBits own = verdicts_of(column).may_pass;
    return outer_ ? own & outer_->codes_left(column) : own;
  }

  Estimate input_of(const Formula& term, size_t input) const {
    const size_t column = bounds_.coded(term, input);
    if (column == Bounds::kNoCodes || term.columns.size() == 1) return bounds_.of(term, input);
    return bounds_.of(column, book_of(column).hull_of(codes_left(column)));
  }

  Inputs inputs_of(const Formula& term) const {
    Inputs inputs;
    for (size_t input = 0; input < term.columns.size(); ++input) inputs.push_back(input_of(term, input));
    return inputs;
  }

  // Adds what the term says of each column. True if that is all that the sketch can say of it.
  bool settle(Doubt& doubt) {
    if (sieve_.at_most_ == kNo) return true;
    Limits* const limits = doubt.term->limits.get();
    const Formula& term = limits ? limits->term : *doubt.term;
    Inputs any = inputs_of(term);
    for (size_t input = 0; limits && !limits->settings.empty() && input < any.size(); ++input) {
      if (term.estimator.inputs()[input].source != expr::Source::kNear) continue;
      const Formula& setting = limits->settings[term.others[input]];
      any[input] = setting.estimator([&](size_t each) { return bounds_.of(setting, each); });
    }
    if (const size_t column = any.size() == 1 && limits ? bounds_.coded(term, 0) : Bounds::kNoCodes;
        column != Bounds::kNoCodes)
      return lower(column, limits->of({term.estimator, any, 0, book_of(column)})), true;

    auto is_same = [](const Estimate& a, const Estimate& b) { return a.range == b.range && a.nan == b.nan; };
    if (!any.empty() && std::ranges::equal(any, doubt.inputs, is_same)) return false;
    doubt.inputs = any;
    const bool is_common = limits && any.size() > 1;
    if (const Verdict all =
            is_common ? kMaybe : verdict_of(term.estimator([&](size_t input) { return any[input]; }));
        all != kMaybe) {
      sieve_.at_most_ = std::min(sieve_.at_most_, all);
      return true;
    }
    for (size_t input = 0; input < any.size() && !doubt.is_nearly_decided; ++input) {
      const size_t column = bounds_.coded(term, input);
      if (column == Bounds::kNoCodes || !varies(any[input])) continue;
      const Section section{term.estimator, any, input, book_of(column)};
      const bool is_alone = !is_common && std::ranges::count_if(any, varies) == 1;
      const CodeVerdicts own = is_common ? limits->of(section) : judge_codes(section, is_alone);
      const CodeBits left = codes_left(column);
      if (is_alone || (own.doubtful() & left).empty()) return lower(column, own), true;
      lower(column, {own.may_pass, own.may_pass});
      const size_t sure = section.book.rows_with(own.sure & left),
                   doubtful = section.book.rows_with(own.doubtful() & left);
      doubt.is_nearly_decided = doubtful * kDoubtfulShare < doubtful + sure ||
                                (is_common && doubtful * kNegligibleShare < sieve_.rows_);
      if (sure > doubt.sure_rows || doubt.is_nearly_decided)
        doubt.column = column, doubt.sure = own.sure, doubt.sure_rows = sure;
      if (!doubt.is_nearly_decided) any[input] = input_of(term, input);
    }
    return false;
  }

  void leave(const Doubt& doubt) { sieve_.rest_.emplace_back(doubt.term, doubt.column, doubt.sure); }

  // Where most rows have one value in one of a term's two columns, as with masks, the term is a table of the
  // other for those rows. False if there is no such value.
  bool split(const Formula& term) {
    const Inputs any = inputs_of(term);
    if (std::ranges::count_if(any, varies) != 2) return false;
    size_t column = Bounds::kNoCodes, usual = 0, most = sieve_.rows_ / 2;
    for (size_t input = 0; input < any.size(); ++input) {
      const size_t own = bounds_.coded(term, input);
      if (own == Bounds::kNoCodes || !varies(any[input])) continue;
      codes_left(own).for_each([&, &book = book_of(own)](size_t code) {
        if (book[code].rows > most && !varies(bounds_.of(own, book[code])))
          column = own, usual = code, most = book[code].rows;
      });
    }
    if (column == Bounds::kNoCodes) return false;
    Options options;
    const CodeBits alone = CodeBits::between(usual, usual + 1);
    for (const CodeBits& codes : {alone, book_of(column).codes() - alone}) {
      Maker& own = options.emplace_back(bounds_, this);
      own.lower(column, {codes, codes});
      if (Doubt doubt{&term}; !own.settle(doubt)) own.leave(doubt);
    }
    add_choice(options);
    return true;
  }

  bool is_tables() const {
    return sieve_.rest_.empty() && sieve_.choices_.empty() && sieve_.classes_->empty();
  }

  // A code that every option fails, fails the choice. Options that are tables of one column become one.
  void add_choice(std::span<Maker> all) {
    absl::InlinedVector<Maker*, 4> options;
    for (Maker& option : all) {
      if (option.sieve_.at_most_ == kNo) continue;
      if (option.is_tables() && option.columns_.empty()) return;
      options.push_back(&option);
    }
    if (options.empty()) {
      sieve_.at_most_ = kNo;
      return;
    }
    const auto& firsts = options.front()->columns_;
    const bool merges = std::ranges::all_of(options, [&](const Maker* each) {
      return each->is_tables() && (options.size() == 1 || (each->columns_.size() == 1 &&
                                                           each->columns_[0].number == firsts[0].number));
    });
    for (const Column& first : firsts) {
      CodeVerdicts any;
      for (const Maker* option : options) {
        const CodeVerdicts own = option->verdicts_of(first.number);
        any = {any.may_pass | own.may_pass, any.sure | own.sure};
      }
      lower(first.number, {any.may_pass, merges ? any.sure : any.may_pass});
    }
    if (merges) return;
    const std::vector<Sieve>& sieves =
        sieve_.choices_.emplace_back(std::from_range, options | std::views::transform(&Maker::finish));
    sieve_.rarity_ =
        std::max(sieve_.rarity_, std::ranges::min(sieves | std::views::transform(&Sieve::rarity)));
  }

  Sieve sieve_;  // Without its tables, until it is finished.
  absl::InlinedVector<Column, 6> columns_;
  const Bounds& bounds_;
  const Maker* outer_;
};

Sieve::Sieve(uint32_t rows) : rows_(rows) {
  static const std::vector<Filter::Literal> kNone;
  classes_ = &kNone;
}

Sieve::Sieve(const Filter& filter, const Bounds& bounds)
    : Sieve(Maker(bounds, nullptr).add(filter).finish()) {}

}  // namespace corrow::coarse
