#include "index/skim_columns.h"

#include <algorithm>
#include <ranges>

#include "index/footer.h"
#include "index/skim_rows.h"

namespace corrow {
namespace {

// About what a skim stores for an entry's time and row, and for its event.
constexpr size_t kBytesOfEntry = 8, kBytesOfEvent = 4;
constexpr size_t kMostBytesInBand = 72;

bool counts_up(std::span<const uint64_t> events) {
  uint64_t differing = 0;
  for (size_t row = 0; row < events.size(); ++row) differing |= (events[row] - row) ^ events[0];
  return differing == 0;
}

}  // namespace

SkimColumns::SkimColumns(const Table& segment, bool may_leave_out)
    : segment_(segment), may_leave_out_(may_leave_out), usual_(segment.columns.size(), true) {
  usual_[kEventColumn] = !may_leave_out || !counts_up(segment.columns[kEventColumn].values<uint64_t>());
}

StoredColumns SkimColumns::of_long_list(const Box& limits) const {
  StoredColumns named(usual_.size(), !may_leave_out_);
  named[kTimeColumn] = true;
  for (const ValueLimits& each : limits) named[each.column] = named[each.gate] = true;
  return named;
}

StoredColumns SkimColumns::of_band(const Box& limits) const {
  StoredColumns columns = of_long_list(limits);
  const Positions positions(segment_);
  for (const auto& [number, column] : std::views::enumerate(segment_.columns))
    if (std::cmp_less(number, kFirstSelectionColumn) || column.field.type == Type::kAddress ||
        positions.has_column(column))
      columns[number] = usual_[number];
  for (size_t number = kFirstSelectionColumn, bytes = bytes_of(columns); number < columns.size(); ++number) {
    if (columns[number]) continue;
    bytes += width(segment_.columns[number].field.type);
    columns[number] = bytes <= kMostBytesInBand;
  }
  return columns;
}

size_t SkimColumns::bytes_of(const StoredColumns& columns) const {
  size_t bytes = kBytesOfEntry + (columns[kEventColumn] ? kBytesOfEvent : 0);
  for (size_t number = kFirstSelectionColumn; number < columns.size(); ++number)
    if (const Type type = segment_.columns[number].field.type; columns[number] && type != Type::kAddress)
      bytes += width(type);
  return bytes;
}

double SkimColumns::weight_of(const StoredColumns& columns) const {
  return static_cast<double>(bytes_of(columns)) /
         static_cast<double>(bytes_of(StoredColumns(usual_.size(), true)));
}

// Skims may take 0.3 of the segment's bytes, and 24 more for each row. Rows without positions are narrow, and
// their skims of pairs long.
double SkimColumns::room() const {
  const auto bytes = static_cast<double>(bytes_of(StoredColumns(usual_.size(), true)) - kBytesOfEntry);
  return std::min(std::clamp(15 / bytes, 0.66, 0.85), 0.3 + 24 / bytes);
}

}  // namespace corrow
