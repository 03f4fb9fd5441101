// Live time is the recorded time in scope at which a probe pair would be recorded whole, and pass every veto.
//
// Each row owns the time from its own to the next row's, and the first row also all before it. So slices tile
// time as they tile rows, and the sums are the same however the rows are split.
#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

#include "live_time/advice.h"
#include "live_time/dead_time.h"
#include "live_time/exposure.h"
#include "live_time/gates.h"
#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "live_time/place_check.h"
#include "live_time/probes.h"
#include "live_time/recorded_check.h"
#include "live_time/uneven_pairs.h"
#include "search/exact/event_checks.h"
#include "search/exact/prompt_rows.h"
#include "search/spec/cut_parts.h"
#include "search/spec/reach.h"
#include "search/spec/scope.h"
#include "search/sweep/varied_vetoes.h"

namespace corrow {
namespace {

using expr::Subject;
using expr::Wide;
using Cell = LiveCells::Cell;

constexpr uint64_t kRowsPerStep = 1 << 19;
constexpr size_t kProbesAtOnce = 1 << 15;

// What is tallied for each cell.
enum Sum : uint8_t { kExactlyLive, kProbesTried, kProbesVetoed, kSums };

// Where the keys of the trial with the greatest `dt` start, those of the trials
// between, and those of the trial with the doubts.
constexpr uint64_t kFirstFarKey = 2 * kFirstOutputKey;
constexpr uint64_t kFirstInnerKey = 4 * kFirstOutputKey;
constexpr uint64_t kFirstDoubtKey = 8 * kFirstOutputKey;
// And those of the first trial's probes in each cell of the volume: the tried, and then the vetoed.
constexpr uint64_t kFirstPlaceKey = 9 * kFirstOutputKey;

// By this share the live times of the least and the greatest `dt` may differ. Pairs that are spread evenly
// between them then have their rate within half of it.
constexpr double kMostDtDifference = 0.02;
constexpr double kByChance = 5;  // Standard errors, by which one row of many may differ.
// Where `dt` is tried between its ends. A pulser's period may divide the window, but not these shares of it
// too.
constexpr std::array kInnerDts = {2 - std::numbers::phi, std::numbers::sqrt2 / 2};

// The live time for probes of one `dt`.
struct Trial {
  Nanos dt;
  uint64_t first_key;
  TimeSet delayed_times;  // At which a probe could pass in the delayed event's place, vetoes aside.
  size_t at_prompt = 0;   // Its questions to the DeadTime, in each place.
  size_t at_delayed = 0;
  std::vector<size_t> needs;  // And one for each look that must see an event.

  uint64_t key(const Cell& cell, Sum sum) const { return first_key + cell.index * kSums + sum; }
};

struct PlacedLook {
  const Look* look;
  Subject place;
  const VariedLook* varied = nullptr;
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
    if (prompts.empty()) return 0;
    if (exposure_) return exposure_->of(prompts);
    Nanos sum = 0;
    for (const auto& [start, end] : reaching(delayed_, prompts.front().start, prompts.back().end - 1))
      for (const Interval& own : reaching(prompts, start, end - 1))
        sum += std::min(own.end, end) - std::max(own.start, start);
    return sum;
  }
  bool allow(Nanos prompt, Nanos shift) const { return holds(delayed_, shifted(prompt, shift)); }

 private:
  TimeSet delayed_;
  std::optional<Exposure> exposure_;
};

class LiveTime : public Output {
 public:
  LiveTime(const Plan& plan, std::span<const SearchSpec> variants)
      : plan_(plan),
        shifts_(plan.search().shifts.get()),
        cells_(plan, probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low)),
        variants_(variants.size()),
        varied_(varied_vetoes(plan, variants)) {
    for (const Cell& cell : cells_.all())
      if (recorded_in(cell) > std::numeric_limits<Nanos>::max())
        fail(
            Fault::kInput,
            R"(live time: under all shifts, run {} comes to over 292 years. Ask for it in parts, with per = "1 d".)",
            cell.run);
    plan_trials();
    refuse_shifts_out_of_scope(plan_, cells_, trials_.front().delayed_times);
    require_probes_suffice(plan);
    plan_looks();
    std::ranges::stable_partition(probed_, std::logical_not(), &PlacedLook::varied);
    if (needs_volume(plan.search())) {
      const expr::Expression of_cuts = volume_of_cuts(plan.request, Changes(plan, cells_.times()));
      volume_.emplace(expr::Expression::all_of({plan.request.probes.volume, of_cuts}));
      place_check_.emplace(plan, of_cuts, *volume_, cells_);
      maps_places_ = plan.request.probes.volume.passes_everything();
    }
  }

