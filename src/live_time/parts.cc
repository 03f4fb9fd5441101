#include "live_time/parts.h"

#include <absl/strings/str_split.h>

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

constexpr const char* kModule = "module";

std::vector<Field> columns_of_parts(const Plan& plan) {
  const SearchRequest& request = plan.request;
  std::vector<Field> known, columns;
  for (const Field& field : plan.schema())
    if (field.type != Type::kAddress && is_users_column(Input::column(field.name))) known.push_back(field);
  if (!request.probes.parts) {
    const bool is_by_column = request.by && request.by->root().op == expr::Op::kInput &&
                              is_users_column(request.by->root().input) &&
                              !std::ranges::contains(plan.search().efficiency, request.by->root().input.name);
    const std::string name = is_by_column ? request.by->root().input.name : kModule;
    std::erase_if(known, [&](const Field& field) {
      return field.name != name || std::ranges::contains(plan.search().efficiency, name);
    });
    return known;
  }
  if (plan.timeline->segments.empty()) return {};
  for (const std::string& name : *request.probes.parts) {
    const auto field = std::ranges::find(known, name, &Field::name);
    if (field == known.end())
      fail(Fault::kInput, "options.parts: {} is no column that could name parts. {}", expr::quote(name),
           expr::suggest(name, Naming{known}.names(), "columns"));
    if (is_float(field->type) && request.probes.parts->size() > 1)
      fail(Fault::kInput, "options.parts: {} is a float, but columns that name parts together are integers.",
           expr::quote(name));
    if (!std::ranges::contains(columns, *field)) columns.push_back(*field);
  }
  return columns;
}

expr::Number number_of(int64_t value, Type type) {
  if (is_float(type)) return expr::Number::of(std::bit_cast<double>(value));
  return expr::Number::of(type == Type::kUInt64 ? expr::Wide{static_cast<uint64_t>(value)}
                                                : expr::Wide{value});
}

// `form` takes a column's name and its value.
std::string listed(const Naming& naming, const Label& label, std::string_view form,
                   std::string_view between) {
  std::string text;
  for (const auto& [field, each] : std::views::zip(naming.columns, label)) {
    const expr::Number number = number_of(each, field.type);
    const std::string value =
        is_float(field.type) ? std::format("{}", number.real) : std::format("{}", number.whole());
    if (!text.empty()) text += between;
    text += std::vformat(form, std::make_format_args(field.name, value));
  }
  return text;
}

// The terms of `or`, `max` and `+` at the top of `whole`, each with what stands in its place if it is alone.
std::vector<Need::Tagger> terms_of(const Expression& whole) {
  using enum expr::Op;
  const expr::Node& node = whole.root();
  if (node.op == kBracketed) return terms_of(Expression(node.operands[0]));
  std::vector<Need::Tagger> terms;
  const bool joins = node.op == kOr || node.op == kMax || node.op == kAdd;
  if (!joins && node.op != kAnd && node.op != kLess && node.op != kLessEqual) return terms;
  for (const auto& [index, operand] : std::views::enumerate(node.operands)) {
    const Expression part(operand);
    std::vector<Need::Tagger> own = terms_of(part);
    if (joins && own.empty() && !part.inputs().empty() && part.inputs() != whole.inputs())
      own = {{part, part}};
    for (Need::Tagger& term : own | std::views::take(joins ? 0 : own.size())) {
      auto alone = std::make_shared<expr::Node>(node);
      alone->operands[index] = term.cut.shared_root();
      term.cut = Expression(alone);
    }
    terms.append_range(own);
  }
  return terms;
}

}  // namespace

std::vector<std::string> Naming::names() const {
  return {std::from_range, columns | std::views::transform(&Field::name)};
}

std::vector<Input> Naming::inputs(expr::Subject subject) const {
  std::vector<Input> all;
  for (const Field& field : columns) all.push_back(Input::column(field.name, subject));
  return all;
}

Fixed Naming::fixed(std::span<const Input> inputs, const Label& label) const {
  Fixed all;
  for (const auto& [field, value] : std::views::zip(columns, label))
    for (const Input& input : inputs)
      if (input.name == field.name) all.emplace(input, number_of(value, field.type));
  return all;
}

std::string Naming::text_of(const Label& label) const {
  return columns.empty() ? "the detector" : listed(*this, label, "{} {}", ", ");
}

std::string Naming::cut_for(const Label& label) const { return listed(*this, label, "`{}` == {}", " and "); }

std::string Naming::declaration_of(const Label& label) const {
  return listed(*this, label, "{} == {}", " and ");
}

bool Naming::is_declared(const Label& label, const SearchSpec& search) const {
  auto tests_of = [](const std::string& text) -> std::set<std::string> {
    return absl::StrSplit(text, " and ");
  };
  return std::ranges::any_of(search.efficiency, [&](const std::string& name) {
    return std::ranges::includes(tests_of(declaration_of(label)), tests_of(name));
  });
}

