#include "live/appends.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/restore.h"
#include "live/compaction.h"
#include "live/live_steps.h"
#include "live/resend.h"
#include "snapshots/events.h"
#include "snapshots/request.h"
#include "snapshots/snapshots.h"
#include "snapshots/usage.h"
#include "snapshots/write_limits.h"
#include "writing/digest.h"
#include "writing/event_numbers.h"
#include "writing/notes.h"
#include "writing/receipts.h"
#include "writing/task_window.h"
#include "writing/time_unit.h"
#include "writing/writing.h"

namespace corrow::dataset {

// The live run as one view of the catalog has it.
struct Appends::Saved {
  VersionId id;
  std::shared_ptr<const pb::Version> version;
  std::vector<SegmentInfo> segments;
  uint64_t opened = 0;             // The revision that made it the live run.
  uint64_t revision = 0;           // The latest.
  std::vector<Interval> recorded;  // Only if the batch starts in the run.
  EarlierStart earlier;            // Than the batch's `since`.

  std::optional<Nanos> watermark() const { return watermark_of(*version); }
};

// A whole batch, synced but not committed.
struct Appends::Stored {
  Table rows;
  pb::Note::Batch label;
  std::vector<SegmentInfo> segments;
  std::vector<ObjectId> objects;  // Packs, then segments; or just the note of a batch without rows.
};

// A batch that is stored, and waits for its turn. `mutex_` guards the flags.
struct Appends::Early {
  const LiveBatch& batch;
  const Stored* stored;
  bool is_held = false;  // By a batch that is about to commit.
  bool is_saved = false;
};

namespace {

constexpr Duration kLongestWaitForPredecessor = 5s;
constexpr Duration kWaitBeforeSync = 100ms;
// A copy of the catalog that has not changed for longer may be cut off, and then nothing should be stored.
constexpr Duration kFreshFor = 2s;
constexpr size_t kMostObjectsOfFollowers = 64;
constexpr size_t kParallelWrites = 8;
// A batch commits in one transaction, however small the setting makes segments.
constexpr size_t kMostSegmentsInBatch = 1000;
constexpr size_t kSegmentsInTask = 8;
const Persistence kSteady{.steady = true};
constexpr size_t kLargestLivePack = 3 * kPackBytes;
static_assert(kLargestLivePack <= ObjectWriter::kMaxPackBytes);

// A large batch goes as three packs, so that one is on the wire while another is being synced. But each pack
// costs each of its disks a sync, which takes as long as writing a few megabytes.
size_t live_pack_bytes(const ObjectWriter& writer, RawRecords records) {
  constexpr size_t kWorthASync = 3 << 20;
  const size_t disks = writer.data_fragments();
  return std::min(
      {std::max(raw_bytes(records) * 3 / 8, disks * kWorthASync), disks * kPackBytes, kLargestLivePack});
}

// False if the run has left that watermark: it may be another try of this batch that has used up the quota.
bool precheck_quota(Context& context, const Caller& caller, const LiveWriter& who,
                    std::optional<Nanos> watermark) {
  const CatalogView view = context.catalog.view();
  const auto [id, version] = own_live_run(view, *context.tables.latest(view, who.dataset), who);
  if (watermark_of(*version) != watermark) return false;
  check_quota(context, view, caller, who.dataset);
  return true;
}

// Fills in the rows' addresses.
std::vector<ObjectId> store_records(Context& context, ThreadPool& pool, const Origin& origin, Table& rows,
                                    RawRecords records) {
  std::vector<ObjectId> packs;
  TaskWindow window(pool, kParallelWrites, kMaxAppendBytes);
  for (const auto [first, end] : pack_ranges(records, live_pack_bytes(context.writer, records))) {
    window.submit(
        0,
        [&, first, end] {
          return write_pack(context, origin, rows, first, records.subspan(first, end - first), kSteady);
        },
        [&](std::optional<ObjectId> pack) {
          if (pack) packs.push_back(*pack);
        });
  }
  window.drain();
  return packs;
}

std::vector<SegmentInfo> store_rows(Context& context, ThreadPool& pool, const Table& rows,
                                    const pb::Note& note) {
  std::vector<SegmentInfo> segments;
  TaskWindow window(pool, kParallelWrites, kMaxAppendBytes);
  const size_t segment_rows =
      std::max(full_segment_rows(context, rows.schema()), rows.rows / kMostSegmentsInBatch + 1);
  const size_t step = segment_rows * kSegmentsInTask;
  for (size_t first = 0; first < rows.rows; first += step) {
    window.submit(
        0,
        [&, first] {
          Table part = rows.slice(first, std::min(step, rows.rows - first));
          std::vector<EncodedSegment> encoded = encode_segments(context, part, segment_rows);
          for (auto [index, segment] : std::views::enumerate(encoded))
            label_segment(context, segment, note, first + index * segment_rows);
          return write_segments(context, encoded, kSteady);
        },
        [&](const std::vector<SegmentInfo>& stored) { segments.append_range(stored); });
  }
  window.drain();
  return segments;
}

// The answer that an earlier try of the batch earned before its writer was fenced.
Json confirm(Context& context, const LiveBatch& batch) {
  const LiveWriter& who = batch.who;
  std::shared_ptr<const pb::Version> version;
  std::vector<SegmentInfo> segments;
  Json answer;
  {
    const CatalogView view = context.catalog.view();
    const std::optional<VersionId> id = saved_before_fence(view, who, batch.until);
    if (!id) fail(Fault::kConflict, "this writer had not saved the batch when it was fenced");
    version = version_of(view, *id);
    segments = segments_of(view, *id);
    compare_resent_time(batch, batch.until, recorded_of(view, *id, *version), {});
    const auto closing = first_change(view, who.dataset, 0, [&](const pb::Change::Run& change) {
      return change.write() == id->write && change.has_span();
    });
    const uint64_t revision = closing.value_or(latest_revision(view, who.dataset));
    answer = written(view, *context.tables.holding(view, who.dataset, revision, {&who.run, 1}));
  }
  compare_resent(context.reader, batch, batch.events.rows, *version, segments);
  return answer;
}

// Nothing else on the disks would tell a recovery that this try could not be committed.
void note_refusal(Context& context, const std::string& dataset, const pb::Note::Batch& label) {
  pb::Note note;
  note.set_dataset(dataset);
  *note.mutable_batch() = label;
  note.mutable_batch()->set_refused(true);
  keep_note(context, note, kSteady);
}

}  // namespace

// A batch, and the early ones on this node that follow it without a break, to be committed together. One that
// fails a check is left to be judged in its turn, and so are those after it.
class Appends::Group {
 public:
  // `version` is the run with `first` in it.
  Group(Appends& appends, const Stored& first, pb::Version version)
      : appends_(appends), version_(std::move(version)), batches_{&first} {}
  Group(const Group&) = delete;
  ~Group() {
    std::lock_guard lock(appends_.mutex_);
    for (Early* early : held_) {
      early->is_held = false;
      early->is_saved = are_saved_ && std::ranges::contains(batches_, early->stored);
    }
    appends_.version_changed_.notify_all();
  }

