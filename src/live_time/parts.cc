#include "live_time/parts.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Source;
using enum expr::Subject;

std::optional<Field> column_of_parts(const Plan& plan) {
  const SearchRequest& request = plan.request;
  std::string name = request.probes.parts.value_or("module");
  if (!request.probes.parts && request.by && request.by->root().op == expr::Op::kInput &&
      is_users_column(request.by->root().input))
    name = request.by->root().input.name;
  if (!request.probes.parts && std::ranges::contains(plan.search().efficiency, name)) name = "module";
  std::vector<std::string> known;
  for (const Field& field : plan.schema()) {
    if (field.type == Type::kAddress || !is_users_column(Input::column(field.name))) continue;
    if (field.name == name &&
        (request.probes.parts || !std::ranges::contains(plan.search().efficiency, name)))
      return field;
    known.push_back(field.name);
  }
  if (request.probes.parts && !plan.timeline->segments.empty())
    fail(Fault::kInput, "options.parts: {} is no column that could name parts. {}", expr::quote(name),
         expr::suggest(name, known, "columns"));
  return std::nullopt;
}

}  // namespace

expr::Number number_of(int64_t value, Type type) {
  if (is_float(type)) return expr::Number::of(std::bit_cast<double>(value));
  return expr::Number::of(type == Type::kUInt64 ? expr::Wide{static_cast<uint64_t>(value)}
                                                : expr::Wide{value});
}

std::string text_of(int64_t value, Type type) {
  const expr::Number number = number_of(value, type);
  return is_float(type) ? std::format("{}", number.real) : std::format("{}", number.whole());
}

bool holds_equal(const SearchSpec& search, const std::string& column) {
  return std::ranges::any_of(search.where.conjuncts(), [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput &&
           test.inputs() == std::vector{Input::column(column, kPrompt), Input::column(column, kDelayed)};
  });
}

Parts::Parts(const Plan& plan) : column(column_of_parts(plan)) {
  if (!column) return;
  inputs = {Input::column(column->name, kPrompt), Input::column(column->name, kDelayed)};
  hold_pairs = !plan.search().window || holds_equal(plan.search(), column->name);
  if (!hold_pairs) inputs.resize(plan.request.by && plan.request.by->root().input == inputs[0] ? 1 : 0);
}

Expression Need::own_cut() const {
  return corrow::own_cut(cut, kEvent).relaxed([](const Expression& test) {
    return !std::ranges::all_of(test.inputs(), is_run_or_time);
  });
}

std::vector<uint8_t> Need::allows(const Field& column, std::span<const int64_t> values) const {
  const Type wide = is_float(column.type)          ? Type::kFloat64
                    : column.type == Type::kUInt64 ? Type::kUInt64
                                                   : Type::kInt64;
  const Schema schema{{column.name, wide}};
  const expr::Program program(cut.relaxed([&](const Expression& test) {
    return test.inputs() == std::vector{Input::column(column.name)};
  }),
                              expr::Layout::of(schema));
  std::vector<uint8_t> allowed(values.size());
  program.test(std::vector(program.inputs().size(), expr::Values{values.data()}), allowed);
  return allowed;
}

std::vector<Need> events_needed(const SearchSpec& search) {
  std::vector<Need> needs{{own_cut(search.pair_cut(), kPrompt), kPrompt}};
  if (search.window) needs.push_back({own_cut(search.pair_cut(), kDelayed), kDelayed});
  std::set read(std::from_range, without_named(search.pair_cut(), search.efficiency).inputs());
  auto add = [&](const Expression& events, const Expression& where) {
    read.insert_range(needs.emplace_back(Expression::all_of({events, where})).cut.inputs());
  };
  for (const LookSpec& veto : search.vetoes) add(veto.events, veto.where);
  for (const NearSpec& near : search.near)
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kNear && input.name.starts_with(near.look.name + "_");
        }))
      add(near.look.events, near.look.where);
  for (const ClassSpec& each : search.classes | std::views::reverse)
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kClass && input.name == each.name;
        }))
      add(each.with, each.where.with_subject(kEvent, kPrompt).with_subject(kOther, kEvent));
  return needs;
}

}  // namespace corrow
