#include "load/saved_time.h"

#include <algorithm>

#include "base/error.h"

namespace corrow::dataset {
namespace {

// Nullopt unless it holds integers.
std::optional<Column> as_times(const Column& column) {
  return visit_type(column.field.type, [&]<class T>(T) -> std::optional<Column> {
    if constexpr (std::integral<T> && !std::same_as<T, bool>) {
      const std::span<const T> values = column.values<T>();
      Column times{{column.field.name, Type::kInt64}, Bytes(values.size() * sizeof(Nanos), 0)};
      std::ranges::transform(values, times.values<Nanos>().begin(),
                             [](T value) { return static_cast<Nanos>(+value); });
      return times;
    } else {
      return std::nullopt;
    }
  });
}

}  // namespace

Table derive_with_saved_times(expr::Derivation& derivation, Batch& batch, bool has_steps) {
  Table& table = batch.table;
  const Column* time = has_steps ? table.find("time") : nullptr;
  std::optional<Column> times = time != nullptr ? as_times(*time) : std::nullopt;
  derivation.apply(table, std::move(batch.decimals), batch.timestamps);
  if (const Column* stated = table.find(kSavedTime)) {
    times = as_times(*stated);
    if (!times) {
      fail(Fault::kInput,
           "column '{}' is {}, but must hold dates or integer nanoseconds; for a new event give its time",
           kSavedTime, type_name(stated->field.type));
    }
    if (std::erase_if(table.columns, [](const Column& each) { return each.field.name == kSavedTime; }) > 1)
      fail(Fault::kInput, "there are two columns named '{}'", kSavedTime);
  }
  Table saved{.rows = table.rows};
  if (times) saved.columns.push_back(*std::move(times));
  return saved;
}

Table split_off_saved_times(Table& events, bool present) {
  Table saved{.rows = events.rows};
  if (!present) return saved;
  saved.columns.push_back(std::move(events.columns.back()));
  events.columns.pop_back();
  return saved;
}

}  // namespace corrow::dataset
