// Seeded, so a failure repeats.
#include <hwy/targets.h>

#include <cmath>
#include <set>

#include "expr/analysis.h"
#include "expr/derive.h"
#include "expr/estimate.h"
#include "expr/kernels.h"
#include "expr/lookup.h"
#include "fixtures.h"
#include "support/dice.h"

namespace corrow::expr {
namespace {

constexpr size_t kRows = 70;

class Draws : public Dice {
 public:
  explicit Draws(uint64_t seed = 4) : Dice(seed) {}

  std::string value(int depth) {
    if (depth == 0 || below(4) == 0) {
      if (below(2) == 0) return pick({"a", "b", "f", "g", "n"});
      return pick({"0", "1", "2", "3", "6", "63", "-1", "0.5", "2.0", "1e300", "9007199254740992",
                   "9007199254740993", "9007199254740992.0", "0x8000000000000000", "0xFFFFFFFFFFFFFFFF",
                   "9223372036854775807"});
    }
    std::string left = value(depth - 1), right = value(depth - 1);
    switch (below(6)) {
      case 0:
        return std::format("{}({})", pick({"abs", "-", "~", "sqrt"}), left);
      case 1:
        return std::format("{}({}, {})", pick({"min", "max"}), left, right);
      default:
        return std::format("({} {} {})", left,
                           pick({"+", "-", "*", "/", "//", "%", "**", "&", "|", "<<", ">>"}), right);
    }
  }

  std::string condition(int depth) {
    if (depth > 0 && below(2) == 0) {
      std::string left = condition(depth - 1), right = condition(depth - 1);
      return below(3) == 0 ? std::format("not ({})", left)
                           : std::format("({} {} {})", left, pick({"and", "or"}), right);
    }
    std::string left = value(below(3)), right = value(below(2));
    return below(8) == 0 ? std::format("isnan({})", left)
                         : std::format("{} {} {}", left, pick({"<", "<=", ">", ">=", "==", "!="}), right);
  }

