#include "load/intake.h"

#include <algorithm>
#include <ranges>

#include "load/lost_index.h"
#include "load/saved_time.h"
#include "snapshots/column_limit.h"
#include "snapshots/write_limits.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

namespace corrow::dataset {
namespace {

constexpr size_t kBatchTasks = 8;
constexpr size_t kBatchBytes = 128 << 20;
// Batches wait to share a pack until one of these three is reached.
constexpr size_t kEnoughRawBytes = 4 << 20;
constexpr size_t kMostJoinedBytes = 4 << 20;
constexpr size_t kPacksInSegment = 16;

constexpr size_t kSegmentTasks = 16;

// What the runs that the upload seems to have moved on from may hold in memory together.
constexpr size_t kIdleBufferBytes = 96 << 20;
// Fewer rows would make a poor segment.
constexpr size_t kBytesWithoutPlace = 4 << 20;

std::map<uint32_t, uint64_t> records_digests(const Table& events, std::span<const uint64_t> prints) {
  std::map<uint32_t, uint64_t> by_run;
  for (size_t first = 0; const auto rows : runs_of(events) | std::views::chunk_by(std::equal_to())) {
    by_run[rows.front()] +=
        records_digest(numbers_of(events).subspan(first, rows.size()), prints.subspan(first));
    first += rows.size();
  }
  return by_run;
}

void sort_by_run(Table& events) {
  sort_events(events);
  if (std::ranges::is_sorted(runs_of(events))) return;
  std::vector<uint32_t> order(std::from_range, std::views::iota(0U, static_cast<uint32_t>(events.rows)));
  std::ranges::stable_sort(order, {}, [runs = runs_of(events)](uint32_t row) { return runs[row]; });
  events = events.take(order);
}

// `events` has rows, of one run and in event order.
UploadedRun summary_of(const Table& events) {
  return {.number = runs_of(events)[0],
          .rows = events.rows,
          .events = {times_of(events).front(), times_of(events).back() + 1},
          .fields_digest = fields_digest(events)};
}

}  // namespace

Intake::Intake(Context& context, ThreadPool& pool, LoadMemory& memory, Staging& staging, bool dry_run,
               Replaced replaced, Encoder* encoder)
    : context_(context),
      pool_(pool),
      memory_(memory),
      scratch_(staging),
      staging_(dry_run ? nullptr : &staging),
      numbers_(context, staging),
      replaced_(std::move(replaced)),
      encoder_(encoder),
      segments_(pool, kSegmentTasks),
      batches_(pool, kBatchTasks, kBatchBytes) {}

void Intake::add(Batch batch, Table saved) {
  if (batch.table.rows == 0) return;
  if (rows_ + joined_.table.rows == 0) {
    given_ = batch.table.schema();
    uploaded_.has_raw = batch.raw.has_value();
  } else if (batch.table.schema() != given_ || batch.raw.has_value() != uploaded_.has_raw) {
    fail(Fault::kInput, "the upload's columns change at row {}; load runs with other columns separately",
         rows_ + joined_.table.rows);
  }
  if (!batch.raw) return submit(std::move(batch.table), std::nullopt, std::move(saved));
  join(std::move(batch), std::move(saved));
  if (joined_.raw_bytes >= kEnoughRawBytes || joined_.table.bytes() >= kMostJoinedBytes ||
      joined_.table.rows * kPacksInSegment >= context_.options.segment_rows)
    submit_joined();
}

void Intake::join(Batch batch, Table saved) {
  check(batch.raw->records.size() == batch.table.rows, "a batch has one raw record for each row");
  joined_.raw_bytes += raw_bytes(batch.raw->records);
  if (joined_.records.empty()) {
    joined_.records = std::move(batch.raw->records);
  } else {
    joined_.records.append_range(batch.raw->records);
  }
  joined_.owners.push_back(std::move(batch.raw->owner));
  saved.rows = batch.table.rows;
  append_to(joined_.table, std::move(batch.table));
  append_to(joined_.saved, std::move(saved));
}

void Intake::submit_joined() {
  Joined all = std::exchange(joined_, {});
  const auto owner = std::make_shared<decltype(all.owners)>(std::move(all.owners));
  const auto ranges = pack_ranges(all.records);
  if (ranges.size() == 1)
    return submit(std::move(all.table), RawColumn{std::move(all.records), owner}, std::move(all.saved));
  for (const auto& [first, end] : ranges) {
    submit(all.table.slice(first, end - first),
           RawColumn{{all.records.begin() + first, all.records.begin() + end}, owner},
           all.saved.slice(first, end - first));
  }
}

void Intake::submit(Table table, std::optional<RawColumn> raw, Table saved) {
  // A worker adds an address for each record, in the table and in the pack, and lays the pack out.
  constexpr size_t kBytesForEachRecord = 2 * sizeof(Address) + sizeof(RawRecords::value_type);
  const size_t bytes = table.bytes() + saved.bytes() +
                       (raw ? 2 * raw_bytes(raw->records) + table.rows * kBytesForEachRecord : 0);
  const uint64_t first_row = std::exchange(rows_, rows_ + table.rows);
  batches_.submit(
      bytes,
      [this, table = std::move(table), raw = std::move(raw), saved = std::move(saved), first_row]() mutable {
        return prepare(std::move(table), raw, std::move(saved), first_row);
      },
      [this](Prepared batch) {
        if (batch.runs.size() == 1)
          return gather(std::move(batch.events), std::move(batch.saved), batch.runs[0], batch.records);
        for (size_t first = 0; const UploadedRun& part : batch.runs) {
          gather(batch.events.slice(first, part.rows), batch.saved.slice(first, part.rows), part,
                 batch.records);
          first += part.rows;
        }
      });
}

Intake::Prepared Intake::prepare(Table table, const std::optional<RawColumn>& raw, Table saved,
                                 uint64_t first_row) const {
  if (encoder_ == nullptr) check_column_limit(table);  // Only a friend brings an encoder.
  Prepared batch{to_events(std::move(table), raw, first_row)};
  Table& events = batch.events;
  std::map<uint32_t, uint64_t> digests;
  if (raw) {
    const std::vector prints(std::from_range, raw->records | std::views::transform(print_of));
    digests = records_digests(events, prints);
    if (replaced_.history) saved.columns.push_back(prints_column(prints));
    const std::span<Address> addresses = addresses_of(events);
    if (staging_ == nullptr) {
      describe_records(raw->records, addresses);
    } else if (!replaced_.always_inherits && HeldRecords::suits(raw->records, runs_of(events))) {
      batch.records = HeldRecords(raw->records, addresses);
    } else {
      staging_->store_pack(raw->records, events);
    }
  }
  events.columns.append_range(saved.columns | std::views::as_rvalue);
  sort_by_run(events);
  batch.saved = split_off_saved(events, saved.columns.size());
  for (size_t first = 0; const auto rows : runs_of(events) | std::views::chunk_by(std::equal_to())) {
    batch.runs.push_back(rows.size() == events.rows ? summary_of(events)
                                                    : summary_of(events.slice(first, rows.size())));
    batch.runs.back().records_digest = digests[rows.front()];
    first += rows.size();
  }
  return batch;
}

Intake::Run& Intake::run_for(uint32_t number) {
  if (const auto found = runs_.find(number); found != runs_.end()) return found->second;
  if (runs_.size() == kMaxRunsInLoad) {
    fail(Fault::kInput, "the upload has over {} runs; split it, or check its column 'run'", kMaxRunsInLoad);
  }
  if ((runs_.size() + 1) * given_.size() > kMaxRunColumnsInLoad) {
    fail(Fault::kInput,
         "the upload has over {} runs, the limit for {} columns; split it, or check its column 'run'",
         runs_.size(), given_.size());
  }
  using enum Inheritance::Records;
  const auto history = replaced_.history ? replaced_.history(number) : std::vector<pb::Change::Run>();
  std::vector<Ancestor> ancestors;
  if ((!uploaded_.has_raw || replaced_.always_inherits) && !history.empty())
    ancestors = ancestors_of(context_, scratch_, history, replaced_.alike({history.back().write(), number}));
  const bool inherits = !ancestors.empty();
  // A run that has its own records, or none, is compared all the same, for its numbering.
  if (!inherits && !history.empty())
    ancestors.push_back(as_left(context_.catalog.view(), {history.back().write(), number}));
  Inheritance::Rule rule = replaced_.rule;
  rule.records = inherits ? kInherited : uploaded_.has_raw ? kOwn : kNone;
  rule.may_give_up = !inherits && (uploaded_.has_raw || replaced_.trusts_numbers);
  RunWriter writer({context_, scratch_, staging_ == nullptr, numbers_, pool_, segments_, memory_, encoder_},
                   std::move(ancestors), std::move(rule));
  return runs_.emplace(number, Run{{.number = number}, std::move(writer), inherits}).first->second;
}

void Intake::gather(Table events, Table saved, const UploadedRun& part, const HeldRecords& records) {
  if (uploaded_.schema.empty()) {
    Table sample = events.slice(0, 0);
    addresses_of(sample);
    uploaded_.schema = sample.schema();
  }
  if (staging_ == nullptr) ranges_.add(events);
  Run& run = run_for(part.number);
  run.summary.rows += part.rows;
  run.summary.fields_digest += part.fields_digest;
  run.summary.records_digest += part.records_digest;
  run.summary.events = {std::min(run.summary.events.start, part.events.start),
                        std::max(run.summary.events.end, part.events.end)};

  buffered_bytes_ -= run.writer.buffered_bytes();
  if (run.buffering) buffering_.erase(*run.buffering);
  flush_down_to(kIdleBufferBytes);
  run.writer.add(std::move(events), records, std::move(saved));
  run.buffering = buffering_.insert(buffering_.end(), &run);
  buffered_bytes_ += run.writer.buffered_bytes();
}

void Intake::flush_down_to(size_t bytes) {
  while (buffered_bytes_ > bytes) {
    Run& idle = *buffering_.front();
    buffering_.pop_front();
    idle.buffering.reset();
    buffered_bytes_ -= idle.writer.buffered_bytes();
    idle.writer.flush();
  }
}

void Intake::empty_buffers() {
  batches_.drain();
  flush_down_to(kBytesWithoutPlace);
  segments_.drain();
}

Uploaded Intake::finish() {
  submit_joined();
  batches_.drain();
  if (runs_.empty()) fail(Fault::kInput, "there are no events to load");
  for (auto& [number, run] : runs_) run.writer.flush();
  numbers_.finish();
  for (auto& [number, run] : runs_) {
    run.summary.segments = run.writer.finish();
    run.summary.raw_digest = run.writer.raw_digest();
    run.summary.raw_bytes = run.writer.raw_bytes();
    run.summary.compared = run.writer.inherited();
    if (run.inherits) run.summary.inherited = run.summary.compared;
    uploaded_.runs.push_back(std::move(run.summary));
  }
  std::ranges::stable_sort(uploaded_.runs, {}, &UploadedRun::events);
  return std::move(uploaded_);
}

}  // namespace corrow::dataset
