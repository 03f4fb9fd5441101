#include "expr/derive.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "base/bare_time.h"
#include "base/error.h"
#include "expr/program.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

constexpr size_t kMaxSteps = 256;
constexpr size_t kRowsAtOnce = 2048;  // So that the 128-bit values in between stay in cache.

std::string trimmed(std::string_view text, std::string_view padding) {
  size_t first = text.find_first_not_of(padding);
  return first == std::string_view::npos
             ? ""
             : std::string(text.substr(first, text.find_last_not_of(padding) + 1 - first));
}

Column row_numbers(uint64_t first, size_t rows) {
  Column column{{"row", Type::kInt64}, Bytes(rows * sizeof(int64_t), 0)};
  std::ranges::iota(column.values<int64_t>(), first);
  return column;
}

// Null floats become NaN.
Column without_nulls(Column column, uint64_t first_row) {
  for (size_t row = column.valid.find('\0'); row != Bytes::npos; row = column.valid.find('\0', row + 1)) {
    if (column.field.type == Type::kFloat32)
      column.values<float>()[row] = NAN;
    else if (column.field.type == Type::kFloat64)
      column.values<double>()[row] = NAN;
    else
      fail(Fault::kInput,
           "column {} has no value in row {}, and an integer can't be null. Fill it in, or drop the row.",
           quote(column.field.name), first_row + row);
  }
  column.valid.clear();
  return column;
}

// What `value` reads from `batch`, and the type that it has in a cut.
std::pair<Table, Type> sources(const Expression& value, const Table& batch, uint64_t first_row) {
  Schema schema = batch.schema();
  if (!batch.find("row")) schema.push_back({"row", Type::kInt64});
  Program program(value, Layout::of(schema, "the file"));
  Table table{batch.rows};
  for (const Input& input : program.inputs()) {
    const Column* column = batch.find(input.name);
    table.columns.push_back(column ? without_nulls(*column, first_row) : row_numbers(first_row, batch.rows));
  }
  return {std::move(table), program.type()};
}

// A reprocessing's `saved_time` must come out just as `time` once did.
bool is_instant(std::string_view name) { return name == "time" || name == "saved_time"; }

// Nullopt if the column keeps the type of what it is made from.
std::optional<Type> fixed_type(std::string_view name, Type source) {
  if (is_instant(name)) return Type::kInt64;
  if (name == "run") return Type::kUInt32;
  if (name == "event") return Type::kUInt64;
  if (!column_kind(name).unknown && !is_float(source)) return Type::kFloat64;
  return std::nullopt;
}

std::string_view example_of(const Kind& kind) {
  if (kind == kTime) return "`ticks * 16 ns`, or divide it by its clock's rate, as in `ticks / 62.5 MHz`";
  return kind == kEnergy ? "`edep * 1 keV`" : "`x_cm * 1 cm`";
}

template <class T>
Bytes narrowed(const std::vector<Wide>& values, Type type, const Span& span, uint64_t first_row) {
  Column column{{"", type}, Bytes(values.size() * sizeof(T), 0)};
  for (size_t row = 0; row < values.size(); ++row) {
    if (!std::in_range<T>(values[row]))
      span.refuse(
          std::format("this is {} in row {}, which doesn't fit in {}. Check the numbers and their units.",
                      values[row], first_row + row, type_name(type)));
    column.values<T>()[row] = static_cast<T>(values[row]);
  }
  return std::move(column.data);
}

// Its operands measure the same thing.
bool joins_alike(Op op) {
  return std::ranges::contains(
      std::array{Op::kAdd, Op::kSubtract, Op::kModulo, Op::kMin, Op::kMax, Op::kWhere}, op);
}

// An integer column could hold it, but a float has no room for its last digits.
bool is_beyond_floats(double value) { return 0x1p53 <= std::abs(value) && std::abs(value) < 0x1p64; }

}  // namespace

