#include "friends/friend_sketch.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/plain.h"
#include "index/code_column.h"
#include "index/coder.h"
#include "index/segment_rows.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

Buffer buffer_of(std::string_view bytes) {
  Buffer buffer = Buffer::for_scans(bytes.size());
  std::ranges::copy(bytes, buffer.as<char>().begin());
  return buffer;
}

// As a Coder takes them. It samples evenly in time, which is here evenly among the rows.
Table table_of(size_t rows, std::vector<Column> columns) {
  Table table = Table::zeros(bare_schema());
  table.rows = rows;
  table.columns.resize(kFirstSelectionColumn);
  table.columns[kTimeColumn].data.resize(rows * sizeof(Nanos));
  std::ranges::iota(table.columns[kTimeColumn].values<Nanos>(), 0);
  table.columns.append_range(columns | std::views::as_rvalue);
  return table;
}

}  // namespace

FriendSketch::FriendSketch(const Schema& schema, std::vector<JoinedRows::Source> sources, bool has_position,
                           const SegmentInfo& segment, SegmentCache& cache)
    : schema_(schema),
      sources_(std::move(sources)),
      axes_(has_position ? position_columns(schema) : std::nullopt),
      segment_(segment),
      cache_(cache),
      ids_(schema.size() + 2) {}

bool FriendSketch::is_place(size_t column) const {
  return axes_ && (column >= schema_.size() || std::ranges::contains(*axes_, column));
}

std::optional<size_t> FriendSketch::column_of(std::string_view name) const {
  const size_t column = finder_.index_of(name);
  if (column == schema_.size() || (sources_[column].stored && !is_place(column))) return std::nullopt;
  return column;
}

std::optional<size_t> FriendSketch::r_column() const {
  return axes_ ? std::optional(schema_.size()) : std::nullopt;
}

Type FriendSketch::type(size_t column) const {
  return column < schema_.size() ? schema_[column].type : Type::kFloat64;
}

// Additions to other events or columns leave it as it is.
uint64_t FriendSketch::id_of_values(size_t column, uint64_t seed) const {
  const auto& [field, stored, stored_type, parts, work] = sources_[column];
  Bytes sources = std::format("{} {} {}:", field.name, type_name(field.type), stored.has_value());
  for (const Part& part : parts) {
    if (part.may_have(segment_.min_event, segment_.max_event) &&
        std::ranges::contains(part.columns, field.name, &Field::name))
      sources += bytes_of(std::span(&part.write, 1));
  }
  return hash_bytes(sources, seed);
}

uint64_t FriendSketch::id(size_t column) {
  std::optional<uint64_t>& id = ids_[column];
  if (id) return *id;
  if (!is_place(column)) return *(id = id_of_values(column, 0));
  id = 1 + (column < schema_.size() ? std::ranges::find(*axes_, column) - axes_->begin()
                                    : axes_->size() + column - schema_.size());
  for (const size_t axis : *axes_) id = id_of_values(axis, *id);
  return *id;
}

// Without positions, no sketch could thin the pairs out.
bool FriendSketch::is_worth_coding(size_t column) const {
  return is_place(column) || !sources_[column].work ||
         2 * *sources_[column].work->rows + kBlockRows >= segment_.rows;
}

void FriendSketch::read(std::span<const size_t> columns,
                        const std::function<void(RowSource&, std::span<const uint32_t>)>& visit) {
  const std::shared_ptr<const Footer> footer = cache_.footer(segment_);
  const std::unique_ptr<ByteSource> session = cache_.session();
  JoinedRows joined(
      sources_,
      row_source(*footer,
                 [&](const PiecePlace& piece) {
                   return std::make_shared<const Buffer>(cache_.read(*footer, piece, session.get()));
                 }),
      cache_, PartReader::Reads::kAhead);
  std::vector<uint32_t> rows;
  for (uint32_t first = 0; first < segment_.rows; first += kBlockRows) {
    const BlockBounds& bounds = footer->blocks[first / kBlockRows];
    if (std::ranges::none_of(columns, [&](size_t column) {
          return joined.may_have(column, bounds.min_event, bounds.max_event);
        }))
      continue;
    rows.assign_range(std::views::iota(first, std::min(first + kBlockRows, segment_.rows)));
    visit(joined, rows);
  }
}