  // Values at the edges of their types.
  Table table() {
    constexpr int64_t kMost = std::numeric_limits<int64_t>::max();
    constexpr int64_t kEdge = int64_t{1} << 53;
    Table table = Table::zeros({{"a", Type::kInt64},
                                {"b", Type::kUInt64},
                                {"f", Type::kFloat32},
                                {"g", Type::kFloat64},
                                {"n", Type::kInt8}},
                               kRows);
    for (size_t row = 0; row < kRows; ++row) {
      table.columns[0].values<int64_t>()[row] =
          pick<int64_t>({0, 1, -1, 6, kEdge - 1, kEdge + 1, -kEdge - 1, kMost, -kMost - 1});
      table.columns[1].values<uint64_t>()[row] =
          pick<uint64_t>({0, 2, 3, kEdge, kEdge + 1, 1ULL << 63, ~0ULL});
      table.columns[2].values<float>()[row] = pick<float>({0, 0.5, 2, -3, NAN, INFINITY});
      table.columns[3].values<double>()[row] =
          pick<double>({-0.0, 1, 0x1p53, 0x1p63, 0x1p64, NAN, -INFINITY, 1e-300});
      table.columns[4].values<int8_t>()[row] = pick<int8_t>({0, 1, -1, 3, 63, 64, -128});
    }
    return table;
  }
};

// Exact for every 64-bit integer.
long double cell(const Column& column, size_t row) {
  return visit_type(column.field.type, [&]<class T>(T) -> long double {
    if constexpr (std::is_arithmetic_v<T>) return column.values<T>()[row];
    return 0;
  });
}

bool holds(const ValueSet& set, long double value) {
  if (std::isnan(value)) return set.nan;
  return std::ranges::any_of(set.ranges,
                             [&](const Range& range) { return range.low <= value && value <= range.high; });
}

// The tightest assumption that two rows meet.
ValueSet around(const Column& column, size_t row, size_t other) {
  ValueSet set{.bits = 0};
  for (long double value : {cell(column, row), cell(column, other)}) {
    auto near = static_cast<double>(value);
    ValueSet one = std::isnan(value)
                       ? ValueSet{.nan = true}
                       : ValueSet::between(near > value ? std::nextafter(near, -kInfinity) : near,
                                           near < value ? std::nextafter(near, kInfinity) : near);
    if (column.field.type < Type::kFloat32) one.bits = static_cast<uint64_t>(static_cast<Wide>(value));
    set = unite(set, one);
  }
  return set;
}

TEST(Fuzz, AnalysisNeverRulesOutARow) {
  Draws dice;
  const Table table = dice.table();
  size_t proofs = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string text = dice.condition(2);
    Expression expression;
    std::vector<uint32_t> passed;
    if (refusal([&] { passed = passing(expression = cut(text), table); }) != "(accepted)") continue;
    for (const Column& column : table.columns) {
      ValueSet values = implied(expression, Input::column(column.field.name));
      for (uint32_t row : passed) ASSERT_TRUE(holds(values, cell(column, row))) << text << " row " << row;
    }
    for (size_t row = 0; row < kRows; row += 1 + dice.below(4)) {
      Assumptions assumptions;
      for (const Column& column : table.columns)
        assumptions[Input::column(column.field.name)] =
            around(column, row, dice.pick({row, dice.below(kRows)}));
      bool passes = std::ranges::contains(passed, row);
      ASSERT_TRUE((passes ? can_pass : can_fail)(expression, assumptions)) << text << " row " << row;
      proofs += !(passes ? can_fail : can_pass)(expression, assumptions);
    }
  }
  EXPECT_GT(proofs, 10000);
}

// Holds the values of these rows.
Estimate estimate_of(const Column& column, std::span<const size_t> rows) {
  const bool is_integer = !is_float(column.field.type);
  Estimate all{{kInfinity, -kInfinity}, false, true, is_integer ? ~uint64_t{0} : 0, is_integer ? 0 : -1};
  for (const size_t row : rows) {
    const ValueSet one = around(column, row, row);
    all.nan |= one.nan;
    if (one.nan) continue;
    all.range = {std::min(all.range.low, one.hull().low), std::max(all.range.high, one.hull().high)};
    if (!is_integer) continue;
    all.bits |= static_cast<Wide>(cell(column, row));
    all.ones &= static_cast<uint64_t>(static_cast<Wide>(cell(column, row)));
  }
  return all;
}

TEST(Fuzz, AnEstimatorNeverRulesOutWhatARowGives) {
  for (const uint64_t seed : seeds(3)) {
    Draws dice(seed);
    const Table table = dice.table();
    size_t proofs = 0;
    for (int round = 0; round < 2000; ++round) {
      const std::string text = dice.condition(dice.pick({0, 0, 2}));
      Expression expression;
      std::vector<uint32_t> passed;
      if (refusal([&] { passed = passing(expression = cut(text), table); }) != "(accepted)") continue;
      const Estimator estimator(expression);
      for (size_t row = 0; row < kRows; row += 1 + dice.below(4)) {
        const Estimate found = estimator([&](size_t input) {
          const std::array rows{row, dice.below(kRows), dice.below(kRows)};
          return estimate_of(*table.find(estimator.inputs()[input].name),
                             std::span(rows).first(dice.pick({1, 1, 2, 3})));
        });
        const bool passes = std::ranges::contains(passed, row);
        ASSERT_TRUE(found.can_be(passes)) << text << ", seed " << seed << ", row " << row;
        proofs += !found.can_be(!passes);
      }
    }
    EXPECT_GT(proofs, 10000);
  }
}

bool holds(const Estimate& estimate, double value) {
  return std::isnan(value) ? estimate.nan : estimate.range.low <= value && value <= estimate.range.high;
}

// Works `value` out for random numbers, and estimates it from ranges around them. Returns how often the
// estimate was finite. `draw` gives a column's number.
size_t hold_estimates(const Expression& value, Dice& dice, const std::function<double(const Input&)>& draw) {
  Schema schema;
  for (const char* name : {"x", "y", "z", "u", "v"}) schema.push_back({name, Type::kFloat64});
  schema.push_back({"n", Type::kInt64});
  const Estimator estimator(value);
  size_t finite = 0;
  for (int round = 0; round < 300; ++round) {
    std::map<Input, std::pair<double, int64_t>> row;
    auto value_of = [&](const Expression& part) {
      const Program program(part, Layout::of(schema));
      std::vector<Values> bound;
      for (const Input& input : program.inputs()) {
        auto& [real, whole] =
            row.try_emplace(input, draw(input), dice.pick({-3, -1, 0, 1, 2, 3, 7})).first->second;
        bound.push_back({input.name == "n" ? static_cast<void*>(&whole) : &real});
      }
      double found = 0;
      program.evaluate(bound, {&found, 1});
      return found;
    };
    const double exact = value_of(value);
    Assumptions known;
    for (const Input& input : estimator.inputs()) {
      const double own = value_of(Expression(std::make_shared<Node>(Node{.op = Op::kInput, .input = input})));
      auto width = [&] { return std::isfinite(own) ? dice.pick({0.0, 0.0, 0.01, 1.0, 4.0}) : 0; };
      known[input] =
          std::isnan(own) ? ValueSet{.nan = true} : ValueSet::between(own - width(), own + width());
    }
    const Estimate found = estimator([&](size_t index) {
      const ValueSet& values = known[estimator.inputs()[index]];
      return Estimate{values.hull(), values.nan};
    });
    EXPECT_TRUE(holds(found, exact) && holds(estimate(value.root(), known), exact))
        << value.text() << " is " << exact << ", not " << found.range.low << " to " << found.range.high;
    finite += std::isfinite(found.range.high - found.range.low);
  }
  return finite;
}

double hostile_number(Dice& dice) {
  return dice.one_in(3) ? dice.pick<double>(
                              {0, -0.0, 1, -1, 2, 0.5, 1e-320, 1e-170, 1e170, 710, INFINITY, -INFINITY, NAN})
                        : dice.between(-8, 8);
}

TEST(Fuzz, AnEstimateHoldsEachFunction) {
  Dice dice(1);
  for (const char* text : {"exp(u)",
                           "log(u)",
                           "log10(u)",
                           "sin(u)",
                           "cos(u)",
                           "asin(u / 8)",
                           "acos(u / 8)",
                           "atan(u)",
                           "tanh(u)",
                           "atan2(u, v)",
                           "u**v",
                           "u**n",
                           "n**3",
                           "n**u",
                           "u**1.02",
                           "u**3",
                           "u**4",
                           "u**-1",
                           "u**-2",
                           "u**0",
                           "2**u",
                           "u // v",
                           "u // 0.1",
                           "n // 2",
                           "7 // n",
                           "u % v",
                           "u % 3",
                           "n % -2",
                           "floor(u)",
                           "int(u)",
                           "~n",
                           "~n & 6",
                           "(n & 3) == 2",
                           "where(u < 1, v, n)",
                           "where(n, 7 // n, 0)"})
    EXPECT_GT(hold_estimates(parse_value({"value", text}, {}), dice,
                             [&](const Input&) { return hostile_number(dice); }),
              60)
        << text;
}

TEST(Fuzz, AnEstimateHoldsWhatATableGives) {
  Dice dice(2);
  const auto table = std::make_shared<const Lookup>("k", std::vector{Keys{{-1, 0, 3}, {-1, 1, 7}}},
                                                    std::vector{Edges{.real = {-4, 0, 0.5, 2, 8}}},
                                                    Cells{{1, 2, 3, 4, -5, NAN, 7, 8, 9, 10, 11, 12}});
  const Expression value =
      look_up(table, {parse_value({"key", "n"}, {}), parse_value({"axis", "u"}, {})}, {});
  EXPECT_GT(hold_estimates(value, dice, [&](const Input&) { return hostile_number(dice); }), 100);
  const Estimate one = estimate(value.root(), {{Input::column("n"), ValueSet::between(4, 4)},
                                               {Input::column("u"), ValueSet::between(0, 1)}});
  EXPECT_EQ(one.range, (Range{10, 11}));
  EXPECT_FALSE(one.nan);
}

TEST(Fuzz, AnEstimateHoldsALengthThatIsWrittenOut) {
  Dice dice(3);
  for (const std::string_view axis :
       {"{0}", "{0} - 3 mm", "prompt.u * 1 mm - {0}", "{0} / 2 + 1 mm", "abs({0}) - 1 mm", "prompt.{0} - {0}",
        "({0} - prompt.{0}) * 3 - 1 mm", "(prompt.{0} + delayed.{0}) / 2",
        "0.5 * (prompt.{0} + delayed.{0}) - 2 mm"}) {
    for (const std::string_view sum :
         {"({0})**2 + ({1})**2 + ({2})**2", "({2}) * ({2}) + (({1})**2 + pow({0}, 2))",
          "({0})**2 / 4 + 2 * ({1})**2 + (({2}) / 3)**2", "({0})**2 + ({1})**2"}) {
      auto along = [&](char name) { return std::vformat(axis, std::make_format_args(name)); };
      const std::string x = along('x'), y = along('y'), z = along('z');
      const Expression value = parse_value({"value", std::vformat(sum, std::make_format_args(x, y, z))},
                                           {.context = Context::kVeto});
      EXPECT_TRUE(!sum.contains("{2}") || Estimator(value).inputs().front().source != Source::kColumn)
          << value.text();
      hold_estimates(value, dice, [&](const Input&) {
        return dice.one_in(5) ? hostile_number(dice) : dice.between(-8, 8);
      });
    }
  }
}

// Each of the nine numbers lies at an end of its range, or inside.
TEST(Fuzz, AnEstimatorHoldsTheDistanceToALine) {
  const std::array<std::string, 6> names{"x", "y", "z", "ux", "uy", "uz"};
  size_t proofs = 0;
  for (const uint64_t seed : seeds(200)) {
    Dice dice(seed);
    Schema schema;
    for (const std::string& name : names) schema.push_back({name, Type::kFloat64});
    const double size = dice.pick({1e-200, 1.0, 1e4, 1e4, 1e4, 1e30, 1e200}),
                 along = dice.pick({1e-200, 1.0, 1.0, 1e3});
    const Expression test =
        cut(std::format("line_distance(prompt, x, y, z, ux, uy, uz) < {} mm", size * dice.between(0.2, 1.5)),
            Context::kVeto);
    const Estimator estimator(test);
    const Program program(test, Layout::of(schema, "run 7"));
    for (int round = 0; round < 500; ++round) {
      std::map<Input, double> numbers;
      std::vector<Values> bound;
      const double moves = dice.pick({0.0, 1e-3, 0.1}), turns = dice.pick({0.0, 1e-3, 0.1, 1.0});
      auto is_direction = [](const Input& input) { return input.name.starts_with('u'); };
      for (const Input& input : program.inputs())
        bound.push_back(
            {&(numbers[input] =
                   dice.one_in(10) ? 0 : dice.between(-1, 1) * (is_direction(input) ? along : size))});
      std::vector<uint32_t> passed;
      program.select(bound, 1, passed);
      const Estimate found = estimator([&](size_t index) -> Estimate {
        const Input& input = estimator.inputs()[index];
        const double width = is_direction(input) ? turns * along : moves * size,
                     share = dice.pick({0.0, 1.0, 0.3});
        return {{numbers.at(input) - share * width, numbers.at(input) + (1 - share) * width}, false};
      });
      ASSERT_TRUE(found.can_be(!passed.empty())) << "seed " << seed << ", round " << round;
      proofs += !found.can_be(passed.empty());
    }
  }
  EXPECT_GT(proofs, 10000);
}

// The representation of each step is picked from bounds; a wrong bound would wrap.
TEST(Fuzz, IntegerArithmeticMatches128Bits) {
  Draws dice;
  const Table table = dice.table();
  using Term = std::pair<std::string, std::vector<Wide>>;
  auto leaf = [&] {
    const Column& column = table.columns[dice.pick({0, 1, 4})];
    Wide constant = dice.pick<Wide>({1, -1, 7, Wide{1} << 63, -(Wide{1} << 63), ~0ULL});
    bool is_constant = dice.below(3) == 0;
    Term term{is_constant ? std::format("({})", constant) : column.field.name, {}};
    for (size_t row = 0; row < kRows; ++row)
      term.second.push_back(is_constant ? constant : static_cast<Wide>(cell(column, row)));
    return term;
  };
  auto grow = [&](Term term) {
    Term other = leaf();
    if (dice.below(2) == 0) std::swap(term, other);
    size_t op = dice.below(8);
    const std::array forms{"({} + {})",   "({} - {})",        "({} & {})",       "({} | {})",
                           "min({}, {})", "({} // ({} | 1))", "({} % ({} | 1))", "(abs({}) + ({} >> 3) * 5)"};
    for (size_t row = 0; row < kRows; ++row) {
      Wide a = term.second[row], b = other.second[row];
      term.second[row] = std::array{a + b,
                                    a - b,
                                    a & b,
                                    a | b,
                                    std::min(a, b),
                                    floor_divide(a, b | 1),
                                    floor_modulo(a, b | 1),
                                    std::max(a, -a) + (b >> 3) * 5}[op];
    }
    return Term{std::vformat(forms[op], std::make_format_args(term.first, other.first)), term.second};
  };
  for (int round = 0; round < 4000; ++round) {
    auto [text, expected] = grow(grow(grow(leaf())));
    Wide wanted = expected[dice.below(kRows)];
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < kRows; ++row)
      if (expected[row] == wanted) rows.push_back(row);
    ASSERT_EQ(passing(cut(std::format("{} == {}", text, wanted)), table), rows) << text;
  }
}

