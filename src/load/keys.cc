#include "load/keys.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/mix.h"
#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"

namespace corrow::dataset {
namespace {

// Hashes that are equal where the values are, whatever their types. All NaNs are equal.
std::vector<uint64_t> hashes_of(const Column& column, std::span<const uint32_t> rows) {
  std::vector<uint64_t> hashes(rows.size());
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      std::ranges::transform(rows, hashes.begin(), [values = column.values<T>()](uint32_t row) {
        const auto nearest = static_cast<double>(values[row]);
        if (std::isnan(nearest)) return uint64_t{1};
        const long double rest = std::isinf(nearest) ? 0 : static_cast<long double>(values[row]) - nearest;
        return mix(std::bit_cast<uint64_t>(nearest + 0.0)) + static_cast<int64_t>(rest);
      });
    }
  });
  return hashes;
}

// Of the key's columns that `other` has too.
std::vector<uint64_t> hashes_of(const Key& key, const Table& table, std::span<const uint32_t> rows,
                                const Table& other) {
  std::vector<uint64_t> hashes(rows.size());
  for (const std::string& name : key) {
    if (table.find(name) == nullptr || other.find(name) == nullptr) continue;
    for (auto&& [all, own] : std::views::zip(hashes, hashes_of(*table.find(name), rows)))
      all = mix(mix(all) + own);
  }
  return hashes;
}

// `claims` are in order of time.
void find_rivals(const Key& key, const Table& events, std::span<const Claim> claims, const Table& stored,
                 Rivals& rivals) {
  // Nearly every time has just one number, so only the others are looked at.
  std::vector<Claim> contested;
  std::vector<uint32_t> stored_rows;
  const std::span<const Nanos> times = times_of(stored);
  auto claim = std::ranges::lower_bound(claims, times.front(), {}, &Claim::time);
  for (uint32_t first = 0, end = 0; first < stored.rows; first = end) {
    const Nanos time = times[first];
    while (end < stored.rows && times[end] == time) ++end;
    const auto from = std::find_if(claim, claims.end(), [&](Claim each) { return each.time >= time; });
    claim = std::find_if(from, claims.end(), [&](Claim each) { return each.time > time; });
    if (from == claim ||
        (from + 1 == claim && first + 1 == end && numbers_of(events)[from->row] == numbers_of(stored)[first]))
      continue;
    contested.insert(contested.end(), from, claim);
    stored_rows.append_range(std::views::iota(first, end));
  }
  rivals.shares_a_time |= std::ranges::any_of(contested, &Claim::is_met);
  if (rivals.first) return;

  using Saved = std::tuple<Nanos, uint64_t, uint64_t, uint64_t>;  // Its time, key, record and number.
  std::vector<Saved> saved;
  for (const auto [row, hash] : std::views::zip(stored_rows, hashes_of(key, stored, stored_rows, events)))
    saved.emplace_back(times[row], hash, print_of(stored, row), numbers_of(stored)[row]);
  std::ranges::sort(saved);
  const std::vector rows(std::from_range, contested | std::views::transform(&Claim::row));
  for (const auto [own, hash] : std::views::zip(contested, hashes_of(key, events, rows, stored))) {
    const uint64_t number = numbers_of(events)[own.row], print = print_of(events, own.row);
    const auto look_among = [&](uint64_t least_print, uint64_t greatest_print) {
      auto other = std::ranges::lower_bound(saved, Saved{own.time, hash, least_print, 0});
      if (other != saved.end() && std::get<3>(*other) == number) ++other;
      if (other != saved.end() && *other <= Saved{own.time, hash, greatest_print, UINT64_MAX})
        rivals.first = {number, std::get<3>(*other), own.time};
    };
    own.record == Claim::Record::kSaysNothing ? look_among(0, UINT64_MAX) : look_among(print, print);
    if (own.record == Claim::Record::kOfNewEvent) look_among(0, 0);
    if (rivals.first) return;
  }
}

}  // namespace

void check_key(const Key& key, const Schema& schema) {
  for (const std::string& name : key) {
    if (name == "time" || name == "run" || name == "raw" || name == kAddress)
      fail(Fault::kInput, "key: leave out '{}', which counts without being named", name);
    if (!std::ranges::contains(schema, name, &Field::name))
      fail(Fault::kInput, "key: the events have no column {:.200?}", name);
  }
}

uint64_t print_of(const Table& events, uint32_t row) {
  const Address& address = events.columns.back().values<Address>()[row];
  return address.volume == 0 ? 0 : ((uint64_t{address.length} + 1) << 32) | address.checksum;
}

void find_other_keys(const Key& key, const Table& events, const Table& stored, const SameEvents& same,
                     const std::function<void(uint32_t, std::string_view)>& found) {
  for (const std::string& name : key) {
    const Column *given = events.find(name), *old = stored.find(name);
    if (given == nullptr || old == nullptr) continue;
    for (const auto [row, now, before] :
         std::views::zip(same.rows, hashes_of(*given, same.rows), hashes_of(*old, same.stored_rows)))
      if (now != before) found(row, name);
  }
}

void find_rivals(ObjectReader& reader, std::span<const SegmentInfo> version, const Key& key,
                 const Table& events, std::vector<Claim> claims, Rivals& rivals) {
  if (!std::ranges::is_sorted(claims, {}, &Claim::time)) std::ranges::sort(claims, {}, &Claim::time);
  for (const SegmentInfo& segment : version) {
    const std::span within(std::ranges::lower_bound(claims, segment.first_time, {}, &Claim::time),
                           std::ranges::upper_bound(claims, segment.last_time, {}, &Claim::time));
    if (within.empty()) continue;
    const uint32_t end = rows_before(reader, segment, within.back().time + 1);
    const uint32_t step = rows_to_read(reader, segment);
    for (uint32_t first = rows_before(reader, segment, within.front().time); first < end; first += step)
      find_rivals(key, events, within, read_rows_in_bulk(reader, segment, first, std::min(step, end - first)),
                  rivals);
  }
}

}  // namespace corrow::dataset
