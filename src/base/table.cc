#include "base/table.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"

namespace corrow {

std::string_view type_name(Type type) {
  static constexpr std::array kNames = {"bool",   "int8",   "int16",  "int32",   "int64",   "uint8",
                                        "uint16", "uint32", "uint64", "float32", "float64", "address"};
  return kNames.at(std::to_underlying(type));
}

Table Table::zeros(const Schema& schema, size_t rows) {
  Table table{.rows = rows};
  table.columns.reserve(schema.size());
  for (const Field& field : schema) table.columns.push_back({field, Bytes(rows * width(field.type), '\0')});
  return table;
}

Schema Table::schema() const {
  Schema schema;
  for (const Column& column : columns) schema.push_back(column.field);
  return schema;
}

size_t Table::bytes() const {
  size_t total = 0;
  for (const Column& column : columns) total += column.data.size();
  return total;
}

const Column* Table::find(std::string_view name) const {
  auto found = std::ranges::find_if(columns, [&](const Column& column) { return column.field.name == name; });
  return found == columns.end() ? nullptr : &*found;
}

Column* Table::find(std::string_view name) { return const_cast<Column*>(std::as_const(*this).find(name)); }

Table Table::slice(size_t first, size_t count) const {
  return concatenate(schema(), std::array{TableRange{this, first, count}});
}

Table Table::take(std::span<const uint32_t> indices) const {
  Table taken = zeros(schema(), indices.size());
  for (size_t c = 0; c < columns.size(); ++c) {
    const Column& from = columns[c];
    Column& to = taken.columns[c];
    visit_type(from.field.type, [&]<class T>(T) {
      std::ranges::transform(indices, to.values<T>().begin(),
                             [values = from.values<T>()](uint32_t row) { return values[row]; });
    });
    if (from.valid.empty()) continue;
    for (uint32_t row : indices) to.valid.push_back(from.valid[row]);
  }
  return taken;
}

void Table::append(const Table& other) {
  check(columns.size() == other.columns.size(), "appended tables have one schema");
  for (size_t c = 0; c < columns.size(); ++c) {
    Column& to = columns[c];
    const Column& from = other.columns[c];
    check(to.field == from.field, "appended tables have one schema");
    to.data += from.data;
    if (to.valid.empty() && from.valid.empty()) continue;
    to.valid.resize(rows, '\1');
    to.valid += from.valid;
    to.valid.resize(rows + other.rows, '\1');
  }
  rows += other.rows;
}

Table concatenate(const Schema& schema, std::span<const TableRange> ranges) {
  Table whole = Table::zeros(schema);
  for (const TableRange& range : ranges) whole.rows += range.rows;
  for (size_t c = 0; c < schema.size(); ++c) {
    Column& to = whole.columns[c];
    const size_t size = width(to.field.type);
    to.data.resize_and_overwrite(whole.rows * size, [](char*, size_t bytes) { return bytes; });
    size_t done = 0;
    for (const auto& [table, first, rows] : ranges) {
      const Column& from = table->columns.at(c);
      check((first + rows) * size <= from.data.size(), "a range lies within its table");
      if (!from.valid.empty()) {
        to.valid.resize(whole.rows, '\1');
        to.valid.replace(done, rows, from.valid, first, rows);
      }
      std::memcpy(to.data.data() + done * size, from.data.data() + first * size, rows * size);
      done += rows;
    }
  }
  return whole;
}

}  // namespace corrow
