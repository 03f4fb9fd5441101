#include "load/keys.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "base/mix.h"
#include "index/segment_rows.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/record_digest.h"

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

bool is_floating(const Column* column) {
  return column != nullptr &&
         visit_type(column->field.type, []<class T>(T) { return std::floating_point<T>; });
}

// The claims and the stored rows of the times that have several numbers between them.
struct Contest {
  // `all` are in order of time.
  Contest(const Table& its_events, std::span<const Claim> all, const Table& its_stored);

  std::optional<Tie> first_tie(const Key& key) const;
  void count_trades(std::map<std::string, Trades>& all) const;

  struct Group {
    size_t first_claim, claims, first_row, rows;
  };
  std::optional<size_t> own_row(const Group& group, const Claim& claim) const;
  std::vector<uint64_t> kept_measurements(const std::map<std::string, Trades>& columns) const;
  void count_trades(const std::string& column, std::span<const uint64_t> marks, Trades& trades) const;

  const Table& events;
  const Table& stored;
  uint64_t at_saved_times = 0;  // Claims, contested or not.
  std::vector<Group> groups;    // One for each time.
  std::vector<Claim> claims;
  std::vector<uint32_t> rows;  // Of the claims.
  std::vector<uint32_t> stored_rows;
  std::vector<uint64_t> prints;  // Of `stored_rows`. They are 0 unless a claim has a record.
};

Contest::Contest(const Table& its_events, std::span<const Claim> all, const Table& its_stored)
    : events(its_events), stored(its_stored) {
  const std::span<const Nanos> times = times_of(stored);
  auto claim = std::ranges::lower_bound(all, times.front(), {}, &Claim::time);
  for (uint32_t first = 0, end = 0; first < stored.rows; first = end) {
    const Nanos time = times[first];
    while (end < stored.rows && times[end] == time) ++end;
    const auto from = std::find_if(claim, all.end(), [&](Claim each) { return each.time >= time; });
    claim = std::find_if(from, all.end(), [&](Claim each) { return each.time > time; });
    at_saved_times += claim - from;
    if (from == claim ||
        (from + 1 == claim && first + 1 == end && numbers_of(events)[from->row] == numbers_of(stored)[first]))
      continue;
    groups.emplace_back(claims.size(), claim - from, stored_rows.size(), end - first);
    claims.insert(claims.end(), from, claim);
    stored_rows.append_range(std::views::iota(first, end));
  }
  rows.assign_range(claims | std::views::transform(&Claim::row));
  prints.resize(stored_rows.size());
}

std::optional<Tie> Contest::first_tie(const Key& key) const {
  using Saved = std::tuple<Nanos, uint64_t, uint64_t, uint64_t>;  // Its time, key, record and number.
  std::vector<Saved> saved;
  for (const auto [row, hash, print] :
       std::views::zip(stored_rows, hashes_of(key, stored, stored_rows, events), prints))
    saved.emplace_back(times_of(stored)[row], hash, print, numbers_of(stored)[row]);
  std::ranges::sort(saved);
  std::optional<Tie> tie;
  for (const auto [own, hash] : std::views::zip(claims, hashes_of(key, events, rows, stored))) {
    const uint64_t number = numbers_of(events)[own.row];
    const auto look_among = [&](uint64_t least_print, uint64_t greatest_print) {
      auto other = std::ranges::lower_bound(saved, Saved{own.time, hash, least_print, 0});
      if (other != saved.end() && std::get<3>(*other) == number) ++other;
      if (other != saved.end() && *other <= Saved{own.time, hash, greatest_print, UINT64_MAX})
        tie = {number, std::get<3>(*other), own.time};
    };
    own.record == Claim::Record::kSaysNothing ? look_among(0, UINT64_MAX)
                                              : look_among(own.print & ~kDigestBits, own.print | kDigestBits);
    if (own.record == Claim::Record::kOfNewEvent) look_among(0, 0);
    if (tie) break;
  }
  return tie;
}

// The place in `stored_rows` of the claim's own number, if that was saved at the group's time.
std::optional<size_t> Contest::own_row(const Group& group, const Claim& claim) const {
  const std::span numbers = numbers_of(stored).subspan(stored_rows[group.first_row], group.rows);
  const auto found = std::ranges::lower_bound(numbers, numbers_of(events)[claim.row]);
  if (!claim.is_met || found == numbers.end() || *found != numbers_of(events)[claim.row]) return std::nullopt;
  return group.first_row + (found - numbers.begin());
}

// For each of `stored_rows`, a hash of the floating-point columns that all the events of its time have kept.
std::vector<uint64_t> Contest::kept_measurements(const std::map<std::string, Trades>& columns) const {
  std::vector<uint64_t> marks(stored_rows.size());
  for (const std::string& column : columns | std::views::keys) {
    if (!is_floating(events.find(column)) || !is_floating(stored.find(column))) continue;
    const std::vector<uint64_t> given = hashes_of(*events.find(column), rows);
    const std::vector<uint64_t> saved = hashes_of(*stored.find(column), stored_rows);
    for (const Group& group : groups) {
      const auto has_changed = [&](size_t at) {
        const std::optional<size_t> row = own_row(group, claims[at]);
        return row && given[at] != saved[*row];
      };
      if (std::ranges::any_of(std::views::iota(group.first_claim, group.first_claim + group.claims),
                              has_changed))
        continue;
      for (size_t row = group.first_row; row < group.first_row + group.rows; ++row)
        marks[row] = mix(mix(marks[row]) + saved[row]);
    }
  }
  return marks;
}

