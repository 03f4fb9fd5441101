#include "live/live_steps.h"

#include <algorithm>

#include "snapshots/events.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

constexpr int kIntervalsInPage = 16;

uint64_t length_of(Interval span) {
  return static_cast<uint64_t>(span.end) - static_cast<uint64_t>(span.start);
}

Nanos end_of_runs(const RunTable& table) {
  Nanos end = kNoWatermark;
  for (const RunTable::Entry& run : table.closed) end = std::max(end, run.span.end);
  return end;
}

}  // namespace

std::optional<Nanos> watermark_of(const pb::Version& version) {
  return version.live().has_span() ? std::optional(version.live().span().end()) : std::nullopt;
}

Interval step_of(const LiveBatch& batch, const pb::Version& version) {
  const std::optional<Nanos> watermark = watermark_of(version);
  if (batch.since) return {std::max(*batch.since, watermark.value_or(*batch.since)), batch.until};
  const size_t saved_rows = watermark ? batch.rows_before(*watermark) : 0;
  Nanos start = saved_rows < batch.events.rows ? times_of(batch.events)[saved_rows] : batch.until;
  // A writer vouches for the time since its own last batch, but not for the time since another's.
  // After a recovery, only `after` shows that the writer's last batch has not been lost.
  const bool may_follow_a_loss =
      !batch.after && version.live().has_recovered_until() && version.live().recovered_until() == watermark;
  if (watermark && !version.live().resumed() && !may_follow_a_loss)
    start = std::max(*watermark, std::min(batch.left_out.value_or(*watermark), start));
  if (length_of({start, batch.until}) > kLongestImpliedStep) {
    fail(
        Fault::kInput,
        "the batch would cover over an hour, from {} until {}; if 'until' is right, give 'since' to say when "
        "the detector came on",
        start, batch.until);
  }
  return {start, batch.until};
}

void add_step(pb::Version::Live& live, Interval step, uint64_t process) {
  if (!std::ranges::contains(live.appenders(), process, &pb::Version::Appender::process)) {
    pb::Version::Appender& appender = *live.add_appenders();
    appender.set_process(process);
    appender.set_first_until(step.end);
    if (live.has_span()) appender.set_after(live.span().end());
  }
  if (!live.has_span()) live.mutable_span()->set_start(step.start);
  live.mutable_span()->set_end(step.end);
  live.clear_resumed();
}

void add_step(pb::Version& version, Interval step, uint64_t process) {
  add_step(*version.mutable_live(), step, process);
  if (!version.recorded().empty() && version.recorded().rbegin()->end() == step.start) {
    version.mutable_recorded()->rbegin()->set_end(step.end);
  } else if (step.start < step.end) {
    if (version.paged_intervals() + version.recorded_size() == kMaxRecordedIntervals) {
      fail(Fault::kInput, "a run may have {} gaps; close it and open the next", kMaxRecordedIntervals - 1);
    }
    *version.add_recorded() = to_record(step);
  }
}

void add_rows(pb::Version& version, const pb::Version& added) {
  if (version.rows() == 0) *version.mutable_schema() = added.schema();
  version.set_rows(version.rows() + added.rows());
  version.set_fields_digest(version.fields_digest() + added.fields_digest());
  version.set_raw_digest(version.raw_digest() + added.raw_digest());
  version.set_raw_bytes(version.raw_bytes() + added.raw_bytes());
  version.set_tries_digest(version.tries_digest() + added.tries_digest());
}

void put_live_version(Transaction& transaction, const std::string& dataset, VersionId id,
                      pb::Version version) {
  // The last interval stays, since the next batch may extend it.
  if (const int finished = version.recorded_size() - 1; finished >= kIntervalsInPage) {
    pb::RecordedPage page;
    page.mutable_recorded()->Add(version.recorded().begin(), version.recorded().begin() + finished);
    transaction.put(key::recorded_page(id, version.paged_intervals()), std::move(page));
    version.mutable_recorded()->DeleteSubrange(0, finished);
    version.set_paged_intervals(version.paged_intervals() + finished);
    // An older release would overlook the pages.
    if (const auto saved = transaction.unguarded().get<pb::Head>(key::head(dataset));
        saved && saved->format() < kFormat) {
      pb::Head head = *transaction.get<pb::Head>(key::head(dataset));
      head.set_format(kFormat);
      transaction.put(key::head(dataset), std::move(head));
    }
  }
  transaction.put(key::version(id), std::move(version));
}

bool follows(Interval step, Nanos watermark) { return step.start >= watermark && step.end > watermark; }

void check_is_latest(const RunTable& table, uint32_t run, Interval first_step) {
  if (follows(first_step, table.watermark)) return;
  fail(Fault::kConflict,
       "run {} would start at {} and so overlap or precede the saved runs, whose watermark is {}; the live "
       "run "
       "must be the latest, so if a saved run has wrong times, mend it with reprocess or trim",
       run, first_step.start, table.watermark);
}

bool rewind_for(Context& context, const LiveWriter& who, Interval first_step) {
  const auto is_needed = [&](const RunTable& table) {
    return !follows(first_step, table.watermark) && follows(first_step, end_of_runs(table));
  };
  if (!is_needed(*context.tables.latest(context.catalog.view(), who.dataset))) return false;
  const AgreedTime time(context.options);
  context.catalog.transact([&](Transaction& transaction) {
    const auto table = context.tables.latest(transaction, who.dataset);
    const VersionId old = own_live_run(transaction.unguarded(), *table, who).first;
    const auto version = transaction.get<pb::Version>(key::version(old));
    if (watermark_of(*version) || !is_needed(*table)) return;
    // Snapshots with the old watermark name the old id, which therefore stays without a batch.
    const VersionId id{random_id(), who.run};
    transaction.put(key::version(id), *version);
    put_change(transaction, who.dataset, *table, time, std::vector{run_change(id, 1, std::nullopt)},
               end_of_runs(*table));
  });
  return true;
}

}  // namespace corrow::dataset
