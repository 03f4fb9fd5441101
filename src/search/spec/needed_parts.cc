#include "search/spec/needed_parts.h"

#include <algorithm>
#include <ranges>

#include "base/steps.h"
#include "expr/analysis.h"
#include "expr/program.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

using expr::Expression, expr::Input, expr::Source;
using enum expr::Subject;

constexpr size_t kMostAlternatives = 64;
constexpr size_t kMostNeeded = 1 << 22;  // Over all parts.

// The operands of a chain of `op`, or else itself.
std::vector<Expression> operands_of(const Expression& whole, expr::Op op) {
  if (whole.root().op != op) return {whole};
  std::vector<Expression> all;
  for (const expr::NodePtr& operand : whole.root().operands)
    all.append_range(operands_of(Expression(operand), op));
  return all;
}

// The cut, and then the same with one alternative in place of each `or`, since each may be a tagger of its
// own.
std::vector<Expression> taggers_in(const Expression& cut) {
  std::vector all{cut};
  std::vector<Expression> clauses = cut.conjuncts();
  for (Expression& clause : clauses) {
    const std::vector<Expression> alternatives = operands_of(clause, expr::Op::kOr);
    if (alternatives.size() == 1 || alternatives.size() > kMostAlternatives) continue;
    const Expression whole = clause;
    for (const Expression& each : alternatives) {
      clause = each;
      all.push_back(Expression::all_of(clauses));
    }
    clause = whole;
  }
  return all;
}

// So may each term of a sum or a maximum that must be large, as in `top + side > 50`. Gives the cut on the
// events to which it adds something, for each that reads columns of the user's.
std::vector<Expression> summed_taggers_in(const Expression& cut) {
  using enum expr::Op;
  std::vector<Expression> all;
  for (const Expression& clause : cut.conjuncts()) {
    if (clause.root().op != kLess && clause.root().op != kLessEqual) continue;
    const Expression large(clause.root().operands[1]);
    std::vector terms = operands_of(large, large.root().op == kMax ? kMax : kAdd);
    std::erase_if(terms, [](const Expression& term) {
      return std::ranges::none_of(term.inputs(), [](const Input& input) {
        return input.subject == kEvent && is_users_column(input);
      });
    });
    if (terms.size() == 1 || terms.size() > kMostAlternatives) continue;
    for (const Expression& term : terms)
      all.push_back(Expression::all_of(
          {cut, Expression::of(kLessOrGreater, {term, Expression::of(expr::Number::of(0.0))})}));
  }
  return all;
}

bool names_parts(const Quality& quality, const Input& input) {
  return input.source == Source::kColumn &&
         std::ranges::contains(quality.columns, input.name, &Quality::Column::name);
}

}  // namespace

std::vector<Need> events_needed(const SearchSpec& search) {
  const Expression pair_cut = with_tables_spelled_out(search.pair_cut());
  std::vector<Need> needs{{own_cut(pair_cut, kPrompt), "prompt", kPrompt}};
  if (search.window) needs.push_back({own_cut(pair_cut, kDelayed), "delayed", kDelayed});

  std::set read(std::from_range, pair_cut.inputs());
  std::set read_unnamed(std::from_range, without_named(search.pair_cut(), search.named).inputs());
  std::set<std::string> of_vetoes;  // Their names, and the classes that they read.
  auto add = [&](const std::string& name, const Expression& events, const Expression& where, bool is_named) {
    const Expression cut = Expression::all_of({events, where});
    const bool is_of_veto = of_vetoes.contains(name);
    for (const Expression& each : is_of_veto ? taggers_in(cut) : std::vector{cut})
      needs.push_back({each, name, std::nullopt, is_of_veto, is_named});
    for (const Expression& each : is_of_veto ? summed_taggers_in(cut) : std::vector<Expression>())
      needs.push_back({each, name, std::nullopt, true, is_named, true});
    for (const Input& input : cut.inputs()) {
      read.insert(input);
      if (!is_named) read_unnamed.insert(input);
      if (is_of_veto && input.source == Source::kClass) of_vetoes.insert(input.name);
    }
  };
  auto add_if_read = [&](const std::string& name, const Expression& events, const Expression& where,
                         const std::function<bool(const Input&)>& is_its) {
    if (std::ranges::any_of(read, is_its))
      add(name, events, where, std::ranges::none_of(read_unnamed, is_its));
  };
  for (const LookSpec& veto : search.vetoes) {
    of_vetoes.insert(veto.name);
    add(veto.name, veto.events, veto.where, false);
  }
  for (const NearSpec& near : search.near)
    add_if_read(near.look.name, near.look.events, near.look.where, [&](const Input& input) {
      return input.source == Source::kNear && std::ranges::contains(near.columns(), input.name);
    });
  for (const ClassSpec& each : search.classes | std::views::reverse)
    add_if_read(
        each.name, each.with, each.where.with_subject(kEvent, kPrompt).with_subject(kOther, kEvent),
        [&](const Input& input) { return input.source == Source::kClass && input.name == each.name; });
  return needs;
}

