#include "recovery/continuation.h"

#include <algorithm>
#include <ranges>

#include "base/time_set.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"

namespace corrow::dataset {
namespace {

// Gives `take` the rows from `first` to before `end`, in pieces.
void read_between(ObjectReader& reader, std::span<const pb::Segment> segments, uint64_t first, uint64_t end,
                  const std::function<void(Table)>& take) {
  for (const pb::Segment& segment : segments) {
    const uint64_t stop = std::min(end, segment.first_row() + segment.rows());
    for (uint64_t row = std::max(first, segment.first_row()); row < stop;) {
      const SegmentInfo stored = from_record(segment);
      const uint64_t count = std::min<uint64_t>(rows_to_read(reader, stored), stop - row);
      take(read_rows_in_bulk(reader, stored, row - segment.first_row(), count));
      row += count;
    }
  }
}

TimeSet recorded_before(const pb::Version& version, Nanos end) {
  TimeSet times;
  for (const pb::Interval& on : version.recorded()) {
    if (on.start() < end) extend(times, {on.start(), std::min(on.end(), end)});
  }
  return times;
}

// The digests are sums, so those of the further rows must make up the difference.
bool only_adds_later_rows(ObjectReader& reader, const pb::Version& run, const RunState& later) {
  uint64_t fields = run.fields_digest();
  uint64_t raw = run.raw_digest();
  bool are_later = true;
  read_between(reader, later.segments, run.rows(), later.version.rows(), [&](const Table& rows) {
    fields += fields_digest(rows);
    raw += raw_digest(rows);
    are_later &= times_of(rows).front() >= run.live().span().end();
  });
  return are_later && fields == later.version.fields_digest() && raw == later.version.raw_digest();
}

// Another try of the same batch has other packs.
bool has_same_addresses(ObjectReader& reader, const pb::Segment& segment, const RunState& later) {
  const auto digest = [&](std::span<const pb::Segment> segments) {
    uint64_t sum = 0;
    read_between(reader, segments, segment.first_row(), segment.first_row() + segment.rows(),
                 [&](Table rows) {
                   for (const Address& address : addresses_of(rows))
                     sum = hash_bytes({reinterpret_cast<const char*>(&address), sizeof(address)}, sum);
                 });
    return sum;
  };
  return std::ranges::contains(later.segments, segment.footer(), &pb::Segment::footer) ||
         digest({&segment, 1}) == digest(later.segments);
}

}  // namespace

bool continues(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
               const RunState& later) {
  const Nanos end = run.version.live().span().end();
  return later.version.rows() >= run.version.rows() &&
         later.version.live().span().start() == run.version.live().span().start() &&
         recorded_before(later.version, end) == recorded_before(run.version, end) &&
         only_adds_later_rows(reader, run.version, later) &&
         // One that has left with the disks that stood in gives no answer now.
         std::ranges::all_of(run.segments, [&](const pb::Segment& segment) {
           return !findings.has(object_of(from_record(segment))) ||
                  has_same_addresses(reader, segment, later);
         });
}

}  // namespace corrow::dataset
