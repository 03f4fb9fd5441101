#include "search/live_time/switch_check.h"

#include <algorithm>

#include "search/live_time/cut_parts.h"
#include "search/live_time/table_cuts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Number;
using expr::Subject;

constexpr size_t kLevels = 5;

bool reads_when(const Expression& part) { return std::ranges::any_of(part.inputs(), is_run_or_time); }

bool is_about_when(const Expression& part) {
  return reads_when(part) && std::ranges::all_of(part.inputs(), is_run_or_time);
}

// Passes what `cut` does, or would with its tables by run or time at their other values, or if its tests of
// those came out otherwise. Nullopt if it has neither.
std::optional<Expression> at_any_time(const Expression& cut) {
  bool changes = false;
  const Expression open = cut.relaxed([&](const Expression& test) {
    changes |= is_about_when(test);
    return !is_about_when(test);
  });
  std::map<const expr::Lookup*, std::vector<double>> levels;
  std::vector cuts{open};
  for (size_t level = 0; level < kLevels; ++level)
    cuts.push_back(with_parts_replaced(open, [&](const Expression& part) -> std::optional<Expression> {
      const expr::Lookup* table = part.root().table.get();
      if (part.root().is_condition() && is_about_when(part)) {
        changes = true;
        return level % 2 == 0 ? Expression() : Expression::any_of({});
      }
      if (part.root().op != expr::Op::kLookup || !reads_when(part)) return std::nullopt;
      if (!levels.contains(table)) levels[table] = levels_of(*table, kLevels);
      const std::vector<double>& values = levels[table];
      if (values.size() < 2) return std::nullopt;
      changes = true;
      const double value = values[std::min(level, values.size() - 1)];
      return Expression::of(table->whole.empty() ? Number::of(value)
                                                 : Number::of(static_cast<expr::Wide>(value)));
    }));
  return changes ? std::optional(Expression::any_of(cuts)) : std::nullopt;
}

}  // namespace

SwitchCheck::SwitchCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key)
    : samples_(plan, cells), first_key_(first_key) {
  for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
    // Those of run and time alone hold throughout the live time.
    std::vector<Expression> clauses = clauses_of(own_cut(plan.search().pair_cut(), member));
    std::erase_if(clauses, is_about_when);
    const Expression cut = Expression::all_of(clauses);
    if (const std::optional<Expression> wider = at_any_time(cut))
      cuts_.emplace(member, Cut{plan.compile(cut), plan.compile(*wider)});
  }
}

void SwitchCheck::count(RowRange rows, Subject member, const TimeSet& times, Reader& reader,
                        Page& page) const {
  const auto cut = cuts_.find(member);
  if (cut == cuts_.end()) return;
  Tally counts;
  samples_.for_each(rows, times, reader, [&](const Tuples& events, const Indices& samples) {
    for (const uint32_t sample : samples) ++counts[key(member, kAll, sample)];
    for (const uint32_t event : events.select(cut->second.at_any_time))
      ++counts[key(member, kCouldPass, samples[event])];
    for (const uint32_t event : events.select(cut->second.own))
      ++counts[key(member, kPassed, samples[event])];
  });
  for (const auto& [each, number] : counts) page.count(each, number);
}

// What passes may truly come and go, and then so does what could.
void SwitchCheck::conclude(const Tally& total) const {
  for (const Subject member : cuts_ | std::views::keys) {
    auto of = [&](Sum sum) {
      return [&, sum](const TimeSamples::Sample& sample) { return total.at(key(member, sum, sample.index)); };
    };
    if (const auto gap = TimeSamples::gap_in(samples_.all(), of(kPassed), {of(kAll), of(kCouldPass)}))
      fail(Fault::kInput,
           "live time: the cuts on the {} change with the run or the time, and seem to let no event pass in "
           "{}. If "
           "they shut that time out, leave it out of `runs` or `times`, or give the table NaN there. If the "
           "rate "
           "there is truly 0, ask for that time apart.",
           member == Subject::kPrompt ? "prompt" : "delayed event", *gap);
  }
}

}  // namespace corrow
