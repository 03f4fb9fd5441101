// Live time is the recorded time in scope at which a probe pair would be recorded whole, and pass every veto.
//
// Each row owns the time from its own to the next row's, and the first row also all before it. So slices tile
// time as they tile rows, and the sums are the same however the rows are split.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "live_time/dead_time.h"
#include "live_time/exposure.h"
#include "live_time/gates.h"
#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "live_time/probes.h"
#include "live_time/recorded_check.h"
#include "search/pipeline/event_checks.h"
#include "search/pipeline/prompt_rows.h"
#include "search/spec/reach.h"
#include "search/spec/scope.h"
#include "search/sweep/varied_vetoes.h"

namespace corrow {
namespace {

using expr::Subject;
using expr::Wide;
using Cell = LiveCells::Cell;

constexpr uint64_t kRowsPerStep = 1 << 19;  // A quarter of it if each of many trials lists its dead time.
constexpr size_t kProbesAtOnce = 1 << 15;

// What is tallied for each cell.
enum Sum : uint8_t { kExactlyLive, kProbesTried, kProbesVetoed, kSums };

struct PlacedLook {
  const Look* look;
  Subject place;
  const VariedLook* varied = nullptr;
};

// The live time at one `dt`. The answer is the mean of the first trials, and the others serve its error.
struct Trial {
  size_t index;
  Offsets dt;  // Its two ends are the same.
  // At which a probe passes the gates, and no part that it needs is off. Most trials have the same.
  std::shared_ptr<const TimeSet> prompt_times;
  TimeSet delayed_gates;  // At which it passes those in the delayed event's place: see delayed_times().
  size_t at_prompt = 0;   // Its questions to the DeadTime, in each place.
  size_t at_delayed = 0;
  std::vector<size_t> needs;  // And one for each look that must see an event.
  size_t probes_of = 0;       // The trial under whose keys its probes are tallied.

  // Most trials tally no probes, and so need one key for a cell.
  uint64_t key(const Cell& cell, Sum sum) const {
    if (sum == kExactlyLive && probes_of != index) return (1 + index) * kFirstOutputKey + cell.index;
    return (1 + probes_of) * kFirstOutputKey + cell.index * kSums + sum;
  }
};

TimeSet live_in(const TimeSet& times, const TimeSet& dead) {
  if (times.empty()) return {};
  return times_without(times, reaching(dead, times.front().start, times.back().end - 1));
}

// Sums the time in which probes are live in both their places, given when they are in the delayed event's.
class BothPlaces {
 public:
  BothPlaces(const Shifts* shifts, TimeSet delayed) : delayed_(std::move(delayed)) {
    if (shifts) exposure_.emplace(*shifts, delayed_);
  }

  Nanos total(const TimeSet& prompts) const {
    return exposure_ ? exposure_->of(prompts) : total_time(common_times(prompts, delayed_));
  }
  // The same without shifts, for the prompts that are not `dead`, which it need not list.
  Nanos total_without(const TimeSet& prompts, const TimeSet& dead) const {
    Nanos total = 0;
    for (const auto [start, end] : common_times(prompts, delayed_)) {
      total += end - start;
      for (const Interval each : reaching(dead, start, end - 1))
        total -= std::min(each.end, end) - std::max(each.start, start);
    }
    return total;
  }
  bool allow(Nanos prompt, Nanos shift) const { return holds(delayed_, shifted(prompt, shift)); }

 private:
  TimeSet delayed_;
  std::optional<Exposure> exposure_;
};

class LiveTime : public Output {
 public:
  LiveTime(const Plan& plan, std::span<const SearchSpec> variants, const Json& places)
      : plan_(plan),
        shifts_(plan.search().shifts.get()),
        dt_(plan.request.probes.dt),
        cells_(plan, gated_times(plan)),
        variants_(variants.size()),
        varied_(varied_vetoes(plan, variants)),
        places_(places) {
    for (const Cell& cell : cells_.all())
      if (cell.total * shift_count() > std::numeric_limits<Nanos>::max())
        fail(
            Fault::kInput,
            R"(live time: under all shifts, run {} comes to over 292 years. Ask for it in parts, with per = "1 d".)",
            cell.run);
    require_probes_suffice(plan);
    plan_trials();
    if (needs_volume(plan.search())) volume_.emplace(volume_of(plan.request));
  }

