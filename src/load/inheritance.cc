#include "load/inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/mix.h"
#include "load/saved_time.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"
#include "writing/digest.h"

namespace corrow::dataset {
namespace {

[[noreturn]] void fail_lost(const Table& events, size_t row) {
  fail(Fault::kConflict,
       "a part of the index of run {} was lost and written off, and its packs do not show which raw record "
       "event {} had; include 'raw'",
       runs_of(events)[row], numbers_of(events)[row]);
}

uint64_t nulls_in(const Table& events) {
  return std::ranges::count(events.columns.back().values<Address>(), uint64_t{0}, &Address::volume);
}

uint64_t prints_of(const Table& events) {
  uint64_t sum = 0;
  for (uint32_t row = 0; row < events.rows; ++row)
    if (const uint64_t print = print_of(events, row)) sum += mix(print);
  return sum;
}

}  // namespace

// What the versions have of some uploaded rows.
struct Inheritance::Found {
  explicit Found(size_t rows)
      : stored(rows, kNoWatermark), version(rows), verdicts(rows), doubted(rows), lacks_record(rows) {}

  // The time at which the row was saved, if the upload says `time` and its record has its say.
  Nanos claim(size_t row, Nanos time) const {
    using enum OwnRecords::Verdict;
    return verdicts[row] == kSame || verdicts[row] == kMovedAlike ? stored[row] : time;
  }

  bool fits(size_t row, Nanos time) const {
    return verdicts[row] != OwnRecords::Verdict::kOther && claim(row, time) == stored[row];
  }

  // Those of the rows that no version before `index` has, by either of two times.
  std::vector<Ties::Claim> claims(size_t index, std::span<const Nanos> first,
                                  std::span<const Nanos> second) const {
    std::vector<Ties::Claim> all;
    for (uint32_t row = 0; row < stored.size(); ++row) {
      if ((stored[row] != kNoWatermark && version[row] < index) ||
          verdicts[row] == OwnRecords::Verdict::kSame)
        continue;
      const Nanos one = claim(row, first[row]), other = claim(row, second[row]);
      all.push_back({one, row});
      if (other != one) all.push_back({other, row});
    }
    return all;
  }

  void tally(Inherited& all, const Table& events, std::span<const Nanos> claimed) const {
    for (size_t row = 0; row < events.rows; ++row) {
      const Nanos time = claimed[row];
      const bool is_same = stored[row] != kNoWatermark && fits(row, time);
      (is_same ? *all.dropped_records : all.emptied_numbers) += lacks_record[row];
      if (stored[row] != kNoWatermark) {
        Inherited::Match& match = all.matches[version[row]];
        ++match.events;
        all.moved_events += stored[row] != times_of(events)[row];
        if (is_same) continue;
        match.is_sure = false;
        if (!all.mismatch) all.mismatch = {numbers_of(events)[row], stored[row], time};
        continue;
      }
      ++all.unknown_events;
      all.least_unknown = std::min(all.least_unknown, numbers_of(events)[row]);
      const Nanos place = std::min(time, INT64_MAX - 1);
      all.unknown = {std::min(all.unknown.start, place), std::max(all.unknown.end, place + 1)};
    }
  }

  std::vector<Nanos> stored;      // The time of each that has been found, or else kNoWatermark.
  std::vector<uint32_t> version;  // In which.
  std::vector<OwnRecords::Verdict> verdicts;
  std::vector<bool> doubted;       // A later version may have had it, without a record.
  std::vector<bool> lacks_record;  // Which the current version has under its number.
};

Inheritance::Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, Records records,
                         bool trusts_numbers)
    : reader_(reader), versions_(versions), records_(records) {
  for (const Ancestor& version : versions) {
    stated_.matches.push_back({version.write, version.is_whole});
    if (records == Records::kOwn) own_records_.emplace_back();
    if (records == Records::kOwn || !trusts_numbers) ties_.emplace_back(reader, version.segments);
  }
  drifts_.resize(own_records_.size());
}

