#include "live_time/recorded_check.h"

#include "live_time/exposure.h"
#include "live_time/gates.h"

namespace corrow {
namespace {

void refuse_any(Reader& reader, size_t role, const TimeSet& times, RowRange rows) {
  const Timeline& timeline = *reader.plan().timeline;
  for (Scan scan(reader, role, times, rows); !scan.done();) {
    const Events events = scan.next(kWindowChunk);
    for (size_t i = 0; i < events.size(); ++i) {
      if (!holds(times, events.times()[i])) continue;
      fail(Fault::kInput,
           "live time: an event of run {} at {} passes `{}`, but lies outside the run's recorded time, so it "
           "would be counted and its time would not. Keep to the recorded time, with `times` and scope_of = "
           "\"both\"; or reprocess the run with a `live` (--live) that holds its events.",
           timeline.runs[timeline.segments[timeline.segment_of(events.row(i))].run].number, events.times()[i],
           reader.plan().roles[role].name);
    }
  }
}

}  // namespace

TimeSet recorded_time(const Timeline& timeline) {
  TimeSet times;
  for (const Timeline::Run& run : timeline.runs)
    for (const Interval& each : run.recorded) extend(times, each);
  return times;
}

void require_known_ends(const Timeline& timeline, const TimeSet& times) {
  constexpr uint64_t kEnoughEvents = 200;  // Two mean gaps are then 1% of the run.
  constexpr size_t kMostNamed = 20;
  std::vector<uint32_t> runs;
  for (const Timeline::Run& run : timeline.runs) {
    if (run.vouched || run.live || run.rows == 0 || run.rows >= kEnoughEvents || run.recorded.size() != 1)
      continue;
    const auto [start, end] = run.recorded[0];
    const Nanos first = timeline.segments[timeline.segment_of(run.first_row)].stored.first_time,
                last = timeline.segments[timeline.segment_of(run.first_row + run.rows - 1)].stored.last_time;
    // A trim or a writer may have set the end.
    if (start == first && (holds(times, first) || (end == last + 1 && holds(times, last))))
      runs.push_back(run.number);
  }
  if (runs.empty()) return;
  fail(Fault::kInput,
       "live time: with so few events, the first and the last don't tell how long {} {:n}{} recorded, and "
       "the rate would be too high. Declare that by `live` (--live), in a load or a reprocessing, or leave "
       "such runs out of `runs`.",
       runs.size() > 1 ? "the runs" : "run", runs | std::views::take(kMostNamed),
       runs.size() > kMostNamed ? std::format(" and {} more", runs.size() - kMostNamed) : "");
}

void refuse_unrecorded_prompts(Reader& reader, RowRange rows, const TimeSet& off) {
  const Plan& plan = reader.plan();
  const Timeline::Segment& segment = plan.timeline->segments[plan.timeline->segment_of(rows.first)];
  const Timeline::Run& run = plan.timeline->runs[segment.run];
  const Interval span{segment.stored.first_time, segment.stored.last_time + 1};
  const TimeSet recorded = common_times({&span, 1}, run.recorded);
  refuse_any(reader, Plan::kPromptRole,
             times_without(times_without(common_times({&span, 1}, plan.scope.times_in(run)), recorded), off),
             rows);
}

void refuse_unrecorded_delayed(Reader& reader, const TimeSet& prompts, const TimeSet& unrecorded) {
  const Plan& plan = reader.plan();
  if (!plan.search().window) return;
  for (const auto& [low, high] : plan.stretches) {
    TimeSet reached;
    for (const auto& [start, end] : prompts) extend(reached, {shifted(start, low), shifted(end, high)});
    refuse_any(reader, Plan::kDelayedRole, common_times(reached, unrecorded), {});
  }
}

void refuse_shifts_out_of_scope(const Plan& plan, const LiveCells& cells, const TimeSet& delayed) {
  const SearchSpec& search = plan.search();
  // The gateway has judged the whole of a scope that it narrowed.
  if (!search.shifts || search.scope_of || (!search.runs && !search.times) || plan.request.probes.scope_time)
    return;
  const Nanos dt = plan.request.probes.dt.low;
  const TimeSet chosen = prompts_for(
      PromptScope{plan.scope.runs, search.times.value_or(TimeSet{kAllTime})}.all_times(*plan.timeline),
      {dt, dt});
  const Exposure outside(*search.shifts, times_without(delayed, chosen));
  for (const LiveCells::Cell& cell : cells.all())
    if (outside.of(cell.times) != 0)
      fail(
          Fault::kInput,
          "live time: the shifts take delayed events for run {} from runs or times that are out of scope. If "
          "those are bad, as outside a good-run list, add scope_of = \"both\" to the search, and count with "
          "that too. If they will do, add scope_of = \"prompt\".",
          cell.run);
}

}  // namespace corrow
