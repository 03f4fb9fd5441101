// What each operator means, for each type of operand.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>

#include "base/error.h"
#include "expr/elementary_kernels.h"
#include "expr/emitter.h"
#include "expr/lookup.h"
#include "expr/mistakes.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

// Of two events that windows join. Leaves room for `abs` and a constant within 64 bits.
constexpr Bounds kTimeDifferences{-(Wide{1} << 62), Wide{1} << 62};
constexpr size_t kFewestLookedUp = 64;
constexpr Bounds kShiftCounts{0, 63};
constexpr Bounds kConstantShiftCounts{0, 126};

// Whether comparing `value` as a float64 is exact, whatever it is compared with.
bool is_small(const Operand& value) {
  constexpr auto kMost = static_cast<Wide>(kExactInFloat) - 1;
  if (!value.real()) return value.bounds.within({-kMost, kMost});
  return value.constant && std::abs(value.constant->real) < kExactInFloat;
}

// See Program::cost().
constexpr double kStepCost = 0.1, kBinCost = 2;
double extra_cost_of(Op op) {
  using enum Op;
  if (op == kDivide || op == kLineDistance) return 1;
  if (op == kFloorDivide || op == kModulo) return 5;
  return elementary::kernel_for(op) ? 3 : 0;
}

// False unless it only asks whether one input is any of some integers.
bool add_listed(const Node& test, const Node*& tested, std::vector<Wide>& numbers) {
  if (test.op == Op::kOr)
    return std::ranges::all_of(test.operands,
                               [&](const NodePtr& each) { return add_listed(*each, tested, numbers); });
  if (test.op != Op::kEqual) return false;
  const size_t side = test.operands[0]->op == Op::kInput ? 0 : 1;
  const Node &input = *test.operands[side], &number = *test.operands[1 - side];
  if (input.op != Op::kInput || number.op != Op::kNumber || !number.number.integer ||
      (tested && tested->input != input.input))
    return false;
  tested = &input;
  numbers.push_back(number.number.whole());
  return true;
}

class Compiler {
 public:
  Compiler(const Expression& expression, const Layout& layout)
      : layout_(layout), emitter_(expression.inputs(), memory_) {}

  Code finish(const Node& root) && {
    Operand result = value(root);
    Code code = std::move(emitter_).finish(result);
    bool needs_unsigned = result.bounds.low >= 0 && result.bounds.rep() != Rep::kInt;
    code.type = result.real()              ? Type::kFloat64
                : result.rep == Rep::kBool ? Type::kBool
                : needs_unsigned           ? Type::kUInt64
                                           : Type::kInt64;
    code.cost = static_cast<double>(code.steps.size()) * kStepCost + extra_cost_;
    code.span = root.span;
    code.conversions = std::move(conversions_);
    return code;
  }

 private:
  // The middle of a chained comparison is one node in two places.
  Operand value(const Node& node) {
    if (auto known = values_.find(&node); known != values_.end()) return known->second;
    if (const std::optional<Operand> found = membership(node)) return values_[&node] = *found;
    absl::InlinedVector<Operand, 2> operands;
    for (const NodePtr& operand : node.operands) operands.push_back(value(*operand));
    const Operand& result = values_[&node] = apply(node, operands);
    if (!needs_every_digit(node.op)) return result;
    if (operands.rbegin()[0].real() != operands.rbegin()[1].real()) note_conversion(node, operands);
    for (const NodePtr& operand : node.operands)
      if (values_.at(operand.get()).real()) note_factors(node, operand);
    return result;
  }

