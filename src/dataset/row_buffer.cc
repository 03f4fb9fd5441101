#include "dataset/row_buffer.h"

#include <algorithm>

#include "dataset/events.h"

namespace corrow::dataset {
namespace {

// Below this, a table's bookkeeping would take more memory than its rows.
constexpr size_t kSmallPartRows = 1024;

}  // namespace

void RowBuffer::add(Table events) {
  rows_ += events.rows;
  bytes_ += events.bytes();
  if (!parts_.empty()) in_order_ &= key_of(parts_.back(), parts_.back().rows - 1) <= key_of(events, 0);
  if (!parts_.empty() && parts_.back().rows < kSmallPartRows) {
    parts_.back().append(events);
  } else {
    parts_.push_back(std::move(events));
  }
}

Table RowBuffer::take(size_t count) {
  std::vector<TableRange> ranges;
  size_t left = in_order_ ? count : rows_;
  for (auto part = parts_.begin(); left > 0; ++part) {
    ranges.push_back({&*part, 0, std::min(left, part->rows)});
    left -= ranges.back().rows;
  }
  Table taken = concatenate(parts_.front().schema(), ranges);
  const TableRange last = ranges.back();
  Table rest = last.table->slice(last.rows, last.table->rows - last.rows);
  parts_.erase(parts_.begin(), parts_.begin() + std::ssize(ranges));
  if (!std::exchange(in_order_, true)) {
    sort_events(taken);
    rest = std::move(taken);
    taken = split_front(rest, count);
  }
  if (rest.rows > 0) parts_.push_front(std::move(rest));
  rows_ -= count;
  bytes_ -= taken.bytes();
  return taken;
}

}  // namespace corrow::dataset
