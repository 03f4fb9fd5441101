#include "live/live_numbers.h"

#include <algorithm>
#include <ranges>

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {
namespace {

// At 8 bytes each. Segments beyond these are read for each batch that their ranges meet.
constexpr uint64_t kMostKnownRows = 1 << 26;
// These bound the time and memory of one step.
constexpr size_t kRowsAtOnce = 1 << 20;
constexpr size_t kLargestMerged = 1 << 22;

std::vector<uint64_t> sorted_numbers(const Table& events) {
  std::vector<uint64_t> numbers(std::from_range, numbers_of(events));
  sort_unique(runs_of(events)[0], numbers);
  return numbers;
}

}  // namespace

// The numbers of a run's first `rows` rows, which no compaction changes.
struct LiveNumbers::Known {
  std::mutex mutex;
  uint64_t rows = 0;
  std::vector<std::vector<uint64_t>> lists;  // Each sorted. Like sizes are merged, so they stay few.

  void add(const Table& events) {
    std::vector<uint64_t> list = sorted_numbers(events);
    while (!lists.empty() && lists.back().size() <= std::min(2 * list.size(), kLargestMerged)) {
      std::vector<uint64_t> merged(lists.back().size() + list.size());
      std::ranges::merge(lists.back(), list, merged.begin());
      list = std::move(merged);
      lists.pop_back();
    }
    lists.push_back(std::move(list));
    rows += events.rows;
  }

  // Returns the segments that there is no room for.
  std::span<const SegmentInfo> catch_up(ObjectReader& reader, std::span<const SegmentInfo> saved) {
    for (uint64_t first = 0; !saved.empty(); first += saved.front().rows, saved = saved.subspan(1)) {
      const uint64_t end = first + saved.front().rows;
      if (end > kMostKnownRows) break;
      while (rows < end)
        add(read_rows_in_bulk(reader, saved.front(), rows - first, std::min(end - rows, kRowsAtOnce)));
    }
    return saved;
  }

  // One list at a time, and in order, so that each search finds the last one's path in the cache.
  bool holds_any(std::span<const uint64_t> sorted) const {
    return std::ranges::any_of(lists, [&](const std::vector<uint64_t>& list) {
      return std::ranges::any_of(sorted,
                                 [&](uint64_t number) { return std::ranges::binary_search(list, number); });
    });
  }
};

std::shared_ptr<LiveNumbers::Known> LiveNumbers::known_of(VersionId run, bool make) {
  const std::string key = key::untidy(run);
  std::lock_guard lock(mutex_);
  if (const auto found = known_.find(key); found != known_.end()) return found->second;
  return make ? known_[key] = std::make_shared<Known>() : nullptr;
}

void LiveNumbers::check_new(VersionId run, std::span<const SegmentInfo> saved, const Table& events) {
  const EventNumbers numbers(events);
  if (std::ranges::none_of(saved, std::bind_front(&EventNumbers::meets, &numbers))) return;
  std::span<const SegmentInfo> to_read = saved;
  {
    const std::shared_ptr<Known> known = known_of(run, true);
    std::lock_guard lock(known->mutex);
    const std::span<const SegmentInfo> unknown = known->catch_up(context_.reader, saved);
    // What is known may be ahead of `saved`, and hold this very batch from another try. So a hit only sends
    // the question to the segments.
    if (!known->holds_any(sorted_numbers(events))) to_read = unknown;
  }
  if (const auto twice = numbers.find_any(context_.reader, to_read))
    fail_duplicate(Fault::kConflict, run.run, *twice);
}

void LiveNumbers::committed(VersionId run, uint64_t first_row, const Table& events) {
  const std::shared_ptr<Known> known = known_of(run, false);
  if (!known) return;
  std::lock_guard lock(known->mutex);
  if (known->rows == first_row && first_row + events.rows <= kMostKnownRows) known->add(events);
}

void LiveNumbers::upkeep() {
  std::lock_guard lock(mutex_);
  std::erase_if(known_,
                [&](const auto& entry) { return !context_.catalog.view().get<pb::Untidy>(entry.first); });
}

}  // namespace corrow::dataset
