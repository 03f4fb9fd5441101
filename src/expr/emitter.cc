#include "expr/emitter.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/error.h"

namespace corrow::expr {
namespace {

// A chunk's values should stay in the first-level cache. Its rows are a multiple of the cache line's bytes,
// so that every slot starts on one.
constexpr size_t kChunkBytes = 32768;

uint32_t rep_width(Rep rep) {
  return visit_rep(rep, [](auto value) { return sizeof(value); });
}

}  // namespace

Operand Operand::of(const Number& number) {
  if (!number.integer) return {.rep = Rep::kReal, .constant = number};
  Bounds bounds{number.whole(), number.whole()};
  return {.rep = bounds.rep(), .bounds = bounds, .constant = number};
}

Operand Emitter::input(const Input& input, Type type, bool is_nullable) {
  uint32_t index = std::ranges::lower_bound(code_.inputs, input) - code_.inputs.begin();
  input_types_[index] = type;
  Operand value{.rep = Rep::kReal, .input = index};
  if (!is_float(type)) {
    value.bounds = Bounds::of(type);
    value.rep = type == Type::kBool ? Rep::kBool : value.bounds.rep();
  }
  if (input.source == Source::kNear || (is_nullable && !is_float(type)))
    value.valid = append_load({.kernel = kernels_.load_valid(), .input = index}, Rep::kBool);
  return value;
}

Operand Emitter::emit(Kernel kernel, Operands operands, Rep rep, Rep result, Bounds bounds) {
  Step step{.kernel = kernel};
  Operand value{.rep = result, .bounds = bounds};
  for (size_t i = 0; i < operands.size(); ++i) {
    step.operands.at(i) = slot(operands[i], rep);
    value.valid = both_valid(value.valid, operands[i].valid);
  }
  value.slot = append(step, result);
  return value;
}

Operand Emitter::consult(Kernel kernel, const std::shared_ptr<const Lookup>& table, uint32_t axis,
                         const Operand& operand, Rep rep, Rep result) {
  if (!std::ranges::contains(code_.tables, table)) code_.tables.push_back(table);
  const Step step{.kernel = kernel, .input = axis, .table = table.get(), .operands = {slot(operand, rep)}};
  return {.rep = result, .slot = append(step, result), .valid = operand.valid};
}

Operand Emitter::root(const Operand& square) {
  Operand value = emit(kernels_.apply(Op::kSqrt, Rep::kReal), {square}, Rep::kReal, Rep::kReal);
  value.square = slot(square, Rep::kReal);
  return value;
}

std::optional<Operand> Emitter::limited(Op op, const Operand& value, const Number& constant,
                                        bool comes_first) {
  if (value.constant || !std::isfinite(constant.real)) return std::nullopt;
  std::optional<Slot> result;
  if (!value.real())
    result = whole_within(value, op, constant, comes_first);
  else if (!constant.integer || std::abs(constant.real) < kExactInFloat)
    result = real_within(value, real_limits(op, constant.real, comes_first));
  return result.transform([&](Slot own) { return Operand{.slot = own, .valid = value.valid}; });
}

std::optional<Slot> Emitter::whole_within(const Operand& value, Op op, const Number& constant,
                                          bool comes_first) {
  if (!value.input && !value.masked) return std::nullopt;
  const auto [input, mask] = value.input ? Operand::Masked{*value.input, -1} : *value.masked;
  const Type type = input_types_[input];
  const Bounds bounds = Bounds::of(type);
  if (type == Type::kBool || (bounds.low < 0 && !bounds.holds(mask))) return std::nullopt;
  const Limits<Wide> limits = whole_limits(op, constant, comes_first, bounds);
  Step step{.kernel = kernels_.input_within(type), .input = input};
  visit_type(type, [&]<class T>(T) {
    if constexpr (std::is_integral_v<T>)
      step.set_constants(
          std::array{static_cast<T>(limits.low), static_cast<T>(limits.high), static_cast<T>(mask)});
  });
  return append_load(step, Rep::kBool);
}

Slot Emitter::real_within(const Operand& value, Limits<double> limits) {
  Step step{.kernel = kernels_.within(), .operands = {value.square.value_or(value.slot)}};
  if (value.square) limits = squared(limits);
  if (value.input)
    step = {.kernel = kernels_.input_within(input_types_[*value.input]), .input = *value.input};
  if (value.input && input_types_[*value.input] == Type::kFloat32)
    step.set_constants(std::array{narrowed(limits).low, narrowed(limits).high});
  else
    step.set_constants(std::array{limits.low, limits.high});
  return value.input ? append_load(step, Rep::kBool) : append(step, Rep::kBool);
}

Operand Emitter::validity(const Operand& value) {
  return value.valid ? Operand{.slot = *value.valid} : Operand::truth(true);
}

Operand Emitter::restricted(Operand value, const Operand& condition) {
  value.valid = both_valid(value.valid, slot(condition, Rep::kBool));
  return value;
}

Operand Emitter::order(const Operand& integer, const Operand& real) {
  Step step{.kernel = kernels_.order(), .operands = {slot(integer, Rep::kWide), slot(real, Rep::kReal)}};
  return {
      .rep = Rep::kReal, .slot = append(step, Rep::kReal), .valid = both_valid(integer.valid, real.valid)};
}

Code Emitter::finish(const Operand& result) && {
  code_.result = slot(result, result.rep);
  code_.rep = result.rep;
  code_.valid = result.valid;
  constexpr size_t kLine = sizeof(CacheLine);
  size_t lines = std::clamp<size_t>(kChunkBytes / kLine / scratch_bytes_, 1,
                                    code_.inputs.empty() ? 1 : kMostChunkRows / kLine);
  code_.chunk = lines * kLine;
  code_.scratch_lines = lines * scratch_bytes_;
  drop_unused_steps();
  return std::move(code_);
}

void Emitter::drop_unused_steps() {
  std::vector<bool> is_used(code_.steps.size());
  auto use = [&](Slot slot) {
    if (slot != Slot{}) is_used[slot.step] = true;
  };
  use(code_.result);
  use(code_.valid.value_or(Slot{}));
  for (const Step& step : code_.steps | std::views::reverse)
    if (is_used[step.out.step]) std::ranges::for_each(step.operands, use);
  std::erase_if(code_.steps, [&](const Step& step) { return !is_used[step.out.step]; });
}

Slot Emitter::slot(const Operand& value, Rep rep) {
  if (value.constant) {
    Step step{.kernel = kernels_.constant(rep)};
    visit_rep(rep, [&]<class T>(T) {
      step.set_constants(std::array{rep == Rep::kReal ? static_cast<T>(value.constant->real)
                                                      : static_cast<T>(value.constant->whole())});
    });
    return append(step, rep);
  }
  if (value.input)
    return append_load({.kernel = kernels_.load(input_types_.at(*value.input), rep), .input = *value.input},
                       rep);
  auto is_word = [](Rep each) { return each == Rep::kInt || each == Rep::kUInt; };
  if (value.rep == rep || (is_word(value.rep) && is_word(rep))) return value.slot;
  return append({.kernel = kernels_.convert(value.rep, rep), .operands = {value.slot}}, rep);
}

Slot Emitter::append(Step step, Rep result) {
  check(step.kernel != nullptr, "every operator has a kernel for its operands");
  step.out = {scratch_bytes_, static_cast<uint32_t>(code_.steps.size())};
  const auto [known, fresh] = appended_.try_emplace(
      {std::bit_cast<uintptr_t>(step.kernel), step.input, step.table, step.constants, step.operands},
      step.out);
  if (!fresh) return known->second;
  scratch_bytes_ += rep_width(result);
  for (const Slot operand : step.operands)
    if (operand != Slot{}) step.depends_on |= code_.steps[operand.step].depends_on;
  code_.steps.push_back(step);
  return step.out;
}

Slot Emitter::append_load(Step step, Rep result) {
  step.depends_on = Step::bit_of(step.input);
  return append(step, result);
}

std::optional<Slot> Emitter::both_valid(std::optional<Slot> left, std::optional<Slot> right) {
  if (!left || !right) return left ? left : right;
  return append({.kernel = kernels_.apply(Op::kAnd, Rep::kBool), .operands = {*left, *right}}, Rep::kBool);
}

}  // namespace corrow::expr
