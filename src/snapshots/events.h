#pragma once

#include <optional>

#include "base/api.h"
#include "base/table.h"

// Tables of events: time, run and event first, then the selection fields, and last, if there is one, address.
namespace corrow::dataset {

inline constexpr std::string_view kAddress = "address";

// Orders the events of one run.
struct EventKey {
  Nanos time = 0;
  uint64_t event = 0;
  auto operator<=>(const EventKey&) const = default;
};

inline std::span<const Nanos> times_of(const Table& events) { return events.columns[0].values<Nanos>(); }
inline std::span<const uint32_t> runs_of(const Table& events) { return events.columns[1].values<uint32_t>(); }
inline std::span<const uint64_t> numbers_of(const Table& events) {
  return events.columns[2].values<uint64_t>();
}
inline EventKey key_of(const Table& events, size_t row) {
  return {times_of(events)[row], numbers_of(events)[row]};
}

// The stored schema of events with no selection field.
Schema bare_schema();

// Checks an uploaded batch against the rules for events, and gives its columns their stored types and order.
// `first_row` is its place in the upload, for messages. Throws kInput.
Table to_events(Table batch, const std::optional<RawColumn>& raw, uint64_t first_row);

// The same values in the types and order of `schema`, whose address is optional. Throws kInput if the names
// differ, or a value would change.
Table conform(Table events, const Schema& schema);

// Adds the column, with no record for any event, if it is missing.
std::span<Address> addresses_of(Table& events);

// The rows in event order; nullopt if they are in it already.
std::optional<std::vector<uint32_t>> event_order(const Table& events);
void sort_events(Table& events);

// `to` has the same schema, or no rows.
void append_to(Table& to, Table events);

// Removes the first `count` rows, and returns them.
Table split_front(Table& events, size_t count);

// In order of run number.
std::vector<Table> split_by_run(Table events);

}  // namespace corrow::dataset
