#include "live/appends.h"

#include <algorithm>

#include "live/compaction.h"
#include "live/live_steps.h"
#include "live/resend.h"
#include "snapshots/events.h"
#include "snapshots/snapshots.h"
#include "snapshots/write_limits.h"
#include "writing/digest.h"
#include "writing/task_window.h"
#include "writing/time_unit.h"
#include "writing/writing.h"

namespace corrow::dataset {

// The live run as one view of the catalog has it.
struct Appends::Saved {
  VersionId id;
  std::shared_ptr<const pb::Version> version;
  std::vector<SegmentInfo> segments;
  std::vector<Interval> recorded;  // Only if the run is resumed.

  std::optional<Nanos> watermark() const { return watermark_of(*version); }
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
      memory_(context.options.append_bytes),
      subscription_(context.catalog.subscribe(std::string(key::kVersions), [this](const auto&) {
        std::lock_guard lock(mutex_);
        version_changed_.notify_all();
      })) {}

Appends::Saved Appends::read_saved(const LiveWriter& who) {
  const CatalogView view = context_.catalog.view();
  auto [id, version] = own_live_run(view, *context_.tables.latest(view, who.dataset), who);
  Saved saved{id, version, segments_of(view, id)};
  if (version->live().resumed()) saved.recorded = recorded_of(view, id, *version);
  return saved;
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
  const Interval step = step_of(batch, *saved.version, saved.recorded);
  batch.present.refuse_future_step(context_, batch.who.run, batch.until, saved.watermark());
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
  if (!saved.watermark() && rewind_for(context_, batch.who, step)) return false;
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
    committed = id == saved.id && watermark_of(*version) == saved.watermark();
    if (!committed) return false;
    if (!saved.watermark()) check_is_latest(*table, batch.who.run, step);
    put_live_version(transaction, batch.who.dataset, id, next);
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
  const LiveBatch batch(request, upload, memory_);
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
