#include "search/spec/cut_parts.h"

#include <algorithm>
#include <format>
#include <set>

#include "base/json.h"
#include "expr/lookup.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Node;
using expr::Op;
using expr::Source;

// A name that was written out is known by the text that it stands for.
bool is_called(const Node& node, std::span<const std::string> names) {
  std::string_view text = node.span.text();
  text.remove_prefix(std::min(text.find_first_not_of("( "), text.size()));
  text = text.substr(0, text.find_last_not_of(") ") + 1);
  for (const std::string_view owner : {"prompt.", "delayed.", "other.", "member."})
    if (text.starts_with(owner)) text.remove_prefix(owner.size());
  return std::ranges::any_of(names, [&](const std::string& name) {
    return name == text || name == node.input.name || (node.table && name == node.table->name);
  });
}

// `run` and `time` don't name the tables by them, or to excuse one clause would excuse every calibration.
bool reads_any(const Node& node, std::span<const std::string> names, bool is_in_table = false) {
  if (names.empty() || (is_in_table && is_run_or_time(node.input))) return false;
  return is_called(node, names) || std::ranges::any_of(node.operands, [&](const expr::NodePtr& each) {
           return reads_any(*each, names, is_in_table || node.op == Op::kLookup);
         });
}

void add_unnamed_looks(const Node& node, std::span<const std::string> names, std::set<Input>& looks) {
  if (is_called(node, names)) return;
  if (node.input.source == Source::kClass || node.input.source == Source::kNear) looks.insert(node.input);
  for (const expr::NodePtr& operand : node.operands) add_unnamed_looks(*operand, names, looks);
}

void add_clauses(Clause whole, bool outcome, std::span<const std::string> names,
                 std::vector<Clause>& clauses) {
  const Node& node = whole.cut.root();
  const bool is_list = node.op == Op::kAnd || node.op == Op::kOr;
  const bool wraps = node.op == Op::kNot || (is_list && node.operands.size() == 1);
  if (!wraps && node.op != (outcome ? Op::kAnd : Op::kOr)) {
    std::set<Input> looks;
    if (!whole.is_named) add_unnamed_looks(node, names, looks);
    whole.unnamed_looks.assign_range(looks);
    whole.is_named |= reads_any(node, names);
    if (!outcome) whole.cut = whole.cut.negated();
    return clauses.push_back(std::move(whole));
  }
  whole.is_named |= is_called(node, names);
  for (const expr::NodePtr& operand : node.operands) {
    Clause part = whole;
    part.cut = Expression(operand);
    if (!wraps && operand->span.source) part.written = operand->span, part.is_negated = !outcome;
    add_clauses(std::move(part), outcome != (node.op == Op::kNot), names, clauses);
  }
}

// Whether the two are the same value, each of its own member.
bool mirror(const Node& one, const Node& other) {
  return one.op == other.op && one.table == other.table && one.number.real == other.number.real &&
         one.input.source == other.input.source && one.input.name == other.input.name &&
         (one.op != Op::kInput || one.input.subject != other.input.subject) &&
         std::ranges::equal(one.operands, other.operands,
                            [](const expr::NodePtr& a, const expr::NodePtr& b) { return mirror(*a, *b); });
}

// Whether its two operands say where each member lies, in the same way.
bool relates_places(const Expression& part) {
  const Node& node = part.root();
  if (node.operands.size() != 2 || !mirror(*node.operands[0], *node.operands[1])) return false;
  const Expression one(node.operands[0]);
  return one.uses(expr::Subject::kPrompt) != one.uses(expr::Subject::kDelayed) &&
         std::ranges::any_of(one.inputs(), is_position);
}

}  // namespace

bool is_position(const Input& input) {
  return input.source == Source::kColumn && (input.name == "x" || input.name == "y" || input.name == "z");
}

bool is_run_or_time(const Input& input) {
  return input.source == Source::kColumn && (input.name == "run" || input.name == "time");
}

bool is_users_column(const Input& input) {
  return input.source == Source::kColumn && expr::column_kind(input.name).unknown;
}

Expression expression_of(const Input& input) {
  return Expression(std::make_shared<Node>(Node{.op = Op::kInput, .input = input}));
}

std::vector<Clause> clauses_of(const Expression& cut, std::span<const std::string> names) {
  std::vector<Clause> clauses;
  add_clauses({cut, cut.root().span}, true, names, clauses);
  return clauses;
}

Expression without_named(const Expression& cut, std::span<const std::string> names) {
  std::vector<Expression> kept;
  for (const Clause& clause : clauses_of(cut, names))
    if (!clause.is_named) kept.push_back(clause.cut);
  return Expression::all_of(kept);
}

std::string efficiency_with(std::span<const std::string> given, std::set<std::string> names) {
  names.insert_range(given);
  return std::format("the option efficiency={} (--efficiency)", Json(names).dump());
}

std::vector<Expression> tests_in(const Expression& cut) {
  std::vector<Expression> tests;
  cut.relaxed([&](const Expression& test) {
    tests.push_back(test);
    return true;
  });
  return tests;
}

Expression own_cut(const Expression& cut, expr::Subject member) {
  return cut
      .relaxed([&](const Expression& test) {
        return std::ranges::all_of(test.inputs(), [&](const Input& input) {
          return input.source == Source::kColumn && input.subject == member;
        });
      })
      .with_subject(member, expr::Subject::kEvent);
}

bool reads_place(const Expression& part) {
  return std::ranges::any_of(at_one_point(part).inputs(), is_position);
}

Expression at_one_point(const Expression& whole, double gap) {
  return with_parts_replaced(whole, [&](const Expression& part) -> std::optional<Expression> {
    const Node& node = part.root();
    if ((node.op == Op::kInput && node.input.source == Source::kDistance) ||
        (node.op == Op::kSubtract && relates_places(part)))
      return Expression::of(expr::Number::of(gap));
    // Which member lies higher is left open.
    if ((node.op == Op::kLess || node.op == Op::kLessEqual) && relates_places(part))
      return Expression::of(Op::kLess,
                            {expression_of(Input::column("#order")), Expression::of(expr::Number::of(0.0))});
    return std::nullopt;
  });
}

}  // namespace corrow
