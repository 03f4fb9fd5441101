#include "recovery/continuation.h"

#include <algorithm>
#include <ranges>

#include "base/time_set.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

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

void count_in(pb::Version& sums, const Table& rows) {
  sums.set_rows(sums.rows() + rows.rows);
  sums.set_fields_digest(sums.fields_digest() + fields_digest(rows));
  sums.set_raw_digest(sums.raw_digest() + raw_digest(rows));
}

// The digests are sums, so those of the further rows must make up the difference.
bool only_adds_later_rows(ObjectReader& reader, const pb::Version& run, const RunState& later) {
  pb::Version sums = run;
  bool are_later = true;
  read_between(reader, later.segments, run.rows(), later.version.rows(), [&](const Table& rows) {
    count_in(sums, rows);
    are_later &= times_of(rows).front() >= run.live().span().end();
  });
  return are_later && has_same_rows(sums, later.version);
}

// Whether those rows make up the difference between `sums` and `total`. nullopt if some are on no disk.
std::optional<bool> make_up(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
                            std::pair<uint64_t, uint64_t> rows, pb::Version sums, const pb::Version& total) {
  for (const pb::Segment& segment : run.segments) {
    try {
      read_between(reader, {&segment, 1}, rows.first, rows.second,
                   [&](const Table& piece) { count_in(sums, piece); });
    } catch (const Error&) {
      if (findings.has(object_of(from_record(segment)))) throw;
      return std::nullopt;
    }
  }
  return has_same_rows(sums, total);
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

std::set<ObjectId> packs_of(Table& rows) {
  std::set<ObjectId> packs;
  for (const Address& address : addresses_of(rows)) {
    if (address.volume != 0) packs.insert({address.volume, address.object});
  }
  return packs;
}

}  // namespace

bool has_same_rows(const pb::Version& a, const pb::Version& b) {
  return a.rows() == b.rows() && a.fields_digest() == b.fields_digest() && a.raw_digest() == b.raw_digest();
}

// Either part of the run shows it, so the shorter is tried first.
std::optional<bool> starts_with(ObjectReader& reader, const cluster::Findings& findings, const RunState& run,
                                const pb::Version& start) {
  const uint64_t all = run.version.rows();
  const auto by_first = [&] { return make_up(reader, findings, run, {0, start.rows()}, {}, start); };
  const auto by_rest = [&] {
    return make_up(reader, findings, run, {start.rows(), all}, start, run.version);
  };
  return 2 * start.rows() < all ? by_first().or_else(by_rest) : by_rest().or_else(by_first);
}

bool has_same_records(ObjectReader& reader, const cluster::Findings& findings, const Reinstatement& catalog,
                      const RunState& run, const pb::Segment& other, uint64_t first, uint64_t end) {
  const auto step = [&] { catalog.report("comparing records that were written twice"); };
  const auto is_found = [&](ObjectId object) { return findings.has(object); };
  bool are_same = true;
  const auto compare = [&](const pb::Segment& segment, uint64_t row, Table& theirs) {
    std::set<ObjectId> needed{object_of(from_record(segment))};
    const auto or_lost = [&](const auto& read) {
      try {
        read();
      } catch (const Error&) {
        if (std::ranges::all_of(needed, is_found)) throw;
        are_same = false;
      }
    };
    Table own;
    or_lost([&] {
      own = read_rows_in_bulk(reader, from_record(segment), row - segment.first_row(), theirs.rows);
    });
    if (!are_same || std::ranges::equal(addresses_of(own), addresses_of(theirs))) return;
    catalog.adopt(packs_of(theirs));
    const uint64_t digest = read_records_digest(reader, theirs, step);
    needed = packs_of(own);
    or_lost([&] { are_same = read_records_digest(reader, own) == digest; });
  };
  for (const pb::Segment& segment : run.segments) {
    if (!are_same || segment.footer() == other.footer()) continue;
    uint64_t row = std::max(first, segment.first_row());
    read_between(reader, {&other, 1}, row, std::min(end, segment.first_row() + segment.rows()),
                 [&](Table theirs) {
                   if (are_same) compare(segment, row, theirs);
                   row += theirs.rows;
                 });
  }
  return are_same;
}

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
