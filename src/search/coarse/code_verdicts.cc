#include "search/coarse/code_verdicts.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::kInfinity;
using expr::Range;

// A range of at most this share of a book's codes is short.
constexpr size_t kShortShare = 4;
// More codes than this are quicker to judge by ranges.
constexpr size_t kMostJudgedApart = 32;

void note(CodeVerdicts& verdicts, const CodeBits& codes, Verdict verdict) {
  if (verdict == kNo) verdicts.may_pass = verdicts.may_pass - codes;
  if (verdict == kYes) verdicts.sure = verdicts.sure | (codes & verdicts.may_pass);
}

// Whether the highest bit is a sign is told by the least value.
Estimate estimate_of(const Book::Entry& entry) {
  return {.range = {entry.least, entry.greatest},
          .nan = entry.nans > 0,
          .ones = entry.ones,
          .bits = entry.least < 0 ? expr::Wide{static_cast<int64_t>(entry.bits)} : expr::Wide{entry.bits}};
}

class CodeJudge {
 public:
  CodeJudge(const Section& section, bool is_thorough)
      : verdicts{section.book.codes()}, section_(section), book_(section.book), is_thorough_(is_thorough) {
    descend(1, 0, book_.size());
  }

  CodeVerdicts verdicts;

 private:
  Verdict of_node(size_t node) {
    if (!known_[node]) known_[node] = section_(estimate_of(book_.tree()[node]));
    return *known_[node];
  }

  bool is_hopeless(const CodeBits& codes, size_t count) {
    return !is_thorough_ && book_.is_ordered() && count * kShortShare <= book_.size() &&
           of_node(book_.size() + codes.front()) == kMaybe && of_node(book_.size() + codes.back()) == kMaybe;
  }

  void descend(size_t node, size_t first, size_t count) {
    const CodeBits codes = CodeBits::between(first, first + count) & book_.codes();
    if (codes.empty()) return;
    const Verdict verdict = of_node(node);
    if (verdict != kMaybe || count == 1 || is_hopeless(codes, count)) return note(verdicts, codes, verdict);
    descend(2 * node, first, count / 2);
    descend(2 * node + 1, first + count / 2, count / 2);
  }

  const Section& section_;
  const Book& book_;
  const bool is_thorough_;
  std::array<std::optional<Verdict>, 2 * Book::kCodes> known_{};
};

// Holds both, with a margin that later segments will seldom exceed. That never passes 0, beyond which roots
// and tables have no value.
Range with_margin(const Range& known, const Range& more) {
  constexpr double kTimesTheExcess = 2, kOfTheWidth = 1.0 / 16;
  auto highest = [&](double before, double now) {
    if (now <= before) return before;
    const double margin = std::max(kTimesTheExcess * (now - before), kOfTheWidth * (more.high - more.low));
    return !std::isfinite(margin) ? now : now <= 0 ? std::min(now + margin, 0.0) : now + margin;
  };
  return {-highest(-known.low, -more.low), highest(known.high, more.high)};
}

}  // namespace

Verdict Section::operator()(Estimate own) const {
  own.is_no_bool = inputs[input].is_no_bool;
  return verdict_of(term([&](size_t each) { return each == input ? own : inputs[each]; }));
}

CodeVerdicts judge_codes(const Section& section, bool is_thorough) {
  return CodeJudge(section, is_thorough).verdicts;
}

CodeVerdicts Limits::of(const Section& section) {
  const Book& book = section.book;
  std::unique_lock lock(mutex_);
  take_in(section.inputs);
  const Section wider{section.term, inputs_, section.input, book};
  CodeVerdicts verdicts = book.is_ordered()     ? by_values(wider)
                          : inputs_.size() == 1 ? by_bits(wider)
                                                : CodeVerdicts{book.codes()};
  if (book.all().nans > 0) {
    std::optional<Verdict>& of_nan = of_inputs_[section.input].of_nan;
    if (!of_nan) of_nan = wider({{kInfinity, -kInfinity}});
    note(verdicts, CodeBits::between(0, 1), *of_nan);
  }
  lock.unlock();
  if (section.inputs.size() > 1) return verdicts;
  const CodeBits doubtful = verdicts.doubtful();
  if (doubtful.size() > kMostJudgedApart) return judge_codes(section, true);
  doubtful.for_each([&](size_t code) {
    note(verdicts, CodeBits::between(code, code + 1), section(estimate_of(book[code])));
  });
  return verdicts;
}

