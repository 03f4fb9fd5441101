#include "load/saved_time.h"

#include <algorithm>

#include "base/error.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"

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

Column no_saved_times(size_t rows) {
  Column times{{std::string(kSavedTime), Type::kInt64}, Bytes(rows * sizeof(Nanos), 0)};
  std::ranges::fill(times.values<Nanos>(), kNoWatermark);
  return times;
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

void park_saved_times(Table& events, const Table& saved) {
  Column parked = no_saved_times(events.rows);
  std::ranges::replace_copy(saved.columns.empty() ? times_of(events) : saved.columns[0].values<Nanos>(),
                            parked.values<Nanos>().begin(), kNoWatermark, kNoWatermark + 1);
  addresses_of(events);
  events.columns.insert(events.columns.end() - 1, std::move(parked));
}

Table unpark_saved_times(Table events) {
  if (events.find(kSavedTime) == nullptr) {
    events.columns.push_back(no_saved_times(events.rows));
  } else {
    std::iter_swap(events.columns.end() - 2, events.columns.end() - 1);
  }
  return events;
}

}  // namespace corrow::dataset
