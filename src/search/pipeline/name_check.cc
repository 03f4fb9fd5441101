#include "search/pipeline/name_check.h"

#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "index/joined.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {
namespace {

using expr::Lookup;
using expr::Node;
using expr::Subject;

constexpr size_t kSampleEvents = 1024;
// Edges in centimetres hold at most a seventh of the events along any axis of a sphere.
constexpr int kLeastGain = 4;
constexpr int kFewestToTell = 100;

void require_runs(const Lookup& table, const expr::Keys& runs, Offsets reach, const Plan& plan) {
  auto is_listed = [&](const Timeline::Run& run) {
    return run.rows == 0 || runs.find(run.number) < runs.size();
  };
  if (std::ranges::all_of(plan.timeline->runs, is_listed)) return;
  std::vector<const Timeline::Run*> missing = runs_in_reach(*plan.timeline, plan.scope, reach);
  std::erase_if(missing, [&](const Timeline::Run* run) { return is_listed(*run); });
  if (missing.empty()) return;
  const Timeline::Run& first = *missing.front();
  fail(Fault::kInput, "tables.{}: there is no value for run {}{}. {}", table.name, first.number,
       missing.size() > 1 ? std::format(", nor for {} more", missing.size() - 1) : "",
       plan.scope.times_in(first).empty() ? "It is out of scope, but so close to a run in scope that a "
                                            "window reaches into it. Add it to the table."
                                          : "Add it to the table, or leave it out of `runs`.");
}

// The values of `program` for the first events in scope.
std::vector<double> sample_of(const expr::Program& program, const Plan& plan, SegmentCache& cache) {
  const PageLimits limits{};
  std::vector<double> values;
  for (const Timeline::Segment& segment : plan.timeline->segments) {
    if (values.size() == kSampleEvents) break;
    Reader reader(plan, cache, segment, limits);
    PromptRows scope(reader, {segment.first_row, segment.first_row + segment.rows});
    Indices rows;
    for (std::optional<RowRange> range;
         values.size() + rows.size() < kSampleEvents && (range = scope.next());)
      rows.append_range(std::views::iota(range->first - segment.first_row, range->end - segment.first_row) |
                        std::views::take(kSampleEvents - values.size() - rows.size()));
    if (rows.empty()) continue;
    values.append_range(Tuples(Subject::kEvent, {reader, segment, rows}).evaluate(program));
  }
  return values;
}

void admit_runs(const Plan& plan, void (Joined::*admit)(uint32_t) const) {
  if (const auto& joined = plan.timeline->joined; joined && !joined->admits_all())
    for (const Timeline::Run* run : runs_in_reach(*plan.timeline, plan.scope, plan.needs.reach))
      std::invoke(admit, *joined, run->number);
}

}  // namespace

size_t run_key(const Node& lookup) {
  const auto keys = std::span(lookup.operands).first(lookup.table->keys.size());
  auto is_run = [](const expr::NodePtr& key) {
    return key->op == expr::Op::kInput && key->input.source == expr::Source::kColumn &&
           key->input.name == "run";
  };
  return std::ranges::find_if(keys, is_run) - keys.begin();
}

void check_names(const Plan& plan) {
  admit_runs(plan, &Joined::admit);
  for (const auto& [name, value] : plan.search().defined) {
    if (std::ranges::contains(plan.schema(), name, &Field::name))
      fail(Fault::kInput, "define.{}: the events already have a column {}. Choose another name.", name,
           expr::quote(name));
    plan.compile(value);
  }
  for (const NamedValue& each : plan.search().defined_of_pair) plan.compile(each.value);
  for (const BareEdges& edges : plan.search().bare_edges)
    if (!edges.meet_events(*plan.timeline)) edges.refuse();
  for (const auto& [value, reach] : std::views::zip(plan.search().tables, plan.needs.table_reaches)) {
    const Lookup& table = *value.root().table;
    if (const size_t key = run_key(value.root()); key < table.keys.size())
      require_runs(table, table.keys[key], reach, plan);
  }
}

void check_by_rows(const Plan& plan, SegmentCache& cache) {
  admit_runs(plan, &Joined::admit_by_rows);
  for (const BareEdges& edges : plan.search().bare_edges) {
    if (!edges.is_large) continue;
    std::vector<double> values = sample_of(plan.compile(edges.of), plan, cache);
    auto held_in = [&](double unit) {
      return std::ranges::count_if(values, [&](double value) {
        return edges.range.low * unit <= value && value < edges.range.high * unit;
      });
    };
    const auto sampled = std::ssize(values), in_mm = held_in(1), in_cm = held_in(10);
    // A table may well leave out one side. Only events beyond all its edges speak for a larger unit.
    std::erase_if(values, [&](double value) {
      return std::abs(value) <= std::max(-edges.range.low, edges.range.high);
    });
    if (held_in(10) < kFewestToTell || held_in(10) <= kLeastGain * in_mm) continue;
    fail(Fault::kInput,
         "{0}: these edges have no unit. In mm they hold {1} of the first {2} events in scope, and in cm "
         "{3}. Give "
         "each its unit, as in \"{4} cm\" or \"{4} mm\". In a table's file, put it in the headings: "
         "`NAME_low (cm)`.",
         edges.place, in_mm, sampled, in_cm, edges.range.high);
  }
}

}  // namespace corrow