  size_t bins() const override {
    const size_t probed =
        std::ranges::count_if(trials_, [](const Trial& each) { return each.probes_of == each.index; });
    return (cells_.all().size() + Tally::kGroupKeys) * (trials_.size() + 2 * probed) + cells_.rows();
  }

  bool has_work(const Plan& plan, const Timeline::Segment& segment) const override {
    const Interval owned = owned_by(segment);
    return may_hold_prompts(plan, segment) ||
           std::ranges::any_of(cells_.within(owned), [&](const Cell& cell) {
             return !common_times({&owned, 1}, cell.times).empty();
           });
  }

  // Whole runs, since a probe's place depends on all of its run's time.
  std::vector<ScopePart> scope_used(const Plan& plan, const Timeline::Segment& segment) const override {
    std::vector<ScopePart> parts;
    if (may_hold_prompts(plan, segment)) parts = Output::scope_used(plan, segment);
    for (const Cell& cell : cells_.within(owned_by(segment)))
      parts.push_back({cell.run, {cell.times.front().start, cell.times.back().end}});
    return parts;
  }

  void complete_narrowed(Json& request) const override {
    request["options"] = {{kScopeTimeKey, cells_.scope_time()}};
  }

  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override {
    Page page;
    Interval owned{.end = first_owned(slice.from.prompt, reader)};
    for (uint64_t row = slice.from.prompt; row < slice.end && !page.resume;) {
      const RowRange rows{row,
                          std::min(row + kRowsPerStep / (needs_events() && mean_of_ > 1 ? 4 : 1), slice.end)};
      row = rows.end;
      owned = {owned.end, first_owned(row, reader)};
      step(rows, owned, reader, page);
      if (row < slice.end && Clock::now() >= limits.until) page.resume = Cursor{row};
    }
    return page;
  }

  void report(const Tally& total, Json& report) const override {
    if (!places_.empty())
      return places_.require_even(cells_.all(), plan_.search().efficiency, [&](const Cell& cell, size_t way) {
        const Trial& trial = trials_[way];
        return std::pair(total.at(trial.key(cell, kProbesTried)), total.at(trial.key(cell, kProbesVetoed)));
      });
    std::vector<std::vector<Estimate>> all;
    for (const Trial& trial : trials_) all.push_back(estimates(trial, total));
    std::vector<LiveCells::Figures> figures;
    for (const auto& [index, cell] : std::views::enumerate(cells_.all())) {
      LiveCells::Figures& own = figures.emplace_back(cell.total * shift_count());
      for (const auto& trial : all | std::views::take(mean_of_))
        own.live += trial[index].live, own.variance += trial[index].variance / mean_of_;
      own.live /= mean_of_;
      // With no `dt` given, the mean is a guess. Within 0.1% of it, the least `dt` gives an exact figure.
      if (mean_of_ > 1 && !plan_.request.probes.mean_dt)
        if (const auto [live, variance] = all[mean_of_][index];
            std::max(live - own.live, own.live - live) <= own.live / 1000)
          own.live = live, own.variance = variance;
      for (const auto& trial : all | std::views::drop(plan_.request.probes.mean_dt ? mean_of_ : 0)) {
        own.below = std::max(own.below, own.live - trial[index].live);
        own.above = std::max(own.above, trial[index].live - own.live);
      }
    }
    report["live_time"] = cells_.report(figures);
  }

 private:
  struct Placed {
    Nanos time;
    uint64_t seed;
    Nanos shift;
    const Cell* cell;
  };

  struct Estimate {
    Wide live;
    long double variance;
  };

  bool needs_events() const { return !plan_.vetoes.empty(); }

