#include "dataset/appends.h"

#include <algorithm>

#include "dataset/compaction.h"
#include "dataset/digest.h"
#include "dataset/events.h"
#include "dataset/future.h"
#include "dataset/resend.h"
#include "dataset/snapshots.h"
#include "dataset/task_window.h"
#include "dataset/time_unit.h"
#include "dataset/write_limits.h"
#include "dataset/writing.h"

namespace corrow::dataset {

// The live run as one view of the catalog has it.
struct Appends::Saved {
  VersionId id;
  std::shared_ptr<const pb::Version> version;
  std::vector<SegmentInfo> segments;

  std::optional<Nanos> watermark() const {
    return version->live().has_span() ? std::optional(version->live().span().end()) : std::nullopt;
  }
};

// A whole batch, synced but not committed.
struct Appends::Stored {
  Table rows;
  std::vector<SegmentInfo> segments;
  std::vector<ObjectId> objects;
};

namespace {

constexpr Duration kLongestWaitForPredecessor = 5s;
constexpr size_t kParallelWrites = 8;
// A batch commits in one transaction, however small the setting makes segments.
constexpr size_t kMostSegmentsInBatch = 1000;
constexpr size_t kSegmentsInTask = 8;
// In mean gaps between events. A steady detector is silent for longer once in 22,000 times.
constexpr double kLongestUsualSilence = 10;

uint64_t length_of(Interval span) {
  return static_cast<uint64_t>(span.end) - static_cast<uint64_t>(span.start);
}

// Whether a silence of this length is no surprise at the run's rate so far.
bool is_usual_silence(const pb::Version& version, uint64_t silence) {
  double recorded = 0;
  for (const Interval& on : recorded_of(version)) recorded += static_cast<double>(length_of(on));
  return version.rows() > 0 && static_cast<double>(silence) * static_cast<double>(version.rows()) <=
                                   kLongestUsualSilence * recorded;
}

// The time that the batch adds to the run. A writer vouches for the time since its own last batch, but not
// for the time since another's.
Interval step_of(const LiveBatch& batch, const pb::Version& version, std::optional<Nanos> watermark) {
  if (batch.since) return {std::max(*batch.since, watermark.value_or(*batch.since)), batch.until};
  const size_t saved_rows = watermark ? batch.rows_before(*watermark) : 0;
  Nanos start = saved_rows < batch.events.rows ? times_of(batch.events)[saved_rows] : batch.until;
  if (watermark && (!version.live().resumed() || is_usual_silence(version, length_of({*watermark, start}))))
    start = *watermark;
  if (length_of({start, batch.until}) > kLongestImpliedStep) {
    fail(
        Fault::kInput,
        "the batch would cover over an hour, from {} until {}; if 'until' is right, give 'since' to say when "
        "the detector came on",
        start, batch.until);
  }
  return {start, batch.until};
}

void add_step(pb::Version& version, Interval step, uint64_t process) {
  pb::Version::Live& live = *version.mutable_live();
  if (!live.has_span()) live.mutable_span()->set_start(step.start);
  live.mutable_span()->set_end(step.end);
  live.clear_resumed();
  if (!version.recorded().empty() && version.recorded().rbegin()->end() == step.start) {
    version.mutable_recorded()->rbegin()->set_end(step.end);
  } else if (step.start < step.end) {
    if (std::cmp_equal(version.recorded_size(), kMaxRecordedIntervals)) {
      fail(Fault::kInput, "a run may have {} gaps; close it and open the next", kMaxRecordedIntervals - 1);
    }
    *version.add_recorded() = to_record(step);
  }
  if (!std::ranges::contains(live.appenders(), process, &pb::Version::Appender::process)) {
    pb::Version::Appender& appender = *live.add_appenders();
    appender.set_process(process);
    appender.set_first_until(step.end);
  }
}

void check_is_latest(const RunTable& table, uint32_t run, Interval first_step) {
  if (first_step.start >= table.watermark && first_step.end > table.watermark) return;
  fail(Fault::kConflict,
       "run {} would start at {} and so overlap or precede the saved runs, whose watermark is {}; the live "
       "run "
       "must be the latest",
       run, first_step.start, table.watermark);
}

// A batch of a few megabytes goes as three packs, so that one is on the wire while another is being synced.
size_t live_pack_bytes(RawRecords records) {
  constexpr size_t kLeast = 3 << 20;
  return std::clamp(raw_bytes(records) * 3 / 8, kLeast, kPackBytes);
}

// Stores the raw records, fills in the rows' addresses, and then stores the rows.
std::vector<ObjectId> store_rows(Context& context, ThreadPool& pool, Table& rows, RawRecords records,
                                 std::vector<SegmentInfo>& segments) {
  std::vector<ObjectId> objects;
  segments.clear();
  if (rows.rows == 0) return objects;
  TaskWindow window(pool, kParallelWrites, kMaxAppendBytes);
  const std::span<Address> addresses = addresses_of(rows);
  for (const auto [first, end] : pack_ranges(records, live_pack_bytes(records))) {
    window.submit(
        0,
        [=, &context] {
          return write_pack(context, records.subspan(first, end - first), addresses.subspan(first));
        },
        [&](std::optional<ObjectId> pack) {
          if (pack) objects.push_back(*pack);
        });
  }
  window.drain();
  const size_t segment_rows =
      std::max(full_segment_rows(context, rows.schema()), rows.rows / kMostSegmentsInBatch + 1);
  const size_t step = segment_rows * kSegmentsInTask;
  for (size_t first = 0; first < rows.rows; first += step) {
    window.submit(
        0,
        [=, &context, &rows] {
          Table part = rows.slice(first, std::min(step, rows.rows - first));
          return write_segments(context, encode_segments(part, segment_rows));
        },
        [&](const std::vector<SegmentInfo>& stored) { segments.append_range(stored); });
  }
  window.drain();
  objects.append_range(objects_of(segments));
  return objects;
}

}  // namespace

Appends::Appends(Context& context)
    : context_(context),
      subscription_(context.catalog.subscribe(std::string(key::kVersions), [this](const auto&) {
        std::lock_guard lock(mutex_);
        version_changed_.notify_all();
      })) {}

Appends::Saved Appends::read_saved(const LiveWriter& who) {
  const CatalogView view = context_.catalog.view();
  auto [id, version] = own_live_run(view, *context_.tables.latest(view, who.dataset), who);
  return {id, std::move(version), segments_of(view, id)};
}

// A batch that has to wait for its turn is stored meanwhile, once the run's columns are known.
std::optional<Appends::Stored> Appends::store_ahead(const LiveBatch& batch) {
  const Saved saved = read_saved(batch.who);
  if (saved.watermark() >= batch.after || saved.version->rows() == 0) return std::nullopt;
  Stored stored{batch.rows_to_store(*saved.version, 0, batch.events.rows)};
  stored.objects = store_rows(context_, pool_, stored.rows, batch.records, stored.segments);
  return stored;
}

void Appends::wait_for_predecessor(const LiveBatch& batch) {
  const auto deadline = Clock::now() + kLongestWaitForPredecessor;
  std::unique_lock lock(mutex_);
  while (read_saved(batch.who).watermark() < batch.after) {
    if (version_changed_.wait_until(lock, deadline) == std::cv_status::timeout) {
      fail(Fault::kRetry,
           "run {} has not reached {}, where the batch before this one ends; send that one first",
           batch.who.run, *batch.after);
    }
  }
}

bool Appends::extend(const LiveBatch& batch, const Saved& saved, size_t first_new_row,
                     std::optional<Stored> ahead) {
  const Interval step = step_of(batch, *saved.version, saved.watermark());
  if (!batch.future) {
    const Nanos of_closed_runs =
        context_.tables.latest(context_.catalog.view(), batch.who.dataset)->watermark;
    refuse_future(context_, batch.who.run, batch.until, saved.watermark().value_or(of_closed_runs));
  }
  Table rows = ahead ? std::move(ahead->rows)
                     : batch.rows_to_store(*saved.version, first_new_row, batch.events.rows - first_new_row);
  if (rows.rows > 0) numbers_.check_new(saved.id, saved.segments, rows);
  pb::Version next = *saved.version;
  add_step(next, step, process_);
  if (next.rows() == 0 && rows.rows > 0) {
    if (!batch.has_time_unit) {
      refuse_coarse_times(std::array{RunTimes{batch.who.run, rows.rows, from_record(next.live().span())}},
                          *context_.tables.latest(context_.catalog.view(), batch.who.dataset));
    }
    set_schema(next, rows.schema());
  }
  next.set_rows(next.rows() + rows.rows);
  next.set_fields_digest(next.fields_digest() + fields_digest(rows));

  const RawRecords records =
      batch.records.empty() ? RawRecords() : RawRecords(batch.records).subspan(first_new_row);
  std::vector<SegmentInfo> segments = ahead ? ahead->segments : std::vector<SegmentInfo>();
  const auto write = [&] {
    std::vector<ObjectId> objects =
        ahead ? ahead->objects : store_rows(context_, pool_, rows, records, segments);
    ahead.reset();
    next.set_raw_digest(saved.version->raw_digest() + raw_digest(rows));
    return objects;
  };
  bool committed = false;
  write_and_commit(context_, write, [&](Transaction& transaction) {
    // Loads go on beside appends: only a run's first batch depends on the other runs.
    const auto table = saved.watermark() ? context_.tables.latest(transaction.unguarded(), batch.who.dataset)
                                         : context_.tables.latest(transaction, batch.who.dataset);
    const auto [id, version] = own_live_run(transaction.unguarded(), *table, batch.who);
    committed = id == saved.id && Saved{id, version}.watermark() == saved.watermark();
    if (!committed) return false;
    if (!saved.watermark()) check_is_latest(*table, batch.who.run, step);
    transaction.put(key::version(id), next);
    uint64_t first_row = version->rows();
    for (const SegmentInfo& segment : segments) {
      transaction.put(key::segment(id, first_row), to_record(segment, first_row));
      first_row += segment.rows;
    }
    claim_compaction(transaction, batch.who.dataset, id, context_.options.self);
    return true;
  });
  if (!committed) return false;
  if (rows.rows > 0) numbers_.committed(saved.id, saved.version->rows(), rows);
  context_.counters["rows_appended"] += static_cast<int64_t>(rows.rows);
  return true;
}

Json Appends::run(const Json& request, const Upload& upload) {
  const LiveBatch batch(request, upload);
  context_.catalog.sync();
  std::optional<Stored> ahead;
  if (batch.after) {
    ahead = store_ahead(batch);
    wait_for_predecessor(batch);
  }
  // Another try of this batch, here or on another node, may commit first. Then this one is a resend.
  while (true) {
    const Saved saved = read_saved(batch.who);
    size_t resent = 0;
    if (const std::optional<Nanos> watermark = saved.watermark()) {
      resent = batch.rows_before(*watermark);
      compare_resent(context_.reader, batch, resent, *saved.version, saved.segments);
      if (batch.until <= *watermark) break;
    }
    if (resent > 0) ahead.reset();
    if (extend(batch, saved, resent, std::exchange(ahead, std::nullopt))) break;
  }
  return written(context_, batch.who.dataset);
}

}  // namespace corrow::dataset