// The bits of each row's value, with all NaNs alike, and then the rows at which it is positive.
std::vector<uint64_t> outcome_of(const Expression& value, const Table& table) {
  const Schema schema = table.schema();
  const Program program(value, Layout::of(schema));
  std::vector<Values> inputs;
  for (const Input& input : program.inputs()) inputs.push_back({table.find(input.name)->data.data()});
  std::vector<double> values(table.rows);
  program.evaluate(inputs, values);
  std::vector<uint64_t> all;
  for (const double each : values) all.push_back(std::isnan(each) ? 1 : std::bit_cast<uint64_t>(each));
  all.append_range(passing(Expression::of(Op::kLess, {Expression::of(Number::of(0.0)), value}), table));
  return all;
}

TEST(Fuzz, EveryInstructionSetGivesTheSameBits) {
  Draws dice;
  const Table table = dice.table();
  const auto map = std::make_shared<const Lookup>("k", std::vector<Keys>(),
                                                  std::vector{Edges{.real = {-3, 0, 0.5, 1, 64, 1e19}}},
                                                  Cells{{1, -2, NAN, 4, 5}});
  std::set<const Kernels*> tried;
  std::vector<std::vector<uint64_t>> first;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    if (!tried.insert(&Kernels::best()).second) continue;
    Draws same;
    size_t done = 0;
    for (int round = 0; round < 4000; ++round) {
      const std::string text = round % 3 == 0 ? same.condition(1) : same.value(3);
      std::vector<uint64_t> found;
      if (refusal([&] {
            const Expression value = parse_value({"value", text}, {});
            found = outcome_of(round % 3 == 1 ? look_up(map, {value}, {}) : value, table);
          }) != "(accepted)")
        continue;
      if (tried.size() == 1) first.push_back(found);
      EXPECT_EQ(found, first.at(done++)) << text << " with " << hwy::TargetName(target);
    }
    EXPECT_GT(done, 1500);
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_GE(tried.size(), hwy::SupportedTargets() & HWY_AVX2 ? 2 : 1);
}

