#include "live/appends.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mandate.h"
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

// One upload.
struct Appends::Call {
  const Caller& caller;
  const LiveBatch& batch;
  std::vector<pb::Note::Batch> tries;  // The label of each copy of the batch that is whole on the disks.
};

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

// What a sound batch adds to the run.
struct Appends::Verdict {
  Interval step;
  pb::Version stepped;  // The run with that step, but without the batch's rows.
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
  const Call& call;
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

// Otherwise, whether a quota has room for a batch depends on other commits, and on the batches before it.
bool is_free(const Caller& caller) { return caller.quota == 0; }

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

// Whether the client will be told that its batch was refused, rather than to ask again.
bool is_refusal(const Error& error) {
  try {
    Mandate::check();
  } catch (const Error& denial) {
    if (denial.fault() == Fault::kDenied) return true;
  }
  return error.fault() != Fault::kRetry && error.fault() != Fault::kMissing;
}

// Nothing else on the disks would tell a recovery that these tries of one batch were never committed. Once
// the run has reached their end, they may have been, and the memos show which try got it there.
void note_refusal(Context& context, const std::string& dataset, std::span<const pb::Note::Batch> tries) {
  const Mandate own = Mandate::of_node();
  for (const pb::Note::Batch& label : tries) {
    bool is_uncommitted = false;
    context.catalog.transact([&](Transaction& transaction) {
      require_recovered(transaction);
      const std::string record = key::version({label.write(), label.run()});
      const auto version = transaction.get<pb::Version>(record);
      is_uncommitted = version && !version->freed() && watermark_of(*version) < label.step().end();
      if (is_uncommitted) transaction.put(record, *version);  // A commit that timed out can't land any more.
    });
    if (!is_uncommitted) continue;
    pb::Note note;
    note.set_dataset(dataset);
    *note.mutable_batch() = label;
    note.mutable_batch()->set_refused(true);
    keep_note(context, note, kSteady);
  }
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

  void gather(const Call& first, const Saved& saved) {
    try {
      while (const Early* next = hold_next(first, saved.id)) {
        const Stored& stored = *next->stored;
        if (!has_room_for(stored)) break;
        Verdict verdict = appends_.judge(next->call.batch, saved, version_, stored.rows).value();
        if (verdict.step != from_record(stored.label.step())) break;
        version_ = std::move(verdict.stepped);
        add_rows(version_, stored.label.added());
        batches_.push_back(&stored);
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
  // The commit is guarded by the rights of the `first` batch's account alone.
  const Early* hold_next(const Call& first, VersionId run) {
    std::lock_guard lock(appends_.mutex_);
    const auto next = std::ranges::find_if(appends_.early_, [&](const Early* early) {
      const auto& [caller, batch, tries] = early->call;
      return early->stored && !early->is_held && !early->is_saved && caller.account == first.caller.account &&
             batch.who.writer == first.batch.who.writer && early->stored->label.write() == run.write &&
             batch.after == watermark_of(version_);
    });
    if (next == appends_.early_.end()) return nullptr;
    held_.push_back(*next);
    (*next)->is_held = true;
    return *next;
  }

  // Uncommitted segments can't be searched for its numbers, so their ranges must settle that.
  bool has_room_for(const Stored& next) {
    objects_ += next.objects.size();
    if (objects_ > kMostObjectsOfFollowers) return false;
    const EventNumbers numbers(next.rows);
    return std::ranges::none_of(batches_ | std::views::transform(&Stored::segments) | std::views::join,
                                std::bind_front(&EventNumbers::meets, &numbers));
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

std::optional<Appends::Verdict> Appends::judge(const LiveBatch& batch, const Saved& saved,
                                               const pb::Version& version, const Table& rows) {
  const std::optional<Nanos> watermark = watermark_of(version);
  if (batch.start() < watermark) {
    if (watermark != saved.watermark()) fail(Fault::kRetry, "it reaches back into an uncommitted batch");
    compare_resent(context_.reader, batch, batch.rows_before(*watermark), version, saved.segments);
    compare_resent_time(batch, *watermark, saved.recorded, saved.earlier);
  }
  if (batch.until <= watermark) return std::nullopt;
  Verdict verdict{step_of(batch, version), version};
  batch.present.refuse_future_step(context_, batch.who.run, batch.until, watermark);
  if (rows.rows > 0) numbers_.check_new(saved.id, saved.segments, rows);
  add_step(verdict.stepped, verdict.step, process_);
  if (version.rows() == 0 && rows.rows > 0) {
    refuse_coarse_start(batch.who.run, verdict.stepped.live().span().start(), times_of(rows).front(),
                        batch.present.latest());
  }
  return verdict;
}

Appends::Stored Appends::store(Call& call, const Saved& saved, std::optional<Nanos> follows, Interval step,
                               Table rows) {
  const LiveBatch& batch = call.batch;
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
    call.tries.push_back(label);
    return stored;
  }
  const RawRecords records =
      batch.records.empty() ? RawRecords() : RawRecords(batch.records).last(stored.rows.rows);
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
  call.tries.push_back(label);
  return stored;
}

// A batch that has to wait for its turn is stored meanwhile, once the run's columns are known. A recovery may
// bring back whatever is stored, and checks only its numbers. So it must pass all other checks first.
std::optional<Appends::Stored> Appends::store_ahead(Call& call) {
  const LiveBatch& batch = call.batch;
  Saved saved = read_saved(batch);
  if (saved.watermark() >= batch.after || saved.version->rows() == 0 || batch.events.rows == 0)
    return std::nullopt;
  saved.segments.clear();  // Its numbers are looked up once, in its turn.
  pb::Version then = *saved.version;
  then.mutable_live()->mutable_span()->set_end(*batch.after);
  then.mutable_live()->clear_resumed();
  Table rows = batch.new_rows(then);
  Interval step;
  try {
    step = judge(batch, saved, then, rows).value().step;
  } catch (const Error&) {
    return std::nullopt;  // It is judged in its turn.
  }
  return store(call, saved, batch.after, step, std::move(rows));
}

bool Appends::wait_for_predecessor(const Call& call, const Stored* ahead) {
  const LiveBatch& batch = call.batch;
  const auto deadline = Clock::now() + kLongestWaitForPredecessor;
  Early own{call, ahead};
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

bool Appends::extend(Call& call, const Saved& saved, std::optional<Stored> ahead) {
  const auto& [caller, batch, tries] = call;
  bool is_stored = ahead && ahead->label.follows() == saved.watermark();
  Stored stored = is_stored ? *std::move(ahead) : Stored{batch.new_rows(*saved.version)};
  const Table& rows = stored.rows;
  const std::optional<Verdict> verdict = judge(batch, saved, *saved.version, rows);
  if (!verdict) return true;
  const auto& [step, stepped] = *verdict;
  is_stored = is_stored && from_record(stored.label.step()) == step;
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
      stored = store(call, saved, saved.watermark(), step, std::move(stored.rows));
    pb::Version next = stepped;
    add_rows(next, stored.label.added());
    group.emplace(*this, stored, std::move(next));
    if (!goes_alone) group->gather(call, saved);
    return std::vector(std::from_range,
                       group->batches() | std::views::transform(&Stored::objects) | std::views::join);
  };
  bool committed = false;
  const auto record = [&](Transaction& transaction) {
    require_recovered(transaction);
    // Loads go on beside appends: only a run's first batch depends on the other runs.
    const auto table = saved.watermark() ? context_.tables.latest(transaction.unguarded(), batch.who.dataset)
                                         : context_.tables.latest(transaction, batch.who.dataset);
    const auto [id, version] = own_live_run(transaction.unguarded(), *table, batch.who);
    committed = id == saved.id && watermark_of(*version) == saved.watermark();
    if (!committed) return false;
    if (!saved.watermark()) check_is_latest(*table, batch.who.run, step);
    charge(context_, transaction, caller, batch.who.dataset, id.write);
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
  write_and_commit(context_, write, record);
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

uint64_t Appends::save(Call& call) {
  const auto& [caller, batch, tries] = call;
  std::optional<Stored> ahead = batch.after && is_free(caller) ? store_ahead(call) : std::nullopt;
  uint64_t revision = latest_revision(context_.catalog.view(), batch.who.dataset);
  bool is_saved = batch.after && wait_for_predecessor(call, ahead ? &*ahead : nullptr);
  // Another try of this batch, here or on another node, may commit first. Then this one is a resend.
  while (!is_saved) {
    const Saved saved = read_saved(batch);
    revision = saved.revision;
    with_usage(
        context_, [&] { is_saved = extend(call, saved, std::exchange(ahead, std::nullopt)); },
        caller.working);
  }
  return revision;
}

Json Appends::run(const Caller& caller, const Json& request, const Upload& upload) {
  const LiveBatch batch(request, upload, memory_, std::bind_front(&Appends::is_early, this));
  const bool confirms = flag_of(request, "confirm");
  if (confirms || !is_free(caller) || !goes_on_from_view(batch)) context_.catalog.sync();
  if (confirms) return confirm(context_, batch);
  Call call{caller, batch};
  uint64_t revision = 0;
  try {
    revision = save(call);
  } catch (const Error& error) {
    if (is_refusal(error)) note_refusal(context_, batch.who.dataset, call.tries);
    throw;
  }
  const CatalogView view = context_.catalog.view();
  return written(view, *context_.tables.holding(view, batch.who.dataset, revision, {&batch.who.run, 1}));
}

}  // namespace corrow::dataset