  size_t bins() const override { return cells_.all().size() * kSums * trials_.size() + cells_.rows(); }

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
    Interval used = owned_by(segment);
    for (const Interval& stretch : stretches_from(used)) used.end = std::max(used.end, stretch.end);
    for (const Cell& cell : cells_.within(used))
      parts.push_back({cell.run, {cell.times.front().start, cell.times.back().end}});
    return parts;
  }

  void complete_narrowed(Json& request) const override {
    request["options"] = {{kScopeTimeKey, cells_.scope_time()}};
    if (place_check_) place_check_->complete_narrowed(request["options"]);
  }

  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override {
    Page page;
    Interval owned{.end = first_owned(slice.from.prompt, reader)};
    for (uint64_t row = slice.from.prompt; row < slice.end && !page.resume;) {
      const RowRange rows{row, std::min(row + kRowsPerStep, slice.end)};
      row = rows.end;
      owned = {owned.end, first_owned(row, reader)};
      step(rows, owned, reader, page);
      if (row < slice.end && Clock::now() >= limits.until) page.resume = Cursor{row};
    }
    return page;
  }

  void report(const Tally& total, Json& report) const override {
    const std::vector<LiveCells::Figures> figures = figures_of(trials_.front(), total);
    require_cuts_to_ignore_dt();
    for (const Trial& trial : trials_ | std::views::drop(1))
      require_alike(figures, trial, figures_of(trial, total));
    require_slight_doubts(total);
    report["live_time"] = cells_.report(figures);
    if (maps_places_) report_places(total, report[kPlacesKey]);
  }

 private:
  struct Placed {
    Nanos time;
    uint64_t seed;
    Nanos shift;
    const Cell* cell;
  };

  bool needs_events() const { return !plan_.vetoes.empty(); }

  void report_places(const Tally& total, Json& places) const {
    for (const auto [low, high] : volume_.value().box()) places["box"].push_back({low, high});
    for (uint64_t key = kFirstPlaceKey; key < kFirstPlaceKey + ProbeVolume::kCells; ++key) {
      places["tried"].push_back(total.at(key));
      places["passed"].push_back(total.at(key) - total.at(key + ProbeVolume::kCells));
    }
    std::vector<double> sums(1);
    for (const Cell& cell : cells_.all())
      sums.push_back(sums.back() + static_cast<double>(total.at(trials_.front().key(cell, kExactlyLive))));
    for (size_t row = 0; row < cells_.rows(); ++row) {
      const auto [first, end] = cells_.cells_of(row);
      places["before"].push_back(sums[end] - sums[first]);
      places["spans"].push_back(first == end ? Json()
                                             : Json{cells_.all()[first].times.front().start,
                                                    cells_.all()[end - 1].times.back().end});
    }
  }

  void plan_trials() {
    TimeSet allowed = recorded_time(*plan_.timeline);
    unrecorded_ = times_without({&kAllTime, 1}, allowed);
    if (plan_.search().scope_of == SearchSpec::ScopeOf::kBoth) {
      const TimeSet in_scope = delayed_scope(plan_.search(), *plan_.timeline);
      allowed = common_times(allowed, in_scope);
      unrecorded_ = common_times(unrecorded_, in_scope);
    }
    allowed = times_without(allowed, plan_.request.probes.off[1]);
    const auto [least, greatest] = plan_.request.probes.dt;
    const TimeSet passing = probe_times(plan_, Subject::kDelayed, least);
    auto add = [&](Nanos dt, uint64_t key) {
      trials_.push_back({dt, key, common_times(moved(allowed, -dt), passing)});
    };
    add(least, kFirstOutputKey);
    if (greatest == least) return;
    add(greatest, kFirstFarKey);
    const bool vetoes_follow_dt = std::ranges::any_of(
        plan_.vetoes, [](const VetoPlan& veto) { return !std::ranges::all_of(veto.looks, ignores_dt); });
    if (!vetoes_follow_dt) return;
    for (uint64_t key = kFirstInnerKey; const Nanos dt : inner_dts())
      add(dt, std::exchange(key, key + kFirstOutputKey));
  }

  std::vector<Nanos> inner_dts() const {
    const auto [least, greatest] = plan_.request.probes.dt;
    std::vector<Nanos> dts;
    dts.reserve(kInnerDts.size());
    for (double share : kInnerDts)
      dts.push_back(least + static_cast<Nanos>(share * static_cast<double>(greatest - least)));
    return dts;
  }

  void plan_looks() {
    using enum LookSpec::Use;
    std::map<Subject, std::vector<const Look*>> exact, doubted;  // By place.
    std::vector<std::vector<const Look*>> needed;
    for (const auto& [spec, veto, varied] : std::views::zip(plan_.search().vetoes, plan_.vetoes, varied_)) {
      const bool is_exact_need = spec.use == kNeed && std::ranges::none_of(veto.looks, depends_on_pair);
      if (is_exact_need)
        needed.emplace_back(std::from_range,
                            veto.looks | std::views::transform([](const Look& look) { return &look; }));
      else if (spec.use == kNeed)
        probed_needs_.push_back(&veto);
      if (spec.use == kNeed) continue;
      for (size_t side = 0; const Look& look : veto.looks) {
        const VariedLook* own = varied.empty() ? nullptr : &varied[side++];
        check(!own || depends_on_pair(look), "variants differ only in vetoes that are probed");
        if (depends_on_pair(look)) {
          probed_.push_back({&look, veto.place, own});
          continue;
        }
        doubted[veto.place].push_back(&look);
        if (spec.use == kVeto) exact[veto.place].push_back(&look);
      }
    }
    auto ask = [&](Trial& trial, auto looks) {
      trial.at_prompt = dead_time_.ask(plan_, looks[Subject::kPrompt], trial.dt);
      trial.at_delayed = dead_time_.ask(plan_, looks[Subject::kDelayed], trial.dt);
      for (const auto& sides : needed) trial.needs.push_back(dead_time_.ask(plan_, sides, trial.dt));
    };
    if (doubted != exact) {
      doubted_.emplace(trials_.front()).first_key = kFirstDoubtKey;
      ask(*doubted_, doubted);
    }
    for (Trial& trial : trials_) ask(trial, exact);
  }

  // A class or near that drops only some pairs has no one cost in time. It passes as an efficiency if it
  // could not matter, even as a veto.
  void require_slight_doubts(const Tally& total) const {
    if (!doubted_) return;
    std::map<uint32_t, std::pair<double, double>> by_run;
    double window = 0;
    for (const LookSpec& look : plan_.search().vetoes)
      if (look.use == LookSpec::Use::kDoubt)
        window = std::max(window, static_cast<double>(look.to.offset - look.from.offset + doubted_->dt));
    for (const Cell& cell : cells_.all()) {
      const auto live = static_cast<double>(total.at(trials_.front().key(cell, kExactlyLive))),
                 sure = static_cast<double>(total.at(doubted_->key(cell, kExactlyLive)));
      // A short row may hold a few windows by chance.
      if (live > sure)
        require_slight(live, sure, 2 * kSlightShare + kByChance * std::sqrt((live - sure) * window) / live);
      by_run[cell.run].first += live, by_run[cell.run].second += sure;
    }
    double live = 0, sure = 0;
    for (const auto& [own_live, own_sure] : by_run | std::views::values) {
      require_slight(own_live, own_sure, 2 * kSlightShare);  // One run of many may have more by chance.
      live += own_live, sure += own_sure;
    }
    require_slight(live, sure, kSlightShare);
  }

  void require_slight(double live, double sure, double share) const {
    if (live - sure <= share * live) return;
    std::set<std::string> names;
    for (const LookSpec& look : plan_.search().vetoes)
      if (look.use == LookSpec::Use::kDoubt) names.insert(look.name);
    fail(Fault::kInput,
         "live time: by `{}`, the cuts drop some pairs for the events around them and not others, in up to "
         "{:.3g}% of the time. If that is to cost no live time, give {}. "
         "Otherwise move it into `vetoes`, where it holds for every pair.",
         absl::StrJoin(names, "` and `"), 100 * (1 - sure / live), efficiency_with(plan_.search(), names));
  }

  std::vector<LiveCells::Figures> figures_of(const Trial& trial, const Tally& total) const {
    std::optional<BothPlaces> unvetoed;  // If no node had anything to measure.
    if (!needs_events() || plan_.timeline->segments.empty()) unvetoed.emplace(shifts_, trial.delayed_times);
    const Trial& probed = is_probed(trial) ? trial : trials_.front();
    int64_t all_tried = 0, all_vetoed = 0;
    for (const Cell& cell : cells_.all()) {
      all_tried += total.at(probed.key(cell, kProbesTried));
      all_vetoed += total.at(probed.key(cell, kProbesVetoed));
    }
    std::vector<LiveCells::Figures> figures;
    for (const Cell& cell : cells_.all()) {
      Nanos live = unvetoed ? unvetoed->total(while_on(cell.times)) : total.at(trial.key(cell, kExactlyLive));
      double error = 0;
      if (!probed_.empty()) {
        int64_t tried = total.at(probed.key(cell, kProbesTried));
        int64_t vetoed = total.at(probed.key(cell, kProbesVetoed));
        // Laplace's rule, so that the error is not 0 when no probe, or every one, was vetoed.
        double chance = static_cast<double>(vetoed + 1) / static_cast<double>(tried + 2);
        error = static_cast<double>(live) * std::sqrt(chance * (1 - chance) / static_cast<double>(tried + 1));
        // A cell whose probes all fell in its exactly dead time pays what the others do.
        if (tried == 0) std::tie(tried, vetoed) = std::pair(all_tried, all_vetoed);
        if (tried > 0) live -= static_cast<Nanos>(Wide{live} * vetoed / tried);
      }
      figures.push_back({recorded_in(cell), live, static_cast<long double>(error) * error});
    }
    return figures;
  }

  // If not, the share that the first trial's probes lose serves for it.
  bool is_probed(const Trial& trial) const {
    return &trial == &trials_.front()
               ? !probed_.empty()
               : std::ranges::any_of(probed_, [](const PlacedLook& each) { return !ignores_dt(*each.look); });
  }

  // In all, and in each row. A row that holds only a sliver of its interval or run is judged by the whole of
  // that.
  void require_alike(std::span<const LiveCells::Figures> near, const Trial& trial,
                     std::span<const LiveCells::Figures> far) const {
    struct Sums {
      long double near = 0, far = 0, variance = 0;
    };
    std::vector<Sums> before(1);
    for (const auto& [one, other] : std::views::zip(near, far))
      before.push_back({before.back().near + static_cast<long double>(one.live),
                        before.back().far + static_cast<long double>(other.live),
                        before.back().variance + one.variance + other.variance});
    const Sums& all = before.back();
    refuse_difference(all.near, trial.dt, all.far, kMostDtDifference * std::max(all.near, all.far));
    for (size_t row = 0; row < cells_.rows(); ++row) {
      const auto [first, end] = cells_.cells_of(row);
      refuse_difference(before[end].near - before[first].near, trial.dt, before[end].far - before[first].far,
                        kMostDtDifference * static_cast<long double>(cells_.length_of(row) * shift_count()) +
                            kByChance * std::sqrt(std::abs(before[end].variance - before[first].variance)));
    }
  }

  // The cells and trials follow the cuts on run and time as they are for the least `dt`.
  void require_cuts_to_ignore_dt() const {
    const auto [least, greatest] = plan_.request.probes.dt;
    if (least == greatest ||
        std::ranges::none_of(plan_.search().pair_cut().inputs(), [](const expr::Input& input) {
          return input.subject == Subject::kDelayed && is_run_or_time(input);
        }))
      return;
    std::vector<TimeSet> runs;
    for (const Timeline::Run& run : plan_.timeline->runs)
      runs.push_back(common_times(run.recorded, plan_.scope.times_in(run)));
    auto open_times = [&](Nanos dt) {
      const TimeSet passing = probe_times(plan_, Subject::kPrompt, dt);
      const BothPlaces places(shifts_, probe_times(plan_, Subject::kDelayed, dt));
      std::vector<long double> open;
      open.reserve(runs.size());
      for (const TimeSet& times : runs) open.push_back(places.total(common_times(times, passing)));
      return open;
    };
    const std::vector<long double> near = open_times(least);
    std::vector<Nanos> others = inner_dts();
    others.insert(others.begin(), greatest);
    for (const Nanos dt : others) {
      const std::vector<long double> far = open_times(dt);
      const long double one = std::ranges::fold_left(near, 0.0L, std::plus()),
                        other = std::ranges::fold_left(far, 0.0L, std::plus());
      refuse_difference(one, dt, other, kMostDtDifference * std::max(one, other));
      for (size_t run = 0; run < runs.size(); ++run)
        refuse_difference(
            near[run], dt, far[run],
            kMostDtDifference *
                static_cast<long double>(total_time(plan_.timeline->runs[run].recorded) * shift_count()));
    }
  }

  void refuse_difference(long double near, Nanos dt, long double far, long double allowed) const {
    if (std::abs(near - far) <= allowed) return;
    fail(Fault::kInput,
         "live time: it is {:.4g} s for a pair whose `dt` is {} ns, but {:.4g} s if that is {} ns, so the "
         "rate "
         "depends on how the pairs' `dt` is spread. Give their mean as the option `dt` (--dt): the capture "
         "time "
         "for true pairs, and the middle of the window for accidentals.",
         near / 1e9, trials_.front().dt, far / 1e9, dt);
  }

  Wide shift_count() const { return shifts_ ? std::ssize(shifts_->all()) : 1; }

  Wide recorded_in(const Cell& cell) const { return cell.total * shift_count(); }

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

  std::span<const Interval> stretches_from(Interval owned) const {
    return place_check_ ? place_check_->stretches_from(owned) : std::span<const Interval>();
  }

  void step(RowRange rows, Interval owned, Reader& reader, Page& page) const {
    check_events_around(rows, reader);
    refuse_unrecorded_prompts(reader, rows);
    const TimeSet times = in_scope(owned);
    if (times.empty()) return;
    check_events_around(times, reader);
    refuse_unrecorded_delayed(reader, times, unrecorded_);
    for (const Interval& stretch : stretches_from(owned))
      place_check_->judge(stretch, while_on(in_scope(stretch)), reader);
    if (!needs_events()) return;
    const TimeSet reached = reached_from(times);
    std::vector<Interval> all = times;
    for (const Trial& trial : trials_)
      if (shifts_) all.append_range(common_times(reached, trial.delayed_times));
    const std::vector<TimeSet> dead = dead_time_.answers(reader, united(std::move(all)));
    for (const Trial& trial : trials_) measure(trial, owned, times, reached, dead, reader, page);
    if (doubted_) measure(*doubted_, owned, times, reached, dead, reader, page);
  }

  // `reached` holds `times` under every shift, and `dead` has the answers for both.
  void measure(const Trial& trial, Interval owned, const TimeSet& times, const TimeSet& reached,
               std::span<const TimeSet> dead, Reader& reader, Page& page) const {
    const std::span<const Cell> cells = cells_.within(owned);
    TimeSet heard = while_on(times);
    for (const size_t need : trial.needs) heard = common_times(heard, dead[need]);
    const BothPlaces places(shifts_,
                            live_in(common_times(reached, trial.delayed_times), dead[trial.at_delayed]));

    std::vector<Placed> placed;
    auto try_placed = [&] {
      for (auto batch : placed | std::views::chunk(kProbesAtOnce)) count_vetoed(trial, batch, reader, page);
      placed.clear();
    };
    for (const Cell& cell : cells) {
      const TimeSet own = live_in(common_times(cell.times, heard), dead[trial.at_prompt]);
      page.count(trial.key(cell, kExactlyLive), places.total(own));
      if (!is_probed(trial) || trial.first_key == kFirstDoubtKey) continue;
      const size_t before = placed.size();
      auto stretch = own.begin();
      for (const Placed& probe : place_probes(cell, owned)) {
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

  TimeSet while_on(const TimeSet& prompts) const { return live_in(prompts, plan_.request.probes.off[0]); }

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

  void count_vetoed(const Trial& trial, std::span<const Placed> placed, Reader& reader, Page& page) const {
    std::vector<ProbeVolume::Point> points;
    if (volume_)
      points = volume_->draw(std::vector(std::from_range, placed | std::views::transform(&Placed::seed)));
    Probes at_prompt(plan_, trial.dt, {std::from_range, placed | std::views::transform(&Placed::time)},
                     points);
    auto later = [](const Placed& probe) { return shifted(probe.time, probe.shift); };
    Probes at_delayed(plan_, trial.dt, {std::from_range, placed | std::views::transform(later)}, points);
    auto in = [&](Subject place) -> Probes& { return place == Subject::kPrompt ? at_prompt : at_delayed; };

    std::vector<uint8_t> vetoed(placed.size());
    RowSets sets(1 + variants_, placed.size());  // Those vetoed for all variants, and the others for each.
    for (const VetoPlan* need : probed_needs_) {
      std::vector<uint8_t> met(placed.size());
      for (const Look& look : need->looks)
        at_prompt.for_each_match(reader, look, met, [&](const Events&, const Matches& matches) {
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
      probes.for_each_match(reader, *look, vetoed, [&](const Events& events, const Matches& matches) {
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
    if (maps_places_ && &trial == &trials_.front()) count_places(points, sets, page);
  }

  void count_places(std::span<const ProbeVolume::Point> points, const RowSets& vetoed, Page& page) const {
    auto count = [&](uint64_t first_key, const Indices& probes) {
      std::array<int64_t, ProbeVolume::kCells> counts{};
      for (const uint32_t probe : probes) ++counts[volume_.value().cell_of(points[probe])];
      for (const auto [cell, own] : std::views::enumerate(counts))
        if (own > 0) page.count(first_key + cell, own);
    };
    count(kFirstPlaceKey, all_below(points.size()));
    count(kFirstPlaceKey + ProbeVolume::kCells, vetoed.rows(0));
    for (size_t variant = 0; variant < variants_; ++variant)
      count(key_for(variant, kFirstPlaceKey + ProbeVolume::kCells), vetoed.rows(1 + variant));
  }

  const Plan& plan_;
  const Shifts* shifts_;
  const LiveCells cells_;
  const size_t variants_;  // That the plan stands for. They differ only in vetoes that are probed.
  const std::vector<std::vector<VariedLook>> varied_;
  std::vector<Trial> trials_;  // For the least `dt`, and for any others.
  TimeSet unrecorded_;  // Where no delayed event may lie, of the times that the search would take it from.
  std::optional<Trial> doubted_;  // As the first, if each look of Use::kDoubt were a veto.
  DeadTime dead_time_;
  std::vector<PlacedLook> probed_;
  std::vector<const VetoPlan*> probed_needs_;  // Each comes with a veto in `probed_`.
  std::optional<ProbeVolume> volume_;
  std::optional<PlaceCheck> place_check_;
  bool maps_places_ = false;
};

}  // namespace

std::unique_ptr<Output> live_time_output(const Plan& plan, std::span<const SearchSpec> variants) {
  return std::make_unique<LiveTime>(plan, variants);
}

}  // namespace corrow