  // Without a mean `dt`, the pairs may lie anywhere in the window, and with one, they may all lie at that.
  void plan_trials() {
    const SearchSpec& search = plan_.search();
    const auto& [at_prompt, at_delayed] = plan_.request.probes.needed_parts;
    prompt_off_ = prolonged(plan_.off.of_any(at_prompt), search.gap_margin);
    const TimeSet delayed_off = prolonged(plan_.off.of_any(at_delayed), search.delayed_margin());
    const TimeSet recorded = recorded_time(*plan_.timeline);
    const TimeSet in_scope = times_without(delayed_scope(plan_.search(), *plan_.timeline), delayed_off);
    unrecorded_ = times_without(in_scope, recorded);
    const std::optional<Nanos> mean = plan_.request.probes.mean_dt;
    std::vector<Nanos> dts = spread_over(dt_, mean);
    mean_of_ = dts.size();
    if (mean_of_ > 1) require_level(plan_.request.level, kLevel9, "live time that is a mean over the window");
    if (mean_of_ > 1) dts.append_range(mean ? std::vector{*mean} : std::vector{dt_.low, dt_.high});
    if (!places_.empty()) dts = std::vector(PairPlaces::kWays, dts[mean_of_ / 2]), mean_of_ = 1;
    of_delayed_ = common_times(in_scope, recorded);
    if (const Offsets least{dt_.low, dt_.low}; shifts_)
      refuse_shifts_out_of_scope(plan_, cells_,
                                 with_delayed_at(probe_times(plan_, Subject::kDelayed, least), least));
    const bool gates_move = std::ranges::any_of(
        plan_.search().pair_cut().inputs(),
        [](const expr::Input& input) { return input.subject == Subject::kDelayed && is_run_or_time(input); });
    std::shared_ptr<const TimeSet> prompt_times;
    for (const Nanos each : dts) {
      const Offsets dt{each, each};
      if (gates_move || trials_.empty())
        prompt_times =
            std::make_shared<TimeSet>(times_without(probe_times(plan_, Subject::kPrompt, dt), prompt_off_));
      plan_looks(
          trials_.emplace_back(trials_.size(), dt, prompt_times, probe_times(plan_, Subject::kDelayed, dt)));
    }
  }

  // Those of `times` from which a delayed event may lie `dt` later.
  TimeSet with_delayed_at(const TimeSet& times, Offsets dt) const {
    return common_times(times,
                        prompts_for(common_times(prompts_for(times, {-dt.low, -dt.high}), of_delayed_), dt));
  }

  // Those of `times` that are like Trial::prompt_times in the delayed event's place. A million outages would
  // be too many to list for each trial.
  TimeSet delayed_times(const Trial& trial, const TimeSet& times) const {
    return with_delayed_at(common_times(times, trial.delayed_gates), trial.dt);
  }

  void plan_looks(Trial& trial) {
    std::map<Subject, std::vector<const Look*>> exact;  // By place.
    probed_.clear(), probed_needs_.clear();
    for (const auto& [spec, veto, varied] : std::views::zip(plan_.search().vetoes, plan_.vetoes, varied_)) {
      if (spec.use == LookSpec::Use::kNeed) {
        const std::vector sides(std::from_range,
                                veto.looks | std::views::transform([](const Look& look) { return &look; }));
        if (std::ranges::none_of(veto.looks, depends_on_pair))
          trial.needs.push_back(dead_time_.ask(plan_, sides, trial.dt));
        else
          probed_needs_.push_back(&veto);
        continue;
      }
      for (size_t side = 0; const Look& look : veto.looks) {
        const VariedLook* own = varied.empty() ? nullptr : &varied[side++];
        check(!own || depends_on_pair(look), "variants differ only in vetoes that are probed");
        if (depends_on_pair(look))
          probed_.push_back({&look, veto.place, own});
        else
          exact[veto.place].push_back(&look);
      }
    }
    std::ranges::stable_partition(probed_, std::logical_not(), &PlacedLook::varied);
    trial.at_prompt = dead_time_.ask(plan_, exact[Subject::kPrompt], trial.dt);
    trial.at_delayed = dead_time_.ask(plan_, exact[Subject::kDelayed], trial.dt);
    auto any_probed = [&](auto test) {
      return std::ranges::any_of(probed_, [&](const PlacedLook& each) { return test(*each.look); });
    };
    const bool tries_all = !places_.empty() || any_probed(reads_delayed_time),
               moves = tries_all || any_probed(lies_by_delayed);
    if (tries_all || (moves && trial.index >= mean_of_)) trial.probes_of = trial.index;
    sharing_ = moves && !tries_all ? mean_of_ : 1;
  }

