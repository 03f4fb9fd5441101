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
  return parse_cut({"cut", text}, {.find_name = find_name});
}

TEST(ImpliedThroughArithmetic, FollowsTheTablesBounds) {
  const ValueSet passing = implied(cut_with("1 <= a * k <= 8", {0.5, 2}), Input::column("a"));
  EXPECT_NEAR(passing.hull().low, 0.5, 1e-5);
  EXPECT_NEAR(passing.hull().high, 16, 1e-4);
  EXPECT_FALSE(passing.nan);
  EXPECT_NEAR(implied(cut_with("a * k > 1", {0, 2}), Input::column("a")).hull().low, 0.5, 1e-5);
}

TEST(ImpliedThroughArithmetic, FollowsSumsSquaresAndNegations) {
  const Range ball = implied(cut_with("sqrt((a + 3)**2 + c * c) < 5", {1, 1}), Input::column("a")).hull();
  EXPECT_NEAR(ball.low, -8, 1e-5);
  EXPECT_NEAR(ball.high, 2, 1e-5);
  const ValueSet negated = implied(cut_with("not 1 - a / 2 > 3", {1, 1}), Input::column("a"));
  EXPECT_NEAR(negated.hull().low, -4, 1e-5);
  EXPECT_TRUE(negated.nan);
}

TEST(ImpliedThroughArithmetic, HoldsEveryRowThatPasses) {
  const Schema schema = {{"a", Type::kFloat64}, {"b", Type::kFloat64}, {"c", Type::kInt64}};
  const auto numbers = std::to_array<double>(
      {-2, -1, 0, 0.5, 1, 1.5, 2, 4, NAN, INFINITY, -INFINITY, 1e300, -1.7e308, 1e-200, -5e-324, 0.1, 1e-17});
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
      return std::array{"a",           "a",       "k",       "k",      "c",
                        "(a * 0.5)",   "(c + 3)", "(a * a)", "(c**2)", "(a * 1e-300)",
                        "(k * 1e300)", "(a / 3)"}[random() % 12];
    if (random() % 5 == 0)
      return std::format("{}({})", std::array{"abs", "sqrt", "isnan", "-"}[random() % 4], self(depth - 1));
    return std::format("({} {} {})", self(depth - 1), "**+-/"[random() % 5], self(depth - 1));
  };
  size_t limited = 0;
  for (int trial = 0; trial < 6000; ++trial) {
    const std::string text =
        std::format("{} {} {} {}", trial % 3 == 0 ? "not" : "", draw(trial % 4),
                    std::array{"<", "<=", ">", ">=", "=="}[random() % 5], numbers[random() % 8]);
    const Expression cut = cut_with(text, {numbers[random() % 10], numbers[random() % 8]});
    const ValueSet of_a = implied(cut, Input::column("a")), of_c = implied(cut, Input::column("c"));
    limited += of_a.ranges != ValueSet::anything().ranges;
    auto has = [](const ValueSet& values, double value) {
      return std::isnan(value) ? values.nan : !intersect(values, ValueSet::between(value, value)).empty();
    };
    for (const uint32_t row : passing(cut.shared_root()))
      ASSERT_TRUE(has(of_a, as[row]) && has(of_c, static_cast<double>(cs[row])))
          << text << " for " << as[row] << ", " << bs[row] << ", " << cs[row];
  }
  EXPECT_GT(limited, 1000);
}

}  // namespace
}  // namespace corrow::expr