Derivation::Derivation(const std::vector<std::string>& steps, std::vector<std::string> widened)
    : widened_(std::move(widened)) {
  if (steps.size() > kMaxSteps)
    fail(Fault::kInput, "set: there are {} steps, and the limit is {}.", steps.size(), kMaxSteps);
  for (std::string_view step : steps) {
    size_t equals = step.find('=');
    std::string name = trimmed(step.substr(0, equals), " \t\r\n`");
    if (equals == std::string_view::npos || name.empty() || name.find_first_of("<>!") != std::string::npos)
      fail(Fault::kInput, "set: {} is not `NAME = EXPRESSION`, such as `time = sec * 1 s + nsec * 1 ns`.",
           quote(step));
    if (name == "raw" || name == "address")
      fail(Fault::kInput, "set: `{}` holds bytes, and can't be computed.", name);
    Expression value = parse_value({"set " + quote(name), trimmed(step.substr(equals + 1), " \t\r\n")},
                                   {.context = Context::kLoad});
    Kind wanted = column_kind(name);
    const Kind& kind = value.root().kind;
    if (!wanted.unknown && !kind.unknown && kind != kPlain && kind != wanted)
      value.root().span.refuse(
          std::format("this is {}, but `{}` is {}. Multiply the file's column by the unit that it is in, as "
                      "in {}.",
                      describe(kind), name, describe(wanted), example_of(wanted)));
    steps_.push_back({name, value});
  }
  std::set<std::string> needed = {"time", "saved_time"};
  std::set<std::string> read;
  for (Step& step : steps_ | std::views::reverse) {
    step.is_read = read.erase(step.name) > 0;
    step.leads_to_time = needed.erase(step.name) > 0 || step.is_read;
    if (step.leads_to_time)
      for (const Input& input : step.value.inputs()) read.insert(input.name);
  }
}

void Derivation::take_float_bits(Table& batch) {
  float_bits_.clear();
  for (const std::string& name : widened_) {
    const Column* given = batch.find("bits of " + name);
    if (given == nullptr || given->field.type != Type::kUInt8)
      fail(Fault::kInput, "widened: the batch needs a uint8 column {}.", quote("bits of " + name));
    for (const int bits : {32, 16})
      if (std::ranges::contains(given->values<uint8_t>(), bits)) float_bits_[name] = bits;
    batch.columns.erase(batch.columns.begin() + (given - batch.columns.data()));
  }
}

void Derivation::apply(Table& batch, Decimals decimals, const std::vector<std::string>& timestamps) {
  take_float_bits(batch);
  powers_of_time_.clear();
  timestamps_ = timestamps;
  from_row_.clear();
  for (const std::string& name : timestamps) powers_of_time_[name] = 1;
  UnroundedColumns unrounded;
  for (auto& [name, values] : decimals)
    unrounded[name] = {std::move(values), std::vector<double>(batch.rows)};
  for (Step& step : steps_) {
    if (step.leads_to_time) refuse_second_unit(step.value.root());
    const auto is_from_row = [&](const Input& input) {
      return from_row_.contains(input.name) || (input.name == "row" && batch.find("row") == nullptr);
    };
    if (step.numbers_rows() || std::ranges::any_of(step.value.inputs(), is_from_row))
      from_row_.insert(step.name);
    else
      from_row_.erase(step.name);
    ignored_row_column_ |= step.numbers_rows() && batch.find("row") != nullptr;
    Column column = step.numbers_rows() ? compute(step, Table{batch.rows}, unrounded)
                    : keeps_nulls_ && !fixed_type(step.name, Type::kFloat64)
                        ? compute_around_nulls(step, batch, unrounded)
                        : compute(step, batch, unrounded);
    column.field.name = step.name;
    std::erase(timestamps_, step.name);
    if (const Node& root = step.value.root(); root.op == Op::kInput && float_bits_.contains(root.input.name))
      float_bits_[step.name] = float_bits_[root.input.name];
    else
      float_bits_.erase(step.name);
    powers_of_time_[step.name] = power_of_time(step.value.root());
    if (step.has_fractions && power_of_time(step.name) < 1)
      step.value.root().span.refuse(
          "this has fractions, and no unit. Multiply it by the one that it is in, such as `1 s` or `1 ns`.");
    if (Column* old = batch.find(step.name))
      *old = std::move(column);
    else
      batch.columns.push_back(std::move(column));
  }
  rows_seen_ += batch.rows;
}

