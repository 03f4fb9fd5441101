#pragma once

#include <gmock/gmock.h>

#include "random_events.h"
#include "support/errors.h"

namespace corrow {

// The report, or the message with which the request is refused.
inline Json outcome(TestSnapshot& snapshot, const Json& request, const Driving& driving = {}) {
  Json report;
  const std::string refused = refusal([&] { report = snapshot.search(request, driving).report; });
  return report.is_null() ? Json(refused) : report;
}

// The message, or "(accepted)".
inline std::string refusal_of(TestSnapshot& snapshot, const Json& request) {
  return refusal([&] { snapshot.search(request); });
}

// Puts a column before the address, or in place of the one of that name.
template <class T>
void set_column(Table& run, const Field& field, const std::function<T(size_t row)>& value_at) {
  Column column{field, Bytes(run.rows * sizeof(T), '\0')};
  for (size_t row = 0; row < run.rows; ++row) column.values<T>()[row] = value_at(row);
  if (Column* old = run.find(field.name))
    *old = std::move(column);
  else
    run.columns.insert(run.columns.end() - 1, std::move(column));
}

}  // namespace corrow
