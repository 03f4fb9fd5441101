#include "dataset/row_buffer.h"

#include <ranges>

#include "base/pages.h"
#include "dataset/events.h"

namespace corrow::dataset {
namespace {

// A buffer beyond this is likely to fill. It gets all its room at once, since growing would copy it and, for
// a moment, double it. Room that is never written takes no memory.
constexpr size_t kLargeBytes = 4 << 20;

}  // namespace

void RowBuffer::add(Table events, size_t full_rows) {
  if (held_.rows == 0) {
    held_ = std::move(events);
    return;
  }
  in_order_ &= key_of(held_, held_.rows - 1) <= key_of(events, 0);
  if (held_.bytes() + events.bytes() > kLargeBytes) {
    for (auto&& [column, added] : std::views::zip(held_.columns, events.columns)) {
      if (column.data.size() + added.data.size() <= column.data.capacity()) continue;
      reserve_large(column.data, full_rows * width(column.field.type) + 2 * added.data.size());
    }
  }
  held_.append(events);
}

Table RowBuffer::take(size_t count) {
  if (!std::exchange(in_order_, true)) sort_events(held_);
  return split_front(held_, count);
}

}  // namespace corrow::dataset
