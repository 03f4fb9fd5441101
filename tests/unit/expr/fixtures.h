#pragma once

#include <gmock/gmock.h>

#include "base/error.h"
#include "expr/program.h"
#include "support/errors.h"

namespace corrow::expr {

template <class T>
Column column_of(std::string name, Type type, const std::vector<T>& values) {
  return {{std::move(name), type},
          Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T))};
}

inline Table table_of(std::vector<Column> columns) {
  size_t rows = columns.front().data.size() / width(columns.front().field.type);
  return {rows, std::move(columns)};
}

inline Expression cut(std::string text, Context context = Context::kEvent) {
  return parse_cut({"cut", std::move(text)}, {.context = context});
}

// Every subject reads the same rows.
inline std::vector<uint32_t> passing(const Expression& cut, const Table& table) {
  Schema schema = table.schema();
  Program program(cut, Layout::of(schema, "run 7"));
  std::vector<Values> inputs;
  for (const Input& input : program.inputs()) inputs.push_back({table.find(input.name)->data.data()});
  std::vector<uint32_t> rows;
  program.select(inputs, table.rows, rows);
  return rows;
}

}  // namespace corrow::expr
