// Holds the estimates of drawn formulas against the exact evaluator, on rows that share their ranges.

#include <cmath>

#include "expr/estimate.h"
#include "expr/lookup.h"
#include "fixtures.h"
#include "support/dice.h"

namespace corrow::expr {
namespace {

constexpr size_t kRows = 150;
constexpr size_t kCodes = 100;

class Formulas : public Dice {
 public:
  using Dice::Dice;

  std::string integer(int depth) {
    if (depth == 0 || one_in(3))
      return pick(
          {"a", "b", "n", "n", "on", "0", "1", "3", "6", "-1", "9007199254740993", "0xFFFFFFFFFFFFFFFF"});
    const std::string left = integer(depth - 1);
    if (one_in(5)) return std::format("{}({})", pick({"~", "-", "abs"}), left);
    const std::string right = integer(depth - 1);
    return std::format("({} {} {})", left, pick({"+", "-", "*", "//", "%", "&", "&", "|", "<<", ">>"}),
                       right);
  }

  std::string value(int depth) {
    if (one_in(5)) return integer(depth);
    if (depth == 0) return pick({"u", "u", "v", "v", "0.0", "0.5", "-3.0", "1e300"});
    const std::string left = value(depth - 1), right = value(static_cast<int>(below(depth)));
    switch (below(8)) {
      case 0:
        return std::format("{}({})", pick({"abs", "-", "sqrt", "sqrt"}), left);
      case 1:
        return std::format("{}({})", pick({"exp", "log", "sin", "acos", "tanh", "int"}), left);
      case 2:
        return std::format("{}({}, {})", pick({"min", "max", "atan2", "pow"}), left, right);
      case 3:
        return std::format("({})**{}", left, pick({"2", "2", "0.99", "-3"}));
      case 4:
        return std::format("where({}, {}, {})", condition(depth - 1), left, right);
      default:
        return std::format("({} {} {})", left, pick({"+", "-", "*", "/"}), right);
    }
  }

  std::string condition(int depth) {
    if (depth > 0 && one_in(3)) {
      const std::string left = condition(depth - 1), right = condition(depth - 1), last = condition(0);
      return std::format("({0} {3} not ({1}) {3} {2})", left, right, last, pick({"and", "or"}));
    }
    const bool is_whole = one_in(3);
    const std::string left = is_whole ? integer(depth) : value(depth),
                      right = is_whole ? integer(0) : value(0);
    return one_in(8) ? std::format("isnan({})", left)
                     : std::format("{} {} {}", left, pick({"<", "<=", ">", "==", "!="}), right);
  }

  // Values at the edges of their types, and ordinary ones.
  Table table() {
    constexpr int64_t kEdge = int64_t{1} << 53;
    Table table = Table::zeros({{"a", Type::kInt64},
                                {"b", Type::kUInt64},
                                {"n", Type::kInt8},
                                {"on", Type::kBool},
                                {"u", Type::kFloat64},
                                {"v", Type::kFloat64}},
                               kRows);
    for (size_t row = 0; row < kRows; ++row) {
      table.columns[0].values<int64_t>()[row] =
          pick<int64_t>({0, 1, -1, 6, kEdge - 1, kEdge + 1, -kEdge - 1, INT64_MAX, INT64_MIN});
      table.columns[1].values<uint64_t>()[row] =
          pick<uint64_t>({0, 2, 3, kEdge, kEdge + 1, 1ULL << 63, ~0ULL});
      table.columns[2].values<int8_t>()[row] = pick<int8_t>({0, 1, -1, 2, 3, 63, 64, -128});
      table.columns[3].data[row] = static_cast<char>(below(2));
      for (const size_t column : {4, 5})
        table.columns[column].values<double>()[row] =
            one_in(2) ? between(-4, 4)
                      : pick<double>(
                            {0, -0.0, 1, -1, 0.5, 1e-320, 1e170, -1e308, 0x1p53, INFINITY, -INFINITY, NAN});
    }
    return table;
  }
};

// A column's rows, dealt out to codes at random. Some columns have one code.
struct Coded {
  Coded(const Column& column, Dice& dice) : book(dice.one_in(6) ? 1 : kCodes) {
    const bool is_integer = !is_float(column.field.type);
    std::ranges::fill(book, Estimate{{kInfinity, -kInfinity},
                                     false,
                                     column.field.type != Type::kBool,
                                     is_integer ? ~uint64_t{0} : 0,
                                     is_integer ? 0 : -1});
    for (size_t row = 0; row < kRows; ++row) {
      const long double value = visit_type(column.field.type, [&]<class T>(T) -> long double {
        if constexpr (std::is_arithmetic_v<T>) return column.values<T>()[row];
        return 0;
      });
      Estimate& all = book[codes[row] = dice.below(book.size())];
      const auto near = static_cast<double>(value);
      all.nan |= std::isnan(near);
      all.range = {std::min(all.range.low, near > value ? std::nextafter(near, -kInfinity) : near),
                   std::max(all.range.high, near < value ? std::nextafter(near, kInfinity) : near)};
      if (!is_integer) continue;
      all.bits |= static_cast<Wide>(value);
      all.ones &= static_cast<uint64_t>(static_cast<Wide>(value));
    }
  }

