#pragma once

#include "base/column_finder.h"
#include "friends/joined_rows.h"
#include "index/added_sketch.h"

namespace corrow::dataset {

// Codes a segment's joined columns from their exact values, once searches have spent on those
// about half of what that costs.
class FriendSketch : public AddedSketch {
 public:
  // `schema` is the run's, with a source for each column. It codes those of friends; and if it
  // `has_position`, x, y and z. Keeps references to `schema` and `cache`.
  FriendSketch(const Schema& schema, std::vector<JoinedRows::Source> sources, bool has_position,
               const SegmentInfo& segment, SegmentCache& cache);

  size_t columns() const override { return schema_.size() + 2; }
  std::optional<size_t> column_of(std::string_view name) const override;
  std::optional<size_t> r_column() const override;
  Type type(size_t column) const override;
  uint64_t id(size_t column) override;
  bool is_worth_coding(size_t column) const override;
  Buffer book(size_t column) override;
  Buffer codes(size_t column) override;

 private:
  bool is_place(size_t column) const;
  uint64_t id_of_values(size_t column, uint64_t seed) const;
  // Calls `visit` for each block that may have values in these columns.
  void read(std::span<const size_t> columns,
            const std::function<void(RowSource&, std::span<const uint32_t> rows)>& visit);
  // These two write a code for each row, and return the book.
  Bytes encode_place(size_t column, uint8_t* codes);
  Bytes encode_values(size_t column, uint8_t* codes);

  const Schema& schema_;
  mutable ColumnFinder finder_{schema_};
  const std::vector<JoinedRows::Source> sources_;
  const std::optional<std::array<size_t, 3>> axes_;
  const SegmentInfo segment_;
  SegmentCache& cache_;
  std::vector<std::optional<uint64_t>> ids_;
  std::optional<Table> positions_;
  std::map<size_t, Buffer> codes_;  // Made along with a book, and not yet asked for.
};

}  // namespace corrow::dataset
