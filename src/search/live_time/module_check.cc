#include "search/live_time/module_check.h"

#include <algorithm>
#include <cmath>

#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

// Modules are told apart by their remainder by this prime, which bounds the tally. Two more slots have all
// events, and those whose module is not its own remainder.
constexpr size_t kModuleSlots = 127;
constexpr size_t kAllSlot = kModuleSlots;
constexpr size_t kFoldedSlot = kModuleSlots + 1;
constexpr size_t kMostClauses = 16;  // Of each member.
// A cut drops a module if none of its events passes, though so many would by the other modules' share.
constexpr double kMissing = 20;

// kAllSlot if it is no number.
size_t slot_of(double module) {
  if (!std::isfinite(module)) return kAllSlot;
  return static_cast<size_t>(std::fmod(std::fmod(module, kModuleSlots) + kModuleSlots, kModuleSlots));
}

std::vector<Input> modules_of_members() {
  return {Input::column(kModule, Subject::kPrompt), Input::column(kModule, Subject::kDelayed)};
}

bool share_a_module(const SearchSpec& search) {
  return std::ranges::any_of(search.pair_cut().conjuncts(), [&](const Expression& test) {
    const expr::Node& node = test.root();
    return node.op == expr::Op::kEqual && node.operands[0]->op == expr::Op::kInput &&
           node.operands[1]->op == expr::Op::kInput && test.inputs() == modules_of_members();
  });
}

// Passes the events whose module the cuts allow for a member.
Expression counted_modules(const SearchSpec& search) {
  const Expression cut = search.pair_cut();
  std::vector<Expression> allowed;
  for (const Input& own : modules_of_members() | std::views::take(search.window ? 2 : 1))
    allowed.push_back(cut.relaxed([&](const Expression& test) { return test.inputs() == std::vector{own}; })
                          .with_subject(own.subject, Subject::kEvent));
  return share_a_module(search) ? Expression::all_of(allowed) : Expression::any_of(allowed);
}

}  // namespace

ModuleCheck::ModuleCheck(const Plan& plan, const LiveCells& cells, uint64_t first_key)
    : samples_(plan, cells), first_key_(first_key) {
  if (!std::ranges::contains(plan.schema(), kModule, &Field::name)) return;
  module_.emplace(expression_of(Input::column(kModule)), expr::Layout::of(plan.schema()));
  is_counted_.emplace(counted_modules(plan.search()), expr::Layout::of(plan.schema()));
  share_a_module_ = share_a_module(plan.search());
  members_ = plan.search().window ? 2 : 1;
  for (const Input& module : modules_of_members() | std::views::take(members_)) {
    const Expression own = own_cut(plan.search().pair_cut(), module.subject);
    std::vector<Expression> cuts = clauses_of(own);
    cuts.resize(std::min(cuts.size(), kMostClauses));
    if (cuts.size() > 1) cuts.push_back(own);
    for (const Expression& cut : cuts)
      if (!cut.inputs().empty()) cuts_.emplace_back(module.subject, plan.compile(cut));
  }
}

uint64_t ModuleCheck::passing_key(size_t slot, size_t sum) const {
  return key(kFoldedSlot + 1, 0) + slot * (1 + cuts_.size()) + sum;
}

void ModuleCheck::count(RowRange rows, const TimeSet& times, Reader& reader, Page& page) const {
  const Timeline::Run& run = reader.plan().timeline->runs[reader.segment_at(rows.first).run];
  if (!module_ || !is_counted_ || !std::ranges::contains(*run.schema, kModule, &Field::name)) return;
  Tally counts;
  samples_.for_each(rows, times, reader, [&](const Tuples& events, const Indices& samples) {
    for (const uint32_t sample : samples) ++counts[key(kAllSlot, sample)];
    const std::vector<double> modules = events.evaluate(*module_);
    std::vector<size_t> slots(std::from_range, modules | std::views::transform(slot_of));
    for (const uint32_t event : events.select(*is_counted_)) {
      if (slots[event] == kAllSlot) continue;
      ++counts[key(slots[event], samples[event])];
      if (static_cast<double>(slots[event]) != modules[event]) ++counts[key(kFoldedSlot, 0)];
    }
    for (const size_t slot : slots) ++counts[passing_key(slot, 0)];
    for (size_t sum = 1; const expr::Program& cut : cuts_ | std::views::values) {
      for (const uint32_t event : events.select(cut)) ++counts[passing_key(slots[event], sum)];
      ++sum;
    }
  });
  for (const auto& [each, number] : counts) page.count(each, number);
}

bool ModuleCheck::is_dropped(size_t slot, const Tally& total) const {
  auto own = [&](size_t sum) { return static_cast<double>(total.at(passing_key(slot, sum))); };
  auto others = [&](size_t sum) {
    int64_t all = 0;
    for (size_t each = 0; each <= kAllSlot; ++each) all += total.at(passing_key(each, sum));
    return static_cast<double>(all) - own(sum);
  };
  std::set<Subject> dropping;
  for (size_t sum = 1; sum <= cuts_.size(); ++sum)
    if (own(sum) == 0 && own(0) * others(sum) > kMissing * others(0)) dropping.insert(cuts_[sum - 1].first);
  return dropping.size() >= (share_a_module_ ? 1 : members_);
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
    if (const auto gap = TimeSamples::gap_in(samples, events_of(slot), {events_of(kAllSlot), time_heard});
        gap && !is_dropped(slot, total))
      fail(Fault::kInput,
           "live time: module {}{} seems to be off in {}, so no one live time holds for all that the search "
           "counts. "
           "Leave that time out of `runs` or `times`, and ask for it apart. Or leave the module out, by a "
           "cut on "
           "`module` for each member.",
           slot, total.at(key(kFoldedSlot, 0)) > 0 ? std::format(" (modulo {})", kModuleSlots) : "", *gap);
}

}  // namespace corrow
