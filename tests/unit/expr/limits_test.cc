// A comparison with a constant is tested on the stored type. That with a column of the same value is not.
#include <cmath>

#include "fixtures.h"
#include "support/dice.h"

namespace corrow::expr {
namespace {

constexpr size_t kLimitRows = 700;

double near_a_limit(Dice& dice) {
  double value =
      dice.pick<double>({0,      1,      0.1,    2.5,    6.25,   127,   255,    65'536, 0x1p24,
                         0x1p31, 0x1p32, 0x1p53, 0x1p63, 0x1p64, 1e-45, 1e-170, 1e-320, 3.4028234663852886e38,
                         1e154,  1e308});
  if (dice.one_in(3)) value += dice.pick({-1.0, -0.5, 0.5, 1.0});
  if (dice.one_in(3)) value = std::nextafter(value, dice.pick({-INFINITY, INFINITY}));
  return dice.one_in(3) ? -value : value;
}

Column stored_near_limits(Type type, Dice& dice) {
  return visit_type(type, [&]<class T>(T) {
    Column column{{"v", type}, Bytes(kLimitRows * sizeof(T), 0)};
    for (T& value : column.values<T>()) {
      const double real = near_a_limit(dice);
      if constexpr (std::is_floating_point_v<T>)
        value = dice.one_in(20)
                    ? dice.pick<T>({NAN, INFINITY, -INFINITY})
                    : std::nextafter(static_cast<T>(real), dice.pick<T>({static_cast<T>(real), 0, INFINITY}));
      else if constexpr (std::is_integral_v<T>)
        value = static_cast<T>(static_cast<Wide>(std::clamp(real, -0x1p64, 0x1p64)) + dice.pick({-1, 0, 1}));
    }
    return column;
  });
}

Expression compared(Op op, const Expression& value, const Expression& limit, bool limit_first) {
  return limit_first ? Expression::of(op, {limit, value}) : Expression::of(op, {value, limit});
}

TEST(Limits, PassWhatTheSameValueInAColumnDoes) {
  using enum Type;
  for (const uint64_t seed : seeds(3000)) {
    Dice dice(seed);
    const Type type = dice.pick(
        {kFloat32, kFloat32, kFloat64, kFloat64, kInt8, kUInt8, kInt16, kUInt32, kInt32, kInt64, kUInt64});
    const char* text = is_float(type)
                           ? dice.pick({"v", "v", "sqrt(v)", "v * 3", "sqrt(v * v)"})
                           : dice.pick({"v", "v", "v & 129", "0x80000001 & v", "v & -2", "sqrt(v)"});
    const double real = near_a_limit(dice);
    const bool is_whole = std::abs(real) < 0x1p63 && dice.one_in(2);
    const int64_t whole = is_whole ? static_cast<int64_t>(real) + dice.pick({-1, 0, 1}) : 0;
    const Table table = table_of({stored_near_limits(type, dice),
                                  is_whole ? column_of("limit", kInt64, std::vector(kLimitRows, whole))
                                           : column_of("limit", kFloat64, std::vector(kLimitRows, real))});
    const Expression value = parse_value({"value", text}, {}), column = parse_value({"limit", "limit"}, {});
    const Expression constant = Expression::of(is_whole ? Number::of(Wide{whole}) : Number::of(real));
    const Op op = dice.pick({Op::kLess, Op::kLessEqual, Op::kEqual, Op::kNotEqual});
    const bool limit_first = dice.one_in(2);
    std::vector<uint32_t> found;
    if (refusal([&] { found = passing(compared(op, value, constant, limit_first), table); }) !=
        "(accepted)") {
      ASSERT_TRUE(op == Op::kEqual || op == Op::kNotEqual) << seed;
      continue;
    }
    ASSERT_EQ(found, passing(compared(op, value, column, limit_first), table))
        << std::format("seed {}: {} of {} against {:a} or {}", seed, text, type_name(type), real, whole);
  }
}

}  // namespace
}  // namespace corrow::expr
