#include "search/exact/sieve.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "search/exact/events.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Op;
using expr::ValueSet;
using Test = Sieve::Test;

constexpr size_t kMostRanges = 4;

// Holds every value of the named column in the band.
ValueSet values_in(const Footer& footer, const Band& band, const std::string& name) {
  const size_t column = index_of(footer.schema, name);
  if (column == footer.schema.size()) return ValueSet::anything();
  auto [low, high, bits] = band.summary[column];
  return visit_type(footer.schema[column].type, [&]<class T>(T) -> ValueSet {
    if constexpr (std::is_floating_point_v<T>) {
      expr::Range range{std::bit_cast<double>(low), std::bit_cast<double>(high)};
      return {range.low <= range.high ? std::vector{range} : std::vector<expr::Range>(), bits != 0};
    } else if constexpr (std::is_integral_v<T>) {
      // Beyond 2^53 the nearest float64 may lie on the wrong side.
      auto outward = [](T value, double toward) {
        auto nearest = static_cast<double>(value);
        return std::abs(nearest) < expr::kExactInFloat ? nearest : std::nextafter(nearest, toward);
      };
      return {
          {{outward(static_cast<T>(low), -INFINITY), outward(static_cast<T>(high), INFINITY)}}, false, bits};
    } else {
      return ValueSet::anything();
    }
  });
}

// For `(column & mask) != 0`, `== 0` and their negations.
std::optional<Test> test_of_bits(const expr::Node& node, const Schema& schema) {
  if (node.op == Op::kNot) {
    auto test = test_of_bits(*node.operands[0], schema);
    if (test) test->kind = test->kind == Test::kNoBit ? Test::kSomeBit : Test::kNoBit;
    return test;
  }
  if (node.op != Op::kEqual && node.op != Op::kNotEqual) return std::nullopt;
  const expr::Node& masked = *node.operands[0];
  const expr::Node& zero = *node.operands[1];
  if (masked.op != Op::kBitAnd || zero.op != Op::kNumber || zero.number.real != 0) return std::nullopt;
  const expr::Node& value = *masked.operands[0];
  const expr::Node& mask = *masked.operands[1];
  if (value.op != Op::kInput || mask.op != Op::kNumber || !mask.number.integer) return std::nullopt;
  const size_t column = index_of(schema, value.input.name);
  if (column == schema.size()) return std::nullopt;
  const bool fits = visit_type(schema[column].type, [&]<class T>(T) {
    if constexpr (std::is_integral_v<T>)
      return mask.number.whole() >= 0 && mask.number.whole() <= std::numeric_limits<T>::max();
    return false;
  });
  if (!fits) return std::nullopt;
  return Test{node.op == Op::kEqual ? Test::kNoBit : Test::kSomeBit,
              column,
              {},
              static_cast<uint64_t>(mask.number.whole())};
}

void run(const Test& test, Reader& reader, uint32_t block, kernels::Rows rows) {
  const Plan& plan = reader.plan();
  if (test.kind == Test::kInside) {
    std::array<const float*, 3> position{};
    for (auto [axis, column] : std::views::zip(position, *plan.position_columns))
      axis = reader.values<float>(block, column);
    return kernels::keep_inside(position, test.r_squared, rows);
  }
  const Type type = plan.schema()[test.column].type;
  const char* values = reader.values<char>(block, test.column);
  if (test.kind == Test::kInRanges) return kernels::keep_in_ranges(type, values, test.values.ranges, rows);
  kernels::keep_by_bits(width(type), values, test.mask, test.kind == Test::kSomeBit, rows);
}

}  // namespace

Expression without_cleaning(const Expression& cut, const Schema& schema) {
  std::vector<Expression> parts = cut.conjuncts();
  std::erase_if(parts, [&](const Expression& part) {
    const std::optional<Test> test = test_of_bits(part.root(), schema);
    return test && test->kind == Test::kNoBit;
  });
  return Expression::all_of(parts);
}

Sieve::Sieve(const Expression& cut, const Plan& plan) {
  const Schema& schema = plan.schema();
  std::vector<Expression> parts;
  std::vector<Test> of_bits;
  for (const Expression& part : cut.conjuncts()) {
    const std::optional<Test> test = test_of_bits(part.root(), schema);
    test ? of_bits.push_back(*test) : parts.push_back(part);
  }
  const Expression others = Expression::all_of(parts);

  expr::Assumptions known;
  for (const expr::Input& input : others.inputs()) {
    const size_t column = index_of(schema, input.name);
    // A float64 holds every value of these exactly.
    if (column == schema.size() || (!is_float(schema[column].type) && width(schema[column].type) > 4))
      continue;
    ValueSet values = expr::implied(others, input);
    values.nan &= is_float(schema[column].type);
    if (values.nan || values.ranges.size() > kMostRanges || values.ranges == ValueSet::anything().ranges)
      continue;
    known[input] = values;
    tests_.push_back({Test::kInRanges, column, std::move(values)});
  }
  tests_.append_range(of_bits);

  const expr::Input r{.source = expr::Source::kR};
  const ValueSet radii = expr::implied(others, r);
  auto is_float32 = [&](size_t axis) { return schema[axis].type == Type::kFloat32; };
  if (const double radius = radii.hull().high; !radii.nan && radius >= 0 && radius < kFarthest &&
                                               plan.position_columns &&
                                               std::ranges::all_of(*plan.position_columns, is_float32)) {
    known[r] = ValueSet::between(0, radius);
    tests_.push_back({.kind = Test::kInside, .r_squared = largest_square_within(radius)});
  }
  rest_cut_ = left_to_test(others, known);
  rest_ = plan.compile_cut(rest_cut_);
}

std::optional<Sieve::Tests> Sieve::tests_for(const Plan& plan, const Footer& footer, const Band& band) const {
  Tests needed;
  for (const Test& test : tests_) {
    if (test.kind == Test::kInside) {
      needed.push_back(&test);
      continue;
    }
    const ValueSet values = values_in(footer, band, plan.schema()[test.column].name);
    if (test.kind == Test::kInRanges) {
      const ValueSet passing = expr::intersect(test.values, values);
      if (passing.empty()) return std::nullopt;
      if (values.nan || passing.ranges != values.ranges) needed.push_back(&test);
    } else if ((values.bits & test.mask) != 0) {
      needed.push_back(&test);
    } else if (test.kind == Test::kSomeBit) {
      return std::nullopt;
    }
  }
  if (!rest_) return needed;
  expr::Assumptions known;
  for (const expr::Input& input : rest_->inputs()) known[input] = values_in(footer, band, input.name);
  return expr::can_pass(rest_cut_, known) ? std::optional(needed) : std::nullopt;
}

void Sieve::sift(Reader& reader, uint32_t block, uint32_t rows, const Tests& tests, RowBits& bits,
                 std::vector<uint32_t>& places) const {
  auto none_left = [&] { return std::ranges::all_of(bits, std::logical_not()); };
  for (const Test* test : tests) {
    if (none_left()) return;
    run(*test, reader, block, {bits.data(), rows});
  }
  std::array<uint32_t, kBlockRows + kernels::kSlack> room;
  std::span left(room.data(),
                 kernels::list_rows({bits.data(), rows}, rest_ ? 0 : block * kBlockRows, room.data()));
  if (!rest_ || left.empty()) return places.append_range(left);
  Indices passed;
  rest_->select(reader.bind(block, *rest_, left.data()), left.size(), passed);
  for (uint32_t& each : passed) each = block * kBlockRows + left[each];
  places.append_range(passed);
}

}  // namespace corrow
