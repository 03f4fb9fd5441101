#include "load/merge.h"

#include <algorithm>
#include <ranges>

#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// Reads a sequence from its start.
struct Reader {
  std::span<const SegmentInfo> unread;
  uint32_t next_row = 0;  // In the first of them.
  Table held;

  void fill(ObjectReader& source, size_t rows, const std::function<Table(Table)>& conform) {
    while (!unread.empty() && held.rows < rows) {
      const auto count = static_cast<uint32_t>(std::min<size_t>(rows, unread.front().rows - next_row));
      append_to(held, conform(read_rows_in_bulk(source, unread.front(), next_row, count)));
      next_row += count;
      if (next_row < unread.front().rows) continue;
      unread = unread.subspan(1);
      next_row = 0;
    }
  }

  size_t rows_up_to(const EventKey& bound) const {
    const auto rows = std::views::iota(size_t{0}, held.rows);
    return std::ranges::upper_bound(rows, bound, {}, [&](size_t row) { return key_of(held, row); }) -
           rows.begin();
  }
};

}  // namespace

void merge_sequences(ObjectReader& source, std::span<const Sequence> sequences, size_t memory_rows,
                     const std::function<Table(Table)>& conform, const std::function<void(Table)>& emit) {
  std::vector<Reader> readers;
  for (const Sequence& sequence : sequences) readers.push_back({sequence});
  while (!readers.empty()) {
    // No row that is still unread comes before `bound`.
    std::optional<EventKey> bound;
    for (Reader& reader : readers) {
      reader.fill(source, memory_rows / readers.size() + 1, conform);
      const EventKey last = key_of(reader.held, reader.held.rows - 1);
      if (!reader.unread.empty()) bound = std::min(bound.value_or(last), last);
    }
    std::vector<TableRange> ranges;
    for (const Reader& reader : readers) {
      ranges.push_back({&reader.held, 0, bound ? reader.rows_up_to(*bound) : reader.held.rows});
    }
    Table ready = concatenate(readers.front().held.schema(), ranges);
    for (auto&& [reader, range] : std::views::zip(readers, ranges)) {
      if (range.rows > 0) reader.held = reader.held.slice(range.rows, reader.held.rows - range.rows);
    }
    sort_events(ready);
    emit(std::move(ready));
    std::erase_if(readers,
                  [](const Reader& reader) { return reader.unread.empty() && reader.held.rows == 0; });
  }
}

}  // namespace corrow::dataset
