#include "search/live_time/module_check.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "search/live_time/cut_parts.h"
#include "search/live_time/probe_volume.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;
using Halves = std::array<uint32_t, 2>;

// The only fold that nodes of release 0.6.1 fill, and that its gateways read.
constexpr size_t kCoarseSlots = 127;
// The other has the most of these that its keys allow.
constexpr std::array<size_t, 4> kFineSlots = {8191, 2039, 509, 131};
constexpr size_t kMostFineKeys = 1 << 21;
constexpr size_t kUsualModules = 16;
constexpr size_t kMostClauses = 16;  // Of each member.
// A cut drops a module if none of its events passes, though so many would by the other modules' share.
constexpr double kMissing = 20;

size_t fine_slots(size_t samples) {
  const auto* const fitting =
      std::ranges::find_if(kFineSlots, [&](size_t slots) { return slots * samples <= kMostFineKeys; });
  return fitting == kFineSlots.end() ? kFineSlots.back() : *fitting;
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
    : samples_(plan, cells) {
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
  const Fold coarse{kCoarseSlots, false, first_key};
  folds_ = {{fine_slots(samples_.indices()), true, bits_key(coarse, coarse.slots + 1, 0)}, coarse};
}

size_t ModuleCheck::Fold::slot_of(double module) const {
  if (!std::isfinite(module)) return slots;
  if (parts_fractions && module != std::trunc(module))
    return seeded_random(std::bit_cast<uint64_t>(module), 0) % slots;
  const auto prime = static_cast<double>(slots);
  return static_cast<size_t>(std::fmod(std::fmod(module, prime) + prime, prime));
}

uint64_t ModuleCheck::passing_key(const Fold& fold, size_t slot, size_t sum) const {
  return key(fold, fold.slots + 2, 0) + slot * (1 + cuts_.size()) + sum;
}

uint64_t ModuleCheck::bits_key(const Fold& fold, size_t slot, size_t half) const {
  return passing_key(fold, fold.slots + 1, 0) + slot * 2 + half;
}

size_t ModuleCheck::bins() const { return folds_.size() * kUsualModules * samples_.indices(); }

void ModuleCheck::count(RowRange rows, const TimeSet& times, Reader& reader, Page& page) const {
  const Timeline::Run& run = reader.plan().timeline->runs[reader.segment_at(rows.first).run];
  if (!module_ || !is_counted_ || !std::ranges::contains(*run.schema, kModule, &Field::name)) return;
  Tally counts;
  samples_.for_each(rows, times, reader, [&](const Tuples& events, const Indices& samples) {
    const std::vector<double> modules = events.evaluate(*module_);
    const Indices counted = events.select(*is_counted_);
    std::vector<Indices> passing{all_below(events.size())};
    for (const expr::Program& cut : cuts_ | std::views::values) passing.push_back(events.select(cut));
    for (const Fold& fold : folds_) {
      std::vector<size_t> slots;
      slots.reserve(modules.size());
      for (const auto [module, sample] : std::views::zip(modules, samples)) {
        const size_t slot = slots.emplace_back(fold.slot_of(module));
        ++counts[key(fold, fold.slots, sample)];
        const auto halves = std::bit_cast<Halves>(module);
        for (const size_t half : {0, 1}) counts[bits_key(fold, slot, half)] += halves[half];
      }
      for (const uint32_t event : counted) {
        if (slots[event] == fold.slots) continue;
        ++counts[key(fold, slots[event], samples[event])];
        if (static_cast<double>(slots[event]) != modules[event]) ++counts[folded_key(fold)];
      }
      for (size_t sum = 0; sum < passing.size(); ++sum)
        for (const uint32_t event : passing[sum]) ++counts[passing_key(fold, slots[event], sum)];
    }
  });
  for (const auto& [each, number] : counts) page.count(each, number);
}

bool ModuleCheck::is_dropped(const Fold& fold, size_t slot, const Tally& total) const {
  auto own = [&](size_t sum) { return static_cast<double>(total.at(passing_key(fold, slot, sum))); };
  auto others = [&](size_t sum) {
    int64_t all = 0;
    for (size_t each = 0; each <= fold.slots; ++each) all += total.at(passing_key(fold, each, sum));
    return static_cast<double>(all) - own(sum);
  };
  std::set<Subject> dropping;
  for (size_t sum = 1; sum <= cuts_.size(); ++sum)
    if (own(sum) == 0 && own(0) * others(sum) > kMissing * others(0)) dropping.insert(cuts_[sum - 1].first);
  return dropping.size() >= (share_a_module_ ? 1 : members_);
}

// If a slot has one module, that is the mean of its events' bits.
std::string ModuleCheck::name_of(const Fold& fold, size_t slot, const Tally& total) const {
  const int64_t events = total.at(passing_key(fold, slot, 0));
  const auto low = std::div(total.at(bits_key(fold, slot, 0)), events),
             high = std::div(total.at(bits_key(fold, slot, 1)), events);
  const auto module =
      std::bit_cast<double>(Halves{static_cast<uint32_t>(low.quot), static_cast<uint32_t>(high.quot)});
  if (low.rem == 0 && high.rem == 0 && fold.slot_of(module) == slot) return std::format("{}", module);
  return total.at(folded_key(fold)) > 0 ? std::format("{} (modulo {})", slot, fold.slots)
                                        : std::to_string(slot);
}

void ModuleCheck::conclude(const Tally& total) const {
  for (const Fold& fold : folds_) conclude(fold, total);
}

// A source in another module lowers a module's share, and a higher threshold its rate. So it is missed only
// if both say so.
void ModuleCheck::conclude(const Fold& fold, const Tally& total) const {
  using Sample = TimeSamples::Sample;
  const std::vector<Sample> samples = samples_.all();
  auto events_of = [&](size_t slot) {
    return [&, slot](const Sample& sample) { return total.at(key(fold, slot, sample.index)); };
  };
  auto time_heard = [&](const Sample& sample) {
    return events_of(fold.slots)(sample) > 0 ? sample.length : 0;
  };
  for (size_t slot = 0; slot < fold.slots; ++slot) {
    if (total.at(passing_key(fold, slot, 0)) == 0) continue;
    if (const auto gap = TimeSamples::gap_in(samples, events_of(slot), {events_of(fold.slots), time_heard});
        gap && !is_dropped(fold, slot, total))
      fail(Fault::kInput,
           "live time: module {} seems to be off in {}, so no one live time holds for all that the search "
           "counts. Leave that time out of `runs` or `times`, and ask for it apart. Or leave the module out, "
           "by a cut on `module` for each member.",
           name_of(fold, slot, total), *gap);
  }
}

}  // namespace corrow
