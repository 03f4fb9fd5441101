#include "load/inheritance.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <unordered_set>

#include "base/mix.h"
#include "load/saved_time.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "snapshots/run_table.h"
#include "writing/digest.h"
#include "writing/record_digest.h"

namespace corrow::dataset {
namespace {

constexpr std::array<std::string_view, 4> kNeverMeasured{"time", "run", "event", kAddress};

[[noreturn]] void fail_lost(const Table& events, size_t row) {
  fail(Fault::kConflict,
       "a part of the index of run {} was lost and written off, and its packs do not show which raw record "
       "event {} had; include 'raw'",
       runs_of(events)[row], numbers_of(events)[row]);
}

uint64_t nulls_in(const Table& events) {
  return std::ranges::count(events.columns.back().values<Address>(), uint64_t{0}, &Address::volume);
}

uint64_t sum_of(std::span<const uint64_t> prints) {
  uint64_t sum = 0;
  for (const uint64_t print : prints) sum += print == 0 ? 0 : mix(print | kDigestBits);
  return sum;
}

uint64_t rows_in(const Ancestor& version) {
  return std::ranges::fold_left(version.segments | std::views::transform(&SegmentInfo::rows), uint64_t{0},
                                std::plus());
}

}  // namespace

pb::Numbering Inherited::numbering() const {
  pb::Numbering numbering;
  if (is_whole && !mismatch && !tie && !traded && !(gains && loses)) numbering.set_same_as(write);
  numbering.set_gains(gains);
  numbering.set_is_final(true);
  numbering.set_stirs_times(stirs_times);
  numbering.set_times_mislead(times_mislead || !is_whole);
  return numbering;
}

// What the versions have of some uploaded rows.
struct Inheritance::Found {
  struct Row {
    Nanos stored = kNoWatermark;  // Its time, once it has been found.
    std::string_view other_key;   // A column that it had another value in.
    uint32_t version = 0;         // In which it was found.
    uint64_t print = 0;           // Of its saved record, if it has brought that one.
    bool has_other_record = false;
    bool revives_record = false;     // It takes one from a version before the current one.
    bool lacks_record = false;       // Which the current version has under its number.
    bool is_doubted = false;         // A later version may have had it, without a record.
    Nanos unmatched = kNoWatermark;  // When its number had a record in a forebear, if it is not found there.

    bool is_found() const { return stored != kNoWatermark; }
  };