  // A long list of an integer's values is looked up, where each would be a step.
  std::optional<Operand> membership(const Node& list) {
    const Node* tested = nullptr;
    std::vector<Wide> numbers;
    if (list.op != Op::kOr || !add_listed(list, tested, numbers) || numbers.size() < kFewestLookedUp)
      return std::nullopt;
    const Operand own = value(*tested);
    if (own.real()) return std::nullopt;
    Keys keys;
    for (const Wide number : numbers)
      if (own.bounds.holds(number))
        keys.first.push_back(static_cast<int64_t>(number));  // A uint64 wraps alike.
    if (keys.first.empty()) return std::nullopt;
    std::ranges::sort(keys.first);
    keys.first.erase(std::ranges::unique(keys.first).begin(), keys.first.end());
    keys.last = keys.first;
    const auto table =
        std::make_shared<Lookup>("list", std::vector{std::move(keys)}, std::vector<Edges>(), Cells{});
    const Operand index = emitter_.consult(kernels_.find_key(), table, 0, own, Rep::kInt);
    return compare(Op::kEqual, index, index);
  }

  // A product of integers is a float if their types let it pass 128 bits, even if it is just a time times 1.
  void note_factors(const Node& sum, const NodePtr& product) {
    std::vector<Conversion> factors;
    for (std::vector parts{product}; !parts.empty();) {
      const NodePtr part = std::move(parts.back());
      parts.pop_back();
      if (const Operand& own = values_.at(part.get()); !own.real()) {
        if (!is_small(own)) factors.push_back({Expression(part), sum.span});
      } else if (part->op == Op::kMultiply || part->op == Op::kNegate) {
        parts.append_range(part->operands);
      } else {
        return;
      }
    }
    conversions_.append_range(factors);
  }

  void note_conversion(const Node& node, Operands operands) {
    const size_t side = operands.size() - (operands.back().real() ? 2 : 1);
    const Operand& integer = operands[side];
    // A constant limit, as in `min(energy, 2**63 - 1)`, stands for none.
    if (is_small(integer) || (integer.constant && (node.op == Op::kMin || node.op == Op::kMax))) return;
    conversions_.push_back({Expression(node.operands[side]), node.span});
  }

  Operand apply(const Node& node, Operands operands) {
    using enum Op;
    switch (node.op) {
      case kNumber:
        return Operand::of(node.number);
      case kInput:
        return input(node);
      case kAnd:
      case kOr:
        return std::ranges::fold_left_first(
                   operands, [&](const Operand& a, const Operand& b) { return logic(node.op, {a, b}); })
            .value_or(Operand::truth(node.op == kAnd));
      case kNot:
        return logic(kNot, operands);
      case kEqual:
      case kNotEqual:
      case kLessOrGreater:
        if (!layout_.guessed) refuse_mistaken_equality(node, std::bind_front(&Compiler::sort_of, this));
        [[fallthrough]];
      case kLess:
      case kLessEqual:
        return compare(node.op, operands[0], operands[1]);
      case kIsNan:
        return compare(kNotEqual, operands[0], operands[0]);
      case kAdd:
      case kSubtract:
        return sum(node, operands[0], operands[1]);
      case kMultiply:
      case kMin:
      case kMax:
        return arithmetic(node.op, operands[0], operands[1]);
      case kFloorDivide:
      case kModulo:
        return divide_down(node.op, operands[0], operands[1]);
      case kPower:
        return raise(operands[0], operands[1]);
      case kNegate:
      case kAbs:
        return change_sign(node.op, operands[0]);
      case kBitAnd:
      case kBitOr:
      case kBitNot:
      case kShiftLeft:
      case kShiftRight:
        return bits(node, operands);
      case kSqrt:
        return emitter_.root(operands[0]);
      case kInt:
        return truncated(operands[0]);
      case kFloor:
        return floored(operands[0]);
      case kWhere:
        return chosen(operands[0], operands[1], operands[2]);
      case kLookup:
        return table_value(node, operands);
        // clang-format off
      case kDivide: case kExp: case kLog: case kLog10: case kSin: case kCos: case kAsin:
      case kAcos: case kAtan: case kTanh: case kAtan2: case kLineDistance:
        break;
        // clang-format on
    }
    return on_reals(node.op, operands);
  }

  Sort sort_of(const Node& node) const {
    const Operand& known = values_.at(&node);
    return known.real() ? Sort::kFloat : is_bool(node) ? Sort::kTruth : Sort::kInteger;
  }

