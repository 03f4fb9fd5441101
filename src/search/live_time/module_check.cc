#include "search/live_time/module_check.h"

#include <algorithm>
#include <cmath>

#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

constexpr const char* kModule = "module";
// Modules are told apart by their remainder by this prime, which bounds the tally. Two more slots have all
// events, and those whose module is not its own remainder.
constexpr size_t kModuleSlots = 127;
constexpr size_t kAllSlot = kModuleSlots;
constexpr size_t kFoldedSlot = kModuleSlots + 1;

// Passes the events whose module the cuts allow for a member.
Expression counted_modules(const SearchSpec& search) {
  const Expression cut = search.pair_cut();
  const std::vector both{Input::column(kModule, Subject::kPrompt), Input::column(kModule, Subject::kDelayed)};
  std::vector<Expression> allowed;
  for (const Input& own : both | std::views::take(search.window ? 2 : 1))
    allowed.push_back(cut.relaxed([&](const Expression& test) { return test.inputs() == std::vector{own}; })
                          .with_subject(own.subject, Subject::kEvent));
  const bool share_one = std::ranges::any_of(cut.conjuncts(), [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput && test.inputs() == both;
  });
  return share_one ? Expression::all_of(allowed) : Expression::any_of(allowed);
}

}  // namespace

ModuleCheck::ModuleCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key)
    : samples_(plan, cells), first_key_(first_key) {
  if (!std::ranges::contains(plan.schema(), kModule, &Field::name)) return;
  module_.emplace(expression_of(Input::column(kModule)), expr::Layout::of(plan.schema()));
  is_counted_.emplace(counted_modules(plan.search()), expr::Layout::of(plan.schema()));
}

void ModuleCheck::count(RowRange rows, const TimeSet& times, Reader& reader, Page& page) const {
  const Timeline::Run& run = reader.plan().timeline->runs[reader.segment_at(rows.first).run];
  if (!module_ || !is_counted_ || !std::ranges::contains(*run.schema, kModule, &Field::name)) return;
  Tally counts;
  samples_.for_each(rows, times, reader, [&](const Tuples& events, const Indices& samples) {
    for (const uint32_t sample : samples) ++counts[key(kAllSlot, sample)];
    const std::vector<double> modules = events.evaluate(*module_);
    for (const uint32_t event : events.select(*is_counted_)) {
      const double module = modules[event];
      if (!std::isfinite(module)) continue;
      const auto slot =
          static_cast<size_t>(std::fmod(std::fmod(module, kModuleSlots) + kModuleSlots, kModuleSlots));
      ++counts[key(slot, samples[event])];
      if (static_cast<double>(slot) != module) ++counts[key(kFoldedSlot, 0)];
    }
  });
  for (const auto& [each, number] : counts) page.count(each, number);
}

// A source in another module lowers a module's share, and a higher threshold its rate. So it is missed only
// if both say so.
void ModuleCheck::conclude(const Tally& total) const {
  if (!module_) return;
  using Sample = TimeSamples::Sample;
  const std::vector<Sample> samples = samples_.all();
  auto events_of = [&](size_t slot) {
    return [&, slot](const Sample& sample) { return total.at(key(slot, sample.index)); };
  };
  auto time_heard = [&](const Sample& sample) { return events_of(kAllSlot)(sample) > 0 ? sample.length : 0; };
  for (size_t slot = 0; slot < kModuleSlots; ++slot)
    if (const auto gap = TimeSamples::gap_in(samples, events_of(slot), {events_of(kAllSlot), time_heard}))
      fail(Fault::kInput,
           "live time: module {}{} seems to be off in {}, so no one live time holds for all that the search "
           "counts. "
           "Leave that time out of `runs` or `times`, and ask for it apart. Or leave the module out, by a "
           "cut on "
           "`module` for each member.",
           slot, total.at(key(kFoldedSlot, 0)) > 0 ? std::format(" (modulo {})", kModuleSlots) : "", *gap);
}

}  // namespace corrow
