#include "load/column_ranges.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

std::string_view unit_of(std::string_view column) {
  if (column == "time") return "ns";
  if (column == "energy") return "MeV";
  return column == "x" || column == "y" || column == "z" ? "mm" : "";
}

template <class T>
void widen(Json& range, std::span<const T> values) {
  std::optional<std::pair<T, T>> bounds;
  if (!range["min"].is_null()) bounds = {range["min"].get<T>(), range["max"].get<T>()};
  auto nans = range["nans"].get<uint64_t>();
  for (const T value : values) {
    if (std::isnan(+value)) {
      ++nans;
    } else {
      bounds = bounds ? std::pair(std::min(bounds->first, value), std::max(bounds->second, value))
                      : std::pair(value, value);
    }
  }
  range["nans"] = nans;
  if (!bounds) return;
  range["min"] = bounds->first;
  range["max"] = bounds->second;
}

}  // namespace

void ColumnRanges::add(const Table& events) {
  for (size_t c = 0; c < events.columns.size(); ++c) {
    const Column& column = events.columns[c];
    visit_type(column.field.type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>) {
        if (c == columns_.size()) {
          columns_.push_back({{"name", column.field.name},
                              {"type", type_name(column.field.type)},
                              {"unit", unit_of(column.field.name)},
                              {"min", nullptr},
                              {"max", nullptr},
                              {"nans", 0}});
        }
        widen(columns_[c], column.values<T>());
      }
    });
  }
}

}  // namespace corrow::dataset