bool holds_equal(const SearchSpec& search, const Quality& quality, const std::string& column) {
  const Input prompts = Input::column(column, kPrompt);
  const Input delayeds = Input::column(column, kDelayed);
  const auto says_so = [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput && test.inputs() == std::vector{prompts, delayeds};
  };
  if (!search.window || std::ranges::any_of(search.where.conjuncts(), says_so)) return true;
  // Any other spelling is proved for each value that names a part.
  const auto is_alone = [&](int64_t part) {
    const auto value = static_cast<double>(part);
    const auto passes_beside = [&](double low, double high) {
      return expr::can_pass(search.where, {{prompts, expr::ValueSet::between(value, value)},
                                           {delayeds, expr::ValueSet::between(low, high)}});
    };
    return std::abs(value) < 0x1p52 && !passes_beside(-0x1p63, value - 1) &&
           !passes_beside(value + 1, 0x1p64);
  };
  return std::ranges::contains(search.where.inputs(), delayeds) &&
         std::ranges::any_of(quality.columns, [&](const Quality::Column& each) {
           return each.name == column && std::ranges::all_of(each.values, is_alone);
         });
}

bool pairs_lie_in_one_part(const SearchSpec& search, const Quality& quality) {
  return !quality.columns.empty() &&
         std::ranges::all_of(quality.columns,
                             std::bind_front(holds_equal, std::cref(search), std::cref(quality)),
                             &Quality::Column::name);
}

std::vector<uint8_t> allowed_by(const Expression& cut, const Quality& quality,
                                std::span<const Label> labels) {
  Schema schema;
  for (const Quality::Column& column : quality.columns) schema.push_back({column.name, Type::kInt64});
  const expr::Program program(cut.relaxed([&](const Expression& test) {
    return std::ranges::all_of(test.inputs(), [&](const Input& input) {
      return input.subject == kEvent && names_parts(quality, input);
    });
  }),
                              expr::Layout::of(schema));
  take_steps(labels.size() * schema.size());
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

Expression within_part(Expression cut, const Quality& quality, size_t part) {
  for (const auto& [column, value] : std::views::zip(quality.columns, quality.values_of(part)))
    for (const expr::Subject member : {kPrompt, kDelayed, kMember})
      cut = cut.with_value(Input::column(column.name, member), expr::Number::of(expr::Wide{value}));
  return cut;
}

NeededParts needed_parts(const SearchSpec& search, const Quality* quality) {
  if (quality == nullptr) return {};
  std::set<uint32_t> ever_off;
  for (const Quality::Entry& entry : quality->off)
    if (entry.parts) ever_off.insert_range(*entry.parts);
  if (ever_off.empty()) return {};
  const std::vector labels(std::from_range,
                           ever_off | std::views::transform(std::bind_front(&Quality::values_of, quality)));
  auto add = [&](std::set<uint32_t>& parts, const Expression& cut) {
    for (const auto [part, is_allowed] : std::views::zip(ever_off, allowed_by(cut, *quality, labels)))
      if (is_allowed) parts.insert(part);
  };
  const bool in_one = pairs_lie_in_one_part(search, *quality);
  NeededParts needed;
  size_t listed = 0;
  for (const Need& need : events_needed(search)) {
    if (need.member && in_one) continue;
    const Expression cut = with_fixed_columns(need.cut, search);
    if (!in_one || std::ranges::none_of(cut.inputs(), [&](const Input& input) {
          return input.subject != kEvent && names_parts(*quality, input);
        })) {
      if (need.member != kDelayed) add(needed.of_all[0], cut);
      if (need.member != kPrompt) add(needed.of_all[1], cut);
      continue;
    }
    for (uint32_t home = 0; home < quality->parts(); ++home) {
      std::set<uint32_t> others;
      add(others, within_part(cut, *quality, home));
      others.erase(home);
      if (!others.empty()) needed.of_part[home].insert_range(others);
      if (listed += others.size(); listed > kMostNeeded)
        fail(
            Fault::kInput,
            "quality: in all, the pairs of each part need over the limit of {} others that are off at times. "
            "Declare those times off for all parts.",
            kMostNeeded);
    }
  }
  return needed;
}

}  // namespace corrow