  void gather(const LiveWriter& who, const Saved& saved) {
    try {
      while (const Early* next = hold_next(who, saved.id)) {
        if (!fits(*next, saved)) break;
        pb::Version longer = version_;
        add_step(longer, from_record(next->stored->label.step()), appends_.process_);
        add_rows(longer, next->stored->label.added());
        version_ = std::move(longer);
        batches_.push_back(next->stored);
      }
    } catch (const Error& error) {
      spdlog::debug("a batch waits for its own turn: {}", error.what());
    }
  }

  const pb::Version& version() const { return version_; }
  // The first too.
  std::span<const Stored* const> batches() const { return batches_; }
  void set_saved() { are_saved_ = true; }

 private:
  const Early* hold_next(const LiveWriter& who, VersionId run) {
    std::lock_guard lock(appends_.mutex_);
    const auto next = std::ranges::find_if(appends_.early_, [&](const Early* early) {
      return early->stored && !early->is_held && !early->is_saved && early->batch.who.writer == who.writer &&
             early->stored->label.write() == run.write && early->batch.after == watermark_of(version_);
    });
    if (next == appends_.early_.end()) return nullptr;
    held_.push_back(*next);
    (*next)->is_held = true;
    return *next;
  }

  bool fits(const Early& next, const Saved& saved) {
    const Stored& stored = *next.stored;
    objects_ += stored.objects.size();
    if (objects_ > kMostObjectsOfFollowers ||
        step_of(next.batch, version_) != from_record(stored.label.step()))
      return false;
    const EventNumbers numbers(stored.rows);
    for (const Stored* earlier : batches_) {
      if (std::ranges::any_of(earlier->segments, std::bind_front(&EventNumbers::meets, &numbers)))
        return false;
    }
    appends_.numbers_.check_new(saved.id, saved.segments, stored.rows);
    return true;
  }

