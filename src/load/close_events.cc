#include "load/close_events.h"

#include <algorithm>
#include <bit>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

constexpr size_t kFirstField = 3;
constexpr size_t kMostColumns = 64;
// Events further apart than this share of the mean gap are left to their times, which saves comparing most.
constexpr Nanos kCloseInMeanGap = 16;

std::string_view value_at(const Column& column, size_t row) {
  const size_t size = width(column.field.type);
  return std::string_view(column.data).substr(row * size, size);
}

// Whether it rises with the event numbers throughout, as a count of the rows would whatever their order.
bool may_count_rows(const Column& column, std::span<const uint64_t> numbers) {
  return visit_type(column.field.type, [&]<class T>(T) {
    const std::span<const T> values = column.values<T>();
    for (size_t row = 1; row < numbers.size(); ++row)
      if (!(numbers[row - 1] < numbers[row] ? values[row - 1] < values[row] : values[row] < values[row - 1]))
        return false;
    return true;
  });
}

}  // namespace

CloseEvents::CloseEvents(const Table& events)
    : events_(events),
      close_((times_of(events).back() / kCloseInMeanGap - times_of(events).front() / kCloseInMeanGap) /
             static_cast<Nanos>(events.rows)),
      kept_(events.rows) {
  for (size_t index = kFirstField; index < std::min(events.columns.size(), kMostColumns); ++index)
    if (const Column& column = events.columns[index];
        column.field.name != kAddress && !may_count_rows(column, numbers_of(events)))
      telling_.push_back(index);
}

bool CloseEvents::is_close(size_t row) const {
  const std::span<const Nanos> times = times_of(events_);
  auto follows_closely = [&](size_t later) {
    return static_cast<uint64_t>(times[later]) - static_cast<uint64_t>(times[later - 1]) <=
           static_cast<uint64_t>(close_);
  };
  return (row > 0 && follows_closely(row)) || (row + 1 < times.size() && follows_closely(row + 1));
}

void CloseEvents::compare(uint32_t row, const Table& stored, uint32_t stored_row) {
  if (!is_close(row)) return;
  for (const size_t index : telling_) {
    const Column& given = events_.columns[index];
    const Column* before = stored.find(given.field.name);
    if (before == nullptr || before->field.type != given.field.type) continue;
    if (value_at(given, row) == value_at(*before, stored_row)) kept_[row] |= uint64_t{1} << index;
  }
}

bool CloseEvents::are_distinct(size_t row, size_t other) const {
  for (uint64_t both = kept_[row] & kept_[other]; both != 0; both &= both - 1) {
    const Column& column = events_.columns[std::countr_zero(both)];
    if (value_at(column, row) != value_at(column, other)) return true;
  }
  return false;
}

}  // namespace corrow::dataset
