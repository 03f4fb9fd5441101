#include "search/exact/name_check.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "search/exact/scan.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Lookup;
using expr::Node;
using expr::Subject;

// Where `run` is among the table's keys; their number, if it is not.
size_t run_key(const Node& lookup) {
  const auto keys = std::span(lookup.operands).first(lookup.table->keys.size());
  auto is_run = [](const expr::NodePtr& key) {
    return key->op == expr::Op::kInput && key->input.source == expr::Source::kColumn &&
           key->input.name == "run";
  };
  return std::ranges::find_if(keys, is_run) - keys.begin();
}

// Whether `node` looks in `table` for any event but the prompt of a pair.
bool looks_beyond(const expr::NodePtr& node, const Lookup& table) {
  if (node->table.get() == &table)
    return std::ranges::any_of(Expression(node).inputs(),
                               [](const expr::Input& input) { return input.subject != Subject::kPrompt; });
  return std::ranges::any_of(node->operands,
                             [&](const expr::NodePtr& operand) { return looks_beyond(operand, table); });
}

// How far from a prompt the events can lie that the table must have.
Offsets reach_of(const Lookup& table, const Plan& plan) {
  const SearchSpec& search = plan.search();
  // The cuts of a sweep's searches are not all here.
  bool beyond = plan.request.stands_for_several;
  auto note = [&](const Expression& used) { beyond = beyond || looks_beyond(used.shared_root(), table); };
  auto note_look = [&](const LookSpec& look) {
    note(look.events);
    note(look.where);
  };
  note(search.delayed);
  note(search.where);
  std::ranges::for_each(search.vetoes, note_look);
  for (const ClassSpec& each : search.classes)
    for (const Expression& used : {each.events, each.with, each.where}) note(used);
  for (const NearSpec& near : search.near) {
    note_look(near.look);
    note(near.closeness.value_or(Expression()));
    for (const auto* values : {&near.outputs, &near.sums})
      for (const NamedValue& each : *values) note(each.value);
  }
  for (const AxisSpec& axis : plan.request.axes) note(axis.of);
  note(plan.request.weight.value_or(Expression()));
  if (plan.request.output == SearchOutput::kRows && search.window)
    for (const auto& [name, value] : search.defined)
      if (search.columns.empty() || std::ranges::contains(search.columns, "delayed_" + name)) note(value);
  return beyond ? plan.reach : Offsets{};
}

void require_runs(const Lookup& table, const expr::Keys& runs, const Plan& plan) {
  auto is_listed = [&](const Timeline::Run& run) {
    return run.rows == 0 || runs.find(run.number) < runs.size();
  };
  if (std::ranges::all_of(plan.timeline->runs, is_listed)) return;
  std::vector<const Timeline::Run*> missing =
      runs_in_reach(*plan.timeline, plan.scope, reach_of(table, plan));
  std::erase_if(missing, [&](const Timeline::Run* run) { return is_listed(*run); });
  if (missing.empty()) return;
  const Timeline::Run& first = *missing.front();
  fail(Fault::kInput, "tables.{}: there is no value for run {}{}. {}", table.name, first.number,
       missing.size() > 1 ? std::format(", nor for {} more", missing.size() - 1) : "",
       plan.scope.times_in(first).empty() ? "It is out of scope, but so close to a run in scope that a "
                                            "window reaches into it. Add it to the table."
                                          : "Add it to the table, or leave it out of `runs`.");
}

[[noreturn]] void refuse_keys(const Node& lookup, const Tuples& event, const Plan& plan) {
  std::string keys;
  for (const expr::NodePtr& key : lookup.operands | std::views::take(lookup.table->keys.size()))
    keys += std::format("{}{} {:.0f}", keys.empty() ? "" : ", ", key->span.text(),
                        event.evaluate(plan.compile(Expression(key))).front());
  fail(Fault::kInput,
       "tables.{}: there is no value for {}, which the event at {} ns has. Add it to the table, as NaN if it "
       "has "
       "none.",
       lookup.table->name, keys, event[Subject::kEvent].times().front());
}

}  // namespace

void check_names(const Plan& plan) {
  for (const auto& [name, value] : plan.search().defined) {
    if (std::ranges::contains(plan.schema(), name, &Field::name))
      fail(Fault::kInput, "define.{}: the events already have a column {}. Choose another name.", name,
           expr::quote(name));
    plan.compile(value);
  }
  for (const BareEdges& edges : plan.search().bare_edges)
    if (!edges.meet_events(*plan.timeline)) edges.refuse();
  for (const Expression& value : plan.search().tables) {
    const Lookup& table = *value.root().table;
    if (const size_t key = run_key(value.root()); key < table.keys.size())
      require_runs(table, table.keys[key], plan);
  }
}

void plan_key_checks(Plan& plan) {
  for (const Expression& value : plan.search().tables) {
    const Node& lookup = value.root();
    const size_t run = run_key(lookup), keys = lookup.table->keys.size();
    if (keys == (run < keys ? 1 : 0)) continue;
    plan.compile(value);
    plan.key_checks.push_back({value, plan.roles.size(), reach_of(*lookup.table, plan)});
    plan.roles.emplace_back("keys of " + lookup.table->name, lacks_keys(lookup, run), plan);
  }
}

void check_keys(const Slice& slice, Reader& reader) {
  const Plan& plan = reader.plan();
  if (plan.key_checks.empty()) return;
  const Timeline::Segment& segment = plan.timeline->segments[plan.timeline->segment_of(slice.from.prompt)];
  if (slice.from != Cursor{segment.first_row}) return;
  const Interval whole{segment.stored.first_time, shifted(segment.stored.last_time, 1)};
  for (const auto& [table, role, reach] : plan.key_checks) {
    TimeSet times;
    for (const auto& [start, end] :
         common_times({&whole, 1}, plan.scope.times_in(plan.timeline->runs[segment.run])))
      extend(times, {shifted(start, reach.low), shifted(end, reach.high)});
    for (Scan scan(reader, role, times); !scan.done();) {
      const Reader::Scope scope(reader);
      const Events lacking = scan.next(kWindowChunk);
      for (const auto [index, time] : std::views::enumerate(lacking.times()))
        if (holds(times, time)) refuse_keys(table.root(), {Subject::kEvent, lacking.part(index, 1)}, plan);
    }
  }
}

}  // namespace corrow
