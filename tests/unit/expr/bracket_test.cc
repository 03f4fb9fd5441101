#include "expr/bracket.h"

#include <gtest/gtest.h>

#include <cmath>
#include <format>
#include <random>

#include "expr/lookup.h"
#include "expr/program.h"

namespace corrow::expr {
namespace {

// `k` is a table by `b`, with a bin from 0 to 1 and one from 1 to 2.
Expression cut_with(const std::string& text, std::vector<double> values) {
  const Edges edges = Edges::of({Number::of(0.0), Number::of(1.0), Number::of(2.0)});
  const Expression k = look_up(std::make_shared<Lookup>(Lookup("k", {}, {edges}, {std::move(values)})),
                               {parse_value({"by", "b"}, {})}, {});
  auto find_name = [&](const std::string& name, const Span&) {
    return name == "k" ? std::optional(k) : std::nullopt;
  };
  return bracketed(parse_cut({"cut", text}, {.find_name = find_name}));
}

TEST(Bracket, FollowsTheTablesBounds) {
  const ValueSet passing = implied(cut_with("1 <= a * k <= 8", {0.5, 2}), Input::column("a"));
  EXPECT_NEAR(passing.hull().low, 0.5, 1e-5);
  EXPECT_NEAR(passing.hull().high, 16, 1e-4);
  EXPECT_FALSE(passing.nan);
  EXPECT_NEAR(implied(cut_with("a * k > 1", {0, 2}), Input::column("a")).hull().low, 0.5, 1e-5);
}

TEST(Bracket, EveryRowLiesBetweenTheTwoCuts) {
  const Schema schema = {{"a", Type::kFloat64}, {"b", Type::kFloat64}, {"c", Type::kInt64}};
  const auto numbers = std::to_array<double>({-2, -1, 0, 0.5, 1, 1.5, 2, 4, NAN, INFINITY, -INFINITY, 1e300});
  std::vector<double> as, bs;
  std::vector<int64_t> cs;
  for (double a : numbers)
    for (double b : numbers)
      for (int64_t c : {INT64_MIN, -1L, 0L, 1L, 2L, INT64_MAX})
        as.push_back(a), bs.push_back(b), cs.push_back(c);
  auto passing = [&](const NodePtr& cut) {
    const Program program(Expression(cut), Layout::of(schema));
    std::vector<Values> inputs;
    for (const Input& input : program.inputs())
      inputs.push_back(input.name == "c" ? Values{cs.data()} : Values{(input.name == "a" ? as : bs).data()});
    std::vector<uint32_t> rows;
    program.select(inputs, as.size(), rows);
    return rows;
  };
  std::mt19937 random(1);
  auto draw = [&](this const auto& self, int depth) -> std::string {
    if (depth == 0 || random() % 5 == 0)
      return std::array{"a", "a", "k", "k", "c", "(a * 0.5)", "(c + 3)"}[random() % 7];
    if (random() % 5 == 0)
      return std::format("{}({})", std::array{"abs", "sqrt", "isnan", "-"}[random() % 4], self(depth - 1));
    return std::format("({} {} {})", self(depth - 1), "**+-/"[random() % 5], self(depth - 1));
  };
  size_t brackets = 0;
  for (int trial = 0; trial < 3000; ++trial) {
    const std::string text = std::format("{} {} {}", draw(3), std::array{"<", "<=", ">", ">="}[random() % 4],
                                         numbers[random() % 8]);
    const Expression cut = cut_with(text, {numbers[random() % 10], numbers[random() % 8]});
    if (cut.root().op != Op::kBracketed) continue;
    ++brackets;
    const std::vector<NodePtr>& forms = cut.root().operands;
    ASSERT_TRUE(std::ranges::includes(passing(forms[1]), passing(forms[0]))) << text;
    ASSERT_TRUE(std::ranges::includes(passing(forms[0]), passing(forms[2]))) << text;
  }
  EXPECT_GT(brackets, 200);
}

}  // namespace
}  // namespace corrow::expr
