#include "search/pipeline/pager.h"

#include <algorithm>

#include "search/spec/shifts.h"

namespace corrow {
namespace {

constexpr size_t kFirstBatch = 1 << 10;
constexpr Duration kLongestBatch = 30ms;

}  // namespace

Pager::Pager(const Slice& slice, const PageLimits& limits, Reader& reader, const Output& output)
    : cursor(slice.from),
      page{Table::zeros(output.schema())},
      from_(slice.from),
      limits_(limits),
      reader_(reader),
      output_(output),
      largest_batch_(std::min(rows_that_fill(output.schema(), limits.bytes), kLargestBatch)) {
  if (const SearchSpec& search = reader.plan().search(); search.shifts)
    largest_batch_ =
        largest_batch_ / search.shifts->most_within(search.window->high - search.window->low) + 1;
  batch_ = std::min(kFirstBatch, largest_batch_);
}

bool Pager::full() const {
  bool has_rows = page.rows.rows > 0;
  return cursor > from_ && (output_.has_enough() || (has_rows && page.rows.bytes() >= limits_.bytes) ||
                            Clock::now() >= limits_.until);
}

void Pager::pace(Clock::time_point began) {
  auto now = Clock::now();
  const Duration shared = reader_.shared_work - std::exchange(shared_before_, reader_.shared_work);
  const size_t affordable =
      batch_ * std::max(kLongestBatch, 2 * shared) / std::max(now - began - shared, Duration(1));
  batch_ = std::clamp<size_t>(affordable, 1, largest_batch_);
  if (!std::exchange(got_going_, true)) work_on_for(std::min(kWorkPerLoad * (now - started_), kLongestBatch));
}

void Pager::work_on_for(Duration least) {
  if (started_ < limits_.until) limits_.until = std::max(limits_.until, Clock::now() + least);
}

}  // namespace corrow
