#include "recovery/batch_checks.h"

#include <algorithm>
#include <ranges>

#include "live/live_steps.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/event_numbers.h"
#include "writing/writing.h"

namespace corrow::dataset {

Table BatchChecks::rows_of(const FoundBatch& batch) const {
  const std::vector<SegmentInfo> segments(std::from_range, batch.segments | std::views::values);
  catalog_.adopt({std::from_range, objects_of(segments)});
  Table rows;
  for (const SegmentInfo& segment : segments)
    append_to(rows, read_rows_in_bulk(context_.reader, segment, 0, segment.rows));
  return rows;
}

// End to end.
Bytes BatchChecks::read_records(std::span<const Address> addresses) const {
  std::set<ObjectId> packs;
  size_t size = 0;
  for (const Address& address : addresses) {
    packs.insert({address.volume, address.object});
    size += address.length;
  }
  catalog_.adopt(packs);
  Bytes records(size, '\0');
  std::span<char> room = records;
  std::vector<std::span<char>> out;
  for (const Address& address : addresses)
    room = room.subspan(out.emplace_back(room.first(address.length)).size());
  context_.reader.read_many(addresses, out, {});
  return records;
}

// The numbers of segments that are lost are no reason to lose this batch too.
bool BatchChecks::has_new_numbers(const RunState& run, const FoundBatch& batch) const {
  if (batch.segments.empty() || !batch.label.has_follows() ||
      batch.label.follows() == watermark_of(batch.label.seen()))
    return true;
  std::vector<SegmentInfo> before;
  for (const pb::Segment& segment : run.segments) before.push_back(from_record(segment));
  std::erase_if(before, [&](const SegmentInfo& segment) { return !findings_.has(object_of(segment)); });
  catalog_.adopt({std::from_range, objects_of(before)});
  return has_other_numbers(rows_of(batch), before);
}

bool BatchChecks::goes_with(std::span<const SegmentInfo> segments, const FoundBatch& batch) const {
  if (batch.segments.empty() || segments.empty()) return true;
  const Table rows = rows_of(batch);
  return rows.schema() == read_rows_in_bulk(context_.reader, segments.front(), 0, 1).schema() &&
         has_other_numbers(rows, segments);
}

bool BatchChecks::has_other_numbers(const Table& rows, std::span<const SegmentInfo> segments) const {
  try {
    return !EventNumbers(rows).find_any(context_.reader, segments);
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    return false;
  }
}

bool BatchChecks::holds(const FoundBatch& longer, const FoundBatch& shorter) const {
  const pb::Version& added = shorter.label.added();
  if (longer.label.step().start() != shorter.label.step().start()) return false;
  if (longer.segments.empty()) return added.rows() == 0;
  Table rows = rows_of(longer);
  const size_t count =
      std::ranges::lower_bound(times_of(rows), shorter.label.step().end()) - times_of(rows).begin();
  if (count != added.rows()) return false;
  if (count == 0) return true;
  Table shared = rows.slice(0, count);
  if (fields_digest(shared) != added.fields_digest() || raw_digest(shared) != added.raw_digest())
    return false;

  // Records with equal checksums may yet differ.
  Table others = rows_of(shorter);
  const auto is_found = [&](const Address& address) {
    return findings_.has({address.volume, address.object});
  };
  std::vector<Address> own;
  std::vector<Address> theirs;
  for (const auto& [one, other] : std::views::zip(addresses_of(shared), addresses_of(others))) {
    if (!is_found(one) || !is_found(other)) continue;
    own.push_back(one);
    theirs.push_back(other);
  }
  return own.empty() || read_records(own) == read_records(theirs);
}

}  // namespace corrow::dataset
