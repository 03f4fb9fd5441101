#include "load/inheritance.h"

#include <ranges>

#include "snapshots/events.h"
#include "snapshots/run_table.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {

Inheritance::Inheritance(ObjectReader& reader, std::span<const Sequence> versions)
    : reader_(reader), versions_(versions) {
  for (const Sequence& version : versions) witnesses_.emplace_back(reader, version);
}

void Inheritance::fill_addresses(Table& events) {
  constexpr size_t kEventsAtOnce = 1 << 16;
  EventNumbers numbers(events);
  const std::span<Address> addresses = addresses_of(events);
  size_t unknown = events.rows;
  for (size_t version = 0; version < versions_.size() && unknown > 0; ++version) {
    std::vector<Nanos> stored(events.rows, kNoWatermark);
    numbers.take_addresses(reader_, versions_[version], addresses, stored);
    std::vector<TimeWitness::Event> found;
    for (const auto rows :
         std::views::zip(numbers_of(events), stored, times_of(events)) | std::views::chunk(kEventsAtOnce)) {
      found.clear();
      for (const auto [number, before, now] : rows) {
        if (before == kNoWatermark) continue;
        found.push_back({number, before, now});
        counts_.moved_events += before != now;
      }
      witnesses_[version].add(found);
      unknown -= found.size();
    }
  }
  counts_.unknown_events += unknown;
}

Inherited Inheritance::result() const {
  Inherited result = counts_;
  for (const TimeWitness& witness : witnesses_) {
    if (!result.suspect) result.suspect = witness.suspect();
  }
  return result;
}

}  // namespace corrow::dataset
