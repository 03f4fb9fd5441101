#include "recovery/late_runs.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "live/live_steps.h"
#include "recovery/continuation.h"
#include "recovery/originals.h"
#include "recovery/replay.h"
#include "recovery/tiling.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

using Appender = pb::Version::Appender;

bool is_stand_in(const Appender& appender) { return !appender.stands_for().empty(); }

// The appender that a recovery made up for the run's last batch.
std::optional<uint64_t> stand_in_of(const pb::Version& version) {
  const auto& appenders = version.live().appenders();
  if (appenders.empty() || !is_stand_in(*appenders.rbegin())) return std::nullopt;
  return appenders.rbegin()->process();
}

// Ids have been made from it, so it stands for the later batches too.
void keep_stand_in(const pb::Version& saved, pb::Version& later) {
  auto& appenders = *later.mutable_live()->mutable_appenders() = saved.live().appenders();
  if (later.tries_digest() != 0) appenders.rbegin()->add_stands_for(later.tries_digest());
  *later.mutable_live()->mutable_originals() = saved.live().originals();
}

// Of two at one watermark, the one with the later writer is further.
auto progress_of(const pb::Version* state) { return std::pair(watermark_of(*state), takeovers_of(*state)); }

// Those in the labels of batches lack their earlier intervals.
std::vector<const pb::Version*> committed_states(const RunEvidence& evidence) {
  std::vector<const pb::Version*> states;
  for (const pb::Version& state : evidence.states) states.push_back(&state);
  for (const FoundBatch& batch : evidence.batches | std::views::values) states.push_back(&batch.label.seen());
  return states;
}

// As stand_in_of, unless the notes go on from that very state, since a recovery before them made it up.
std::optional<uint64_t> unknown_stand_in(const pb::Version& version, const RunEvidence& evidence) {
  const std::optional<uint64_t> stand_in = stand_in_of(version);
  const auto is_same = [&](const pb::Version* state) {
    return stand_in_of(*state) == stand_in && watermark_of(*state) == watermark_of(version);
  };
  return std::ranges::any_of(committed_states(evidence), is_same) ? std::nullopt : stand_in;
}

// Null if there is none.
const pb::Version* furthest_state(const RunEvidence& evidence) {
  const auto states = committed_states(evidence);
  return states.empty() ? nullptr : std::ranges::max(states, {}, progress_of);
}

bool has_same_recorded(const pb::Version& a, const pb::Version& b) {
  const auto interval = [](const pb::Interval& on) { return from_record(on); };
  return std::ranges::equal(a.recorded(), b.recorded(), {}, interval, interval);
}

// Up to this watermark, two histories of a live run have the very same batches.
Nanos shared_until(const pb::Version& saved, const pb::Version& late) {
  const auto& own = saved.live().appenders();
  const auto other =
      std::ranges::mismatch(own, late.live().appenders(), {}, &Appender::process, &Appender::process).in1;
  if (other == own.end()) return watermark_of(saved).value_or(kNoWatermark);
  if (other == own.begin()) return kNoWatermark;
  return other->has_after() ? other->after() : std::prev(other)->first_until();
}

}  // namespace

const RunEvidence& LateRuns::evidence_of(VersionId id) const {
  static const RunEvidence kNone;
  return evidence_.runs.contains(id) ? evidence_.runs.at(id) : kNone;
}

// Every process is new after a restore, so any later batch has brought an appender that the notes lack.
bool LateRuns::is_untouched(VersionId id, const pb::Version& saved) const {
  std::set<uint64_t> processes;
  std::set<uint64_t> writers;
  for (const pb::Version* state : committed_states(evidence_of(id))) {
    if (watermark_of(*state) == watermark_of(saved) && state->tries_digest() != saved.tries_digest())
      return false;
    processes.insert_range(state->live().appenders() | std::views::transform(&Appender::process));
    writers.insert(state->live().writer());
    writers.insert_range(state->live().fenced());
  }
  for (const FoundBatch& batch : evidence_of(id).batches | std::views::values)
    processes.insert(batch.label.process());
  return writers.contains(saved.live().writer()) &&
         std::ranges::all_of(saved.live().appenders(), [&](const Appender& appender) {
           return is_stand_in(appender) || processes.contains(appender.process());
         });
}