  Operand input(const Node& node) {
    absl::InlinedVector<Operand, 3> parts;
    for (const Input& part : node.input.supplied())
      parts.push_back(emitter_.input(part, type_of(part, node),
                                     layout_.nullable && layout_.nullable->contains(part.name)));
    switch (node.input.source) {
      case Source::kR:
      case Source::kRho:
      case Source::kDistance:
        return emitter_.root(
            emitter_.emit(kernels_.squared_length(node.input.source), parts, Rep::kReal, Rep::kReal));
      case Source::kDt:
        return emitter_.emit(kernels_.apply(Op::kSubtract, Rep::kInt), parts, Rep::kInt, Rep::kInt,
                             kTimeDifferences);
      case Source::kColumn:
      case Source::kClass:
      case Source::kNear:
        break;
    }
    parts.front().is_date = layout_.has_large_times && node.input.name == "time";
    return parts.front();
  }

  Type type_of(const Input& input, const Node& use) const {
    if (input.source == Source::kClass) return Type::kBool;
    const Schema* schema =
        input.source == Source::kNear ? layout_.near : layout_.schemas[std::to_underlying(input.subject)];
    check(schema != nullptr, "the layout covers every subject that the expression uses");
    const auto own = std::ranges::find(*schema, input.name, &Field::name);
    if (own != schema->end() && own->type != Type::kAddress) return own->type;
    std::vector<std::string> known;
    for (const Field& field : *schema)
      if (field.type != Type::kAddress) known.push_back(field.name);
    std::string lacks = std::format("{} has no column {}", layout_.origin, quote(input.name));
    if (use.input != input)
      use.span.refuse(std::format("{}, which {} needs.", lacks, quote(use.span.text())));
    if (input.name == "dt" || input.name == "distance")
      use.span.refuse(lacks + ". That of a pair is seen only by `where`: move the comparison there.");
    if (find_unit(input.name)) lacks += std::format(", and the unit is written `1 {}`", input.name);
    if (use.class_names) known.append_range(*use.class_names);
    use.span.refuse(std::format("{}. {}", lacks, suggest(input.name, known, "names")));
  }

  // Cells are numbered in floats, so that NaN stands for none.
  Operand table_value(const Node& lookup, Operands place) {
    const std::shared_ptr<const Lookup>& table = lookup.table;
    const size_t keys = table->keys.size();
    auto as_int64 = [&](const Operand& value) {
      const Bounds fits = Bounds::of(Type::kInt64);
      if (value.bounds.within(fits)) return value;
      return arithmetic(Op::kMax, arithmetic(Op::kMin, value, Operand::of(fits.high)), Operand::of(fits.low));
    };
    auto index_at = [&](uint32_t at) {
      if (at < keys && place[at].real())
        lookup.operands[at]->span.refuse(
            "this is a float, so a table needs `edges` for it. A key is an integer.");
      if (at < keys) return emitter_.consult(kernels_.find_key(), table, at, as_int64(place[at]), Rep::kInt);
      const uint32_t axis = at - keys;
      extra_cost_ += kBinCost;
      if (table->axes[axis].whole.empty() || place[at].real())
        return emitter_.consult(kernels_.find_bin(Rep::kReal), table, axis, place[at], Rep::kReal);
      const Rep rep = place[at].bounds.within(Bounds::of(Type::kInt64)) ? Rep::kInt : Rep::kWide;
      return emitter_.consult(kernels_.find_bin(rep), table, axis, place[at], rep);
    };
    Operand cell = index_at(0);
    for (uint32_t at = 1; at < place.size(); ++at) {
      const size_t length = at < keys ? table->keys[at].size() : table->axes[at - keys].bins();
      cell = on_reals(Op::kAdd, {on_reals(Op::kMultiply, {cell, Operand::of(length)}), index_at(at)});
    }
    Operand real = emitter_.consult(kernels_.table_value(Rep::kReal), table, 0, cell, Rep::kReal);
    if (table->whole.empty()) return real;
    Operand whole = emitter_.consult(kernels_.table_value(Rep::kInt), table, 0, cell, Rep::kReal, Rep::kInt);
    whole.bounds = {table->whole_range.min, table->whole_range.max};
    return emitter_.restricted(whole, compare(Op::kEqual, real, real));
  }