  bool has_probes(const Trial& trial) const {
    return !probed_.empty() && (trial.index < sharing_ || trial.probes_of == trial.index);
  }

  // For each cell.
  std::vector<Estimate> estimates(const Trial& trial, const Tally& total) const {
    std::optional<BothPlaces> unvetoed;  // If no node had anything to measure.
    if (!needs_events() || plan_.timeline->segments.empty())
      unvetoed.emplace(shifts_, delayed_times(trial, {kAllTime}));
    int64_t all_tried = 0, all_vetoed = 0;
    for (const Cell& cell : cells_.all()) {
      all_tried += total.at(trial.key(cell, kProbesTried));
      all_vetoed += total.at(trial.key(cell, kProbesVetoed));
    }
    std::vector<Estimate> all;
    for (const Cell& cell : cells_.all()) {
      Nanos live = unvetoed ? unvetoed->total(common_times(cell.times, *trial.prompt_times))
                            : total.at(trial.key(cell, kExactlyLive));
      double error = 0;
      if (!probed_.empty()) {
        int64_t tried = total.at(trial.key(cell, kProbesTried));
        int64_t vetoed = total.at(trial.key(cell, kProbesVetoed));
        // Laplace's rule, so that the error is not 0 when no probe, or every one, was vetoed.
        double chance = static_cast<double>(vetoed + 1) / static_cast<double>(tried + 2);
        error = static_cast<double>(live) * std::sqrt(chance * (1 - chance) / static_cast<double>(tried + 1));
        // A cell whose probes all fell in its exactly dead time pays what the others do.
        if (tried == 0) std::tie(tried, vetoed) = std::pair(all_tried, all_vetoed);
        if (tried > 0) live -= static_cast<Nanos>(Wide{live} * vetoed / tried);
      }
      all.push_back({live, static_cast<long double>(error) * error});
    }
    return all;
  }

  Wide shift_count() const { return shifts_ ? std::ssize(shifts_->all()) : 1; }

  Interval owned_by(const Timeline::Segment& segment) const {
    const auto& segments = plan_.timeline->segments;
    const size_t next = plan_.timeline->segment_of(segment.first_row) + 1;
    return {segment.first_row == 0 ? kAllTime.start : segment.stored.first_time,
            next == segments.size() ? kAllTime.end : segments[next].stored.first_time};
  }

  Nanos first_owned(uint64_t row, Reader& reader) const {
    const Timeline& timeline = *plan_.timeline;
    if (row == 0) return kAllTime.start;
    if (row == timeline.rows()) return kAllTime.end;
    const Timeline::Segment& segment = timeline.segments[timeline.segment_of(row)];
    if (row == segment.first_row) return segment.stored.first_time;
    return reader.time_of(segment, row - segment.first_row);
  }

  TimeSet in_scope(Interval stretch) const {
    TimeSet times;
    for (const Cell& cell : cells_.within(stretch))
      for (const Interval& each : common_times({&stretch, 1}, cell.times)) extend(times, each);
    return times;
  }

  void step(RowRange rows, Interval owned, Reader& reader, Page& page) const {
    check_events_around(rows, reader);
    refuse_unrecorded_prompts(reader, rows, prompt_off_);
    const TimeSet times = live_in(in_scope(owned), prompt_off_);
    if (times.empty()) return;
    check_events_around(times, reader);
    refuse_unrecorded_delayed(reader, times, unrecorded_);
    if (!needs_events()) return;
    const TimeSet reached = reached_from(times);
    std::vector<Interval> all = times;
    for (const Trial& trial : trials_)
      if (shifts_) all.append_range(delayed_times(trial, reached));
    const std::vector<TimeSet> dead = dead_time_.answers(reader, united(std::move(all)));
    for (const Trial& trial : trials_) measure(trial, owned, times, reached, dead, reader, page);
  }

