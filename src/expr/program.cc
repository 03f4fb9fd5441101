#include "expr/program.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/steps.h"
#include "expr/kernels.h"
#include "expr/marks.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

// Calls `use` with the frame of each chunk that `is_wanted`, once its steps have run. What depends only on
// constants and repeated inputs is worked out once.
template <class Use, class IsWanted>
void run(const Code& code, std::span<const Values> inputs, size_t rows, Use use, IsWanted is_wanted) {
  check(inputs.size() == code.inputs.size(), "a program gets values for each of its inputs");
  thread_local std::vector<CacheLine> scratch;
  if (scratch.size() < code.scratch_lines) scratch.resize(code.scratch_lines);
  uint64_t varying = 0;
  for (size_t input = 0; input < inputs.size(); ++input)
    if (!inputs[input].repeated) varying |= Step::bit_of(input);
  Frame frame{inputs.data(), reinterpret_cast<std::byte*>(scratch.data()), code.chunk};
  for (bool is_first = true; frame.first < rows; frame.first += code.chunk) {
    frame.rows = std::min(code.chunk, rows - frame.first);
    if (!is_wanted(frame)) continue;
    for (const Step& step : code.steps)
      if (is_first || (step.depends_on & varying) != 0) step.kernel(step, frame);
    use(frame);
    is_first = false;
  }
}

template <class Use>
void run(const Code& code, std::span<const Values> inputs, size_t rows, Use use) {
  run(code, inputs, rows, use, [](const Frame&) { return true; });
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
      "{0} is {1}, and a float would round it, as it would a time since 1970 to hundreds of "
      "nanoseconds. Take the difference of two times first, as in `dt + delayed.delay - prompt.delay`, or "
      "keep "
      "to integers, with `//` and `%`. If rounding will do, write `({2}) * 1.0`.",
      quote(integer.text()), value, integer.text()));
}

Program::Program(const Expression& expression, const Layout& layout)
    : code_(std::make_shared<Code>(compile(expression, layout))) {
  constexpr uint64_t kStepsPerNode = 30;
  take_steps(kStepsPerNode * expression.root().size);
}

const std::vector<Input>& Program::inputs() const { return code_->inputs; }

Type Program::type() const { return code_->type; }

const std::vector<Conversion>& Program::conversions() const { return code_->conversions; }

double Program::cost() const { return code_->cost; }

size_t Program::keep_passing(std::span<const Values> inputs, size_t rows, std::span<uint64_t> marks) const {
  check(code_->rep == Rep::kBool, "only a cut is tested");
  const Kernels& kernels = Kernels::best();
  auto marks_of = [&](const Frame& frame) {
    return marks.subspan(frame.first / kRowsPerWord, words_for(frame.rows));
  };
  size_t left = 0;
  run(
      *code_, inputs, rows,
      [&](const Frame& frame) {
        left += kernels.keep_flagged(marks_of(frame), frame.read<uint8_t>(code_->result));
      },
      [&](const Frame& frame) { return std::ranges::any_of(marks_of(frame), std::identity()); });
  return left;
}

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
    std::array<uint64_t, words_for(kMostChunkRows)> room;
    std::array<uint32_t, kMostChunkRows> passed;
    const std::span marks = std::span(room).first(words_for(frame.rows));
    mark_all(marks, frame.rows);
    Kernels::best().keep_flagged(marks, frame.read<uint8_t>(code_->result));
    out.append_range(std::span(passed).first(list_marked(marks, nullptr, frame.first, passed.data())));
  });
}

void Program::evaluate(std::span<const Values> inputs, size_t rows, const UseReals& use) const {
  run(*code_, inputs, rows, [&](const Frame& frame) {
    if (code_->rep == Rep::kReal && !code_->valid)
      return use(frame.first, {frame.read<double>(code_->result), frame.rows});
    std::array<double, kMostChunkRows> room;
    const std::span values = std::span(room).first(frame.rows);
    Kernels::best().as_reals(code_->rep, frame.read<std::byte>(code_->result), values);
    for (size_t row = 0; code_->valid && row < values.size(); ++row)
      if (!frame.read<uint8_t>(*code_->valid)[row]) values[row] = NAN;
    use(frame.first, values);
  });
}

void Program::evaluate(std::span<const Values> inputs, std::span<double> out) const {
  evaluate(inputs, out.size(),
           [&](size_t first, std::span<const double> values) { std::ranges::copy(values, &out[first]); });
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