void Inheritance::fill_addresses(Table& events, const Table& saved) {
  using enum Inherited::From;
  rows_ += events.rows;
  if (records_ == Records::kOwn) {
    nulls_ += nulls_in(events);
    prints_ += prints_of(events);
  }
  addresses_of(events);  // Adding that column may move the others' values.
  const std::span<const Nanos> times = times_of(events);
  const std::span<const Nanos> stated = saved.columns.empty() ? times : saved.columns[0].values<Nanos>();
  if (!saved.columns.empty()) stated_.from = saved.find(kSavedTime) != nullptr ? kColumn : kBeforeSet;
  if (stated_.from == kBeforeSet && !after_set_) after_set_.emplace(stated_).from = kAfterSet;

  EventNumbers numbers(events);
  Found found(events.rows);
  for (size_t index = 0; index < versions_.size() && std::ranges::contains(found.stored, kNoWatermark);
       ++index) {
    if (stated_.matches[index].is_out_of_reach) continue;
    try {
      look_in(index, events, stated, numbers, found);
    } catch (const Error& error) {
      // An upload with its own records must be able to replace a version that can't be read.
      const bool is_needed = records_ == Records::kInherited || (records_ == Records::kNone && index == 0);
      if (error.fault() != Fault::kRetry || is_needed) throw;
      give_up(index);
    }
  }
  run_ = runs_of(events)[0];
  if (std::ranges::any_of(versions_, [](const Ancestor& each) { return each.proof.has_value(); }))
    raw_digest_ += raw_digest(events);
  found.tally(stated_, events, stated);
  if (after_set_) found.tally(*after_set_, events, times);
}

void Inheritance::give_up(size_t index) {
  stated_.matches[index] = {
      .write = versions_[index].write, .is_whole = false, .is_out_of_reach = true, .is_sure = false};
  if (after_set_) after_set_->matches[index] = stated_.matches[index];
}

void Inheritance::look_in(size_t index, Table& events, std::span<const Nanos> stated, EventNumbers& numbers,
                          Found& found) {
  const Ancestor& version = versions_[index];
  const std::span<Address> addresses = addresses_of(events);
  const std::span<const Nanos> times = times_of(events);
  const bool may_fit_after_set = after_set_ && after_set_->matches[index].is_sure;
  Ties* const ties =
      !ties_.empty() && (stated_.matches[index].is_sure || may_fit_after_set) ? &ties_[index] : nullptr;
  if (ties != nullptr) ties->begin(events);
  numbers.take_each(reader_, version.segments, events.rows, [&](const Table& old, const SameEvents& same) {
    for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows)) {
      const Address& address = old.columns.back().values<Address>()[at];
      if (records_ == Records::kInherited) addresses[row] = address;
      found.stored[row] = times_of(old)[at];
      found.version[row] = index;
      if (address.volume == 0) continue;
      if (found.doubted[row]) fail_lost(events, row);
      if (index == 0 && addresses[row].volume == 0) found.lacks_record[row] = true;
    }
    if (records_ == Records::kOwn) {
      drifts_[index].look_at(times_of(old));
      const std::vector verdicts = own_records_[index].judge(events, old, same);
      for (const auto [row, verdict] : std::views::zip(same.rows, verdicts)) found.verdicts[row] = verdict;
    }
    if (version.proof) proofs_.insert(*version.proof);
    if (ties != nullptr) ties->compare(old, same);
  });
  if (records_ == Records::kOwn && stated_.from != Inherited::From::kColumn)
    allow_for_drift(index, times, stated, found);
  for (size_t row = 0; row < events.rows && records_ == Records::kInherited && !version.lost.empty(); ++row) {
    if (found.stored[row] != kNoWatermark || !version.may_have_lost(numbers_of(events)[row])) continue;
    if (version.proof) proofs_.insert(*version.proof);
    if (!version.has_all_records) fail_lost(events, row);
    found.doubted[row] = true;
  }
  if (ties == nullptr) return;
  const bool fits_after_set = may_fit_after_set && after_set_->matches[0].is_sure &&
                              std::ranges::all_of(std::views::iota(size_t{0}, events.rows), [&](size_t row) {
                                return found.stored[row] == kNoWatermark || found.fits(row, times[row]);
                              });
  if (after_set_ && !fits_after_set) after_set_->matches[index].is_sure = false;
  // The stated times claim even if they don't fit: a step may have shifted slipped events onto saved times.
  ties->end(found.claims(index, stated, fits_after_set ? times : stated));
}