  std::vector<Estimate> book;
  std::array<uint8_t, kRows> codes{};
};
using Ranges = std::map<std::string, Coded>;

std::vector<double> exact_values(const Expression& value, const Table& table) {
  const Schema schema = table.schema();
  const Program program(value, Layout::of(schema));
  std::vector<Values> inputs;
  for (const Input& input : program.inputs()) inputs.push_back({table.find(input.name)->data.data()});
  std::vector<double> values(table.rows);
  program.evaluate(inputs, values);
  return values;
}

Estimate one_by_one(const Estimator& estimator, const Ranges& ranges, size_t row) {
  return estimator([&](size_t input) {
    const Coded& column = ranges.at(estimator.inputs()[input].name);
    return column.book[column.codes[row]];
  });
}

// Returns how many estimates were one number, or NaN alone.
size_t hold_drawn_formulas(uint64_t seed) {
  Formulas dice(seed);
  const Table table = dice.table();
  const auto map = std::make_shared<const Lookup>("k", std::vector<Keys>(),
                                                  std::vector{Edges{.real = {-3, 0, 0.5, 1, 64, 1e19}}},
                                                  Cells{{1, -2, NAN, 4, 5}});
  size_t sharp = 0;
  for (int round = 0; round < 1500; ++round) {
    const std::string text = round % 2 == 0 ? dice.condition(2) : dice.value(1 + round % 3);
    Ranges ranges;
    for (const Column& column : table.columns) ranges.try_emplace(column.field.name, column, dice);
    Expression formula;
    std::vector<double> exact;
    if (refusal([&] {
          formula = parse_value({"value", text}, {});
          if (round % 10 == 1) formula = look_up(map, {formula}, {});
          exact = exact_values(formula, table);
        }) != "(accepted)")
      continue;
    const Estimator estimator(formula);
    for (size_t row = 0; row < kRows; ++row) {
      const Estimate found = one_by_one(estimator, ranges, row);
      const auto [low, high] = found.range;
      const bool holds = std::isnan(exact[row]) ? found.nan : low <= exact[row] && exact[row] <= high;
      if (!holds) {
        ADD_FAILURE() << std::format("{} is {}. It is estimated as {} to {}. Seed {}, row {}", text,
                                     exact[row], low, high, seed, row);
        break;
      }
      sharp += found.nan ? low > high : low == high;
    }
  }
  return sharp;
}

TEST(Estimates, HoldWhatEachRowGives) {
  for (const uint64_t seed : seeds(3)) EXPECT_GT(hold_drawn_formulas(seed), 80000);
}

}  // namespace
}  // namespace corrow::expr
