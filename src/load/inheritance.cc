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

uint64_t rows_in(const Ancestor& version) {
  return std::ranges::fold_left(version.segments | std::views::transform(&SegmentInfo::rows), uint64_t{0},
                                std::plus());
}

}  // namespace

pb::Numbering Inherited::numbering() const {
  pb::Numbering numbering;
  if (is_whole && !mismatch && !tie && !(gains && loses)) numbering.set_same_as(write);
  numbering.set_gains(gains);
  numbering.set_times_mislead(times_mislead || !is_whole);
  return numbering;
}

// What the versions have of some uploaded rows.
struct Inheritance::Found {
  struct Row {
    Nanos stored = kNoWatermark;  // Its time, once it has been found.
    std::string_view other_key;   // A column that it had another value in.
    uint32_t version = 0;         // In which it was found.
    bool has_same_record = false;
    bool lacks_record = false;  // Which the current version has under its number.
    bool is_doubted = false;    // A later version may have had it, without a record.

    bool is_found() const { return stored != kNoWatermark; }
  };

  void tally(Inherited& all, const Table& events, std::span<const Nanos> claimed) const {
    for (const auto [row, number, now, time] :
         std::views::zip(rows, numbers_of(events), times_of(events), claimed)) {
      if (!row.is_found()) {
        ++all.unknown_events;
        const Nanos place = std::min(time, INT64_MAX - 1);
        all.unknown = {std::min(all.unknown.start, place), std::max(all.unknown.end, place + 1)};
        continue;
      }
      *all.dropped_records += row.lacks_record;
      all.moved_events += row.stored != now;
      if (Nanos move = 0; row.version == 0 && all.moves.size() < 2)
        all.moves.insert(__builtin_sub_overflow(now, row.stored, &move) ? INT64_MAX : move);
      if (row.stored == time && row.other_key.empty()) continue;
      all.times_mislead |= row.stored == now;
      if (!all.mismatch) all.mismatch = {number, row.stored, time, std::string(row.other_key)};
    }
  }

  std::vector<Row> rows;
};

Inheritance::Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, Rule rule)
    : reader_(reader), versions_(versions), rule_(std::move(rule)) {}

void Inheritance::fill_addresses(Table& events, const Table& saved) {
  using enum Inherited::From;
  rows_ += events.rows;
  if (rule_.records == Records::kOwn) {
    nulls_ += nulls_in(events);
    prints_ += prints_of(events);
  }
  addresses_of(events);  // Adding that column may move the others' values.
  const std::span<const Nanos> times = times_of(events);
  std::vector stated(std::from_range, saved.columns.empty() ? times : saved.columns[0].values<Nanos>());
  if (!saved.columns.empty()) stated_.from = saved.find(kSavedTime) != nullptr ? kColumn : kBeforeSet;
  if (stated_.from == kBeforeSet && !after_set_) after_set_.emplace(stated_).from = kAfterSet;

  EventNumbers numbers(events);
  Found found{std::vector<Found::Row>(events.rows)};
  for (size_t index = 0; index < versions_.size() && !is_out_of_reach_ &&
                         !std::ranges::all_of(found.rows, &Found::Row::is_found);
       ++index) {
    try {
      look_in(index, events, numbers, found);
      for (auto&& [time, row] : std::views::zip(stated, found.rows))
        if (rule_.knows_times && row.is_found()) time = row.stored;
      look_for_rivals(index, events, stated, found);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || !rule_.may_give_up) throw;
      is_out_of_reach_ = true;
    }
  }
  rivals_.shares_a_time |= std::exchange(last_claim_, stated.back()) == stated.front();
  run_ = runs_of(events)[0];
  if (std::ranges::any_of(versions_, [](const Ancestor& each) { return each.proof.has_value(); }))
    raw_digest_ += raw_digest(events);
  found.tally(stated_, events, stated);
  if (after_set_) found.tally(*after_set_, events, times);
}

