#include "search/pipeline/event_checks.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "search/pipeline/name_check.h"
#include "search/pipeline/one_event.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Number;
using expr::Op;
using expr::Subject;

// Passes every value that the column's type can't hold, both as it is stored and as it is then read.
Expression may_not_fit(const Field& field) {
  const Expression value(
      std::make_shared<expr::Node>(expr::Node{.op = Op::kInput, .input = expr::Input::column(field.name)}));
  const double high = is_float(field.type) ? expr::kExactInFloat : 0x1p63;
  const double low = is_float(field.type) ? -high : -1;
  return Expression::any_of({Expression::of(Op::kLessEqual, {value, Expression::of(Number::of(low))}),
                             Expression::of(Op::kLessEqual, {Expression::of(Number::of(high)), value})});
}

Expression is_large(const Expression& value) {
  return Expression::of(Op::kLess, {Expression::of(Number::of(static_cast<expr::Wide>(expr::kExactInFloat))),
                                    Expression::of(Op::kAbs, {value})});
}

// Plans each check once, however many operators ask for it.
class ConversionChecks {
 public:
  explicit ConversionChecks(Plan& plan) : plan_(plan) {}

  void add(const expr::Conversion& conversion) {
    for (const Expression& integer : as_of_one_event(conversion.integer, plan_))
      add(conversion, integer, is_large(integer));
  }

  void add(const DigitsNeeded& needed) {
    for (const DigitsNeeded::Term& term : needed.terms) {
      const std::vector<Expression> cuts = where_large(term);
      if (cuts.empty()) continue;
      std::vector<Expression> others;
      if (needed.against.empty()) others.emplace_back();
      for (const DigitsNeeded::Term& other : needed.against)
        if (std::vector own = where_large(other, /*by_its_value=*/!term.product); !own.empty())
          others.push_back(one_event_shows_both(term.operand, other.operand) ? Expression::any_of(own)
                                                                             : Expression());
      if (others.empty()) continue;
      for (const auto& [integer, cut] : std::views::zip(as_of_one_event(term.operand, plan_), cuts))
        add({term.operand, needed.use}, integer, Expression::all_of({cut, Expression::any_of(others)}));
    }
  }

 private:
  // False for columns of two events, which may each be large only in events of their own kind.
  static bool one_event_shows_both(const Expression& a, const Expression& b) {
    const std::vector<expr::Input> inputs = Expression::of(Op::kAdd, {a, b}).inputs();
    return std::ranges::contains(inputs, "time", &expr::Input::name) ||
           std::ranges::all_of(inputs, [&](const expr::Input& each) {
             return each.source != expr::Source::kNear && each.subject == inputs.front().subject;
           });
  }

  // The size of what the operand is multiplied by, or 1 unless that is a constant.
  static double factor_of(const DigitsNeeded::Term& term) {
    if (!term.product) return 1;
    const Expression factor = with_parts_replaced(*term.product, [&](const Expression& part) {
      const bool is_operand = &part.root() == &term.operand.root();
      return is_operand ? std::optional(Expression::of(Number::of(1.0))) : std::nullopt;
    });
    const double size = factor.inputs().empty() ? std::abs(expr::Program::constant(factor).real) : 1;
    return std::isfinite(size) ? size : 1;
  }

  // For each of the operand's `as_of_one_event`, a cut for the events where the term is beyond kExactInFloat,
  // or, unless `by_its_value`, its operand is. Empty if there can be none, or no integer becomes a float.
  std::vector<Expression> where_large(const DigitsNeeded::Term& term, bool by_its_value = false) const {
    const auto is_real = [&](const Expression& value) { return is_float(plan_.compile(value).type()); };
    if (is_real(term.operand) || (term.product && !is_real(*term.product))) return {};
    const Expression beside_float = Expression::of(Op::kMax, {term.operand, Expression::of(Number::of(0.0))});
    if (!term.operand.inputs().empty() && plan_.compile(beside_float).conversions().empty()) return {};
    // A constant factor may make a small integer large.
    const double factor = by_its_value ? factor_of(term) : std::max(factor_of(term), 1.0);
    std::vector<Expression> cuts;
    for (const Expression& integer : as_of_one_event(term.operand, plan_))
      cuts.push_back(is_large(
          factor == 1 ? integer
                      : Expression::of(Op::kMultiply, {integer, Expression::of(Number::of(factor))})));
    return expr::can_pass(Expression::any_of(cuts)) ? cuts : std::vector<Expression>();
  }

