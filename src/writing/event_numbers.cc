#include "writing/event_numbers.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

using NumberedRow = hwy::K64V64;

std::vector<NumberedRow> by_number(const Table& events) {
  std::vector<NumberedRow> rows;
  rows.reserve(events.rows);
  for (uint64_t number : numbers_of(events)) rows.push_back({.value = rows.size(), .key = number});
  if (!std::ranges::is_sorted(numbers_of(events)))
    hwy::VQSort(rows.data(), rows.size(), hwy::SortAscending());
  return rows;
}

}  // namespace

void fail_duplicate(Fault fault, uint32_t run, uint64_t event) {
  fail(fault, "duplicate event: run {} would have event {} twice, but 'event' is unique in its run", run,
       event);
}

EventNumbers::EventNumbers(const Table& events)
    : rows_(by_number(events)), first_time_(times_of(events).front()), last_time_(times_of(events).back()) {
  const auto twice = std::ranges::adjacent_find(rows_, {}, &NumberedRow::key);
  if (twice != rows_.end()) fail_duplicate(Fault::kInput, runs_of(events)[0], twice->key);
}

void sort_unique(uint32_t run, std::span<uint64_t> numbers) {
  hwy::VQSort(numbers.data(), numbers.size(), hwy::SortAscending());
  const auto twice = std::ranges::adjacent_find(numbers);
  if (twice != numbers.end()) fail_duplicate(Fault::kInput, run, *twice);
}

bool EventNumbers::meets(const SegmentInfo& segment) const {
  const auto least = std::ranges::lower_bound(rows_, segment.min_event, {}, &NumberedRow::key);
  return least != rows_.end() && least->key <= segment.max_event;
}

void EventNumbers::match(ObjectReader& source, std::span<const SegmentInfo> segments,
                         const Take& found) const {
  for (const SegmentInfo& segment : segments) {
    if (!meets(segment)) continue;
    const uint64_t step = rows_to_read(source, segment);
    for (uint64_t first = 0; first < segment.rows; first += step) {
      const Table stored = read_rows_in_bulk(source, segment, first, std::min(step, segment.rows - first));
      const std::vector<NumberedRow> theirs = by_number(stored);
      auto ours = std::ranges::lower_bound(rows_, theirs.front().key, {}, &NumberedRow::key);
      SameEvents same;
      for (const auto& [stored_row, number] : theirs) {
        while (ours != rows_.end() && ours->key < number) ++ours;
        if (ours == rows_.end() || ours->key != number) continue;
        same.rows.push_back(ours->value);
        same.stored_rows.push_back(stored_row);
      }
      if (!same.rows.empty()) found(stored, same);
    }
  }
}

std::optional<uint64_t> EventNumbers::find_any(ObjectReader& source,
                                               std::span<const SegmentInfo> segments) const {
  std::optional<uint64_t> shared;
  match(source, segments, [&](const Table& stored, const SameEvents& same) {
    shared = numbers_of(stored)[same.stored_rows.back()];
  });
  return shared;
}

void EventNumbers::take_each(ObjectReader& source, std::span<const SegmentInfo> segments, size_t rows,
                             const Take& take) {
  std::vector<SegmentInfo> nearest_first(std::from_range, segments);
  std::ranges::stable_sort(nearest_first, {}, [this](const SegmentInfo& segment) {
    const Nanos start = std::max(first_time_, segment.first_time);
    const Nanos end = std::min(last_time_, segment.last_time);
    return start <= end ? 0 : static_cast<uint64_t>(start) - static_cast<uint64_t>(end);
  });
  std::vector<bool> taken(rows);
  for (const SegmentInfo& segment : nearest_first) {
    if (!meets(segment)) continue;
    match(source, {&segment, 1}, [&](const Table& stored, const SameEvents& same) {
      take(stored, same);
      for (const uint32_t row : same.rows) taken[row] = true;
    });
    std::erase_if(rows_, [&](const NumberedRow& row) { return taken[row.value]; });
  }
}

}  // namespace corrow::dataset