// Forgets what it knows, unless that holds for these inputs too.
void Limits::take_in(const Inputs& inputs) {
  bool holds = std::ranges::equal(inputs, inputs_, {}, &Estimate::is_no_bool, &Estimate::is_no_bool);
  if (!holds) {
    inputs_.clear();
    for (const Estimate& input : inputs) inputs_.push_back({input.range, input.nan, input.is_no_bool});
  }
  for (size_t input = 0; inputs.size() > 1 && input < inputs.size(); ++input) {
    Estimate& known = inputs_[input];
    const Range& own = inputs[input].range;
    if (inputs[input].nan && !known.nan) known.nan = true, holds = false;
    if (known.range.low <= own.low && own.high <= known.range.high) continue;
    holds = false;
    known.range = with_margin(known.range, own);
  }
  if (holds) return;
  of_inputs_.assign(inputs.size(), {});
  of_bits_ = {};
}

// The book only says where it is worth telling values apart.
void Limits::find_stretches(const Section& section) {
  std::vector<double> edges{-kInfinity};
  std::ranges::unique_copy(section.book.edges(), std::back_inserter(edges));
  edges.push_back(kInfinity);
  auto& stretches = of_inputs_[section.input].stretches;
  auto judge = [&](size_t first, size_t last) { return section({{edges[first], edges[last]}, false}); };
  auto descend = [&](this auto self, size_t first, size_t last) -> void {
    const Verdict verdict = judge(first, last);
    if (verdict == kMaybe && last - first > 1 &&
        !((last - first) * kShortShare <= edges.size() && judge(first, first + 1) == kMaybe &&
          judge(last - 1, last) == kMaybe))
      return self(first, (first + last) / 2), self((first + last) / 2, last);
    if (stretches.empty() || stretches.back().verdict != verdict)
      stretches.push_back({{edges[first]}, verdict});
    stretches.back().values.high = edges[last];
  };
  descend(0, edges.size() - 1);
}

CodeVerdicts Limits::by_values(const Section& section) {
  if (of_inputs_[section.input].stretches.empty()) find_stretches(section);
  CodeVerdicts verdicts{section.book.codes()};
  for (const auto& [values, verdict] : of_inputs_[section.input].stretches)
    if (verdict != kMaybe) note(verdicts, section.book.within(values.low, values.high), verdict);
  return verdicts;
}

void Limits::try_bits(const Section& section) {
  auto& [tried, if_set, if_clear, otherwise] = of_bits_;
  for (uint64_t left = section.book.all().bits & ~tried; left != 0; left &= left - 1) {
    const uint64_t bit = left & -left;
    if_set[section({.nan = false, .ones = bit})] |= bit;
    if_clear[section({.nan = false, .bits = ~expr::Wide{bit}})] |= bit;
    tried |= bit;
  }
  const uint64_t ones = if_clear[kNo] | if_clear[kYes];
  otherwise = (ones & ~if_set[kMaybe]) != 0
                  ? kMaybe
                  : section({.nan = false, .ones = ones, .bits = static_cast<int64_t>(if_set[kMaybe])});
}

CodeVerdicts Limits::by_bits(const Section& section) {
  const Book& book = section.book;
  if ((book.all().bits & ~of_bits_.tried) != 0) try_bits(section);
  CodeVerdicts verdicts{book.codes()};
  const CodeBits numbers = CodeBits::between(1, Book::kCodes);
  CodeBits others = numbers;
  for (const Verdict verdict : {kNo, kYes}) {
    CodeBits decided;
    for (uint64_t left = of_bits_.if_set[verdict]; left != 0; left &= left - 1) {
      const Book::Bit& with = book.bit(std::countr_zero(left));
      decided = decided | with.in_all, others = others - with.in_any;
    }
    for (uint64_t left = of_bits_.if_clear[verdict]; left != 0; left &= left - 1) {
      const Book::Bit& with = book.bit(std::countr_zero(left));
      decided = decided | (numbers - with.in_any), others = others & with.in_all;
    }
    note(verdicts, decided & numbers, verdict);
  }
  note(verdicts, others, of_bits_.otherwise);
  return verdicts;
}

}  // namespace corrow::coarse
