#include "live/resend.h"

#include <algorithm>

#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

namespace corrow::dataset {
namespace {

uint64_t total_length(std::span<const Address> addresses) {
  uint64_t total = 0;
  for (const Address& address : addresses) total += address.length;
  return total;
}

}  // namespace

void compare_resent(ObjectReader& source, const LiveBatch& batch, size_t count, const pb::Version& version,
                    std::span<const SegmentInfo> segments) {
  const Nanos end = std::min(batch.until, version.live().span().end());
  const Nanos start = batch.start();
  if (start >= end) return;
  Table resent = batch.rows_to_store(version, 0, count);
  if (count > 0 && !batch.records.empty())
    describe_records(RawRecords(batch.records).first(count), addresses_of(resent));
  // The saved rows' count and digests, less the resent rows'.
  uint64_t rows = -count;
  uint64_t fields = -fields_digest(resent);
  uint64_t raw = -raw_digest(resent);
  uint64_t bytes = count > 0 ? -records_digest(numbers_of(resent), batch.records) : 0;
  uint64_t lengths = count > 0 && !batch.records.empty() ? -total_length(addresses_of(resent)) : 0;
  for (const SegmentInfo& segment : segments) {
    if (segment.last_time < start || segment.first_time >= end) continue;
    const uint32_t first = rows_before(source, segment, start);
    const Table stored = read_rows_in_bulk(source, segment, first, rows_before(source, segment, end) - first);
    rows += stored.rows;
    fields += fields_digest(stored);
    raw += raw_digest(stored);
    lengths += total_length(stored.columns.back().values<Address>());
    if (rows + count <= count) bytes += read_records_digest(source, stored);
  }
  // The same pointers may have come with and without their digests, which `bytes` leaves out.
  if (rows == 0 && fields == 0 && (raw == 0 || lengths != 0) && bytes == 0) return;
  const std::string difference = rows != 0
                                     ? std::format("{} events are saved, and it has {}", rows + count, count)
                                 : fields != 0 ? "the events' values differ"
                                               : "the raw records differ";
  fail(Fault::kConflict,
       "run {} is saved up to its watermark {}, and the batch differs from it in [{}, {}): {}", batch.who.run,
       version.live().span().end(), start, end, difference);
}

void compare_resent_time(const LiveBatch& batch, Nanos watermark, std::span<const Interval> recorded,
                         const EarlierStart& earlier) {
  const Nanos end = std::min(batch.until, watermark);
  if (!batch.since || *batch.since >= end) return;
  const Nanos since = *batch.since;
  const auto refuse = [&](std::string_view reason) {
    fail(Fault::kConflict,
         "run {} is saved up to its watermark {}, and {}. Leave out 'since', or to change the recorded time, "
         "close the run and reprocess it with 'live'",
         batch.who.run, watermark, reason);
  };
  const auto on = std::ranges::upper_bound(recorded, since, {}, &Interval::end);
  if (on == recorded.end() || on->start > since)
    refuse(std::format("the batch differs from it: the detector was not on at its 'since', {}", since));
  if (on->end < end) refuse(std::format("the batch differs from it: the detector went off at {}", on->end));
  // Neither says that the detector was off at a time that is recorded.
  if (on->start == since || batch.after == since) return;
  if (earlier.time)
    refuse(std::format("the batch differs from it: it was saved with the start {}, and its 'since' is {}",
                       *earlier.time, since));
  if (earlier.is_forgotten)
    refuse(std::format("its batches around {} are too old to tell where they started", since));
}

}  // namespace corrow::dataset
