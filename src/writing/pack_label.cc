#include "writing/pack_label.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

using Steps = google::protobuf::RepeatedField<int64_t>;

template <class T>
void add_steps(Steps& steps, std::span<const T> values,
               std::span<const std::optional<std::string_view>> records) {
  steps.Reserve(static_cast<int>(records.size()));
  uint64_t last = 0;
  for (const auto& [value, record] : std::views::zip(values, records)) {
    if (record) steps.Add(static_cast<int64_t>(value - std::exchange(last, value)));
  }
}

template <class T>
void sum_steps(const Steps& steps, std::span<T> values) {
  check(std::cmp_equal(steps.size(), values.size()), "a pack's label names each record");
  uint64_t sum = 0;
  for (auto [step, value] : std::views::zip(steps, values)) value = static_cast<T>(sum += step);
}

}  // namespace

Bytes pack_label(const Origin& origin, const Table& events, size_t first_row,
                 std::span<const std::optional<std::string_view>> records) {
  pb::PackLabel label;
  label.set_dataset(origin.dataset);
  label.set_write(origin.write);
  add_steps(*label.mutable_runs(), runs_of(events).subspan(first_row), records);
  add_steps(*label.mutable_events(), numbers_of(events).subspan(first_row), records);
  add_steps(*label.mutable_times(), times_of(events).subspan(first_row), records);
  return label.SerializeAsString();
}

Table events_in_pack(const pb::PackLabel& label, std::span<const Address> addresses) {
  Table events{addresses.size()};
  for (const Field& field : bare_schema()) {
    events.columns.push_back({field, Bytes(events.rows * width(field.type), '\0')});
  }
  sum_steps(label.times(), events.columns[0].values<Nanos>());
  sum_steps(label.runs(), events.columns[1].values<uint32_t>());
  sum_steps(label.events(), events.columns[2].values<uint64_t>());
  std::ranges::copy(addresses, addresses_of(events).begin());
  return events;
}

}  // namespace corrow::dataset
