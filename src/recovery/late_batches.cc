#include "recovery/late_batches.h"

#include <algorithm>
#include <ranges>

#include "recovery/batch_checks.h"
#include "recovery/last_batches.h"
#include "recovery/run_states.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/notes.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// Whether a recovery gave `saved` one of the era's own tries to follow `state`. Any later batch has brought
// an appender that is neither the era's nor made up.
bool has_chosen_after(const pb::Version& saved, const pb::Version& state, const RunEvidence& run) {
  const auto is_later = [&](const pb::Version::Appender& appender) {
    const auto process = [](const FoundBatch& batch) { return batch.label.process(); };
    return (appender.has_after() ? std::optional(appender.after()) : std::nullopt) == watermark_of(state) &&
           appender.stands_for().empty() &&
           !std::ranges::contains(run.batches | std::views::values, appender.process(), process);
  };
  return watermark_of(saved) > watermark_of(state) && leads_to(state, saved) &&
         std::ranges::none_of(saved.live().appenders(), is_later);
}

}  // namespace

bool is_whole(const LateReading& reading, const FoundBatch& batch) {
  return std::ranges::all_of(batch.segments | std::views::values, [&](const SegmentInfo& segment) {
    return reading.catalog.is_whole(to_record(segment, 0));
  });
}

// A try that was acknowledged has all its copies, and a memo or note that confirms it.
void rule_out_unacknowledged(const LateReading& reading, RunEvidence& run, std::span<const RunState> saved,
                             bool was_left_live) {
  const pb::Version& furthest = *run.furthest();
  const bool has_chosen = std::ranges::any_of(
      saved, [&](const RunState& each) { return has_chosen_after(each.version, furthest, run); });
  for (FoundBatch& batch : run.batches | std::views::values) {
    if (batch.label.step().end() > watermark_of(furthest))
      batch.whole &= was_left_live && (reading.lacks_many || (!batch.lacks_copies && !has_chosen));
  }
}

LateBatches::LateBatches(const LateReading& reading, RunEvidence run, const RunState& saved,
                         std::optional<Nanos> closed_until)
    : reading_(reading), run_{saved.id} {
  const auto compare = [&](const pb::Version& state) {
    since_ = std::max(since_, shared_until(state, saved.version));
  };
  const pb::Version furthest = *run.furthest();
  for (const pb::Version* state : run.committed()) {
    if (leads_to(*state, furthest)) compare(*state);
  }
  compare(furthest);
  take_noted_state(run);

  rule_out_unacknowledged(reading, run, {&saved, 1}, closed_until.has_value());
  const BatchChecks checks(reading.context, reading.findings, reading.catalog);
  const LastBatches last = find_last_batches(run_.version, run, closed_until.value_or(kNoWatermark),
                                             std::bind_front(&BatchChecks::holds, &checks));
  const auto may_follow = [&](const LastBatches::Entry& entry) {
    RunState before = run_;
    before.segments.append_range(saved.segments);
    std::erase_if(before.segments, [&](const pb::Segment& segment) {
      return segment.first_time() >= entry.batch->label.step().start();
    });
    // One before a gap waits for the disk that confirms it.
    return is_whole(reading, *entry.batch) &&
           (entry.confirmed || (watermark_of(state()) >= watermark_of(furthest) &&
                                checks.has_new_numbers(before, *entry.batch)));
  };
  std::optional<uint64_t> stand_in;
  for (const LastBatches::Entry& entry : last.batches) {
    RunState next{saved.id, run_.version};
    entry.add_to(next, reading.findings, stand_in);
    compare(next.version);
    if (watermark_of(next.version) > since_) {
      if (!may_follow(entry)) break;
      run_.segments.append_range(next.segments);
    }
    run_.version = std::move(next.version);
  }
  const auto is_held = [&](const pb::Version* committed) {
    return leads_to(*committed, state()) || leads_to(*committed, saved.version);
  };
  const bool has_rivals = !last.doubt.empty() && watermark_of(state()) >= watermark_of(furthest);
  is_all_ = std::ranges::all_of(run.committed(), is_held) && !(has_rivals && reading.lacks_many);
}

