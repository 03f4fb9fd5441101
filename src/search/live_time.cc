// Live time is the recorded time in scope at which a probe pair would pass every veto.
//
// Each row owns the time from its own to the next row's, and the first row also all before it. So slices tile
// time as they tile rows, and the sums are the same however the rows are split.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "index/segment_rows.h"
#include "search/output.h"
#include "search/place_check.h"
#include "search/probe_times.h"
#include "search/probes.h"
#include "search/reach.h"

namespace corrow {
namespace {

using expr::Wide;

constexpr uint64_t kRowsPerStep = 1 << 20;
constexpr uint64_t kFewestProbes = 64;  // For a run, however short.
constexpr size_t kProbesAtOnce = 1 << 15;

// What is tallied for each run.
enum Sum : uint8_t { kDeadTime, kProbesTried, kProbesVetoed, kSums };

struct RunTime {
  size_t index = 0;  // In the timeline.
  uint32_t number = 0;
  TimeSet times;  // Recorded, and in scope; not empty.
  Nanos total = 0;
  uint64_t probes = 0;

  uint64_t key(Sum sum) const { return kFirstOutputKey + index * kSums + sum; }
};

bool needs_position(const Look* look) {
  return std::ranges::any_of(look->condition.program->inputs(), [](const expr::Input& input) {
    return input.subject != expr::Subject::kEvent && input.name != "time";
  });
}

class LiveTime : public Output {
 public:
  explicit LiveTime(const Plan& plan) : plan_(plan) {
    if (plan.search().events)
      fail(Fault::kInput, "live time: picked `events` cover no time. Use `runs` or `times`.");
    for (const VetoPlan& veto : plan.vetoes) {
      require_probes_suffice(veto);
      for (const Look& look : veto.looks) (depends_on_pair(look) ? probed_ : exact_).push_back(&look);
    }
    list_runs();
    if (!std::ranges::any_of(probed_, needs_position)) return;
    volume_.emplace(volume_cut(plan.request));
    place_check_.emplace(plan, *volume_, kFirstOutputKey + plan.timeline->runs.size() * kSums);
    sample_end_ = plan.request.probes.sample_end.value_or(end_of_sample());
  }

  bool has_work(const Plan& plan, const Timeline::Segment& segment) const override {
    const Interval owned = owned_by(segment);
    return !plan.vetoes.empty() && std::ranges::any_of(runs_within(owned), [&](const RunTime& run) {
      return !common_times({&owned, 1}, run.times).empty();
    });
  }

  // Whole runs, since a probe's place depends on all of its run's time.
  std::vector<ScopePart> scope_used(const Plan& /*plan*/, const Timeline::Segment& segment) const override {
    std::vector<ScopePart> parts;
    for (const RunTime& run : runs_within(owned_by(segment)))
      parts.push_back({run.number, {run.times.front().start, run.times.back().end}});
    return parts;
  }

  void complete_narrowed(Json& request) const override {
    request["options"] = {{kScopeTimeKey, scope_time_}, {kSampleEndKey, sample_end_}};
  }

  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override {
    Page page;
    Interval owned{.end = first_owned(slice.from.prompt, reader)};
    for (uint64_t row = slice.from.prompt; row < slice.end && !page.resume;) {
      row = std::min(row + kRowsPerStep, slice.end);
      owned = {owned.end, first_owned(row, reader)};
      for (const RunTime& run : runs_within(owned)) measure(run, owned, reader, page);
      if (row < slice.end && Clock::now() >= limits.until) page.resume = Cursor{row};
    }
    return page;
  }

  void report(const Tally& total, Json& report) const override {
    if (place_check_) place_check_->conclude(total);
    Json& rows = report["live_time"] = Json::array();
    for (const RunTime& run : runs_) {
      Nanos live = run.total - total.at(run.key(kDeadTime));
      double error = 0;
      if (!probed_.empty()) {
        int64_t tried = total.at(run.key(kProbesTried)), vetoed = total.at(run.key(kProbesVetoed));
        // Laplace's rule, so that the error is not 0 when no probe, or every one, was vetoed.
        double chance = static_cast<double>(vetoed + 1) / static_cast<double>(tried + 2);
        error = static_cast<double>(live) * std::sqrt(chance * (1 - chance) / static_cast<double>(tried + 1));
        if (tried > 0) live -= static_cast<Nanos>(Wide{live} * vetoed / tried);
      }
      rows.push_back({{"run", run.number}, {"recorded", run.total}, {"live", live}, {"error", error}});
    }
  }