// The furthest of which all is there.
std::optional<RunState> LateRuns::whole_state(VersionId id, const std::optional<RunState>& saved) const {
  const bool has_stand_in = saved && unknown_stand_in(saved->version, evidence_of(id));
  std::vector<const pb::Version*> states;
  for (const pb::Version& state : evidence_of(id).states) {
    if (!saved || (progress_of(&state) > progress_of(&saved->version) &&
                   (has_stand_in || same_history(saved->version, state))))
      states.push_back(&state);
  }
  std::ranges::sort(states, std::greater(), progress_of);

  std::vector<Tile> tiles;
  std::set<Bytes> whole;  // Footers.
  for (const pb::Segment& segment : saved ? saved->segments : std::vector<pb::Segment>()) {
    tiles.push_back({segment, findings_.has(object_of(from_record(segment))), true});
    whole.insert(segment.footer());
  }
  for (const pb::Segment& segment : evidence_of(id).segments | std::views::values) {
    if (findings_.has(object_of(from_record(segment)))) tiles.push_back({segment, true, false});
  }
  const auto is_whole = [&](const pb::Segment& segment) {
    return whole.contains(segment.footer()) ||
           (catalog_.is_whole(segment) && whole.insert(segment.footer()).second);
  };
  for (const pb::Version* state : states) {
    while (auto segments = choose_tiles(tiles, state->rows())) {
      const auto broken = std::ranges::find_if_not(*segments, is_whole);
      if (broken != segments->end()) {
        std::erase_if(tiles, [&](const Tile& tile) { return tile.segment.footer() == broken->footer(); });
        continue;
      }
      RunState run{id, *state, *std::move(segments)};
      if (!has_stand_in) return run;
      // Every other state has the same first batches, or fewer.
      if (!continues(context_.reader, findings_, *saved, run)) return saved;
      keep_stand_in(saved->version, run.version);
      return run;
    }
  }
  return saved;
}

void LateRuns::add_batches(RunState& run, Nanos closed_until) const {
  RunEvidence evidence = evidence_of(run.id);
  const pb::Version* furthest = furthest_state(evidence);
  if (furthest == nullptr) return;
  evidence.reached = *furthest;
  // The notes know of no stand-in. Their digests show whether it stands for the tries that were committed.
  pb::Version probe = run.version;
  *probe.mutable_live()->mutable_appenders() = furthest->live().appenders();
  LastBatches last =
      find_last_batches(probe, evidence, closed_until, std::bind_front(&BatchChecks::holds, &checks_));
  const auto is_whole = [&](const LastBatches::Entry& entry) {
    return std::ranges::all_of(entry.batch->segments | std::views::values, [&](const SegmentInfo& segment) {
      return catalog_.is_whole(to_record(segment, 0));
    });
  };
  last.batches.erase(std::ranges::find_if_not(last.batches, is_whole), last.batches.end());
  add_last_batches(run, last, checks_, findings_, unknown_stand_in(run.version, evidence));
  add_originals(run.version, committed_states(evidence));
  for (const LastBatches::Entry& entry : last.batches) {
    if (entry.keeps_its_id(findings_)) extend_originals(run.version, entry.batch->label);
  }
  // The writer's next batch must not vouch for the time of batches that are still missing.
  if (!findings_.is_complete() || watermark_of(run.version) < watermark_of(*furthest))
    run.version.mutable_live()->set_resumed(watermark_of(run.version).has_value());
}

void LateRuns::save(const std::string& dataset, VersionId id, Nanos closed_until) {
  if (context_.catalog.view().find(key::version(id)) != nullptr) return;
  std::optional<RunState> run = whole_state(id, std::nullopt);
  if (!run) return;
  if (run->version.has_live()) {
    add_batches(*run, closed_until);
  } else if (!run->version.has_inherits_from()) {
    run->version.set_inherits_from(0);  // It may come back without the version that it was made from.
  }
  catalog_.put_runs(dataset, {&*run, 1});
}

void LateRuns::extend(const std::string& dataset, VersionId id, Nanos closed_until) {
  const std::optional<RunState> saved = saved_state(context_.catalog.view(), id);
  if (!saved || !saved->version.has_live() || !is_untouched(id, saved->version)) return;
  RunState run = whole_state(id, saved).value();
  add_batches(run, closed_until);
  if (progress_of(&run.version) > progress_of(&saved->version) ||
      originals_end(run.version) > originals_end(saved->version))
    catalog_.extend_run(dataset, *saved, run);
}

