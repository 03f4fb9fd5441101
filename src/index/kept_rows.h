#pragma once

#include <atomic>
#include <shared_mutex>

#include "index/row_source.h"

namespace corrow {

// The exact values of some of a segment's rows, as records. Safe to use from many threads.
//
// Columns take their places in the order in which they are first asked for, and a record has them up to the
// last that its reader wanted. So it holds little that nobody reads, and a new column spoils no record.
class KeptRows {
 public:
  struct Layout {
    std::vector<size_t> columns;
    size_t length = 0;
    std::vector<size_t> places;  // In a record, of each wanted column.
  };

  explicit KeptRows(uint32_t segment_rows);

  Layout layout_for(const Schema& schema, std::span<const WantedColumn> wanted);
  // `rows` ascend, and `records` has one for each. Returns the indices of those that it could not fill in.
  std::vector<uint32_t> find(std::span<const uint32_t> rows, const Layout& layout, char* records) const;
  // As far as there is room.
  void keep(std::span<const uint32_t> rows, const Layout& layout, const char* records);

  size_t bytes() const { return bytes_; }

 private:
  struct Entry {
    uint16_t row;  // In its stretch.
    uint16_t columns;
    uint32_t start;  // Of its record.
  };
  struct Stretch {
    std::vector<Entry> entries;  // By row.
    std::vector<char> records;
    size_t refused = 0;  // Bytes.

    size_t bytes() const { return entries.capacity() * sizeof(Entry) + records.capacity(); }
    size_t first_from(uint16_t row, size_t least) const;
    void keep(std::span<const uint32_t> rows, const Layout& layout, const char* more);
  };

  mutable std::shared_mutex mutex_;
  std::vector<size_t> columns_;
  std::vector<size_t> places_{0};  // Of those, and then their end.
  std::vector<Stretch> stretches_;
  std::atomic<size_t> bytes_;
};

}  // namespace corrow