void Inheritance::look_in(size_t index, Table& events, EventNumbers& numbers, Found& found) {
  const Ancestor& version = versions_[index];
  const std::span<Address> addresses = addresses_of(events);
  numbers.take_each(reader_, version.segments, events.rows, [&](const Table& old, const SameEvents& same) {
    for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows)) {
      if (rule_.records == Records::kInherited) addresses[row] = old.columns.back().values<Address>()[at];
      Found::Row& own = found.rows[row];
      own.stored = times_of(old)[at];
      own.version = index;
      const uint64_t before = print_of(old, at), now = print_of(events, row);
      if (before == 0) continue;
      if (own.is_doubted) fail_lost(events, row);
      if (rule_.records != Records::kOwn) continue;
      own.has_same_record = now == before;
      own.lacks_record = now == 0;
      if (now != 0 && now != before) own.other_key = "raw";
    }
    find_other_keys(rule_.key, events, old, same,
                    [&](uint32_t row, std::string_view column) { found.rows[row].other_key = column; });
    if (index == 0) shared_ += same.rows.size();
    if (version.proof) proofs_.insert(*version.proof);
  });
  if (rule_.records != Records::kInherited || version.lost.empty()) return;
  for (size_t row = 0; row < events.rows; ++row) {
    if (found.rows[row].is_found() || !version.may_have_lost(numbers_of(events)[row])) continue;
    if (version.proof) proofs_.insert(*version.proof);
    if (!version.has_all_records) fail_lost(events, row);
    found.rows[row].is_doubted = true;
  }
}

// The stated times claim even if only those after the steps fit: a step may have shifted events that have
// slipped onto saved times.
void Inheritance::look_for_rivals(size_t index, const Table& events, std::span<const Nanos> stated,
                                  const Found& found) {
  using enum Claim::Record;
  const std::span<const Nanos> times = times_of(events);
  const bool fits_after_set =
      after_set_ && !after_set_->mismatch && std::ranges::equal(found.rows, times, [](auto& row, Nanos time) {
        return !row.is_found() || row.stored == time;
      });
  std::vector<Claim> claims;
  for (uint32_t row = 0; row < events.rows; ++row) {
    const Found::Row& own = found.rows[row];
    if (own.is_found() && own.version < index) continue;
    const bool is_new = rule_.records == Records::kOwn && !own.is_found() && print_of(events, row) != 0;
    const Claim::Record record = own.has_same_record ? kAsSaved : is_new ? kOfNewEvent : kSaysNothing;
    claims.push_back({stated[row], row, record, own.stored == stated[row]});
    if (fits_after_set && times[row] != stated[row])
      claims.push_back({times[row], row, record, own.is_found()});
  }
  find_rivals(reader_, versions_[index].segments, rule_.key, events, std::move(claims), rivals_);
}

// Where events may have changed their numbers, the records must at least all be there.
std::optional<uint64_t> Inheritance::dropped_records(const Inherited& found) const {
  if (nulls_ > 0 && is_out_of_reach_) return std::nullopt;
  if (nulls_ == 0 || (!found.mismatch && !found.tie && 2 * shared_ >= rows_)) return found.dropped_records;
  uint64_t records = 0, prints = 0;
  for (const SegmentInfo& segment : versions_[0].segments) {
    const uint32_t step = rows_to_read(reader_, segment);
    for (uint32_t first = 0; first < segment.rows; first += step) {
      const Table old = read_rows_in_bulk(reader_, segment, first, std::min(step, segment.rows - first));
      records += old.rows - nulls_in(old);
      prints += prints_of(old);
    }
  }
  if (prints == prints_) return 0;
  const uint64_t rows = rows_in(versions_[0]), explained = (rows_ - nulls_) + (rows - std::min(rows, rows_));
  return std::max(*found.dropped_records, records - std::min(records, explained));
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
    return found.mismatch
               ? std::abs(static_cast<long double>(found.mismatch->claimed) - found.mismatch->stored)
               : -1;
  };
  Inherited result = after_set_ && miss(*after_set_) < miss(stated_) ? *after_set_ : stated_;
  result.write = versions_[0].write;
  result.is_whole = versions_[0].is_whole && !is_out_of_reach_;
  result.gains = shared_ < rows_;
  result.loses = shared_ < rows_in(versions_[0]);
  result.tie = rivals_.first;
  result.times_mislead |= rivals_.shares_a_time;
  if (rule_.records == Records::kOwn) result.dropped_records = dropped_records(result);
  return result;
}

}  // namespace corrow::dataset
