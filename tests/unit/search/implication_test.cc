#include "search/spec/implication.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/error.h"
#include "expr/program.h"

namespace corrow {
namespace {

bool proved(const Json& search, const Json& wider) {
  const SearchSpec ours = parse_search_request({{"search", search}}).search;
  const SearchSpec theirs = parse_search_request({{"search", wider}}).search;
  return implies(ours.prompt, ours.classes, theirs.prompt, theirs.classes);
}

bool proved_cut(const std::string& cut, const std::string& wider) {
  return proved({{"prompt", cut}}, {{"prompt", wider}});
}

TEST(Implication, AStricterLimitImpliesALooserAndNotTheReverse) {
  for (const auto& [strict, loose] : std::vector<std::pair<std::string, std::string>>{
           {"energy > 2", "energy > 1.5"},
           {"energy > 2", "energy >= 2"},
           {"1 <= energy <= 2 and r < 3 m", "0.5 < energy < 3"},
           {"abs(z) < 1 m", "abs(z) < 2 m or flags == 0"},
           {"energy > 2", "not (energy <= 2) and energy > 1 or energy > 1.5"},
           {"not (energy > 1)", "not (energy > 2)"},
           {"not (energy > 1 or x > 0)", "not (energy > 1)"},
           {"energy < 1 or energy > 5", "energy > 4 or energy < 2"}}) {
    EXPECT_TRUE(proved_cut(strict, loose)) << strict;
    EXPECT_FALSE(proved_cut(loose, strict)) << loose;
  }
  EXPECT_FALSE(proved_cut("not (energy > 1)", "energy <= 2"));  // NaN passes the first.
  EXPECT_FALSE(proved_cut("time < 1700000000000000001 ns", "time < 1700000000000000000 ns"));
  EXPECT_FALSE(proved_cut("energy * 3 > 3", "energy * 2 > 3"));
  EXPECT_TRUE(proved_cut("energy * 2 > 3", "energy * 3 > 3"));
}

TEST(Implication, ClassesGoByDefinitionAndNotByName) {
  auto search = [](const char* cut, const char* start) -> Json {
    const Json after = {{"with", "flags != 0"}, {"window", {start, "0 ns"}}};
    return {{"prompt", cut}, {"classes", {{"a", after}, {"b", after}}}};
  };
  EXPECT_TRUE(proved(search("a", "-1 ms"), search("b", "-2 ms")));
  EXPECT_FALSE(proved(search("a", "-2 ms"), search("a", "-1 ms")));
  EXPECT_TRUE(proved(search("not a", "-2 ms"), search("not a", "-1 ms")));
  EXPECT_FALSE(proved(search("not a", "-1 ms"), search("not a", "-2 ms")));
  EXPECT_FALSE(proved(search("a + b > 0", "-2 ms"), search("a + b > 0", "-1 ms")));
}

TEST(Implication, MoreEventsImplyFewer) {
  auto search = [](const char* cut, int count) -> Json {
    return {{"prompt", cut},
            {"classes", {{"a", {{"with", "true"}, {"window", {-9, 0}}, {"at_least", count}}}}}};
  };
  EXPECT_TRUE(proved(search("a", 3), search("a", 2)));
  EXPECT_FALSE(proved(search("a", 2), search("a", 3)));
  EXPECT_TRUE(proved(search("not a", 2), search("not a", 3)));
  EXPECT_FALSE(proved(search("not a", 3), search("not a", 2)));
}

TEST(Implication, TablesGoByTheirBoundsAndNotByName) {
  auto search = [](const char* cut, double first, double second) -> Json {
    return {{"prompt", cut},
            {"tables", {{"k", {{"by", "z"}, {"edges", {0, 1, 2}}, {"values", {first, second}}}}}}};
  };
  for (const char* cut : {"energy * k > 2", "k > 1.5", "k == 2", "not energy * k < 2"})
    EXPECT_FALSE(proved(search(cut, 1, 2), search(cut, 2, 1))) << cut;
  EXPECT_TRUE(proved(search("energy * k > 2", 1, 2), {{"prompt", "energy > 0.99"}}));
  EXPECT_FALSE(proved(search("energy * k > 2", 1, 2), {{"prompt", "energy > 1.01"}}));
  EXPECT_FALSE(
      proved({{"prompt", "energy > 2.01"}}, search("energy * k > 2", 1, 2)));  // NaN beyond the edges.
}

TEST(Implication, WhatIsProvedHoldsForEveryRow) {
  const Schema schema = {{"a", Type::kFloat64}, {"b", Type::kFloat64}};
  const std::array<double, 8> values = {NAN, -1, 0, 0.5, 1, 1.5, 2, 3};
  std::map<std::string, std::vector<double>> columns;
  for (double a : values)
    for (double b : values) columns["a"].push_back(a), columns["b"].push_back(b);
  std::mt19937 random(1);
  auto draw = [&](this const auto& self, int depth) -> std::string {
    if (depth == 0 || random() % 4 == 0)
      return std::format("{} {} {}", std::array{"a", "b", "a + b"}[random() % 3],
                         std::array{"<", "<=", ">", ">=", "=="}[random() % 5], random() % 3);
    if (random() % 4 == 0) return std::format("not ({})", self(depth - 1));
    return std::format("({}) {} ({})", self(depth - 1), random() % 2 ? "and" : "or", self(depth - 1));
  };
  std::vector<std::pair<expr::Expression, std::vector<uint32_t>>> cuts;
  while (cuts.size() < 400) {
    try {
      const expr::Expression cut = expr::parse_cut({"cut", draw(3)}, {});
      const expr::Program program(cut, expr::Layout::of(schema));
      std::vector<expr::Values> inputs;
      for (const expr::Input& input : program.inputs()) inputs.push_back({columns[input.name].data()});
      program.select(inputs, columns["a"].size(), cuts.emplace_back(cut, std::vector<uint32_t>()).second);
    } catch (const Error& refused) {  // A cut that is always true.
      ASSERT_EQ(refused.fault(), Fault::kInput);
    }
  }
  size_t proofs = 0;
  for (const auto& [cut, passed] : cuts) {
    EXPECT_TRUE(implies(cut, {}, cut, {})) << cut.text();
    for (const auto& [wider, its_passed] : cuts) {
      if (!implies(cut, {}, wider, {})) continue;
      ++proofs;
      ASSERT_TRUE(std::ranges::includes(its_passed, passed)) << cut.text() << " => " << wider.text();
    }
  }
  EXPECT_GT(proofs, 2000);
}

}  // namespace
}  // namespace corrow
