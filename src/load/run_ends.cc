#include "load/run_ends.h"

#include <algorithm>
#include <ranges>

#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"

namespace corrow::dataset {
namespace {

// Keeps the columns that both have. What stands in for a lost segment has no selection fields.
void append_shared(Table& to, Table rows) {
  if (to.rows > 0) {
    std::erase_if(to.columns, [&](const Column& own) { return rows.find(own.field.name) == nullptr; });
    std::erase_if(rows.columns, [&](const Column& own) { return to.find(own.field.name) == nullptr; });
  }
  append_to(to, std::move(rows));
}

}  // namespace

void RunEnds::add(const Table& events, std::span<const Nanos> stored) {
  const auto is_known = [](Nanos time) { return time != kNoWatermark; };
  const size_t first = std::ranges::find_if(stored, is_known) - stored.begin();
  if (first == stored.size()) return;
  const size_t last = std::ranges::find_last_if(stored, is_known).begin() - stored.begin();
  // At most half, so that it fits beside its own place.
  const size_t rows = std::min(kStretchRows, (last - first) / 2 + 1);
  const std::span<const Nanos> given = times_of(events);
  if (!first_ || given[first] < first_->given)
    first_ = {given[first], rivals_of(events, stored, first, rows)};
  if (!last_ || given[last] >= last_->given)
    last_ = {given[last], rivals_of(events, stored, last + 1 - rows, rows)};
}

void RunEnds::add_unknown(Nanos given) {
  first_unknown_ = std::min(first_unknown_, given);
  last_unknown_ = std::max(last_unknown_, given);
}

Rivals RunEnds::rivals_of(const Table& events, std::span<const Nanos> stored, size_t row, size_t rows) const {
  if (stored[row] == kNoWatermark ||
      std::ranges::equal(stored.subspan(row, rows), times_of(events).subspan(row, rows)))
    return {};
  const Table around = stored_around(stored[row], kNearRows + rows);
  const size_t at =
      std::ranges::find(numbers_of(around), numbers_of(events)[row]) - numbers_of(around).begin();
  return find_rivals(events, row, rows, around, at);
}

// Up to that many on each side.
Table RunEnds::stored_around(Nanos time, size_t rows) const {
  uint64_t middle = 0;
  for (const SegmentInfo& segment : version_) middle += rows_before(reader_, segment, time);
  const uint64_t first = middle - std::min(middle, rows);
  const uint64_t end = middle + rows;
  Table around;
  for (uint64_t start = 0; const SegmentInfo& segment : version_) {
    const uint64_t from = std::max(first, start);
    const uint64_t to = std::min(end, start + segment.rows);
    if (from < to) append_shared(around, read_rows_in_bulk(reader_, segment, from - start, to - from));
    start += segment.rows;
  }
  return around;
}

// A rival further out can exist only if the upload lacks the stored events there.
std::optional<Slip> RunEnds::possible_slip() const {
  if (!first_ || !last_) return std::nullopt;
  for (const auto& slip :
       {first_->rivals.likelier, last_->rivals.likelier, first_->rivals.earlier, last_->rivals.later})
    if (slip) return slip;
  if (first_unknown_ <= first_->given && first_->rivals.later) return first_->rivals.later;
  return last_unknown_ >= last_->given ? last_->rivals.earlier : std::nullopt;
}

}  // namespace corrow::dataset