  // `reached` holds `times` under every shift, and `dead` has the answers for both.
  void measure(const Trial& trial, Interval owned, const TimeSet& times, const TimeSet& reached,
               std::span<const TimeSet> dead, Reader& reader, Page& page) const {
    const std::span<const Cell> cells = cells_.within(owned);
    TimeSet heard = common_times(times, *trial.prompt_times);
    for (const size_t need : trial.needs) heard = common_times(heard, dead[need]);
    const BothPlaces places(shifts_, live_in(delayed_times(trial, reached), dead[trial.at_delayed]));

    std::vector<Placed> placed;
    auto try_placed = [&] {
      for (auto batch : placed | std::views::chunk(kProbesAtOnce)) count_vetoed(trial, batch, reader, page);
      placed.clear();
    };
    for (const Cell& cell : cells) {
      const TimeSet open = common_times(cell.times, heard);
      if (!shifts_ && !has_probes(trial)) {
        page.count(trial.key(cell, kExactlyLive), places.total_without(open, dead[trial.at_prompt]));
        continue;
      }
      const TimeSet own = live_in(open, dead[trial.at_prompt]);
      page.count(trial.key(cell, kExactlyLive), places.total(own));
      if (!has_probes(trial)) continue;
      const size_t before = placed.size();
      auto stretch = own.begin();
      for (const Placed& probe : place_probes(cell, owned)) {
        if (trial.index < sharing_ && seeded_random(~probe.seed, 1) % sharing_ != trial.index) continue;
        while (stretch != own.end() && stretch->end <= probe.time) ++stretch;
        if (stretch != own.end() && probe.time >= stretch->start && places.allow(probe.time, probe.shift))
          placed.push_back(probe);
      }
      page.count(trial.key(cell, kProbesTried), static_cast<int64_t>(placed.size() - before));
      if (placed.size() >= kProbesAtOnce) try_placed();
    }
    try_placed();
  }

  // Holds those times under every shift.
  TimeSet reached_from(const TimeSet& times) const {
    TimeSet reached;
    for (Offsets stretch : shifts_ ? shifts_->stretches({}) : std::vector<Offsets>(1))
      extend(reached, {shifted(times.front().start, stretch.low), shifted(times.back().end, stretch.high)});
    return reached;
  }

  // The cell's time is cut into equal parts, with a probe somewhere in each. These are the ones in `owned`.
  std::vector<Placed> place_probes(const Cell& cell, Interval owned) const {
    const TimeSet times = common_times({&owned, 1}, cell.times);
    if (times.empty()) return {};
    const Interval earlier{kAllTime.start, owned.start};
    const Nanos skipped = total_time(common_times({&earlier, 1}, cell.times));
    std::vector<Placed> placed;
    auto stretch = times.begin();
    Nanos before = skipped;  // The cell's time before `stretch`.
    for (auto part = static_cast<uint64_t>(Wide{skipped} * cell.probes / cell.total); part < cell.probes;
         ++part) {
      uint64_t seed = seeded_random(cell.seed, part);
      auto into_cell = static_cast<Nanos>((Wide{part} * cell.total + seed % cell.total) / cell.probes);
      if (into_cell < skipped) continue;
      for (; into_cell - before >= stretch->end - stretch->start; ++stretch) {
        before += stretch->end - stretch->start;
        if (stretch + 1 == times.end()) return placed;
      }
      const Nanos shift = shifts_ ? shifts_->all()[seeded_random(~seed, 0) % shifts_->all().size()] : 0;
      placed.push_back({stretch->start + (into_cell - before), seed, shift, &cell});
    }
    return placed;
  }

  // Each probe borrows the place or the time of a pair. That may lie beyond a short cell, so that most of
  // what vetoes the probe is out of the pair's reach.
  std::vector<Nanos> borrow_pairs(size_t way, std::span<const Placed> placed,
                                  std::span<ProbeVolume::Point> points) const {
    Nanos far = 0;
    for (const PlacedLook& each : probed_) far = std::max(far, reach_of(*each.look, dt_));
    far = shifted(far, far);
    std::vector<Nanos> own;
    for (const auto [probe, point] : std::views::zip(placed, points)) {
      const TimeSet& times = probe.cell->times;
      const auto& pair =
          places_.pick({shifted(times.front().start, -far), shifted(times.back().end, far)}, probe.seed);
      if (way & PairPlaces::kAtPlace) point = pair.point;
      if (way & PairPlaces::kWithoutOwn) own.push_back(pair.time);
    }
    return own;
  }