Column Derivation::compute(Step& step, const Table& batch, UnroundedColumns& unrounded) {
  auto [table, natural] = sources(step.value, batch, rows_seen_);
  const Node& root = step.value.root();
  std::optional<Type> fixed = fixed_type(step.name, natural);
  const bool copies = root.op == Op::kInput && (!fixed || fixed == table.columns[0].field.type);
  Column column{{"", copies ? table.columns[0].field.type : fixed.value_or(natural)}};
  const bool reads_digits = std::ranges::any_of(table.columns, [&](const Column& input) {
    return !step.numbers_rows() && unrounded.contains(input.field.name);
  });
  const bool keeps_digits = (step.leads_to_time || reads_digits) && column.field.type == Type::kFloat64;
  if (copies && !keeps_digits && !reads_digits) {
    unrounded.erase(step.name);
    return std::move(table.columns[0]);
  }

  Unrounded digits;
  column.data.reserve(table.rows * width(column.field.type));
  for (size_t first = 0; first < table.rows; first += kRowsAtOnce) {
    const Table part = table.slice(first, std::min(kRowsAtOnce, table.rows - first));
    const ExactRows rows{part, rows_seen_ + first, unrounded, first, float_bits_, is_instant(step.name)};
    if (step.leads_to_time) refuse_bare_terms(root, rows, false);
    if (keeps_digits) append_unrounded(step.value, rows, digits);
    Column own{column.field};
    if (keeps_digits && reads_digits) {
      // A decimal that is only scaled, as in `1.2345678901234567 * 1e18`, is a measurement and no count.
      if (root.kind == kTime || root.op == Op::kAdd || root.op == Op::kSubtract)
        step.refuse_rounding(rows, digits, first);
      own.data.resize(part.rows * sizeof(double));
      for (size_t row = first; double& real : own.values<double>())
        real = static_cast<double>(digits.values[row++]);
    } else {
      own.data = step.compute(rows, column.field.type, digits);
    }
    column.data += own.data;
  }
  if (keeps_digits || !digits.values.empty())
    unrounded[step.name] = std::move(digits);
  else
    unrounded.erase(step.name);
  return column;
}

void Derivation::Step::refuse_rounding(const ExactRows& rows, const Unrounded& digits, size_t first) const {
  if (leads_to_time || value.root().op == Op::kInput) return;
  for (size_t row = 0; row < rows.table.rows; ++row) {
    const Quad exact = digits.values[first + row];
    const auto real = static_cast<double>(exact);
    const bool from_floats = digits.steps[first + row] != 0;
    if (from_floats || !is_beyond_floats(real) || std::abs(static_cast<double>(exact - real)) < 0.5) continue;
    value.root().span.refuse(std::format(
        "this is {} in row {}, which a float would round to {:.0f}. Subtract an offset or use a larger unit. "
        "For an integer column, write it in whole numbers and units, as in `sec * 1 s + ticks * 16 ns`.",
        static_cast<Wide>(exact + (exact < 0 ? -0.5 : 0.5)), rows.first_row + row, real));
  }
}

Bytes Derivation::Step::compute(const ExactRows& rows, Type type, Unrounded& digits) {
  if (type == Type::kBool)
    return {std::from_range, evaluate_reals(value, rows) | std::views::transform([](double flag) {
                               return static_cast<char>(flag == 1);
                             })};
  if (type == Type::kFloat64) {
    std::vector<double> reals = evaluate_reals(value, rows);
    if (std::ranges::any_of(reals, is_beyond_floats)) {
      Unrounded own;
      append_unrounded(value, rows, own);
      refuse_rounding(rows, own, 0);
    }
    return {reinterpret_cast<const char*>(reals.data()), reals.size() * sizeof(double)};
  }
  Integers integers = evaluate_integers(value, rows);
  const Span& span = value.root().span;
  if (name == "time") coarsest = std::max(coarsest, integers.coarsest);
  if (is_read && !integers.steps.empty()) {
    for (const Wide whole : integers.values) digits.values.push_back(static_cast<Quad>(whole));
    digits.steps.append_range(integers.steps);
  }
  if (is_instant(name)) {
    has_fractions |= integers.first_rounded.has_value();
    if (integers.first_moved && !first_moved) first_moved = rows.first_row + *integers.first_moved;
  } else if (integers.first_rounded) {
    span.refuse(std::format("this is not a whole number in row {}. Round it down with `//`.",
                            rows.first_row + *integers.first_rounded));
  }
  auto narrow = type == Type::kUInt32   ? narrowed<uint32_t>
                : type == Type::kUInt64 ? narrowed<uint64_t>
                                        : narrowed<int64_t>;
  return narrow(integers.values, type, span, rows.first_row);
}

double Derivation::power_of_time(const std::string& column) const {
  const auto found = powers_of_time_.find(column);
  return found == powers_of_time_.end() ? 0 : found->second;
}

