#include "expr/emitter.h"

#include <algorithm>
#include <bit>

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
    value.valid = append({.kernel = kernels_.load_valid(), .input = index}, Rep::kBool);
  return value;
}

Operand Emitter::emit(Kernel kernel, const std::vector<Operand>& operands, Rep rep, Rep result,
                      Bounds bounds) {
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
  size_t lines = std::clamp<size_t>(kChunkBytes / kLine / (scratch_bytes_ + constant_bytes_), 1,
                                    code_.inputs.empty() ? 1 : kMostChunkRows / kLine);
  code_.chunk = lines * kLine;
  code_.scratch_lines = lines * scratch_bytes_;
  code_.constants.resize(lines * constant_bytes_);
  for (const Constant& constant : constants_) {
    visit_rep(constant.rep, [&]<class T>(T) {
      T value = constant.rep == Rep::kReal ? static_cast<T>(constant.value.real)
                                           : static_cast<T>(constant.value.whole());
      std::fill_n(reinterpret_cast<T*>(&code_.constants[lines * constant.slot.offset]), code_.chunk, value);
    });
  }
  return std::move(code_);
}

Slot Emitter::slot(const Operand& value, Rep rep) {
  if (value.constant) {
    const Wide bits =
        rep == Rep::kReal ? std::bit_cast<int64_t>(value.constant->real) : value.constant->whole();
    const auto [place, fresh] = constant_slots_.try_emplace({rep, bits}, Slot{constant_bytes_, true});
    if (fresh) {
      constants_.push_back({*value.constant, rep, place->second});
      constant_bytes_ += rep_width(rep);
    }
    return place->second;
  }
  if (value.input)
    return append({.kernel = kernels_.load(input_types_.at(*value.input), rep), .input = *value.input}, rep);
  auto is_word = [](Rep each) { return each == Rep::kInt || each == Rep::kUInt; };
  if (value.rep == rep || (is_word(value.rep) && is_word(rep))) return value.slot;
  return append({.kernel = kernels_.convert(value.rep, rep), .operands = {value.slot}}, rep);
}

Slot Emitter::append(Step step, Rep result) {
  check(step.kernel != nullptr, "every operator has a kernel for its operands");
  step.out = {scratch_bytes_};
  const auto [known, fresh] = appended_.try_emplace(
      {std::bit_cast<uintptr_t>(step.kernel), step.input, step.table, step.operands}, step.out);
  if (!fresh) return known->second;
  scratch_bytes_ += rep_width(result);
  code_.steps.push_back(step);
  return step.out;
}

std::optional<Slot> Emitter::both_valid(std::optional<Slot> left, std::optional<Slot> right) {
  if (!left || !right) return left ? left : right;
  return append({.kernel = kernels_.apply(Op::kAnd, Rep::kBool), .operands = {*left, *right}}, Rep::kBool);
}

}  // namespace corrow::expr