  Operand logic(Op op, Operands operands) {
    return emitter_.emit(kernels_.apply(op, Rep::kBool), operands, Rep::kBool, Rep::kBool);
  }

  Operand on_reals(Op op, Operands operands) {
    extra_cost_ += extra_cost_of(op);
    return emitter_.emit(kernels_.apply(op, Rep::kReal), operands, Rep::kReal, Rep::kReal);
  }

  // Never null: a null fails every comparison but `!=`.
  Operand compare(Op op, Operand left, Operand right) {
    if (const std::optional<Operand> result = limited(op, left, right)) return *result;
    if (left.real() != right.real() && !is_small(left) && !is_small(right)) {
      Operand zero = Operand::of(Number::of(0.0));
      std::tie(left, right) = right.real() ? std::pair(emitter_.order(left, right), zero)
                                           : std::pair(zero, emitter_.order(right, left));
    }
    Bounds both = left.bounds.joined(right.bounds);
    bool flags = both.within({0, 1}) && (left.rep == Rep::kBool || right.rep == Rep::kBool);
    Rep rep = left.real() || right.real() ? Rep::kReal : flags ? Rep::kBool : both.rep();
    Operand result = emitter_.emit(kernels_.apply(op, rep), {left, right}, rep, Rep::kBool);
    if (!result.valid) return result;
    return op == Op::kNotEqual ? logic(Op::kNot, {false_if_null(logic(Op::kNot, {result}))})
                               : false_if_null(result);
  }

  std::optional<Operand> limited(Op op, const Operand& left, const Operand& right) {
    if (op == Op::kNotEqual)
      return limited(Op::kEqual, left, right).transform([&](const Operand& same) {
        return logic(Op::kNot, {same});
      });
    const Operand &number = left.constant ? left : right, &value = left.constant ? right : left;
    if (op == Op::kLessOrGreater || !number.constant || number.valid) return std::nullopt;
    return emitter_.limited(op, value, *number.constant, &number == &left)
        .transform(std::bind_front(&Compiler::false_if_null, this));
  }

  // Every condition that reads a null ends here.
  Operand false_if_null(Operand flag) {
    const Operand valid = Emitter::validity(flag);
    return std::exchange(flag.valid, std::nullopt) ? logic(Op::kAnd, {flag, valid}) : flag;
  }

  Operand nan_if_null(Operand value) {
    const Operand valid = Emitter::validity(value);
    if (!std::exchange(value.valid, std::nullopt)) return value;
    return chosen(valid, value, Operand::of(Number::of(double{NAN})));
  }

  Operand on_integers(Op op, const Operand& left, const Operand& right, const Bounds& bounds) {
    extra_cost_ += extra_cost_of(op);
    Rep rep = bounds.joined(left.bounds).joined(right.bounds).rep();
    return emitter_.emit(kernels_.apply(op, rep), {left, right}, rep, rep, bounds);
  }

  Operand arithmetic(Op op, const Operand& left, const Operand& right) {
    if (!left.real() && !right.real())
      if (std::optional<Bounds> bounds = result_bounds(op, left.bounds, right.bounds))
        return on_integers(op, left, right, *bounds);
    return on_reals(op, {left, right});
  }

