#include "expr/program.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "expr/kernels.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

// Calls `use` with the frame of each chunk, once its steps have run.
template <class Use>
void run(const Code& code, std::span<const Values> inputs, size_t rows, Use use) {
  check(inputs.size() == code.inputs.size(), "a program gets values for each of its inputs");
  thread_local std::vector<CacheLine> scratch;
  if (scratch.size() < code.scratch_lines) scratch.resize(code.scratch_lines);
  Frame frame{inputs.data(), reinterpret_cast<const std::byte*>(code.constants.data()),
              reinterpret_cast<std::byte*>(scratch.data()), code.chunk};
  for (; frame.first < rows; frame.first += code.chunk) {
    frame.rows = std::min(code.chunk, rows - frame.first);
    for (const Step& step : code.steps) step.kernel(step, frame);
    use(frame);
  }
}

// Calls `use(row, value)` for each row that is not null.
template <class Use>
void for_each_value(const Code& code, std::span<const Values> inputs, size_t rows, Use use) {
  visit_rep(code.rep, [&]<class T>(T) {
    run(code, inputs, rows, [&](const Frame& frame) {
      const T* values = frame.read<T>(code.result);
      const uint8_t* valid = code.valid ? frame.read<uint8_t>(*code.valid) : nullptr;
      for (size_t i = 0; i < frame.rows; ++i)
        if (!valid || valid[i]) use(frame.first + i, values[i]);
    });
  });
}

}  // namespace

void Conversion::refuse(std::string_view value) const {
  whole.refuse(std::format(
      "{0} is {1}, and beside a float this would round it, as it would a time since 1970 to hundreds of "
      "nanoseconds. Take the difference of two times first, as in `dt + delayed.delay - prompt.delay`, or "
      "keep "
      "to integers. If rounding will do, write `({2}) * 1.0`.",
      quote(integer.text()), value, integer.text()));
}

Program::Program(const Expression& expression, const Layout& layout)
    : code_(std::make_shared<Code>(compile(expression, layout))) {}

const std::vector<Input>& Program::inputs() const { return code_->inputs; }

Type Program::type() const { return code_->type; }

const std::vector<Conversion>& Program::conversions() const { return code_->conversions; }

void Program::test(std::span<const Values> inputs, std::span<uint8_t> out) const {
  check(code_->rep == Rep::kBool, "only a cut is tested");
  run(*code_, inputs, out.size(), [&](const Frame& frame) {
    std::memcpy(&out[frame.first], frame.read<uint8_t>(code_->result), frame.rows);
  });
}

void Program::select(std::span<const Values> inputs, size_t rows, std::vector<uint32_t>& out) const {
  check(code_->rep == Rep::kBool, "only a cut selects");
  out.clear();
  run(*code_, inputs, rows, [&](const Frame& frame) {
    std::array<uint32_t, kMostChunkRows> passed;
    out.append_range(std::span(passed).first(Kernels::best().list_rows(code_->result, frame, passed.data())));
  });
}

void Program::evaluate(std::span<const Values> inputs, std::span<double> out) const {
  if (code_->valid) std::ranges::fill(out, NAN);
  for_each_value(*code_, inputs, out.size(),
                 [&](size_t row, auto value) { out[row] = static_cast<double>(value); });
}

void Program::evaluate(std::span<const Values> inputs, std::span<Wide> out) const {
  if (code_->valid) std::ranges::fill(out, std::numeric_limits<Wide>::max());
  for_each_value(*code_, inputs, out.size(),
                 [&](size_t row, auto value) { out[row] = static_cast<Wide>(value); });
}

Column Program::evaluate(std::span<const Values> inputs, size_t rows) const {
  Column column{{"", type()}, Bytes(rows * width(type()), 0), Bytes(code_->valid ? rows : 0, 0)};
  for_each_value(*code_, inputs, rows, [&]<class T>(size_t row, T value) {
    if (code_->valid) column.valid[row] = 1;
    if constexpr (std::is_same_v<T, Wide>) {
      if (type() == Type::kInt64 ? !std::in_range<int64_t>(value) : !std::in_range<uint64_t>(value))
        code_->span.refuse(std::format("{} doesn't fit in a column of {}. Multiply by 1.0 to get a float.",
                                       value, type_name(type())));
      column.values<uint64_t>()[row] = static_cast<uint64_t>(value);
    } else {
      column.values<T>()[row] = value;
    }
  });
  if (!column.valid.contains('\0')) column.valid.clear();
  return column;
}

Number Program::constant(const Expression& expression) {
  Number number = Number::of(double{NAN});
  const Code code = compile(expression, {});
  if (!code.conversions.empty()) code.conversions.front().refuse("too large for a float");
  for_each_value(code, {}, 1, [&]<class T>(size_t, T value) {
    number = Number::of(static_cast<std::conditional_t<std::is_same_v<T, double>, double, Wide>>(value));
  });
  return number;
}

}  // namespace corrow::expr