TEST(Fuzz, DamagedTextIsRunOrRefused) {
  Draws dice;
  const Table table = dice.table();
  std::map<bool, int> outcomes;
  for (int round = 0; round < 15000; ++round) {
    std::string text = round % 2 == 0 ? dice.condition(2) : dice.value(3);
    for (size_t edits = dice.below(3); edits > 0; --edits) {
      std::string piece = dice.below(4) == 0
                              ? std::string(1, static_cast<char>(dice.below(256)))
                              : dice.pick({"",      "(",       ")",        ",",      ".",
                                           "`",     " m",      " us",      "e",      "0x",
                                           "_",     "prompt.", "dt(",      "\u00b5", "line_distance(prompt,",
                                           " not ", "**",      "distance", "1e-400", "true"});
      text.replace(dice.below(text.size() + 1), dice.below(3), piece);
    }
    std::string outcome = refusal([&] {
      Table copy = table;
      if (round % 3 == 0)
        Derivation({std::format("{} = {}", dice.pick({"time", "energy", "k"}), text)}).apply(copy);
      else
        passing(cut(text, dice.pick({Context::kEvent, Context::kPair, Context::kVeto, Context::kClass})),
                table);
    });
    ASSERT_NE(outcome, "(another fault)") << text;
    ++outcomes[outcome == "(accepted)"];
  }
  EXPECT_GT(outcomes[true], 1000);
  EXPECT_GT(outcomes[false], 1000);
}

}  // namespace
}  // namespace corrow::expr
