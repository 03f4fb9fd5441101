#include "load/saved_time.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/plain.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// No stored column can have this name.
constexpr std::string_view kParked = "parked\ttime";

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
  Column times{{std::string(kParked), Type::kInt64}, Bytes(rows * sizeof(Nanos), 0)};
  std::ranges::fill(times.values<Nanos>(), kNoWatermark);
  return times;
}

}  // namespace

bool has_saved_time(const CatalogView& view, const RunTable& table, uint32_t run) {
  const RunTable::Entry* saved = table.find(run);
  return saved != nullptr &&
         std::ranges::contains(schema_of(*version_of(view, saved->id)), kSavedTime, &Field::name);
}

Table derive_with_saved_times(expr::Derivation& derivation, Batch& batch, bool has_steps,
                              const std::function<bool(uint32_t run)>& is_stored) {
  Table& table = batch.table;
  const Column* time = has_steps ? table.find("time") : nullptr;
  std::optional<Column> times = time != nullptr ? as_times(*time) : std::nullopt;
  derivation.apply(table, std::move(batch.decimals), batch.timestamps);
  const Column* stated = table.find(kSavedTime);
  const Column* run = stated != nullptr && table.rows > 0 ? table.find("run") : nullptr;
  if (const auto runs = run != nullptr ? as_times(*run) : std::nullopt;
      runs && is_stored(static_cast<uint32_t>(runs->values<Nanos>()[0]))) {
    if (auto given = as_times(*stated)) times = std::move(given);
  } else if (stated != nullptr) {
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

Column prints_column(std::span<const uint64_t> prints) {
  return {{std::string(kPrints), Type::kUInt64}, Bytes(bytes_of(prints))};
}

const Column* saved_times_in(const Table& saved) {
  return saved.columns.empty() || saved.columns[0].field.name == kPrints ? nullptr : saved.columns.data();
}

Table split_off_saved(Table& events, size_t columns) {
  Table saved{.rows = events.rows};
  const size_t first = events.columns.size() - columns;
  saved.columns.assign_range(events.columns | std::views::drop(first) | std::views::as_rvalue);
  events.columns.resize(first);
  return saved;
}

void park_saved(Table& events, const Table& saved) {
  Column parked = no_saved_times(events.rows);
  const Column* times = saved_times_in(saved);
  std::ranges::replace_copy(times != nullptr ? times->values<Nanos>() : times_of(events),
                            parked.values<Nanos>().begin(), kNoWatermark, kNoWatermark + 1);
  addresses_of(events);
  events.columns.insert(events.columns.end() - 1, std::move(parked));
  if (const Column* prints = saved.find(kPrints)) events.columns.insert(events.columns.end() - 1, *prints);
}

Table unpark_saved(Table events, bool has_prints) {
  if (events.find(kParked) != nullptr) {
    std::rotate(events.columns.end() - (has_prints ? 3 : 2), events.columns.end() - 1, events.columns.end());
    return events;
  }
  events.columns.push_back(no_saved_times(events.rows));
  if (has_prints) events.columns.push_back(prints_column(std::vector<uint64_t>(events.rows)));
  return events;
}

}  // namespace corrow::dataset