  // `integer` is the conversion's, as of one event.
  void add(expr::Conversion conversion, const Expression& integer, const Expression& rounds) {
    const auto [first, end] = checked_.equal_range(conversion.integer.text());
    if (std::any_of(first, end, [&](const auto& other) { return is_same(rounds, other.second); })) return;
    checked_.emplace(conversion.integer.text(), rounds);
    if (!expr::can_pass(rounds)) return;
    expr::Node named = integer.root();
    named.span = conversion.integer.root().span;
    conversion.integer = Expression(std::make_shared<expr::Node>(std::move(named)));
    plan_.event_checks.push_back(
        {.role = plan_.roles.size(), .reach = plan_.needs.reach, .conversion = std::move(conversion)});
    plan_.roles.emplace_back("digits of " + std::string(integer.text()), rounds, plan_);
  }

  Plan& plan_;
  std::multimap<std::string_view, Expression> checked_;  // By their integer's text.
};

void plan_conversion_checks(Plan& plan) {
  ConversionChecks checks(plan);
  std::set<const expr::Node*> compiled;
  for (const Expression& sum : plan.needs.sums)
    if (compiled.insert(&sum.root()).second)
      for (const expr::Conversion& conversion : std::vector(plan.compile(sum).conversions()))
        checks.add(conversion);
  for (const DigitsNeeded& needed : plan.needs.digits) checks.add(needed);
}

[[noreturn]] void refuse_keys(const expr::Node& lookup, const Tuples& event, const Plan& plan) {
  std::string keys;
  for (const expr::NodePtr& key : lookup.operands | std::views::take(lookup.table->keys.size())) {
    const expr::Program program = plan.compile(Expression(key));
    expr::Wide value = 0;
    program.evaluate(event.bind(program), std::span(&value, 1));
    keys += std::format("{}{} {}", keys.empty() ? "" : ", ", key->span.text(),
                        value == std::numeric_limits<expr::Wide>::max() ? "nan" : std::format("{}", value));
  }
  fail(Fault::kInput,
       "tables.{}: there is no value for {}, which the event at {} ns has. Add it to the table, as NaN if it "
       "has none.",
       lookup.table->name, keys, event[Subject::kEvent].times().front());
}

TimeSet reached_from(const TimeSet& prompts, Offsets reach) {
  TimeSet times;
  for (const auto& [start, end] : prompts)
    extend(times, {shifted(start, reach.low), shifted(end, reach.high)});
  return times;
}

// Refuses the first of the check's events that lies in `times`, and at a time that `matters`.
void refuse_any(const EventCheck& check, const TimeSet& times, Reader& reader,
                const std::function<bool(Nanos)>& matters) {
  for (Scan scan(reader, check.role, times); !scan.done();) {
    const Events suspects = scan.next(kWindowChunk);
    for (const auto [index, time] : std::views::enumerate(suspects.times())) {
      if (!holds(times, time) || (check.column && suspects.fits(*check.column)[index]) || !matters(time))
        continue;
      if (check.column) suspects.refuse_misfit(index, *check.column);
      const Tuples event(Subject::kEvent, suspects.part(index, 1));
      if (check.table) refuse_keys(check.table->root(), event, reader.plan());
      const double value = event.evaluate(reader.plan().compile(check.conversion->integer)).front();
      check.conversion->refuse(std::format("{:.3g} for the event at {} ns", value, time));
    }
  }
}