  // A date stays one until what may be another is taken from it. From there on only the values can tell: see
  // Program::conversions().
  Operand sum(const Node& node, const Operand& left, const Operand& right) {
    Operand result = arithmetic(node.op, left, right);
    if (result.real() && (left.is_date || right.is_date))
      node.span.refuse(std::format(
          "{} is a float, so this would round a time since 1970 to hundreds of nanoseconds. Take the "
          "difference of "
          "two times first, as in `dt + delayed.delay - prompt.delay`. A table is exact if it has a `unit` "
          "of time "
          "and whole nanoseconds, and no upgrade is under way. If rounding will do, write `time * 1.0`.",
          quote(node.operands[left.real() ? 0 : 1]->span.text())));
    const bool adds = node.op == Op::kAdd;
    result.is_date =
        (left.is_date && (adds || is_small(right))) || (right.is_date && (adds || is_small(left)));
    return result;
  }

  Operand divide_down(Op op, const Operand& left, const Operand& right) {
    Operand result = arithmetic(op, left, right);
    if (result.real() || !right.bounds.holds(0)) return result;
    return emitter_.restricted(result, compare(Op::kNotEqual, right, Operand::of(0)));
  }

  Operand change_sign(Op op, const Operand& operand) {
    if (operand.real()) return on_reals(op, {operand});
    Operand negated = arithmetic(Op::kSubtract, Operand::of(0), operand);
    return op == Op::kNegate ? negated : arithmetic(Op::kMax, operand, negated);
  }

  Operand truncated(const Operand& value) {
    if (!value.real()) return value.rep == Rep::kBool ? arithmetic(Op::kAdd, value, Operand::of(0)) : value;
    const Operand whole = emitter_.emit(kernels_.apply(Op::kInt, Rep::kReal), {value}, Rep::kReal, Rep::kInt,
                                        Bounds::of(Type::kInt64));
    return emitter_.restricted(
        whole, compare(Op::kLess, on_reals(Op::kAbs, {value}), Operand::of(Number::of(0x1p63))));
  }

  Operand floored(const Operand& value) {
    if (!value.real()) return truncated(value);
    return on_reals(Op::kFloor, {value});
  }

  // Null only where the value that is chosen is.
  Operand chosen(const Operand& test, Operand yes, Operand no) {
    const bool may_be_null = yes.valid || no.valid;
    const std::array validities{test, Emitter::validity(yes), Emitter::validity(no)};
    yes.valid = no.valid = std::nullopt;
    const Bounds bounds = yes.bounds.joined(no.bounds);
    const Rep rep = yes.real() || no.real() ? Rep::kReal : bounds.rep();
    Operand result = emitter_.emit(kernels_.apply(Op::kWhere, rep), {test, yes, no}, rep, rep, bounds);
    result.is_date = yes.is_date || no.is_date;
    return may_be_null ? emitter_.restricted(result, logic(Op::kWhere, validities)) : result;
  }

  Operand raise(const Operand& base, const Operand& exponent) {
    if (!base.real() && !exponent.real() && exponent.constant && exponent.bounds.within({0, 127})) {
      std::optional<Bounds> bounds = Bounds{1, 1};
      for (Wide i = 0; bounds && i < exponent.bounds.low; ++i)
        bounds = result_bounds(Op::kMultiply, *bounds, base.bounds);
      if (bounds) return raise_integer(base, static_cast<int>(exponent.bounds.low));
    }
    if (exponent.constant && exponent.constant->real == 2) return on_reals(Op::kMultiply, {base, base});
    return on_reals(Op::kPower, {nan_if_null(base), nan_if_null(exponent)});  // NaN**0 and 1**NaN are 1.
  }

  Operand raise_integer(const Operand& base, int exponent) {
    if (exponent == 0) return Operand::of(1);
    Operand half = raise_integer(base, exponent / 2);
    Operand even = exponent == 1 ? half : arithmetic(Op::kMultiply, half, half);
    return exponent % 2 == 1 ? arithmetic(Op::kMultiply, even, base) : even;
  }

  // One that `where()` chooses is held as an integer.
  bool is_bool(const Node& node) const {
    return node.op == Op::kWhere ? is_bool(*node.operands[1]) && is_bool(*node.operands[2])
                                 : values_.at(&node).rep == Rep::kBool;
  }