  Appends& appends_;
  pb::Version version_;
  std::vector<const Stored*> batches_;
  std::vector<Early*> held_;
  size_t objects_ = 0;
  bool are_saved_ = false;
};

Appends::Appends(Context& context)
    : context_(context),
      memory_(context.options.append_bytes, [this] { wake_waiting(); }),
      subscription_(context.catalog.subscribe(std::string(key::kVersions), [this](const auto&) {
        last_change_ = Clock::now();
        wake_waiting();
      })) {}

void Appends::wake_waiting() {
  std::lock_guard lock(mutex_);
  version_changed_.notify_all();
}

bool Appends::is_early(const LiveBatch& batch) {
  if (!batch.after) return false;
  const CatalogView view = context_.catalog.view();
  const auto table = context_.tables.latest(view, batch.who.dataset);
  return table->is_live(batch.who.run) && watermark_of(*version_of(view, table->live->id)) < batch.after;
}

// Such a batch needs no sync. If the copy lags, the batch fares as if it had come that much sooner and been
// slow: its commit is refused, and it is judged again on a synced view.
bool Appends::goes_on_from_view(const LiveBatch& batch) {
  if (!batch.after || batch.until <= batch.after || Clock::now() > last_change_.load() + kFreshFor)
    return false;
  const CatalogView view = context_.catalog.view();
  const auto table = context_.tables.latest(view, batch.who.dataset);
  if (!table->is_live(batch.who.run) || pending_recovery(view)) return false;
  const auto version = version_of(view, table->live->id);
  return version->live().writer() == batch.who.writer && watermark_of(*version) <= batch.after;
}

Appends::Saved Appends::read_saved(const LiveBatch& batch) {
  const LiveWriter& who = batch.who;
  const CatalogView view = context_.catalog.view();
  const auto table = context_.tables.latest(view, who.dataset);
  auto [id, version] = own_live_run(view, *table, who);
  Saved saved{id, version, segments_of(view, id), table->live->changed, table->revision};
  if (batch.since && batch.since < saved.watermark()) {
    saved.recorded = recorded_of(view, id, *version);
    saved.earlier = start_before(view, who.dataset, id, *batch.since);
  }
  return saved;
}

Appends::Stored Appends::store(const LiveBatch& batch, const Saved& saved, std::optional<Nanos> follows,
                               Interval step, Table rows, size_t first_row) {
  Stored stored{std::move(rows)};
  pb::Note::Batch& label = stored.label;
  label.set_write(saved.id.write);
  label.set_run(saved.id.run);
  label.set_id(random_id());
  *label.mutable_seen() = *saved.version;
  if (follows) label.set_follows(*follows);
  *label.mutable_step() = to_record(step);
  label.set_process(process_);
  label.mutable_added()->set_tries_digest(label.id());
  pb::Note note;
  note.set_dataset(batch.who.dataset);
  if (stored.rows.rows == 0) {
    *note.mutable_batch() = label;
    stored.objects = {write_note(context_, std::move(note), kSteady)};
    return stored;
  }
  const RawRecords records =
      batch.records.empty() ? RawRecords() : RawRecords(batch.records).subspan(first_row);
  stored.objects = store_records(context_, pool_, {batch.who.dataset, saved.id.write}, stored.rows, records);
  for (const ObjectId& pack : stored.objects) *label.add_packs() = to_record(pack);
  pb::Version& added = *label.mutable_added();
  added.set_rows(stored.rows.rows);
  added.set_fields_digest(fields_digest(stored.rows));
  added.set_raw_digest(raw_digest(stored.rows));
  added.set_raw_bytes(raw_bytes(records));
  if (saved.version->rows() == 0) set_schema(added, stored.rows.schema());
  *note.mutable_batch() = label;
  stored.segments = store_rows(context_, pool_, stored.rows, note);
  stored.objects.append_range(objects_of(stored.segments));
  return stored;
}

// A batch that has to wait for its turn is stored meanwhile, once the run's columns are known. A recovery may
// bring back whatever is stored, and checks only its numbers. So it must pass all other checks first.
std::optional<Appends::Stored> Appends::store_ahead(const LiveBatch& batch) {
  const Saved saved = read_saved(batch);
  const Nanos after = *batch.after;
  if (saved.watermark() >= after || saved.version->rows() == 0 || batch.events.rows == 0 ||
      batch.rows_before(after) > 0)
    return std::nullopt;
  pb::Version then = *saved.version;
  then.mutable_live()->mutable_span()->set_end(after);
  then.mutable_live()->clear_resumed();
  Interval step;
  try {
    step = step_of(batch, then);
    batch.present.refuse_future_step(context_, batch.who.run, batch.until, after);
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    return std::nullopt;  // It is judged in its turn.
  }
  return store(batch, saved, after, step, batch.rows_to_store(*saved.version, 0, batch.events.rows), 0);
}

bool Appends::wait_for_predecessor(const LiveBatch& batch, const Stored* ahead) {
  const auto deadline = Clock::now() + kLongestWaitForPredecessor;
  Early own{batch, ahead};
  for (Duration patience = kWaitBeforeSync; Clock::now() < deadline; patience *= 2) {
    {
      std::unique_lock lock(mutex_);
      early_.push_back(&own);
      const std::shared_ptr<void> leave(nullptr, [&](void*) { early_.remove(&own); });
      const auto until = std::min(Clock::now() + patience, deadline);
      for (bool is_late = false; !is_late;) {
        is_late = Clock::now() >= until;
        version_changed_.wait(lock, [&] { return !own.is_held; });
        if (own.is_saved || read_saved(batch).watermark() >= batch.after) return own.is_saved;
        memory_.yield_if_wanted();
        if (!is_late) version_changed_.wait_until(lock, until);
      }
    }
    context_.catalog.sync();  // It may be this node's copy that is late.
  }
  fail(Fault::kRetry, "run {} has not reached {}, where the batch before this one ends; send that one first",
       batch.who.run, *batch.after);
}

bool Appends::extend(const Caller& caller, const LiveBatch& batch, const Saved& saved, size_t first_new_row,
                     std::optional<Stored> ahead) {
  const Interval step = step_of(batch, *saved.version);
  batch.present.refuse_future_step(context_, batch.who.run, batch.until, saved.watermark());
  if (ahead && (ahead->label.follows() != saved.watermark() || from_record(ahead->label.step()) != step))
    ahead.reset();
  bool is_stored = ahead.has_value();
  Stored stored =
      ahead ? *std::move(ahead)
            : Stored{batch.rows_to_store(*saved.version, first_new_row, batch.events.rows - first_new_row)};
  const Table& rows = stored.rows;
  if (rows.rows > 0) numbers_.check_new(saved.id, saved.segments, rows);
  pb::Version stepped = *saved.version;
  add_step(stepped, step, process_);
  if (stepped.rows() == 0 && rows.rows > 0) {
    refuse_coarse_start(batch.who.run, stepped.live().span().start(), times_of(rows).front(),
                        batch.present.latest());
  }
  // The commit decides, but a refusal then costs a note.
  if (!precheck_quota(context_, caller, batch.who, saved.watermark())) return false;
  if (!saved.watermark() && rewind_for(context_, batch.who, step)) return false;
  note_changes(context_, batch.who.dataset, saved.opened);
  std::optional<Group> group;
  const auto write = [&] {
    // The volume that was sealed may be a follower's, so a further try goes alone.
    const bool goes_alone = group.has_value();
    group.reset();
    if (!std::exchange(is_stored, false))
      stored = store(batch, saved, saved.watermark(), step, std::move(stored.rows), first_new_row);
    pb::Version next = stepped;
    add_rows(next, stored.label.added());
    group.emplace(*this, stored, std::move(next));
    if (!goes_alone) group->gather(batch.who, saved);
    return std::vector(std::from_range,
                       group->batches() | std::views::transform(&Stored::objects) | std::views::join);
  };
  bool committed = false;
  bool is_uncharged = false;
  const auto record = [&](Transaction& transaction) {
    is_uncharged = false;
    require_recovered(transaction);
    // Loads go on beside appends: only a run's first batch depends on the other runs.
    const auto table = saved.watermark() ? context_.tables.latest(transaction.unguarded(), batch.who.dataset)
                                         : context_.tables.latest(transaction, batch.who.dataset);
    const auto [id, version] = own_live_run(transaction.unguarded(), *table, batch.who);
    committed = id == saved.id && watermark_of(*version) == saved.watermark();
    if (!committed) return false;
    if (!saved.watermark()) check_is_latest(*table, batch.who.run, step);
    is_uncharged = true;
    charge(context_, transaction, caller, batch.who.dataset, id.write);
    is_uncharged = false;
    if (rows.rows == 0) put_run_note(transaction, id, stored.objects.front());
    put_live_version(transaction, batch.who.dataset, id, group->version());
    uint64_t first_row = version->rows();
    for (const Stored* each : group->batches()) {
      put_lead_in(transaction, batch.who.dataset, id, from_record(each->label.step()),
                  each->rows.rows > 0 ? std::optional(times_of(each->rows).front()) : std::nullopt);
      for (const pb::Object& pack : each->label.packs())
        put_use(transaction, id.write, pack.volume(), {id.run});
      for (const SegmentInfo& segment : each->segments) {
        transaction.put(key::segment(id, first_row), to_record(segment, first_row));
        first_row += segment.rows;
      }
    }
    claim_compaction(transaction, batch.who.dataset, id, context_.options.self);
    return true;
  };
  try {
    write_and_commit(context_, write, record);
  } catch (const Error& error) {
    if (is_uncharged && error.fault() == Fault::kConflict)
      note_refusal(context_, batch.who.dataset, stored.label);
    throw;
  }
  if (!committed) return false;
  group->set_saved();
  uint64_t end_row = saved.version->rows();
  for (const Stored* each : group->batches()) {
    if (each->rows.rows > 0) numbers_.committed(saved.id, end_row, each->rows);
    end_row += each->rows.rows;
  }
  context_.counters["rows_appended"] += static_cast<int64_t>(end_row - saved.version->rows());
  return true;
}

Json Appends::run(const Caller& caller, const Json& request, const Upload& upload) {
  const LiveBatch batch(request, upload, memory_, std::bind_front(&Appends::is_early, this));
  const bool confirms = flag_of(request, "confirm");
  // Whether a quota has room for it depends on other commits, and on the batches before it.
  const bool is_free = caller.quota == 0;
  if (confirms || !is_free || !goes_on_from_view(batch)) context_.catalog.sync();
  if (confirms) return confirm(context_, batch);
  std::optional<Stored> ahead = batch.after && is_free ? store_ahead(batch) : std::nullopt;
  uint64_t revision = latest_revision(context_.catalog.view(), batch.who.dataset);
  bool is_saved = batch.after && wait_for_predecessor(batch, ahead ? &*ahead : nullptr);
  // Another try of this batch, here or on another node, may commit first. Then this one is a resend.
  while (!is_saved) {
    const Saved saved = read_saved(batch);
    revision = saved.revision;
    size_t resent = 0;
    if (const std::optional<Nanos> watermark = saved.watermark()) {
      resent = batch.rows_before(*watermark);
      compare_resent(context_.reader, batch, resent, *saved.version, saved.segments);
      compare_resent_time(batch, *watermark, saved.recorded, saved.earlier);
      if (batch.until <= *watermark) break;
    }
    with_usage(
        context_,
        [&] { is_saved = extend(caller, batch, saved, resent, std::exchange(ahead, std::nullopt)); },
        caller.working);
  }
  const CatalogView view = context_.catalog.view();
  return written(view, *context_.tables.holding(view, batch.who.dataset, revision, {&batch.who.run, 1}));
}

}  // namespace corrow::dataset