std::string Naming::option() const {
  const std::vector<std::string> all = names();
  return std::format("the option parts={} (--parts {})", (all.size() == 1 ? Json(all[0]) : Json(all)).dump(),
                     all.empty() ? "''" : std::string(std::from_range, all | std::views::join_with(',')));
}

bool holds_equal(const SearchSpec& search, const std::string& column) {
  return std::ranges::any_of(search.where.conjuncts(), [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput &&
           test.inputs() == std::vector{Input::column(column, kPrompt), Input::column(column, kDelayed)};
  });
}

Naming modules_of(const Plan& plan) {
  const auto field = std::ranges::find(plan.schema(), kModule, &Field::name);
  return field == plan.schema().end() ? Naming() : Naming{{*field}};
}

Parts::Parts(const Plan& plan) : Parts(plan, {columns_of_parts(plan)}) {}

Parts::Parts(const Plan& plan, Naming naming) : Naming(std::move(naming)) {
  if (!exist()) return;
  hold_pairs = !plan.search().window || std::ranges::all_of(names(), [&](const std::string& name) {
    return holds_equal(plan.search(), name);
  });
  if (hold_pairs || (plan.request.by && inputs(kPrompt) == std::vector{plan.request.by->root().input}))
    apart = inputs(kPrompt);
  if (hold_pairs) apart.append_range(inputs(kDelayed));
}

Expression Need::own_cut() const {
  return corrow::own_cut(cut, kEvent).relaxed([](const Expression& test) {
    return !std::ranges::all_of(test.inputs(), is_run_or_time);
  });
}

std::vector<Need::Tagger> Need::taggers() const {
  if (!is_of_veto) return {};
  const Expression whole = own_cut();
  std::vector<Tagger> all = terms_of(whole);
  for (Tagger& each : all) each.cut = Expression::all_of({whole, each.cut});
  return all;
}

std::vector<uint8_t> Need::allows(const Naming& naming, std::span<const Label> labels) const {
  Schema schema;
  for (const auto& [name, type] : naming.columns)
    schema.push_back({name, is_float(type) ? Type::kFloat64 : type == Type::kUInt64 ? type : Type::kInt64});
  const expr::Program program(cut_on(cut, naming.inputs(kEvent)), expr::Layout::of(schema));
  std::vector<std::vector<int64_t>> columns(schema.size());
  for (const Label& label : labels)
    for (auto [column, value] : std::views::zip(columns, label)) column.push_back(value);
  std::vector<expr::Values> values;
  for (const Input& input : program.inputs())
    values.push_back({columns[std::ranges::find(schema, input.name, &Field::name) - schema.begin()].data()});
  std::vector<uint8_t> allowed(labels.size());
  program.test(values, allowed);
  return allowed;
}

Expression cut_on(const Expression& cut, std::span<const Input> inputs) {
  return cut.relaxed([&](const Expression& test) {
    const std::vector<Input> read = test.inputs();
    return !read.empty() && std::ranges::all_of(read, [&](const Input& input) {
      return std::ranges::contains(inputs, input);
    });
  });
}

std::vector<Need> events_needed(const SearchSpec& search) {
  std::vector<Need> needs{{own_cut(search.pair_cut(), kPrompt), kPrompt}};
  if (search.window) needs.push_back({own_cut(search.pair_cut(), kDelayed), kDelayed});
  std::set read(std::from_range, without_named(search.pair_cut(), search.efficiency).inputs());
  auto add = [&](const std::string& name, const Expression& events, const Expression& where) {
    needs.push_back({.cut = Expression::all_of({events, where}), .name = name});
    read.insert_range(needs.back().cut.inputs());
  };
  std::set<std::string> of_vetoes;  // The classes that they read.
  auto note_veto = [&] {
    needs.back().is_of_veto = true;
    for (const Input& input : needs.back().cut.inputs())
      if (input.source == Source::kClass) of_vetoes.insert(input.name);
  };
  for (const LookSpec& veto : search.vetoes) {
    add(veto.name, veto.events, veto.where);
    if (veto.use == LookSpec::Use::kVeto) note_veto();
  }
  for (const NearSpec& near : search.near)
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kNear && input.name.starts_with(near.look.name + "_");
        }))
      add(near.look.name, near.look.events, near.look.where);
  for (const ClassSpec& each : search.classes | std::views::reverse) {
    if (std::ranges::any_of(read, [&](const Input& input) {
          return input.source == Source::kClass && input.name == each.name;
        }))
      add(each.name, each.with, each.where.with_subject(kEvent, kPrompt).with_subject(kOther, kEvent));
    if (of_vetoes.contains(each.name)) note_veto();
  }
  return needs;
}

}  // namespace corrow