  void tally(Inherited& all, const Table& events, std::span<const Nanos> claimed) const {
    for (const auto [row, number, now, time] :
         std::views::zip(rows, numbers_of(events), times_of(events), claimed)) {
      all.stirs_times |= time != now;
      if (!row.is_found()) {
        ++all.unknown_events;
        if (row.unmatched != kNoWatermark && all.unmatched_records++ == 0)
          all.first_unmatched = {.event = number, .stored = row.unmatched, .claimed = time};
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
      all.has_other_record |= row.has_other_record;
      const auto mismatch = [&] { return Mismatch{number, row.stored, time, std::string(row.other_key)}; };
      if (!all.mismatch) all.mismatch = mismatch();
      if (!all.dropped_mismatch && row.revives_record) all.dropped_mismatch = mismatch();
    }
  }

  std::vector<Row> rows;
  std::vector<Nanos> stated;         // Their saved times, by the upload.
  std::span<const uint64_t> prints;  // Of their own records, if the upload has any.
};

Inheritance::Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, Rule rule)
    : reader_(reader, rule.step), versions_(versions), rule_(std::move(rule)) {}

void Inheritance::fill_addresses(Table& events, const Table& saved) {
  using enum Inherited::From;
  Found found{std::vector<Found::Row>(events.rows)};
  if (rule_.records == Records::kOwn) {
    found.prints = saved.find(kPrints)->values<uint64_t>();
    nulls_ += nulls_in(events);
    prints_ += sum_of(found.prints);
  }
  addresses_of(events);  // Adding that column may move the others' values.
  if (std::exchange(rows_, rows_ + events.rows) == 0 && rule_.is_measured &&
      may_count_rows(rule_.key, events)) {
    for (const Field& field : events.schema()) {
      if (!std::ranges::contains(kNeverMeasured, field.name) &&
          !std::ranges::contains(rule_.key, field.name) && rule_.is_measured(field.name))
        rivals_.trades[field.name];
    }
  }
  const std::span<const Nanos> times = times_of(events);
  const Column* saved_times = saved_times_in(saved);
  std::vector<Nanos>& stated = found.stated;
  stated.assign_range(saved_times != nullptr ? saved_times->values<Nanos>() : times);
  if (saved_times != nullptr) stated_.from = saved_times->field.name == kSavedTime ? kColumn : kBeforeSet;
  // A `saved_time` that the run stores may be from before the run's first version.
  if ((stated_.from == kBeforeSet || (stated_.from == kColumn && events.find(kSavedTime))) && !after_set_)
    after_set_.emplace(stated_).from = kAfterSet;

  EventNumbers numbers(events);
  for (size_t index = 0; index < versions_.size() && !is_out_of_reach_ &&
                         !std::ranges::all_of(found.rows, &Found::Row::is_found);
       ++index) {
    try {
      look_in(index, events, numbers, found);
      for (auto&& [time, row] : std::views::zip(stated, found.rows))
        if (rule_.knows_times && row.is_found()) time = row.stored;
      look_for_rivals(index, events, found);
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
  // What stands in for a lost index may have dropped events, whose numbers the run has used again.
  const bool needs_match = version.role == Ancestor::Role::kOfOtherNumbering ||
                           (version.proof && stated_.from == Inherited::From::kColumn);
  numbers.take_each(reader_, version.segments, events.rows, [&](const Table& old, SameEvents same) {
    if (version.is_forebear && version.role == Ancestor::Role::kOfOtherNumbering) {
      for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows))
        if (old.columns.back().values<Address>()[at].volume != 0)
          found.rows[row].unmatched = times_of(old)[at];
    }
    if (needs_match) same = with_same_time_and_key(events, found, old, same);
    for (const auto [row, at] : std::views::zip(same.rows, same.stored_rows)) {
      const Address& saved = old.columns.back().values<Address>()[at];
      if (rule_.records == Records::kInherited) addresses[row] = saved;
      Found::Row& own = found.rows[row];
      own.stored = times_of(old)[at];
      own.version = index;
      own.revives_record = saved.volume != 0 && version.role != Ancestor::Role::kCurrent;
      if (saved.volume != 0 && own.is_doubted) fail_lost(events, row);
    }
    if (rule_.records == Records::kOwn) compare_records(events, old, same, found);
    for (const std::string& column : rule_.key) {
      for (const auto [row, differs] : std::views::zip(same.rows, differences(column, events, old, same)))
        if (differs) found.rows[row].other_key = column;
    }
    if (version.proof) proofs_.insert(*version.proof);
    if (index > 0) return;
    shared_ += same.rows.size();
    for (const std::string& column : rivals_.trades | std::views::keys)
      changed_[column] += std::ranges::count(differences(column, events, old, same), true);
  });
  if (rule_.records != Records::kInherited || version.lost.empty()) return;
  for (size_t row = 0; row < events.rows; ++row) {
    if (found.rows[row].is_found() || !version.may_have_lost(numbers_of(events)[row])) continue;
    if (version.proof) proofs_.insert(*version.proof);
    if (!version.has_all_records) fail_lost(events, row);
    found.rows[row].is_doubted = true;
  }
}

SameEvents Inheritance::with_same_time_and_key(const Table& events, const Found& found, const Table& old,
                                               const SameEvents& same) const {
  std::vector<bool> differs(same.rows.size());
  for (const std::string& column : rule_.key)
    std::ranges::transform(differs, differences(column, events, old, same), differs.begin(),
                           std::logical_or());
  SameEvents left;
  for (const auto [row, at, has_other_key] : std::views::zip(same.rows, same.stored_rows, differs)) {
    const Nanos time = times_of(old)[at];
    if (has_other_key || (time != found.stated[row] && !(after_set_ && time == times_of(events)[row])))
      continue;
    left.rows.push_back(row);
    left.stored_rows.push_back(at);
  }
  return left;
}

void Inheritance::compare_records(const Table& events, const Table& old, const SameEvents& same,
                                  Found& found) const {
  const std::vector<uint64_t> saved = saved_prints(reader_, addresses_in(old, same.stored_rows));
  for (const auto [row, before] : std::views::zip(same.rows, saved)) {
    if (before == 0) continue;
    Found::Row& own = found.rows[row];
    if (found.prints[row] == 0) {
      own.lacks_record = true;
    } else if (is_same_record(found.prints[row], before) ||
               print_if_lost(events.columns.back().values<Address>()[row]) == before) {
      own.print = before;
    } else {
      own.has_other_record = true;
      own.other_key = "raw";
    }
  }
}

// The stated times claim even if only those after the steps fit: a step may have shifted events that have
// slipped onto saved times.
void Inheritance::look_for_rivals(size_t index, const Table& events, const Found& found) {
  using enum Claim::Record;
  const std::span<const Nanos> stated = found.stated;
  const std::span<const Nanos> times = times_of(events);
  const bool fits_after_set =
      after_set_ && !after_set_->mismatch && std::ranges::equal(found.rows, times, [](auto& row, Nanos time) {
        return !row.is_found() || row.stored == time;
      });
  // A user's trust extends to the order of ties that come back together, but not to a lone twin's number.
  std::unordered_set<Nanos> kept_times;
  for (const Found::Row& own : found.rows)
    if (versions_[index].role != Ancestor::Role::kCurrent && own.is_found() &&
        versions_[own.version].role == Ancestor::Role::kCurrent)
      kept_times.insert(stated[&own - found.rows.data()]);
  std::vector<Claim> all, reviving;
  for (uint32_t row = 0; row < events.rows; ++row) {
    const Found::Row& own = found.rows[row];
    if (own.is_found() && own.version < index) continue;
    const bool is_new = !own.is_found() && !found.prints.empty() && found.prints[row] != 0;
    const Claim::Record record = own.print != 0 ? kAsSaved : is_new ? kOfNewEvent : kSaysNothing;
    const uint64_t print = is_new ? found.prints[row] : own.print;
    const bool is_beyond_trust = own.revives_record && kept_times.contains(stated[row]);
    std::vector<Claim>& claims = is_beyond_trust ? reviving : all;
    claims.push_back({stated[row], row, record, own.stored == stated[row], print});
    if (fits_after_set && times[row] != stated[row])
      claims.push_back({times[row], row, record, own.is_found(), print});
  }
  const Sequence& segments = versions_[index].segments;
  const uint64_t before = rivals_.at_saved_times;
  find_rivals(reader_, segments, rule_.key, events, std::move(all), rivals_);
  if (index == 0) at_saved_times_ += rivals_.at_saved_times - before;
  find_rivals(reader_, segments, rule_.key, events, std::move(reviving), dropped_rivals_);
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
      prints += sum_of(saved_prints(reader_, {std::from_range, old.columns.back().values<Address>()}));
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
         "include 'raw'. If it has used such a number again, give the times of the events that have records, "
         "as "
         "they were loaded with those, in a column 'saved_time'",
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
  result.dropped_tie = dropped_rivals_.first;
  result.tie = rivals_.first ? rivals_.first : result.dropped_tie;
  result.times_mislead |= rivals_.shares_a_time || dropped_rivals_.shares_a_time;
  // Times that are neither all among the saved ones, nor have all of those, may have been shifted.
  result.stirs_times |= at_saved_times_ < std::min(rows_, rows_in(versions_[0])) ||
                        (rivals_.has_ties && (result.gains || result.loses || result.mismatch));
  for (const auto& [column, changed] : changed_)
    if (const Trades& trades = rivals_.trades.at(column); 2 * trades.events > changed)
      result.traded = {column, trades};
  if (rule_.records == Records::kOwn) result.dropped_records = dropped_records(result);
  return result;
}

}  // namespace corrow::dataset
