#include "snapshots/events.h"

#include <hwy/contrib/sort/vqsort.h>
#include <strings.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"
#include "index/column_name.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

bool is_measurement(std::string_view name) {
  return name == "energy" || name == "x" || name == "y" || name == "z";
}

// long double holds every value of every column type exactly.
template <class To, class From>
bool fits(From value) {
  if constexpr (std::integral<From> && std::integral<To> && !std::same_as<To, bool>)
    return std::in_range<To>(+value);
  const auto wide = static_cast<long double>(value);
  if (!std::isfinite(wide)) return std::floating_point<To>;
  return wide >= static_cast<long double>(std::numeric_limits<To>::lowest()) &&
         wide <= static_cast<long double>(std::numeric_limits<To>::max()) &&
         static_cast<long double>(static_cast<To>(value)) == wide;
}

template <class From, class To>
void convert_values(const Column& column, Column& converted, uint64_t first_row) {
  if constexpr (std::is_arithmetic_v<From> && std::is_arithmetic_v<To>) {
    const std::span<const From> from = column.values<From>();
    const std::span<To> to = converted.values<To>();
    for (size_t row = 0; row < from.size(); ++row) {
      if (!fits<To>(from[row])) {
        fail(Fault::kInput, "column '{}', row {}: {} does not fit the column's type, {}", column.field.name,
             first_row + row, from[row], type_name(converted.field.type));
      }
      to[row] = static_cast<To>(+from[row]);
    }
  } else {
    fail(Fault::kInput, "column '{}' must hold numbers", column.field.name);
  }
}

void convert(Column& column, Type type, uint64_t first_row) {
  if (column.field.type == type) return;
  const size_t rows = column.data.size() / width(column.field.type);
  Column converted{{column.field.name, type}, Bytes(rows * width(type), 0), std::move(column.valid)};
  visit_type(column.field.type, [&]<class From>(From) {
    visit_type(type, [&]<class To>(To) { convert_values<From, To>(column, converted, first_row); });
  });
  column = std::move(converted);
}

void remove_nulls(Column& column, uint64_t first_row) {
  for (size_t row = column.valid.find('\0'); row != Bytes::npos; row = column.valid.find('\0', row + 1)) {
    if (column.field.type == Type::kFloat32) {
      column.values<float>()[row] = std::numeric_limits<float>::quiet_NaN();
    } else if (column.field.type == Type::kFloat64) {
      column.values<double>()[row] = std::numeric_limits<double>::quiet_NaN();
    } else {
      fail(Fault::kInput,
           "column '{}', row {}: a null {}; fill it in, or make the column a float, where null is NaN",
           column.field.name, first_row + row, type_name(column.field.type));
    }
  }
  column.valid.clear();
}

void check_columns(const Table& batch) {
  std::set<std::string_view> names;
  for (const Column& column : batch.columns) {
    const std::string& name = column.field.name;
    if (name.empty() || name.size() > kMaxNameBytes) {
      fail(Fault::kInput, "a column's name has 1 to {} bytes, unlike {:.200?}", kMaxNameBytes, name);
    }
    if (const std::string shown = name_in_utf8(name); shown != name)
      fail(Fault::kInput, "column '{}': its name is not in UTF-8; convert it, or rename the column", shown);
    if (!names.insert(name).second) fail(Fault::kInput, "there are two columns named '{}'", name);
    if (name == "raw") fail(Fault::kInput, "the column 'raw' must be binary: it holds the raw records");
    if (name == kAddress || column.field.type == Type::kAddress) {
      fail(Fault::kInput, "column '{}': the index makes each event's 'address' itself; rename or drop it",
           name);
    }
  }
}

void check_records(const RawColumn& raw, size_t rows, uint64_t first_row) {
  check(raw.records.size() == rows, "a batch has one raw record for each row");
  for (size_t row = 0; row < rows; ++row) {
    if (const auto& record = raw.records[row]; record && record->size() > kMaxRecordBytes) {
      fail(Fault::kInput, "row {}: its raw record has {} bytes; the limit is {} MiB", first_row + row,
           record->size(), kMaxRecordBytes >> 20);
    }
  }
}

std::string names_of(const Schema& schema) {
  std::string names;
  for (const Field& field : schema) {
    if (field.name != kAddress) names += (names.empty() ? "" : ", ") + field.name;
  }
  return names;
}

Column take_identity(Table& batch, const Field& field, std::string_view example, uint64_t first_row) {
  const auto found =
      std::ranges::find(batch.columns, field.name, [](auto& column) { return column.field.name; });
  if (found == batch.columns.end()) {
    for (const Column& other : batch.columns) {
      if (strcasecmp(other.field.name.c_str(), field.name.c_str()) == 0)
        fail(Fault::kInput, "the events have no column '{0}', but '{1}': use it with --set '{0} = {1}'",
             field.name, other.field.name);
    }
    fail(Fault::kInput, "the events have no column '{}'; make one with, for example, --set '{}'", field.name,
         example);
  }
  Column column = std::move(*found);
  batch.columns.erase(found);
  if (is_float(column.field.type) || column.field.type == Type::kBool) {
    fail(Fault::kInput, "column '{0}' is {1}, but must hold integers; if {2}, give --set '{0} = {0}{3}'",
         field.name, type_name(column.field.type),
         field.name == "time" ? "it counts seconds" : "its numbers are whole and have lost no digits",
         field.name == "time" ? " * 1 s" : "");
  }
  remove_nulls(column, first_row);
  convert(column, field.type, first_row);
  return column;
}

}  // namespace

