#include "sim/program/batches.h"

#include "net/arrow_batch.h"
#include "sim/physics.h"
#include "sim/raw.h"
#include "sim/truth.h"

namespace corrow::sim {
namespace {

constexpr size_t kEntryBytes = 52;

RawColumn raw_records(const Table& events, uint32_t run, size_t mean_bytes) {
  auto bytes = std::make_shared<Bytes>();
  bytes->reserve(events.rows * mean_bytes * 5 / 4);
  std::vector<size_t> ends;
  for (const uint64_t event : events.find("event")->values<uint64_t>()) {
    append_raw_record(run, event, mean_bytes, *bytes);
    ends.push_back(bytes->size());
  }
  RawColumn raw{.owner = bytes};
  for (size_t start = 0; const size_t end : ends) {
    raw.records.emplace_back(std::string_view(*bytes).substr(start, end - start));
    start = end;
  }
  return raw;
}

}  // namespace

Batches event_batches(Detector detector, uint32_t run, size_t raw_bytes, size_t batch_bytes) {
  const size_t batch_rows = std::max<size_t>(1, batch_bytes / (kEntryBytes + raw_bytes));
  const auto seconds = std::max<int64_t>(1, static_cast<int64_t>(0.95 * batch_rows / steady_hz(detector)));
  for (RunGenerator generator(detector, run); !generator.done();) {
    Table events = generator.next(seconds);
    const size_t rows = events.rows;
    for (size_t first = 0; first == 0 || first < rows; first += batch_rows) {
      Table part = rows <= batch_rows ? std::exchange(events, {})
                                      : events.slice(first, std::min(batch_rows, rows - first));
      std::optional<RawColumn> raw;
      if (raw_bytes > 0) raw = raw_records(part, run, raw_bytes);
      co_yield to_arrow(std::move(part), raw);
    }
  }
}

Batches truth_batches(Detector detector, std::vector<uint32_t> runs, bool with_bi_po) {
  for (const uint32_t run : runs) co_yield to_arrow(planted_pairs(detector, run, with_bi_po), std::nullopt);
}

}  // namespace corrow::sim