// A rank or a flag changes only by trades, so a kept measurement outweighs integers, but no other
// measurement.
void Contest::count_trades(std::map<std::string, Trades>& all) const {
  const std::vector<uint64_t> marks = kept_measurements(all), none(marks.size());
  for (auto& [column, trades] : all)
    count_trades(column, is_floating(events.find(column)) ? none : marks, trades);
}

// A time counts if it has just the values that it had, but for events that it has lost or gained. An event
// does not count if its record or its mark tells it from the others of that time.
void Contest::count_trades(const std::string& column, std::span<const uint64_t> marks, Trades& trades) const {
  if (events.find(column) == nullptr || stored.find(column) == nullptr) return;
  const std::vector<uint64_t> given = hashes_of(*events.find(column), rows);
  const std::vector<uint64_t> saved = hashes_of(*stored.find(column), stored_rows);
  std::vector<uint64_t> now, before;
  for (const Group& group : groups) {
    now.assign_range(std::span(given).subspan(group.first_claim, group.claims));
    before.assign_range(std::span(saved).subspan(group.first_row, group.rows));
    if (now == before) continue;
    std::ranges::sort(now);
    std::ranges::sort(before);
    if (!std::ranges::includes(now, before) && !std::ranges::includes(before, now)) continue;
    std::vector its_marks(std::from_range, marks.subspan(group.first_row, group.rows));
    std::ranges::sort(its_marks);
    std::vector records(std::from_range, std::span(prints).subspan(group.first_row, group.rows));
    std::ranges::sort(records);
    for (size_t at = group.first_claim; at < group.first_claim + group.claims; ++at) {
      const Claim& own = claims[at];
      const std::optional<size_t> row = own_row(group, own);
      if (!row || given[at] == saved[*row]) continue;
      if (group.rows > 1 && std::ranges::equal_range(its_marks, marks[*row]).size() == 1) continue;
      if (own.record == Claim::Record::kAsSaved && std::ranges::equal_range(records, own.print).size() == 1)
        continue;
      if (trades.events++ == 0) trades.first = {.event = numbers_of(events)[own.row], .time = own.time};
    }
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

bool may_count_rows(const Key& key, const Table& events) {
  const auto has_fraction = [&](const std::string& name) {
    const Column* column = events.find(name);
    return column != nullptr && visit_type(column->field.type, [&]<class T>(T) {
             if constexpr (std::floating_point<T>) {
               return std::ranges::any_of(column->values<T>(),
                                          [](T value) { return value > std::floor(value); });
             } else {
               return false;
             }
           });
  };
  return !key.empty() && std::ranges::none_of(key, has_fraction);
}

uint64_t print_if_lost(const Address& address) {
  return address.volume == 0 ? 0 : mix((uint64_t{address.length} << 32) | address.checksum) | 1;
}

std::vector<uint64_t> saved_prints(ObjectReader& reader, std::vector<Address> addresses) {
  std::map<size_t, uint64_t> lost;
  for (const auto [row, is_lost] : std::views::enumerate(reader.are_written_off(addresses)))
    if (is_lost) lost[row] = print_if_lost(std::exchange(addresses[row], {}));
  std::vector<uint64_t> prints = read_prints(reader, addresses);
  for (const auto& [row, print] : lost) prints[row] = print;
  return prints;
}

std::vector<bool> differences(const std::string& column, const Table& events, const Table& stored,
                              const SameEvents& same) {
  const Column *given = events.find(column), *old = stored.find(column);
  if (given == nullptr || old == nullptr) return std::vector<bool>(same.rows.size());
  return {std::from_range, std::views::zip_transform(std::not_equal_to(), hashes_of(*given, same.rows),
                                                     hashes_of(*old, same.stored_rows))};
}

void find_rivals(ObjectReader& reader, std::span<const SegmentInfo> version, const Key& key,
                 const Table& events, std::vector<Claim> claims, Rivals& rivals) {
  if (!std::ranges::is_sorted(claims, {}, &Claim::time)) std::ranges::sort(claims, {}, &Claim::time);
  for (const SegmentInfo& segment : version) {
    const std::span within(std::ranges::lower_bound(claims, segment.first_time, {}, &Claim::time),
                           std::ranges::upper_bound(claims, segment.last_time, {}, &Claim::time));
    if (within.empty()) continue;
    const uint32_t end = rows_before(reader, segment, within.back().time + 1);
    const uint32_t rows = rows_to_read(reader, segment);
    for (uint32_t first = rows_before(reader, segment, within.front().time); first < end; first += rows) {
      const Table stored = read_rows_in_bulk(reader, segment, first, std::min(rows, end - first));
      Contest contest(events, within, stored);
      rivals.shares_a_time |= std::ranges::any_of(contest.claims, &Claim::is_met);
      rivals.has_ties |= std::max(contest.claims.size(), contest.stored_rows.size()) > contest.groups.size();
      rivals.at_saved_times += contest.at_saved_times;
      if (rivals.first || contest.groups.empty()) continue;
      if (std::ranges::any_of(contest.claims,
                              [](const Claim& own) { return own.record != Claim::Record::kSaysNothing; }))
        contest.prints = saved_prints(reader, addresses_in(stored, contest.stored_rows));
      rivals.first = contest.first_tie(key);
      contest.count_trades(rivals.trades);
    }
  }
}

std::vector<Address> addresses_in(const Table& events, std::span<const uint32_t> rows) {
  const std::span addresses = events.columns.back().values<Address>();
  return {std::from_range, rows | std::views::transform([&](uint32_t row) { return addresses[row]; })};
}

}  // namespace corrow::dataset