// Whether there is one is known only at the run's end.
void Inheritance::allow_for_drift(size_t index, std::span<const Nanos> times, std::span<const Nanos> stated,
                                  Found& found) {
  using enum OwnRecords::Verdict;
  for (size_t row = 0; row < times.size(); ++row) {
    const Nanos saved = found.stored[row];
    if (saved == kNoWatermark || found.version[row] != index) continue;
    drifts_[index].add(saved, times[row], found.verdicts[row] == kSame);
    if (found.verdicts[row] != kNone || saved == stated[row] || saved == times[row]) continue;
    found.verdicts[row] = kMovedAlike;
    adrift_.insert(index);
  }
}

// Where events may have changed their numbers, the records must at least all be there.
std::optional<uint64_t> Inheritance::dropped_records(const Inherited& found) const {
  if (nulls_ > 0 && found.matches[0].is_out_of_reach) return std::nullopt;
  const uint64_t by_number = *found.dropped_records + found.emptied_numbers;
  if (nulls_ == 0 || (found.matches[0].is_sure && 2 * found.matches[0].events >= rows_)) return by_number;
  uint64_t rows = 0, records = 0, prints = 0;
  for (const SegmentInfo& segment : versions_[0].segments) {
    rows += segment.rows;
    const uint32_t step = rows_to_read(reader_, segment);
    for (uint32_t first = 0; first < segment.rows; first += step) {
      const Table old = read_rows_in_bulk(reader_, segment, first, std::min(step, segment.rows - first));
      records += old.rows - nulls_in(old);
      prints += prints_of(old);
    }
  }
  if (prints == prints_) return 0;
  const uint64_t explained = (rows_ - nulls_) + (rows - std::min(rows, rows_));
  return std::max(by_number, records - std::min(records, explained));
}

Inherited Inheritance::result() const {
  if (proofs_.size() != proofs_.count(raw_digest_)) {
    fail(Fault::kConflict,
         "a part of the index of run {} was lost and written off, and these events would not get just the "
         "raw records that it had; give all the events that it had and no number that it had dropped, or "
         "include 'raw'",
         run_);
  }
  // If neither fits, the one that misses by less is the one to report.
  const auto miss = [](const Inherited& found) {
    return std::pair(
        !found.matches[0].is_sure,
        found.mismatch ? std::abs(static_cast<long double>(found.mismatch->claimed) - found.mismatch->stored)
                       : 0);
  };
  Inherited result = after_set_ && miss(*after_set_) < miss(stated_) ? *after_set_ : stated_;
  for (const auto& [index, match] : std::views::enumerate(result.matches)) {
    const std::optional<Tie> tie = ties_.empty() ? std::nullopt : ties_[index].unsettled();
    if (tie || ties_.empty()) match.is_sure = false;
    uint64_t rows = 0;
    for (const SegmentInfo& segment : versions_[index].segments) rows += segment.rows;
    if (adrift_.contains(index) && !drifts_[index].is_steady(rows)) match.is_sure = false;
    if (!result.tie) result.tie = tie;
  }
  if (records_ == Records::kOwn) result.dropped_records = dropped_records(result);
  return result;
}

}  // namespace corrow::dataset
