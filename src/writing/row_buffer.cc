#include "writing/row_buffer.h"

#include "base/error.h"
#include "base/fresh_pages.h"
#include "base/parallel.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// A buffer beyond this is likely to fill. It gets all its room at once, since growing would copy it and, for
// a moment, double it. Room that is never written takes no memory.
constexpr size_t kLargeBytes = 4 << 20;
constexpr size_t kBytesWorthSharing = 2 << 20;
constexpr size_t kFetchAheadBytes = 24 << 20;

}  // namespace

void RowBuffer::add(Table events, size_t full_rows, ThreadPool* helpers, Spares<Table>* spares) {
  if (held_.rows == 0) {
    held_ = std::move(events);
    return;
  }
  check(events.schema() == held_.schema(), "a run has one schema");
  in_order_ &= key_of(held_, held_.rows - 1) <= key_of(events, 0);
  const bool large = held_.bytes() + events.bytes() > kLargeBytes;
  Table room = large && spares != nullptr && !std::exchange(large_, true) ? spares->take() : Table();
  inherited_bytes_ += room.bytes();
  room.columns.resize(held_.columns.size());
  for_each_index(events.bytes() > kBytesWorthSharing ? helpers : nullptr, held_.columns.size(),
                 [&](size_t index) {
                   Column& column = held_.columns[index];
                   const Bytes& added = events.columns.at(index).data;
                   const size_t full = full_rows * width(column.field.type);
                   if (Bytes& used = room.columns[index].data; used.capacity() >= full)
                     column.data.swap(used.assign(column.data));
                   if (large && column.data.size() + added.size() > column.data.capacity())
                     reserve_large(column.data, full + 2 * added.size());
                   column.data += added;
                 });
  held_.rows += events.rows;
  if (large && held_.rows + events.rows > fetched_rows_) fetch_ahead(full_rows, helpers);
}

// Never further ahead than the buffer is long, since its run may end at any row.
void RowBuffer::fetch_ahead(size_t full_rows, ThreadPool* helpers) {
  const size_t ahead = std::min(held_.rows, kFetchAheadBytes * held_.rows / held_.bytes());
  const size_t from = std::exchange(fetched_rows_, std::min(held_.rows + ahead, full_rows));
  FreshPages pages;
  for (Column& column : held_.columns)
    pages.add(column.data, from * width(column.field.type), fetched_rows_ * width(column.field.type));
  pages.fetch(helpers);
}

Table RowBuffer::take(size_t count) {
  if (!std::exchange(in_order_, true)) sort_events(held_);
  inherited_bytes_ = 0;
  fetched_rows_ = 0;
  large_ = false;
  return split_front(held_, count);
}

}  // namespace corrow::dataset
