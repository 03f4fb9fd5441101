#include "live/resend.h"

#include <algorithm>

#include "base/time_set.h"
#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

namespace corrow::dataset {

void compare_resent(ObjectReader& source, const LiveBatch& batch, size_t count, const pb::Version& version,
                    std::span<const SegmentInfo> segments, std::span<const Interval> recorded) {
  const Nanos end = std::min(batch.until, version.live().span().end());
  const Nanos start = batch.since.value_or(count > 0 ? times_of(batch.events).front() : end);
  if (start >= end) return;
  Table resent = batch.rows_to_store(version, 0, count);
  if (count > 0 && !batch.records.empty())
    describe_records(RawRecords(batch.records).first(count), addresses_of(resent));
  // The saved rows' count and digests, less the resent rows'.
  uint64_t rows = -count;
  uint64_t fields = -fields_digest(resent);
  uint64_t raw = -raw_digest(resent);
  uint64_t bytes = count > 0 ? -records_digest(numbers_of(resent), batch.records) : 0;
  for (const SegmentInfo& segment : segments) {
    if (segment.last_time < start || segment.first_time >= end) continue;
    const uint32_t first = rows_before(source, segment, start);
    const Table stored = read_rows_in_bulk(source, segment, first, rows_before(source, segment, end) - first);
    rows += stored.rows;
    fields += fields_digest(stored);
    raw += raw_digest(stored);
    if (rows + count <= count) bytes += read_records_digest(source, stored);
  }
  if (rows == 0 && fields == 0 && raw == 0 && bytes == 0) {
    if (!batch.since || holds(recorded, *batch.since)) return;
    fail(Fault::kConflict,
         "run {} is saved up to its watermark {}, and the batch differs from it: the detector was not on at "
         "its "
         "'since', {}",
         batch.who.run, version.live().span().end(), *batch.since);
  }
  const std::string difference = rows != 0
                                     ? std::format("{} events are saved, and it has {}", rows + count, count)
                                 : fields != 0 ? "the events' values differ"
                                               : "the raw records differ";
  fail(Fault::kConflict,
       "run {} is saved up to its watermark {}, and the batch differs from it in [{}, {}): {}", batch.who.run,
       version.live().span().end(), start, end, difference);
}

}  // namespace corrow::dataset
