#pragma once

#include "expr/program.h"

namespace corrow::expr {

// An expression as in a cut, on the columns of a file's table, which must outlive it.
struct OnTable {
  Program program;
  std::vector<Values> values;

  static OnTable of(const Expression& expression, const Table& table) {
    const Schema schema = table.schema();
    std::set<std::string, std::less<>> nullable;
    for (const Column& column : table.columns)
      if (!column.valid.empty()) nullable.insert(column.field.name);
    Layout layout = Layout::of(schema, "the file");
    layout.nullable = &nullable;
    OnTable bound{Program(expression, layout)};
    for (const Input& input : bound.program.inputs()) {
      const Column& column = *table.find(input.name);
      bound.values.push_back({.data = column.data.data()});
      if (!column.valid.empty())
        bound.values.back().valid = reinterpret_cast<const uint8_t*>(column.valid.data());
    }
    return bound;
  }
};

}  // namespace corrow::expr