  void count_vetoed(const Trial& trial, std::span<const Placed> placed, Reader& reader, Page& page) const {
    std::vector<ProbeVolume::Point> points;
    if (volume_)
      points = volume_->draw(std::vector(std::from_range, placed | std::views::transform(&Placed::seed)));
    std::vector<Nanos> own;
    if (!places_.empty()) own = borrow_pairs(trial.index, placed, points);
    Probes at_prompt(plan_, trial.dt.high, {std::from_range, placed | std::views::transform(&Placed::time)},
                     points, own);
    auto later = [](const Placed& probe) { return shifted(probe.time, probe.shift); };
    Probes at_delayed(plan_, trial.dt.high, {std::from_range, placed | std::views::transform(later)}, points,
                      own);
    auto in = [&](Subject place) -> Probes& { return place == Subject::kPrompt ? at_prompt : at_delayed; };

    std::vector<uint8_t> vetoed(placed.size());
    RowSets sets(1 + variants_, placed.size());  // Those vetoed for all variants, and the others for each.
    for (const VetoPlan* need : probed_needs_) {
      std::vector<uint8_t> met(placed.size());
      for (const Look& look : need->looks)
        at_prompt.for_each_match(reader, look, trial.dt, met, [&](const Events&, const Matches& matches) {
          for (const uint32_t probe : matches.anchors) met[probe] = 1;
        });
      for (const uint32_t probe : indices_where(met.size(), [&](uint32_t each) { return !met[each]; })) {
        vetoed[probe] = 1;
        sets.insert(0, probe);
      }
    }
    for (const auto& [look, place, varied] : probed_) {
      Probes& probes = in(place);
      RowSets seen(varied ? varied->ladders.programs().size() : 0, placed.size());
      probes.for_each_match(reader, *look, trial.dt, vetoed,
                            [&](const Events& events, const Matches& matches) {
                              auto select = [&](const expr::Program& test, const Indices& among) {
                                return probes.select(test, events, matches.take(among));
                              };
                              if (varied) return varied->ladders.climb(matches.anchors, select, seen);
                              for (uint32_t probe : matches.anchors) {
                                vetoed[probe] = 1;
                                sets.insert(0, probe);
                              }
                            });
      if (!varied) continue;
      varied->ladders.finish(seen);
      for (size_t variant = 0; variant < variants_; ++variant)
        std::ranges::transform(sets[1 + variant], seen[varied->tests[variant]], sets[1 + variant].begin(),
                               std::bit_or());
    }
    for (size_t first = 0, end = 0; first < placed.size(); first = end) {
      while (end < placed.size() && placed[end].cell == placed[first].cell) ++end;
      const uint64_t key = trial.key(*placed[first].cell, kProbesVetoed);
      page.count(key, sets.count(0, first, end));
      for (size_t variant = 0; variant < variants_; ++variant)
        page.count(key_for(variant, key), sets.count(1 + variant, first, end));
    }
  }

  const Plan& plan_;
  const Shifts* shifts_;
  const Offsets dt_;
  const LiveCells cells_;
  const size_t variants_;  // That the plan stands for. They differ only in vetoes that are probed.
  const std::vector<std::vector<VariedLook>> varied_;
  const PairPlaces places_;  // If there are any, the trials only check the volume, one in each way.
  std::vector<Trial> trials_;
  size_t mean_of_ = 1;  // The answer is the mean of so many trials.
  size_t sharing_ = 1;  // So many trials share out one set of probes.
  std::vector<PlacedLook> probed_;
  TimeSet of_delayed_;  // Where a delayed event may lie.
  TimeSet unrecorded_;  // Where no delayed event may lie, of the times that the search would take it from.
  TimeSet prompt_off_;  // When a part is off that a prompt needs.
  DeadTime dead_time_;
  std::vector<const VetoPlan*> probed_needs_;  // Each comes with a veto that is probed.
  std::optional<ProbeVolume> volume_;
};

}  // namespace

std::unique_ptr<Output> live_time_output(const Plan& plan, std::span<const SearchSpec> variants,
                                         const Json& places) {
  return std::make_unique<LiveTime>(plan, variants, places);
}

}  // namespace corrow