// The times of the search's `events` among these rows of the segment.
TimeSet picked_times(const Timeline::Segment& segment, uint32_t first, uint32_t end, Reader& reader) {
  const PickedRows picked(reader, segment);
  TimeSet times;
  for (uint32_t block = first / kBlockRows; block * kBlockRows < end; ++block) {
    Indices rows;
    picked.append(block, std::max(first, block * kBlockRows), std::min(end, (block + 1) * kBlockRows), rows);
    if (rows.empty()) continue;
    reader.pause_point();
    for (const Events events(reader, segment, rows); const Nanos time : events.times())
      extend(times, {time, shifted(time, 1)});
  }
  return times;
}

}  // namespace

void plan_event_checks(Plan& plan) {
  for (const auto& [value, reach] : std::views::zip(plan.search().tables, plan.needs.table_reaches)) {
    const expr::Node& lookup = value.root();
    const size_t run = run_key(lookup), keys = lookup.table->keys.size();
    if (keys == (run < keys ? 1 : 0)) continue;
    plan.compile(value);
    plan.event_checks.push_back({plan.roles.size(), reach, value});
    plan.roles.emplace_back("keys of " + lookup.table->name, lacks_keys(lookup, run), plan);
  }
  for (const size_t column : plan.columns.narrowed_columns()) {
    const Field& field = plan.schema()[column];
    if (!plan.needs.columns.contains(field.name)) continue;
    plan.event_checks.push_back({.role = plan.roles.size(), .reach = plan.needs.reach, .column = column});
    plan.roles.emplace_back("values of " + field.name, may_not_fit(field), plan);
  }
  plan_conversion_checks(plan);
}

// The times of blocks say where to look, so a search that is not refused reads no row's time for this.
void check_events_around(RowRange rows, Reader& reader) {
  const Plan& plan = reader.plan();
  if (plan.event_checks.empty() || rows.first >= rows.end) return;
  const Timeline::Segment& segment = reader.segment_at(rows.first);
  const std::span<const Interval> scope = plan.scope.times_in(plan.timeline->runs[segment.run]);
  const uint32_t first = rows.first - segment.first_row, end = rows.end - segment.first_row;
  if (plan.search().events)
    return check_events_around(common_times(picked_times(segment, first, end, reader), scope), reader);

  const std::shared_ptr<const Footer> footer = reader.footer(segment);
  const auto block = footer->blocks.begin() + first / kBlockRows;
  const Interval span{block->first_time, shifted(footer->blocks[(end - 1) / kBlockRows].last_time, 1)};
  const TimeSet prompts = common_times({&span, 1}, reaching(scope, span.start, span.end));
  const Nanos earlier = first == 0 || first % kBlockRows > 0 ? block->first_time : block[-1].last_time;
  for (const EventCheck& check : plan.event_checks) {
    const bool follows_a_prompt = first > 0 && holds(scope, earlier);
    const Interval unchecked{
        follows_a_prompt ? shifted(earlier, shifted(check.reach.high, 1)) : kAllTime.start, kAllTime.end};
    auto is_reached = [&](Nanos time) {
      const Interval around{shifted(time, -check.reach.high), shifted(shifted(time, 1), -check.reach.low)};
      return std::ranges::any_of(common_times({&around, 1}, prompts), [&](const Interval& each) {
        return std::max(first, reader.rows_before(segment, each.start)) <
               std::min(end, reader.rows_before(segment, each.end));
      });
    };
    refuse_any(check, common_times({&unchecked, 1}, reached_from(prompts, check.reach)), reader, is_reached);
  }
}

void check_events_around(const TimeSet& times, Reader& reader) {
  for (const EventCheck& check : reader.plan().event_checks)
    refuse_any(check, reached_from(times, check.reach), reader, [](Nanos) { return true; });
}

}  // namespace corrow