Bytes FriendSketch::encode_place(size_t column, uint8_t* codes) {
  if (!positions_) {
    std::vector<Column> axes;
    for (const size_t axis : *axes_) {
      Column& own = axes.emplace_back(schema_[axis], Bytes(segment_.rows * width(schema_[axis].type), 0));
      if (own.field.type == Type::kFloat32) std::ranges::fill(own.values<float>(), NAN);
      if (own.field.type == Type::kFloat64) std::ranges::fill(own.values<double>(), NAN);
    }
    read(*axes_, [&](RowSource& joined, std::span<const uint32_t> rows) {
      std::vector<WantedColumn> wanted;
      for (auto&& [axis, own] : std::views::zip(*axes_, axes))
        wanted.push_back({axis, &own.data[rows.front() * width(own.field.type)]});
      joined.gather(rows, wanted);
    });
    positions_ = table_of(segment_.rows, std::move(axes));
  }
  const size_t own = column < schema_.size() ? std::ranges::find(*axes_, column) - axes_->begin()
                                             : axes_->size() + column - schema_.size();
  return Coder(*positions_).encode(kFirstSelectionColumn + own, codes);
}

// Only the rows that are not null choose the codes.
Bytes FriendSketch::encode_values(size_t column, uint8_t* codes) {
  const size_t bytes = width(schema_[column].type);
  Column given{schema_[column]};
  std::fill_n(codes, segment_.rows, 0);  // For now, whether each is given.
  read({&column, 1}, [&](RowSource& joined, std::span<const uint32_t> rows) {
    size_t end = given.data.size();
    given.data.resize(end + rows.size() * bytes);
    const char* value = &given.data[end];
    const std::span valid(codes + rows.front(), rows.size());
    joined.gather(rows,
                  std::array{WantedColumn{column, &given.data[end]},
                             WantedColumn{schema_.size() + column, reinterpret_cast<char*>(valid.data())}});
    if (!std::ranges::contains(valid, 0)) return;
    for (const uint8_t is_given : valid) {
      if (is_given) std::memmove(&given.data[std::exchange(end, end + bytes)], value, bytes);
      value += bytes;
    }
    given.data.resize(end);
  });
  const auto count = static_cast<uint32_t>(given.data.size() / bytes);
  std::vector entries(Book::kCodes, Book::Entry::of_no_rows());
  if (count > 0) {
    std::vector<uint8_t> own(count);
    std::vector<Column> columns;
    columns.push_back(std::move(given));
    const Table table = table_of(count, std::move(columns));
    const Book book(Coder(table).encode(kFirstSelectionColumn, own.data()), count);
    std::ranges::copy(book.tree().subspan(book.size()), entries.begin());
    for (size_t row = 0, next = 0; next < count; ++row)
      if (codes[row] != 0) codes[row] = own[next++];
  }
  if (const uint32_t nans = entries[0].rows + segment_.rows - count; nans > 0)
    entries[0] = {INFINITY, -INFINITY, ~uint64_t{0}, 0, nans, nans};
  return Book::encode(entries, 0);
}

Buffer FriendSketch::book(size_t column) {
  std::vector<uint8_t> codes(segment_.rows);
  const Bytes book =
      is_place(column) ? encode_place(column, codes.data()) : encode_values(column, codes.data());
  codes_.insert_or_assign(column, buffer_of(bytes_of(std::span(codes).first(pack_codes(codes)))));
  return buffer_of(book);
}

Buffer FriendSketch::codes(size_t column) {
  if (!codes_.contains(column)) book(column);
  return std::move(codes_.extract(column).mapped());
}

}  // namespace corrow::dataset