  // As on Python's integers: a negative number has endless ones to its left.
  Operand bits(const Node& node, Operands given) {
    absl::InlinedVector<Operand, 2> operands(given.begin(), given.end());
    for (size_t i = 0; i < operands.size(); ++i) {
      const Span& span = node.operands[i]->span;
      if (operands[i].real())
        span.refuse(std::format("{} is a float{}, and a bit operator needs integers.", quote(span.text()),
                                operands[i].input ? " in " + layout_.origin : ""));
    }
    if (node.op == Op::kShiftLeft || node.op == Op::kShiftRight) return shift(node, operands[0], operands[1]);
    if (std::ranges::all_of(node.operands, [&](const NodePtr& operand) { return is_bool(*operand); })) {
      for (Operand& flag : operands) flag = false_if_null(flag);
      return logic(node.op == Op::kBitAnd ? Op::kAnd : node.op == Op::kBitOr ? Op::kOr : Op::kNot, operands);
    }
    if (node.op == Op::kBitNot) return inverted(operands[0]);
    if (node.op == Op::kBitAnd) refuse_bits_apart(node, std::bind_front(&Compiler::sort_of, this));
    return node.op == Op::kBitAnd ? masked(operands[0], operands[1])
                                  : arithmetic(node.op, operands[0], operands[1]);
  }

  Operand on_words(Op op, std::vector<Operand> operands, const Bounds& bounds) {
    for (Operand& each : operands)
      if (each.low_word) each = {.rep = Rep::kUInt, .slot = *each.low_word, .valid = each.valid};
    return emitter_.emit(kernels_.apply(op, Rep::kUInt), operands, Rep::kUInt, bounds.rep(), bounds);
  }

  Operand inverted(const Operand& value) {
    Operand result = arithmetic(Op::kSubtract, Operand::of(-1), value);
    if (!result.real())
      result.low_word = on_words(Op::kSubtract, {Operand::of(-1), value}, Bounds::of(Type::kUInt64)).slot;
    return result;
  }

  // A mask of 64 bits needs no more of the other operand.
  Operand masked(Operand value, Operand mask) {
    if (value.constant) std::swap(value, mask);
    const std::optional<Bounds> bounds = result_bounds(Op::kBitAnd, value.bounds, mask.bounds);
    Operand result = bounds && bounds->within(Bounds::of(Type::kUInt64))
                         ? on_words(Op::kBitAnd, {value, mask}, *bounds)
                         : arithmetic(Op::kBitAnd, value, mask);
    if (value.input && mask.constant) result.masked = {*value.input, mask.constant->whole()};
    return result;
  }

  Operand shift(const Node& node, const Operand& value, Operand count) {
    if (count.constant && !count.bounds.within(kConstantShiftCounts))
      node.operands[1]->span.refuse("shift by 0 to 126 bits.");
    if (!count.constant && !count.bounds.within(kShiftCounts)) {
      count = emitter_.restricted(
          count, logic(Op::kAnd, {compare(Op::kLessEqual, Operand::of(kShiftCounts.low), count),
                                  compare(Op::kLessEqual, count, Operand::of(kShiftCounts.high))}));
      count.bounds = kShiftCounts;
    }
    std::optional<Bounds> bounds = result_bounds(node.op, value.bounds, count.bounds);
    if (!bounds) node.span.refuse("this shift may not fit in 128 bits. Mask the value first.");
    return on_integers(node.op, value, count, *bounds);
  }

  const Layout& layout_;
  const Kernels& kernels_ = Kernels::best();
  std::array<std::byte, 8192> room_;
  std::pmr::monotonic_buffer_resource memory_{room_.data(), room_.size()};
  Emitter emitter_;
  std::pmr::map<const Node*, Operand> values_{&memory_};
  std::vector<Conversion> conversions_;
  double extra_cost_ = 0;
};

}  // namespace

Code compile(const Expression& expression, const Layout& layout) {
  return Compiler(expression, layout).finish(expression.root());
}

}  // namespace corrow::expr
