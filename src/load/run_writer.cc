#include "load/run_writer.h"

#include <algorithm>
#include <ranges>

#include "load/saved_time.h"
#include "writing/digest.h"

namespace corrow::dataset {
namespace {

// Tiny segments share a task and a commit.
constexpr size_t kSegmentsInTask = 32;

constexpr size_t kMostSortBytes = 128 << 20;

// Below this the allocator reuses memory by itself, and tasks encode side by side.
constexpr size_t kLargeBytes = 32 << 20;

// The encoded copy, and the encoder's lists of rows or the parts that are being sent.
size_t bytes_to_encode(const Table& rows) { return rows.bytes() * 3 / 4 + rows.rows * 16; }

std::vector<EncodedSegment> encode(const RunWriter::Sink& sink, Table& rows,
                                   std::shared_ptr<const HeldRecords> records, Bytes room = {}) {
  if (!records->empty()) sink.staging.store_held(*records, rows);
  records.reset();
  return encode_segments(sink.context, rows, full_segment_rows(sink.context, rows.schema()), &sink.pool,
                         std::move(room), sink.encoder);
}

}  // namespace

void RunWriter::add(Table events, const HeldRecords& records, Table saved) {
  if (!records.empty()) records_.adopt(records, addresses_of(events));
  const size_t segment_rows = full_segment_rows(sink_.context, events.schema());
  if (inheritance_ && !merging_) {
    saved_ = saved.schema();
    events.columns.append_range(saved.columns | std::views::as_rvalue);
  }
  row_bytes_ = events.bytes() / events.rows;
  const size_t sortable = std::min<size_t>(sink_.context.options.sort_rows, kMostSortBytes / row_bytes_);
  const size_t unit = std::max<size_t>(sortable / segment_rows, 1) * segment_rows;
  // The latest rows stay behind, so that rows which arrive a little late still find their place.
  const size_t slack = unit / 16;
  buffer_.add(std::move(events), unit + slack, &sink_.pool, &sink_.memory.rows);
  while (buffer_.rows() > unit + slack) cut(unit);
}

void RunWriter::flush() {
  if (buffer_.rows() > 0) cut(buffer_.rows());
}

bool RunWriter::has_prints() const { return std::ranges::contains(saved_, kPrints, &Field::name); }

void RunWriter::cut(size_t rows) {
  Table front = buffer_.take(rows);
  auto records = std::make_shared<const HeldRecords>(std::exchange(records_, {}));
  if (!records->empty()) records_.adopt(*records, buffer_.addresses(saved_.size()));
  scattered_ |= last_ && key_of(front, 0) < *last_;
  last_ = key_of(front, rows - 1);
  if (!merging_) sink_.numbers.add(front);
  if (inheritance_) merging_ ? inherit_merged(front) : inherit(front);
  // Scattered rows come this way again after the merge, if they are stored.
  const bool is_stored = !sink_.is_dry_run || parks();
  if (!scattered_ || !is_stored) {
    raw_digest_ += dataset::raw_digest(front);
    raw_bytes_ += named_raw_bytes(front);
  }
  if (is_stored) store(std::move(front), std::move(records));
}

// Scattered rows wait for the merge, or each buffer of them would read the whole saved version.
void RunWriter::inherit(Table& rows) {
  const Table saved = split_off_saved(rows, saved_.size());
  if (parks()) return park_saved(rows, saved);
  inheritance_->fill_addresses(rows, saved);
}

void RunWriter::inherit_merged(Table& rows) {
  const Table riders = split_off_saved(rows, has_prints() ? 2 : 1);
  std::vector<uint32_t> places;
  for (const auto [row, time] : std::views::enumerate(riders.columns[0].values<Nanos>())) {
    if (time != kNoWatermark) places.push_back(row);
  }
  if (places.empty()) return;
  Table parked = rows.take(places), saved = riders.take(places);
  if (saved.columns.size() > saved_.size()) {
    saved.columns.erase(saved.columns.begin());
  } else {
    saved.columns[0].field = saved_[0];
  }
  inheritance_->fill_addresses(parked, saved);
  const std::span<Address> addresses = addresses_of(rows);
  for (const auto [row, address] : std::views::zip(places, addresses_of(parked))) addresses[row] = address;
}

template <class Store>
void RunWriter::submit(Store store) {
  sink_.window.submit(0, std::move(store), [this, sequence = sequences_.size() - 1](const Sequence& stored) {
    sequences_[sequence].append_range(stored);
  });
}

// The load waits while free threads help to encode, and then fills the same memory again.
void RunWriter::store_large(Table rows, std::shared_ptr<const HeldRecords> records) {
  MemoryBudget::Lease lease = sink_.memory.storing.take(bytes_to_encode(rows));
  auto segments = encode(sink_, rows, std::move(records), sink_.memory.segments.take());
  sink_.memory.rows.give(std::move(rows));
  submit([sink = sink_, lease = std::move(lease), segments = std::move(segments)]() mutable {
    Sequence stored = sink.staging.store_segments(segments);
    sink.memory.segments.give(std::move(segments.front().bytes));
    return stored;
  });
}

void RunWriter::store(Table rows, std::shared_ptr<const HeldRecords> records) {
  const size_t total = rows.rows;
  const size_t step = full_segment_rows(sink_.context, rows.schema()) * kSegmentsInTask;
  sequences_.emplace_back();
  if (total <= step && rows.bytes() >= kLargeBytes) return store_large(std::move(rows), std::move(records));
  for (size_t first = 0; first < total; first += step) {
    Table part = total <= step ? std::exchange(rows, {}) : rows.slice(first, std::min(step, total - first));
    MemoryBudget::Lease lease =
        sink_.memory.storing.take(part.bytes() + bytes_to_encode(part) + records->bytes());
    submit([sink = sink_, lease = std::move(lease), part = std::move(part), records]() mutable {
      return sink.staging.store_segments(encode(sink, part, std::move(records)));
    });
  }
}

std::vector<SegmentInfo> RunWriter::finish() {
  sink_.window.drain();
  if (scattered_ && !sequences_.empty()) {
    const std::vector<Sequence> unmerged = std::exchange(sequences_, {});
    for (const Sequence& sequence : unmerged) sink_.staging.give_back_room(sequence);
    last_.reset();
    scattered_ = false;
    merging_ = true;
    if (!sink_.is_dry_run) raw_digest_ = raw_bytes_ = 0;
    // The merge holds its rows twice, beside the buffer.
    const size_t rows = std::min<size_t>(sink_.context.options.sort_rows, kMostSortBytes / 2 / row_bytes_);
    merge_sequences(
        sink_.context.reader, unmerged, rows,
        [this](Table events) {
          return inheritance_ ? unpark_saved(std::move(events), has_prints()) : std::move(events);
        },
        [this](Table events) { add(std::move(events)); });
    flush();
    sink_.window.drain();
    ++sink_.context.counters["runs_merged"];
  }
  return sequences_ | std::views::join | std::ranges::to<std::vector>();
}

}  // namespace corrow::dataset