Schema bare_schema() {
  return {{"time", Type::kInt64},
          {"run", Type::kUInt32},
          {"event", Type::kUInt64},
          {std::string(kAddress), Type::kAddress}};
}

Table to_events(Table batch, const std::optional<RawColumn>& raw, uint64_t first_row) {
  check_columns(batch);
  if (raw) check_records(*raw, batch.rows, first_row);
  const Schema identity = bare_schema();
  Table events{.rows = batch.rows};
  events.columns.push_back(take_identity(batch, identity[0], "time = seconds * 1 s", first_row));
  events.columns.push_back(take_identity(batch, identity[1], "run = 7", first_row));
  events.columns.push_back(take_identity(batch, identity[2], "event = row", first_row));
  for (Column& column : batch.columns) {
    if (is_measurement(column.field.name) && !is_float(column.field.type)) {
      if (column.field.type == Type::kBool)
        fail(Fault::kInput, "column '{}' must hold numbers", column.field.name);

      convert(column, Type::kFloat64, first_row);
    }
    remove_nulls(column, first_row);
    events.columns.push_back(std::move(column));
  }
  // The watermark lies after every event, and the least value stands for none.
  for (size_t row = 0; const Nanos time : times_of(events)) {
    if (time == std::numeric_limits<Nanos>::max() || time == std::numeric_limits<Nanos>::min()) {
      fail(Fault::kInput, "column 'time', row {}: {} is not a time", first_row + row, time);
    }
    ++row;
  }
  return events;
}

Table conform(Table events, const Schema& schema) {
  const Schema given = events.schema();
  Table conformed{.rows = events.rows};
  bool lacks = false;
  for (const Field& field : schema) {
    Column* column = events.find(field.name);
    lacks |= column == nullptr && field.name != kAddress;
    if (column == nullptr) continue;
    convert(*column, field.type, 0);
    conformed.columns.push_back({field, std::move(column->data)});
  }
  if (lacks || conformed.columns.size() != given.size()) {
    fail(Fault::kInput, "the batch has the columns {}, but those before it have {}", names_of(given),
         names_of(schema));
  }
  return conformed;
}

std::span<Address> addresses_of(Table& events) {
  if (events.columns.back().field.name != kAddress) {
    events.columns.push_back({bare_schema().back(), Bytes(events.rows * sizeof(Address), 0)});
  }
  return events.columns.back().values<Address>();
}

std::optional<std::vector<uint32_t>> event_order(const Table& events) {
  const auto rows = std::views::iota(size_t{0}, events.rows);
  const auto key = [times = times_of(events), numbers = numbers_of(events)](size_t row) {
    return EventKey{times[row], numbers[row]};
  };
  if (std::ranges::is_sorted(rows, {}, key)) return std::nullopt;
  // Flipping the sign bit orders signed times as unsigned keys.
  std::vector<hwy::K64V64> keyed(events.rows);
  for (size_t row : rows)
    keyed[row] = {.value = row, .key = static_cast<uint64_t>(key(row).time) ^ (uint64_t{1} << 63)};
  hwy::VQSort(keyed.data(), keyed.size(), hwy::SortAscending());
  for (auto ties :
       keyed | std::views::chunk_by([](const auto& a, const auto& b) { return a.key == b.key; })) {
    if (ties.size() > 1)
      std::ranges::sort(ties, {}, [&](const hwy::K64V64& entry) { return key(entry.value); });
  }
  return std::vector<uint32_t>(std::from_range, keyed | std::views::transform(&hwy::K64V64::value));
}

void sort_events(Table& events) {
  const auto order = event_order(events);
  if (!order) return;
  // A column at a time, so that the table is never held twice.
  for (Column& column : events.columns) {
    Table alone{.rows = events.rows};
    alone.columns.push_back(std::move(column));
    column = std::move(alone.take(*order).columns.front());
  }
}

void append_to(Table& to, Table events) {
  if (to.rows == 0) {
    to = std::move(events);
  } else {
    to.append(events);
  }
}

Table split_front(Table& events, size_t count) {
  const size_t rest = events.rows - count;
  Table front = std::exchange(events, events.slice(count, rest));
  front.rows = count;
  for (Column& column : front.columns) column.data.resize(count * width(column.field.type));
  return front;
}

std::vector<Table> split_by_run(Table events) {
  std::vector<Table> parts;
  if (events.rows == 0) return parts;
  const auto runs = runs_of(events);
  if (std::ranges::count(runs, runs[0]) == std::ssize(runs)) {
    parts.push_back(std::move(events));
    return parts;
  }
  std::map<uint32_t, std::vector<uint32_t>> rows_by_run;
  for (uint32_t row = 0; row < runs.size(); ++row) rows_by_run[runs[row]].push_back(row);
  for (const auto& [run, rows] : rows_by_run) parts.push_back(events.take(rows));
  return parts;
}

}  // namespace corrow::dataset
