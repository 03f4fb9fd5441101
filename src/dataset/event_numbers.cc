#include "dataset/event_numbers.h"

#include <algorithm>

#include "dataset/events.h"
#include "index/segment_rows.h"

namespace corrow::dataset {
namespace {

using NumberedRow = std::pair<uint64_t, uint32_t>;

// Bounds the memory of a look-up in a full segment.
constexpr uint32_t kReadRows = 1 << 20;

std::vector<NumberedRow> by_number(const Table& events) {
  std::vector<NumberedRow> rows;
  rows.reserve(events.rows);
  for (uint64_t number : numbers_of(events)) rows.emplace_back(number, rows.size());
  if (!std::ranges::is_sorted(rows)) std::ranges::stable_sort(rows);
  return rows;
}

}  // namespace

void fail_duplicate(Fault fault, uint32_t run, uint64_t event) {
  fail(fault, "duplicate event: run {} would have event {} twice, but 'event' is unique in its run", run,
       event);
}

EventNumbers::EventNumbers(const Table& events) : rows_(by_number(events)) {
  const auto twice = std::ranges::adjacent_find(rows_, {}, &NumberedRow::first);
  if (twice != rows_.end()) fail_duplicate(Fault::kInput, runs_of(events)[0], twice->first);
}

template <class Found>
void EventNumbers::match(ByteSource& source, std::span<const SegmentInfo> segments, Found found) const {
  for (const SegmentInfo& segment : segments) {
    const auto least = std::ranges::lower_bound(rows_, segment.min_event, {}, &NumberedRow::first);
    if (least == rows_.end() || least->first > segment.max_event) continue;
    for (uint64_t first = 0; first < segment.rows; first += kReadRows) {
      const Table stored =
          read_rows(source, segment, first, std::min<uint64_t>(kReadRows, segment.rows - first));
      const std::vector<NumberedRow> theirs = by_number(stored);
      auto ours = std::ranges::lower_bound(rows_, theirs.front().first, {}, &NumberedRow::first);
      for (const auto& [number, stored_row] : theirs) {
        while (ours != rows_.end() && ours->first < number) ++ours;
        if (ours != rows_.end() && ours->first == number) found(ours->second, stored, stored_row);
      }
    }
  }
}

std::optional<uint64_t> EventNumbers::find_any(ByteSource& source,
                                               std::span<const SegmentInfo> segments) const {
  std::optional<uint64_t> shared;
  match(source, segments,
        [&](uint32_t, const Table& stored, uint32_t row) { shared = numbers_of(stored)[row]; });
  return shared;
}

void EventNumbers::take_addresses(ByteSource& source, std::span<const SegmentInfo> segments,
                                  std::span<Address> to) {
  std::vector<bool> taken(to.size());
  match(source, segments, [&](uint32_t row, const Table& stored, uint32_t stored_row) {
    to[row] = stored.columns.back().values<Address>()[stored_row];
    taken[row] = true;
  });
  std::erase_if(rows_, [&](const NumberedRow& row) { return taken[row.second]; });
}

}  // namespace corrow::dataset
