#include "search/sweep/ladders.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "search/spec/implication.h"

namespace corrow {
namespace {

// Tests that have no order would otherwise each be held against all the others.
constexpr size_t kMostLaddersTried = 16;

// Each of `among` first passes one of `rungs`; or else fails them all, and first passes `above`.
void bisect(std::span<const size_t> rungs, std::optional<size_t> above, const Indices& among,
            const std::function<Indices(size_t, const Indices&)>& select,
            const std::function<void(size_t, const Indices&)>& settle) {
  if (among.empty()) return;
  if (rungs.empty()) {
    if (above) settle(*above, among);
    return;
  }
  const size_t middle = rungs.size() / 2;
  Indices passed = select(rungs[middle], among), failed(among.size());
  // Which way a row goes is a coin toss, so the loop does not branch on it.
  passed.push_back(among.size());
  size_t next = 0;
  for (uint32_t index = 0; index < among.size(); ++index) {
    failed[index - next] = among[index];
    next += passed[next] == index;
  }
  passed.pop_back();
  failed.resize(among.size() - passed.size());
  for (uint32_t& row : passed) row = among[row];
  bisect(rungs.first(middle), rungs[middle], passed, select, settle);
  bisect(rungs.subspan(middle + 1), above, failed, select, settle);
}

// Their number if there is none, as for NaN. It has no branch that depends on the value.
size_t first_not_below(std::span<const double> limits, double value) {
  size_t first = 0;
  for (size_t left = limits.size(); left > 1; left -= left / 2)
    first += static_cast<size_t>(!(value <= limits[first + left / 2 - 1])) * (left / 2);
  return first + static_cast<size_t>(!(value <= limits[first]));
}

}  // namespace

int64_t RowSets::count(size_t set, size_t first, size_t end) const {
  const std::span<const Word> words = (*this)[set];
  auto below = [&](size_t row) {
    return row / kWordBits < words_
               ? std::popcount(words[row / kWordBits] & ((Word{1} << row % kWordBits) - 1))
               : 0;
  };
  int64_t total = below(end) - below(first);
  for (size_t word = first / kWordBits; word < std::min(end / kWordBits, words_); ++word)
    total += std::popcount(words[word]);
  return total;
}

Indices RowSets::rows(size_t set) const {
  Indices found;
  found.reserve(count(set));
  for (size_t word = 0; word < words_; ++word)
    for (Word left = (*this)[set][word]; left != 0; left &= left - 1)
      found.push_back(word * kWordBits + std::countr_zero(left));
  return found;
}

size_t Ladders::add(const expr::Expression& test) {
  const auto known = known_.find(test.shared_root());
  return known != known_.end() ? known->second : known_[test.shared_root()] = add_new(test);
}

size_t Ladders::add_new(const expr::Expression& test) {
  const Classes classes = plan_->search().classes;
  auto implies_test = [&](size_t rung) { return implies(tests_[rung], classes, test, classes); };
  auto follows = [&](size_t rung) { return implies(test, classes, tests_[rung], classes); };
  for (Ladder& ladder : ladders_ | std::views::reverse | std::views::take(kMostLaddersTried)) {
    // Most tests belong at an end, or on another ladder. Wherever it is, the rung before implies the test.
    const std::vector<size_t>& rungs = ladder.rungs;
    const auto place = !implies_test(rungs.front()) ? rungs.begin()
                       : implies_test(rungs.back()) ? rungs.end()
                                                    : std::ranges::partition_point(rungs, implies_test);
    if (place != rungs.begin() && follows(place[-1])) return place[-1];
    if (place == rungs.end() || follows(*place)) return insert(test, ladder, place - rungs.begin());
  }
  return insert(test, ladders_.emplace_back(), 0);
}

size_t Ladders::insert(const expr::Expression& test, Ladder& ladder, size_t place) {
  programs_.push_back(plan_->compile(test));
  tests_.push_back(test);
  const std::optional<Bound> bound = Bound::of(test.root());
  if (bound && ladder.rungs.empty()) {
    ladder.term = plan_->compile(expr::Expression(test.root().operands[bound->term]));
    ladder.sign = bound->term == 0 ? 1 : -1;
  }
  auto has_the_term = [&](const expr::Node& rung) {
    return Bound::of(rung)->term == bound->term &&
           is_same(expr::Expression(rung.operands[bound->term]),
                   expr::Expression(test.root().operands[bound->term]));
  };
  if (bound && ladder.term && ladder.term->type() == Type::kFloat64 &&
      (ladder.rungs.empty() || has_the_term(tests_[ladder.rungs.front()].root()))) {
    const double limit = ladder.sign * bound->constant;
    ladder.limits.insert(ladder.limits.begin() + place,
                         test.root().op == expr::Op::kLess ? std::nextafter(limit, -INFINITY) : limit);
  } else {
    ladder.term.reset();
  }
  return *ladder.rungs.insert(ladder.rungs.begin() + place, tests_.size() - 1);
}

void Ladders::climb(const Ladder& ladder, const Indices& owners, const Select& select,
                    RowSets& passed) const {
  bisect(
      ladder.rungs, std::nullopt, all_below(owners.size()),
      [&](size_t test, const Indices& among) { return select(programs_[test], among); },
      [&](size_t test, const Indices& rows) {
        for (uint32_t row : rows) passed.insert(test, owners[row]);
      });
}

void Ladders::climb(const Indices& owners, const Select& select, RowSets& passed) const {
  for (const Ladder& ladder : ladders_) climb(ladder, owners, select, passed);
}

void Ladders::climb(const Indices& owners, const Tuples& rows, RowSets& passed) const {
  std::vector<expr::Values> inputs;
  const expr::Program* bound = nullptr;
  auto select = [&](const expr::Program& test, const Indices& among) {
    if (!bound || bound->inputs() != test.inputs()) inputs = rows.bind(*(bound = &test));
    for (expr::Values& input : inputs) input.rows = among.size() == rows.size() ? nullptr : among.data();
    Indices found;
    test.select(inputs, among.size(), found);
    return found;
  };
  for (const Ladder& ladder : ladders_) {
    if (!ladder.term) {
      climb(ladder, owners, select, passed);
      continue;
    }
    for (auto [owner, value] : std::views::zip(owners, rows.evaluate(*ladder.term)))
      if (const size_t rung = first_not_below(ladder.limits, ladder.sign * value); rung < ladder.rungs.size())
        passed.insert(ladder.rungs[rung], owner);
  }
}

void Ladders::finish(RowSets& passed) const {
  for (const Ladder& ladder : ladders_)
    for (const auto [stricter, looser] : ladder.rungs | std::views::pairwise)
      std::ranges::transform(passed[stricter], passed[looser], passed[looser].begin(), std::bit_or());
}

}  // namespace corrow
