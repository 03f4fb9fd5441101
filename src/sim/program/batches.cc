#include "sim/program/batches.h"

#include <set>

#include "net/arrow_batch.h"
#include "sim/physics.h"
#include "sim/raw.h"
#include "sim/truth.h"

namespace corrow::sim {
namespace {

constexpr size_t kEntryBytes = 52;

std::set<Nanos> planted_times(const Detector& detector, uint32_t run) {
  std::set<Nanos> times;
  const Table pairs = planted_pairs(detector, run, /*with_bi_po=*/false);
  for (const char* name : {"prompt_time", "delayed_time"})
    times.insert_range(pairs.find(name)->values<Nanos>());
  return times;
}

// With `only`, just the events at those times have a record.
RawColumn raw_records(const Table& events, uint32_t run, size_t mean_bytes,
                      const std::optional<std::set<Nanos>>& only) {
  auto bytes = std::make_shared<Bytes>();
  if (!only) bytes->reserve(events.rows * mean_bytes * 5 / 4);
  std::vector<size_t> ends;
  for (const auto [event, time] :
       std::views::zip(events.find("event")->values<uint64_t>(), events.find("time")->values<Nanos>())) {
    if (!only || only->contains(time)) append_raw_record(run, event, mean_bytes, *bytes);
    ends.push_back(bytes->size());
  }
  RawColumn raw{.owner = bytes};
  raw.records.resize(events.rows);
  for (size_t start = 0; const auto [record, end] : std::views::zip(raw.records, ends)) {
    if (end > start) record = std::string_view(*bytes).substr(start, end - start);
    start = end;
  }
  return raw;
}

}  // namespace

Batches event_batches(Detector detector, uint32_t run, Records records, size_t batch_bytes) {
  std::optional<std::set<Nanos>> only;
  if (records.only_planted) only = planted_times(detector, run);
  const size_t batch_rows =
      std::max<size_t>(1, batch_bytes / (kEntryBytes + (only ? 0 : records.mean_bytes)));
  const auto seconds = std::max<int64_t>(1, static_cast<int64_t>(0.95 * batch_rows / steady_hz(detector)));
  for (RunGenerator generator(detector, run); !generator.done();) {
    Table events = generator.next(seconds);
    const size_t rows = events.rows;
    for (size_t first = 0; first == 0 || first < rows; first += batch_rows) {
      Table part = rows <= batch_rows ? std::exchange(events, {})
                                      : events.slice(first, std::min(batch_rows, rows - first));
      std::optional<RawColumn> raw;
      if (records.mean_bytes > 0) raw = raw_records(part, run, records.mean_bytes, only);
      co_yield to_arrow(std::move(part), raw);
    }
  }
}

Batches truth_batches(Detector detector, std::vector<uint32_t> runs, bool with_bi_po) {
  for (const uint32_t run : runs) co_yield to_arrow(planted_pairs(detector, run, with_bi_po), std::nullopt);
}

}  // namespace corrow::sim