// The furthest of which the catalog or the disks have all rows.
void LateBatches::take_noted_state(const RunEvidence& run) {
  const pb::Version& furthest = *run.furthest();
  const auto take = [&](const pb::Version& next) {
    if (next.freed()) return;  // It no longer counts its rows.
    if (progress_of(next) >= progress_of(state()) && leads_to(next, furthest)) run_.version = next;
  };
  run_.version.set_declared(true);
  for (const pb::Version* committed : run.committed()) {
    if (watermark_of(*committed) <= since_) take(*committed);
  }
  uint64_t rows = state().rows();
  for (const pb::Segment& segment : reading_.evidence.segments_for(run_.id, furthest)) {
    const uint64_t end = segment.first_row() + segment.rows();
    if (end <= rows || rows >= furthest.rows()) continue;
    if (segment.last_time() >= since_) {
      if ((segment.first_row() > rows && segment.first_time() >= since_) ||
          !reading_.catalog.is_whole(segment))
        continue;
      run_.segments.push_back(segment);
    }
    rows = end;
  }
  for (const pb::Version& noted : run.states) {
    if (noted.rows() <= rows) take(noted);
  }
}

RunState LateBatches::added_to(const RunState& saved) const {
  std::vector<SegmentPart> parts;
  uint64_t row = 0;
  for (const pb::Segment& segment : run_.segments) {
    row = std::max(row, segment.first_row());
    const uint64_t end = std::min(state().rows(), segment.first_row() + segment.rows());
    if (row >= end) continue;
    parts.emplace_back(from_record(segment), row - segment.first_row(), end - row);
    row = end;
  }
  RunState run = saved;
  copy_rows(reading_, parts, since_, run);
  check(run.version.fields_digest() == state().fields_digest(), "a run's late rows make up its digest");
  run.version.set_tries_digest(state().tries_digest());
  auto& recorded = *run.version.mutable_recorded();
  recorded.erase(recorded.begin() + state().paged_intervals(), recorded.end());
  recorded.MergeFrom(state().recorded());
  pb::Version::Live& live = *run.version.mutable_live() = state().live();
  keep_ids_of(run.version, saved.version);
  // The writer's next batch must not vouch for the time of batches that are still missing.
  if (!reading_.findings.is_complete() || !is_all_) live.set_resumed(live.has_span());
  return run;
}

void copy_rows(const LateReading& reading, std::span<const SegmentPart> parts, Nanos since, RunState& run) {
  Context& context = reading.context;
  Table held;
  const auto store = [&] {
    reading.catalog.adopt_records(run.id, addresses_of(held));
    reading.catalog.report("copying the batches that have turned up");
    set_schema(run.version, held.schema());
    run.version.set_fields_digest(run.version.fields_digest() + fields_digest(held));
    run.version.set_raw_digest(run.version.raw_digest() + raw_digest(held));
    run.version.set_raw_bytes(run.version.raw_bytes() + named_raw_bytes(held));
    for (EncodedSegment& encoded :
         encode_segments(context, held, full_segment_rows(context, held.schema()))) {
      label_segment(context, encoded, {}, 0);
      std::vector<SegmentInfo> stored;
      write_and_commit(
          context, [&] { return objects_of(stored = write_segments(context, {&encoded, 1})); },
          [](Transaction&) { return true; });
      run.segments.push_back(to_record(stored.front(), run.version.rows()));
      run.version.set_rows(run.version.rows() + stored.front().rows);
    }
    held = {};
  };
  for (const SegmentPart& part : parts) {
    for (uint64_t row = 0; row < part.rows;) {
      const uint64_t count = std::min<uint64_t>(rows_to_read(context.reader, part.segment), part.rows - row);
      const Table rows = read_rows_in_bulk(context.reader, part.segment, part.first + row, count);
      const size_t shared = std::ranges::lower_bound(times_of(rows), since) - times_of(rows).begin();
      if (shared < count) append_to(held, rows.slice(shared, count - shared));
      if (held.rows >= full_segment_rows(context, rows.schema())) store();
      row += count;
    }
  }
  if (held.rows > 0) store();
}

}  // namespace corrow::dataset