double Derivation::power_of_time(const Node& node) const {
  const auto of = [&](size_t operand) { return power_of_time(*node.operands[operand]); };
  if (node.op == Op::kInput) return power_of_time(node.input.name);
  if (node.op == Op::kMultiply) return of(0) + of(1);
  if (node.op == Op::kDivide || node.op == Op::kFloorDivide) return of(0) - of(1);
  if (node.op == Op::kNegate || node.op == Op::kAbs || node.op == Op::kInt || node.op == Op::kFloor)
    return of(0);
  if (!joins_alike(node.op)) return node.kind.time;
  const double left = of(node.operands.size() - 2);
  return left != 0 ? left : of(node.operands.size() - 1);
}

void Derivation::refuse_second_unit(const Node& node) const {
  const bool is_product = node.op == Op::kMultiply || node.op == Op::kDivide || node.op == Op::kFloorDivide;
  if (is_product && power_of_time(node) < 2) return;  // As a drift, `t * 2 us / 1 s`.
  for (size_t side = 0; side < node.operands.size(); ++side) {
    const Node& own = *node.operands[side];
    refuse_second_unit(own);
    if (node.op != Op::kMultiply || own.op != Op::kInput || power_of_time(own) < 1) continue;
    const Node& factor = *node.operands[1 - side];
    if (factor.op == Op::kNumber && factor.kind == kTime && factor.number.real != 1 &&
        std::ranges::contains(timestamps_, own.input.name))
      node.span.refuse(std::format("{} is in nanoseconds already, whatever unit its type had. Leave out {}.",
                                   quote(own.input.name), quote(factor.span.text())));
  }
}

void Derivation::refuse_bare_terms(const Node& node, const ExactRows& rows, bool is_scaled) const {
  // Such a column or number counts as nanoseconds, unless a factor says otherwise.
  const auto is_date = [&](const NodePtr& term) {
    return term->operands.empty() &&
           std::ranges::any_of(evaluate_reals(Expression(term), rows),
                               [](double value) { return value >= double{kEarliestBareTime}; });
  };
  const bool is_sum = node.op == Op::kAdd || node.op == Op::kSubtract;
  const bool joins_times = (joins_alike(node.op) && power_of_time(node) >= 1) ||
                           (is_sum && !is_scaled && std::ranges::any_of(node.operands, is_date));
  for (const NodePtr& term : node.operands | std::views::drop(node.op == Op::kWhere ? 1 : 0)) {
    refuse_bare_terms(*term, rows, is_scaled || !joins_alike(node.op));
    if (!joins_times || power_of_time(*term) != 0) continue;
    const auto is_in_doubt = [](double value) { return value != 0 && value < double{kEarliestBareTime}; };
    if (std::ranges::none_of(evaluate_reals(Expression(term), rows), is_in_doubt)) continue;
    const std::string_view text = term->span.text();
    term->span.refuse(std::format(
        "this is a bare number beside a time. Give it its unit, as in `{0} * 1 s` or `{0} * 1 ns`.",
        term->operands.empty() ? std::string(text) : std::format("({})", text)));
  }
}

void Derivation::refuse_rounded_times(std::optional<Nanos> accepted) const {
  double coarsest = 0;
  for (const Step& step : steps_) coarsest = std::max(coarsest, step.coarsest);
  if (coarsest > static_cast<double>(std::max<Nanos>(accepted.value_or(1), 1)))
    fail(Fault::kInput,
         "`time` comes from floats that step by up to {0:.0f} ns, so closer events can't be told apart. Make "
         "it from integers or decimals, or accept that precision with --time-step '{0:.0f} ns' (in Python or "
         "a request, time_step={0:.0f})",
         std::ceil(coarsest));
  for (const Step& step : steps_)
    if (step.first_moved && accepted.value_or(0) < 1)
      fail(Fault::kInput,
           "`{}` falls between two nanoseconds in row {}. Times are stored in whole nanoseconds, and `dt` is "
           "their difference. Accept that rounding with --time-step '1 ns' (in Python or a request, "
           "time_step=1). For finer work, keep the clock's ticks as a column, and cut on their difference",
           step.name, *step.first_moved);
}

std::vector<std::string> Derivation::notes() const {
  std::vector<std::string> notes;
  if (ignored_row_column_)
    notes.emplace_back(
        "`event = row` numbered the rows from 0. For the file's column of that name, write event = `row`, "
        "with the backticks.");
  return notes;
}

}  // namespace corrow::expr
