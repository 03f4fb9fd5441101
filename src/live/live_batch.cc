#include "live/live_batch.h"

#include <algorithm>

#include "expr/derive.h"
#include "snapshots/column_limit.h"
#include "snapshots/events.h"
#include "snapshots/request.h"
#include "snapshots/write_limits.h"
#include "writing/time_unit.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

void add_run_column(Table& table, uint32_t run) {
  Column column{{"run", Type::kUInt32}, Bytes(table.rows * sizeof(run), 0)};
  std::ranges::fill(column.values<uint32_t>(), run);
  table.columns.push_back(std::move(column));
}

// At its peak an append holds each column four times: as received and sorted, in the run's types, sliced, and
// encoded. Each row also has an address, a view of its record, and places in the sorts.
size_t bytes_to_append(const Batch& batch, size_t derived_columns) {
  constexpr size_t kCopies = 4;
  constexpr size_t kBytesForEachRow = 128;
  const size_t columns = batch.table.bytes() + batch.table.rows * derived_columns * sizeof(double);
  return kCopies * columns + batch.table.rows * kBytesForEachRow +
         (batch.raw ? raw_bytes(batch.raw->records) * 3 / 2 : 0);
}

}  // namespace

LiveBatch::LiveBatch(const Json& request, const Upload& upload, AppendMemory& memory, const IsEarly& is_early)
    : who(request),
      until(time_of(request, "until")),
      since(optional_time_of(request, "since")),
      left_out(optional_time_of(request, "left_out")),
      after(optional_time_of(request, "after")),
      present(request, who.writer + who.run),
      memory_(memory) {
  if (since && *since > until) fail(Fault::kInput, "'since' ({}) is later than 'until' ({})", *since, until);
  receive(request, upload, is_early);
  if (events.rows == 0) return;
  const auto other = std::ranges::find_if(runs_of(events), [&](uint32_t run) { return run != who.run; });
  if (other != runs_of(events).end()) {
    fail(Fault::kInput, "the batch has an event of run {}, but the live run is {}", *other, who.run);
  }
  sort();
  if (const Nanos last = times_of(events).back(); last >= until) {
    fail(Fault::kInput, "'until' ({}) must be later than every time in the batch, but one is {}", until,
         last);
  }
  if (const Nanos first = times_of(events).front(); since && first < *since) {
    fail(Fault::kInput, "'since' ({}) is later than a time in the batch, {}", *since, first);
  }
}

Nanos LiveBatch::start() const { return since.value_or(events.rows > 0 ? times_of(events).front() : until); }

size_t LiveBatch::rows_before(Nanos time) const {
  return events.rows == 0 ? 0 : std::ranges::lower_bound(times_of(events), time) - times_of(events).begin();
}

Table LiveBatch::rows_to_store(const pb::Version& version, size_t first, size_t count) const {
  Table rows = events.slice(first, count);
  if (count == 0) return rows;
  if (version.rows() > 0) rows = conform(std::move(rows), schema_of(version));
  addresses_of(rows);
  return rows;
}

Table LiveBatch::new_rows(const pb::Version& version) const {
  const size_t first = version.live().has_span() ? rows_before(version.live().span().end()) : 0;
  return rows_to_store(version, first, events.rows - first);
}

void LiveBatch::receive(const Json& request, const Upload& upload, const IsEarly& is_early) {
  const std::vector<std::string> steps = texts_of(request, "set");
  expr::Derivation derivation(steps, texts_of(request, "widened"));
  size_t bytes = 0;
  while (std::optional<Batch> batch = upload()) {
    if (batch->table.rows == 0) continue;
    bytes += batch->table.bytes() + (batch->raw ? raw_bytes(batch->raw->records) : 0);
    if (bytes > kMaxAppendBytes) {
      fail(Fault::kInput, "the batch has over {} MiB; append it in shorter steps of time",
           kMaxAppendBytes >> 20);
    }
    memory_.grow(bytes_to_append(*batch, steps.size()), is_early(*this));
    derivation.apply(batch->table, std::move(batch->decimals), batch->timestamps);
    if (batch->table.find("run") == nullptr) add_run_column(batch->table, who.run);
    check_column_limit(batch->table);
    Table part = to_events(std::move(batch->table), batch->raw, events.rows);
    if (batch->raw) {
      records.resize(events.rows);
      records.append_range(batch->raw->records);
      owners_.push_back(batch->raw->owner);
    }
    append_to(events, events.rows == 0 ? std::move(part) : conform(std::move(part), events.schema()));
  }
  if (!records.empty()) records.resize(events.rows);
  derivation.refuse_rounded_times(optional_time_of(request, "time_step"));
  if (events.rows > 0 && !derivation.knows_time_unit())
    refuse_undated_events(who.run, std::ranges::min(times_of(events)), present.latest());
}

void LiveBatch::sort() {
  const std::optional<std::vector<uint32_t>> order = event_order(events);
  if (!order) return;
  events = events.take(*order);
  if (records.empty()) return;
  const auto unsorted = records;
  std::ranges::transform(*order, records.begin(), [&](uint32_t row) { return unsorted[row]; });
}

}  // namespace corrow::dataset