// A segment that can't be read counts in full: nothing shows that it lacks a row.
uint64_t LateRuns::rows_before(const RunState& run, Nanos end) const {
  uint64_t rows = 0;
  for (const pb::Segment& segment : run.segments) {
    if (segment.first_time() >= end) break;
    rows += segment.rows();
    if (segment.last_time() < end) continue;
    try {
      const Table events = read_rows_in_bulk(context_.reader, from_record(segment), 0, segment.rows());
      rows -= times_of(events).end() - std::ranges::lower_bound(times_of(events), end);
    } catch (const Error&) {
      if (findings_.has(object_of(from_record(segment)))) throw;
    }
  }
  return rows;
}

// Of rival batches the longest stands for all. nullopt if the notes have no state of it.
std::optional<pb::Version> LateRuns::last_state(VersionId id, Nanos closed_until) const {
  const RunEvidence& evidence = evidence_of(id);
  const pb::Version* furthest = furthest_state(evidence);
  if (furthest == nullptr) return std::nullopt;
  pb::Version last = *furthest;
  if (!last.has_live()) return last;
  const auto any = [](const FoundBatch&, const FoundBatch&) { return true; };
  for (const LastBatches::Entry& entry : find_last_batches(*furthest, evidence, closed_until, any).batches)
    add_batch(last, entry.batch->label, entry.batch->label.process());
  return last;
}

// All that may hold rows of `last` from that time on, in the order of their first rows. `run` has those rows.
std::vector<pb::Segment> LateRuns::late_segments(VersionId id, const pb::Version& last, const RunState& run,
                                                 Nanos from) const {
  std::vector<pb::Segment> segments(std::from_range, evidence_of(id).segments | std::views::values);
  if (const auto saved = saved_state(context_.catalog.view(), id);
      saved && id != run.id && same_history(last, saved->version))
    segments.append_range(saved->segments);
  for (const FoundBatch& batch : evidence_of(id).batches | std::views::values) {
    if (!batch.whole || batch.segments.empty() || batch.label.step().end() <= from ||
        batch.label.step().end() > watermark_of(last))
      continue;
    const uint64_t before = rows_before(run, batch.segments.begin()->second.first_time);
    for (const auto& [row, segment] : batch.segments) segments.push_back(to_record(segment, before + row));
  }
  std::ranges::sort(segments, {}, [](const pb::Segment& segment) {
    return std::pair(segment.first_row(), from_record(segment).footer);
  });
  segments.erase(std::ranges::unique(segments, {}, &pb::Segment::footer).begin(), segments.end());
  return segments;
}

// `run` starts with rows that have the digests of `last`. Those cover only the records' lengths and
// checksums.
bool LateRuns::has_records_of(VersionId id, const pb::Version& last, const RunState& run) const {
  if (last.raw_digest() == 0 || (id == run.id && same_history(last, run.version))) return true;
  const Nanos shared = id == run.id ? shared_until(run.version, last) : kNoWatermark;
  const uint64_t first = rows_before(run, shared);
  uint64_t shown = first;
  for (const pb::Segment& segment : late_segments(id, last, run, shared)) {
    const uint64_t from = std::max(first, segment.first_row());
    const uint64_t end = std::min(last.rows(), segment.first_row() + segment.rows());
    if (from >= end) continue;
    if (from > shown) return false;
    // One that the run has released has been merged into it.
    if (id != run.id || !is_released(context_.catalog.view(), object_of(from_record(segment)))) {
      if (!catalog_.is_whole(segment)) continue;
      if (!has_same_records(context_.reader, findings_, catalog_, run, segment, from, end)) return false;
    }
    shown = std::max(shown, end);
  }
  return shown >= last.rows();
}

// A writer may have sent a live run's events again, in other batches.
bool LateRuns::has_all_of(VersionId id, VersionId saved, Nanos closed_until) const {
  const std::optional<pb::Version> last = last_state(id, closed_until);
  if (!last) return id == saved;
  const RunState run = saved_state(context_.catalog.view(), saved).value_or(RunState());
  if (!last->has_live()) {
    return has_same_rows(*last, run.version) &&
           (!last->declared() || has_same_recorded(*last, run.version)) && has_records_of(id, *last, run);
  }
  if (last->rows() == 0) return true;
  return rows_before(run, watermark_of(*last).value()) >= last->rows() &&
         starts_with(context_.reader, findings_, run, *last)
             .value_or(id == saved && same_history(*last, run.version)) &&
         has_records_of(id, *last, run);
}

uint64_t LateRuns::digest_of(VersionId id, Nanos closed_until) const {
  return mix(mix(id.write + id.run) ^ last_state(id, closed_until).value_or(pb::Version()).fields_digest());
}

}  // namespace corrow::dataset
