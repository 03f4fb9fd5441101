#include "search/exact/name_check.h"

#include <algorithm>

#include "expr/suggest.h"

namespace corrow {
namespace {

void require_runs(const expr::Lookup& table, const Plan& plan) {
  auto is_listed = [&](const Timeline::Run& run) {
    return run.rows == 0 || std::ranges::binary_search(table.runs, run.number);
  };
  if (std::ranges::all_of(plan.timeline->runs, is_listed)) return;
  std::vector<const Timeline::Run*> missing = runs_in_reach(*plan.timeline, plan.scope, plan.reach);
  std::erase_if(missing, [&](const Timeline::Run* run) { return is_listed(*run); });
  if (missing.empty()) return;
  const Timeline::Run& first = *missing.front();
  fail(Fault::kInput, "tables.{}: there is no value for run {}{}. {}", table.name, first.number,
       missing.size() > 1 ? std::format(", nor for {} more", missing.size() - 1) : "",
       plan.scope.times_in(first).empty() ? "It is out of scope, but so close to a run in scope that a "
                                            "window reaches into it. Add it to the table."
                                          : "Add it to the table, or leave it out of `runs`.");
}

}  // namespace

void check_names(const Plan& plan) {
  for (const auto& [name, value] : plan.search().defined) {
    if (std::ranges::contains(plan.schema(), name, &Field::name))
      fail(Fault::kInput, "define.{}: the events already have a column {}. Choose another name.", name,
           expr::quote(name));
    plan.compile(value);
  }
  for (const auto& table : plan.search().tables)
    if (table->axes.empty()) require_runs(*table, plan);
}

}  // namespace corrow