 private:
  void list_runs() {
    const TimeSet allowed = probe_times(plan_);
    for (size_t index = 0; index < plan_.timeline->runs.size(); ++index) {
      const Timeline::Run& run = plan_.timeline->runs[index];
      TimeSet times = common_times(run.recorded, plan_.scope.times_in(run));
      times = common_times(times, allowed);
      if (times.empty()) continue;
      Nanos total = total_time(times);
      runs_.push_back({index, run.number, std::move(times), total});
      scope_time_ += total;
    }
    scope_time_ = plan_.request.probes.scope_time.value_or(scope_time_);
    for (RunTime& run : runs_)
      run.probes = std::max(
          kFewestProbes, static_cast<uint64_t>(Wide{run.total} * plan_.request.probes.count / scope_time_));
  }

  // Before it the scope holds about as many events as a PlaceCheck wants, or all that it has.
  Nanos end_of_sample() const {
    double wanted = PlaceCheck::kSampleEvents;
    for (const RunTime& run : runs_) {
      const Timeline::Run& whole = plan_.timeline->runs[run.index];
      const double rate = static_cast<double>(whole.rows) / static_cast<double>(total_time(whole.recorded));
      for (const auto& [start, end] : run.times) {
        const double events = rate * static_cast<double>(end - start);
        if (events > wanted) return start + static_cast<Nanos>(wanted / rate);
        wanted -= events;
      }
    }
    return kAllTime.end;
  }

  std::span<const RunTime> runs_within(Interval times) const {
    auto first = std::ranges::partition_point(
        runs_, [&](const RunTime& run) { return run.times.back().end <= times.start; });
    return {first, std::ranges::partition_point(first, runs_.end(), [&](const RunTime& run) {
              return run.times.front().start < times.end;
            })};
  }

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
    return time_of_row(reader.cache(), segment.stored, row - segment.first_row);
  }

  void measure(const RunTime& run, Interval owned, Reader& reader, Page& page) const {
    TimeSet times = common_times({&owned, 1}, run.times);
    const Interval sample{kAllTime.start, sample_end_};
    if (place_check_) place_check_->count(common_times({&sample, 1}, times), reader, page);
    TimeSet live = times;
    for (const Look* look : exact_)
      if (!live.empty()) live = times_without(live, vetoed_times(reader, *look, times));
    page.count(run.key(kDeadTime), total_time(times) - total_time(live));
    if (probed_.empty() || live.empty()) return;

    Interval earlier{kAllTime.start, owned.start};
    std::vector<Placed> placed = place_probes(run, total_time(common_times({&earlier, 1}, run.times)), times);
    auto stretch = live.begin();
    std::erase_if(placed, [&](const Placed& probe) {
      while (stretch != live.end() && stretch->end <= probe.time) ++stretch;
      return stretch == live.end() || probe.time < stretch->start;
    });
    page.count(run.key(kProbesTried), std::ssize(placed));
    for (auto batch : placed | std::views::chunk(kProbesAtOnce))
      page.count(run.key(kProbesVetoed), count_vetoed(batch, reader));
  }

  struct Placed {
    Nanos time;
    uint64_t seed;
  };

  // The run's time is cut into equal parts, with a probe somewhere in each. These are the ones in `times`,
  // which are the run's from `skipped` nanoseconds into it.
  std::vector<Placed> place_probes(const RunTime& run, Nanos skipped, const TimeSet& times) const {
    uint64_t run_seed = seeded_random(plan_.request.probes.seed, run.number);
    std::vector<Placed> placed;
    auto stretch = times.begin();
    Nanos before = skipped;  // The run's time before `stretch`.
    for (auto part = static_cast<uint64_t>(Wide{skipped} * run.probes / run.total); part < run.probes;
         ++part) {
      uint64_t seed = seeded_random(run_seed, part);
      auto into_run = static_cast<Nanos>((Wide{part} * run.total + seed % run.total) / run.probes);
      if (into_run < skipped) continue;
      for (; into_run - before >= stretch->end - stretch->start; ++stretch) {
        before += stretch->end - stretch->start;
        if (stretch + 1 == times.end()) return placed;
      }
      placed.push_back({stretch->start + (into_run - before), seed});
    }
    return placed;
  }

  int64_t count_vetoed(std::span<const Placed> placed, Reader& reader) const {
    Probes probes{{std::from_range, placed | std::views::transform(&Placed::time)}};
    if (volume_)
      probes.points =
          volume_->draw(std::vector(std::from_range, placed | std::views::transform(&Placed::seed)));
    std::vector<uint8_t> vetoed(placed.size());
    for (const Look* look : probed_) mark_vetoed(reader, *look, probes, vetoed);
    return std::ranges::count(vetoed, 1);
  }

  const Plan& plan_;
  std::vector<const Look*> exact_;
  std::vector<const Look*> probed_;
  std::optional<ProbeVolume> volume_;
  std::optional<PlaceCheck> place_check_;
  Nanos sample_end_ = 0;
  std::vector<RunTime> runs_;  // In time order.
  uint64_t scope_time_ = 0;    // Of all runs, among which the probes are shared out.
};

}  // namespace

std::unique_ptr<Output> live_time_output(const Plan& plan) { return std::make_unique<LiveTime>(plan); }

}  // namespace corrow
