#include "search/sweep/sweep.h"

#include <algorithm>

#include "base/steps.h"
#include "search/pipeline/name_check.h"
#include "search/spec/implication.h"
#include "search/sweep/varied_pairs.h"
#include "search/sweep/varied_vetoes.h"

namespace corrow {
namespace {

// Within what a gateway admits for one user.
constexpr size_t kMostBins = 4'000'000;
constexpr size_t kBinsPerSlot = 256;  // What a tally's smallest arrays take.
constexpr size_t kMostIncrements = 2 * kMostBins;
constexpr Duration kTimePerPage = 30ms;
// A few seconds' work, which each node repeats. Proofs grow as the square of the cuts.
constexpr uint64_t kMostPlanningSteps = 500'000'000;

}  // namespace

Sweep::Planned::Planned(Family family, const std::shared_ptr<const Timeline>& timeline, size_t its_slot,
                        const OutputMaker& make)
    : plan(std::move(family.request), timeline), places(std::move(family.places)), slot(its_slot) {
  check(!plan.request.by || plan.request.output != SearchOutput::kRates, "the keys of a search fit its slot");
  if (!plan.request.stands_for_several)
    output = make(plan, {});
  else if (plan.request.output == SearchOutput::kLiveTime)
    output = make(plan, family.variants);
  else if (plan.request.output == SearchOutput::kCutFlow)
    output = varied_pairs_output(plan, family.variants, cut_flow_output(family.variants.front()));
  else
    output = varied_pairs_output(plan, family.variants, make(plan, {}));
}

Sweep::Sweep(const Json& request, const std::shared_ptr<const Timeline>& timeline, const OutputMaker& make) {
  const StepLimit limit(
      kMostPlanningSteps,
      Error(Fault::kInput, std::format("comparing the sweep's cuts is over the limit of {} steps. {}",
                                       kMostPlanningSteps, kSplitTheSweep)));
  for (Family& family : read_families(request, *timeline)) {
    for (const SearchSpec& variant : family.variants)
      for (const std::string& warning : variant.warnings)
        if (!std::ranges::contains(warnings_, warning)) warnings_.push_back(warning);
    const size_t slot = searches_ + families_.size();
    const std::vector<size_t> places = family.places;
    const Planned& planned = for_places(places, [&]() -> Planned& {
      return families_.emplace_back(std::move(family), timeline, slot, make);
    });
    searches_ += planned.places.size();
    bins_ += planned.places.size() * (planned.output->bins() + kBinsPerSlot);
    if (bins_ > kMostBins && searches_ > 1)
      fail(Fault::kInput, "sweep: its answers are over the limit of {} numbers in all. {}", kMostBins,
           kSplitTheSweep);
  }
}

void Sweep::check_samples(SegmentCache& cache) const {
  for (const Planned& family : families_)
    for_place(family.places.front(), [&] { check_by_rows(family.plan, cache); });
}

bool Sweep::has_work(const Plan& /*plan*/, const Timeline::Segment& segment) const {
  return std::ranges::any_of(
      families_, [&](const Planned& family) { return family.output->has_work(family.plan, segment); });
}

// A page must end at the same row for all. The family that has been the slowest sets it.
Page Sweep::run(const Slice& slice, const PageLimits& limits, Reader& reader) const {
  const Timeline::Segment& segment = reader.segment_at(slice.from.prompt);
  std::vector<const Planned*> busy;
  for (const Planned& family : families_)
    if (family.output->has_work(family.plan, segment)) busy.push_back(&family);
  Page page;
  if (busy.empty()) return page;
  const Planned* slowest =
      std::ranges::max(busy, {}, [](const Planned* family) { return family->nanoseconds.load(); });
  const Cursor reached = add_page(*slowest, slice, limits, reader, page);
  const Cursor end = busy.size() == 1 || reached.delayed == 0 ? reached : Cursor{reached.prompt + 1};
  for (const Planned* family : busy) {
    for (Cursor from = family == slowest ? reached : slice.from; from < end;) {
      reader.pause_point();
      PageLimits own = limits;
      own.until = Clock::now() + kTimePerPage;
      from = add_page(*family, {from, end.prompt}, own, reader, page);
    }
  }
  if (end.prompt < slice.end) page.resume = end;
  return page;
}

Cursor Sweep::add_page(const Planned& family, const Slice& slice, const PageLimits& limits, Reader& outer,
                       Page& all) {
  const auto began = Clock::now();
  Reader reader(family.plan, outer);
  const Page page = for_places(family.places, [&] { return family.output->run(slice, limits, reader); });
  family.nanoseconds += std::chrono::nanoseconds(Clock::now() - began).count();
  for (const auto& [key, number] : page.tally) all.count(key + (uint64_t{family.slot} << kSlotBits), number);
  if (all.tally.size() > kMostIncrements) {
    Tally sums;
    corrow::add(sums, std::exchange(all.tally, {}));
    for (const auto& [key, number] : sums) all.count(key, number);
  }
  return page.resume.value_or(Cursor{slice.end});
}

void Sweep::report(const Tally& total, Json& report) const {
  std::vector<std::vector<Increment>> slots(searches_ + families_.size());
  for (const auto& [key, number] : total) {
    const uint64_t slot = (key & ~Tally::kSparse) >> kSlotBits;
    slots[slot].emplace_back(key - (slot << kSlotBits), number);
  }
  Json::array_t answers(searches_);
  for (const Planned& family : families_) {
    for (size_t variant = 0; variant < family.places.size(); ++variant) {
      Tally own;
      for (size_t slot : {family.slot, family.slot + 1 + variant}) corrow::add(own, slots[slot]);
      Json& answer = answers[family.places[variant]];
      answer["count"] = own.at(kCountKey);
      for_place(family.places[variant], [&] { family.output->report(own, answer); });
      if (variant == 0) report["entries"] = std::max(report["entries"].get<int64_t>(), own.at(kEntriesKey));
    }
    const Nanos final_until = shifted(family.plan.timeline->watermark, -family.plan.needs.reach.high);
    report["final_until"] = std::min(report["final_until"].get<Nanos>(), final_until);
  }
  report.erase("count");
  report["warnings"] = warnings_;
  report["sweep"] = std::move(answers);
}

}  // namespace corrow
