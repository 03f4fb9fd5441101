#pragma once

#include <set>

#include "load/keys.h"
#include "load/lost_index.h"
#include "volumes/stepping_reader.h"

namespace corrow::dataset {

// An uploaded event whose number was saved with another time or key than it says.
struct Mismatch {
  uint64_t event = 0;
  Nanos stored = 0;
  Nanos claimed = 0;
  std::string column;  // If those two are equal.
};

// How the events of an uploaded run compare with the stored ones of their numbers.
struct Inherited {
  // Where the saved times came from.
  enum class From : uint8_t { kTime, kBeforeSet, kAfterSet, kColumn };

  // Of the version that was asked first.
  uint64_t write = 0;
  bool is_whole = true;   // All of it could be read.
  bool gains = false;     // It lacks some of the numbers.
  bool loses = false;     // It has others.
  std::set<Nanos> moves;  // How far its events have moved. At most two are kept.

  uint64_t unknown_events = 0;             // No version has their numbers.
  Interval unknown{INT64_MAX, INT64_MIN};  // From the first saved time of those to just after the last.
  uint64_t moved_events = 0;               // They have another time.
  From from = From::kTime;
  std::optional<Mismatch> mismatch;
  std::optional<Tie> tie;
  // The same for events that would get the record of one that the run has dropped.
  std::optional<Mismatch> dropped_mismatch;
  std::optional<Tie> dropped_tie;
  // Events that get no record, though their numbers had one in a forebear of another numbering; and the
  // first.
  uint64_t unmatched_records = 0;
  Mismatch first_unmatched;
  // Most of the values of this column that have changed are those of another event of the same time.
  std::optional<std::pair<std::string, Trades>> traded;
  bool has_other_record = false;  // Some event has brought another record than its number had.
  bool times_mislead = false;     // These two as in a pb::Numbering.
  bool stirs_times = false;
  // At least so many events have one now, and a null in the upload's `raw`. Nullopt if that is out of reach.
  std::optional<uint64_t> dropped_records = 0;

  pb::Numbering numbering() const;
};

// Gives each event of a run the raw record that the first of `versions` with its number has, and finds out
// whether that is the same event: it must have been saved at the time that the upload says, with its key, and
// no other saved event may have both. A version of another numbering gives no record but to such an event.
//
// Without a column `saved_time`, that time is `time` either before or after the upload's steps, but the same
// of the two for the whole run. It is the second where the steps are those of the first load.
//
// Events that have their own records, or none, are only compared. Their own records are a part of their key.
class Inheritance {
 public:
  // Where the events' records come from.
  enum class Records : uint8_t { kInherited, kOwn, kNone };

  struct Rule {
    Key key;
    Records records = Records::kNone;
    bool may_give_up = false;  // On a version that can't be read, so that it can be replaced.
    bool knows_times = false;  // An earlier release has found that all the saved times match.
    // Whether a column may be a measured one, which tests the key. If this is null, none is.
    std::function<bool(const std::string&)> is_measured;
    std::function<void()> step = [] {};  // Is called after each read.
  };

  // `versions` outlive this. There is at least one.
  Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, Rule rule);

  // `events` has rows, in event order, and `saved` has their saved times and prints, as far as the upload
  // has those. Calls may come in any order. Throws kConflict if what would decide for an event was written
  // off.
  void fill_addresses(Table& events, const Table& saved);
  // It may read, and may throw kConflict likewise.
  Inherited result() const;

 private:
  struct Found;
  void look_in(size_t index, Table& events, EventNumbers& numbers, Found& found);
  SameEvents with_same_time_and_key(const Table& events, const Found& found, const Table& old,
                                    const SameEvents& same) const;
  void compare_records(const Table& events, const Table& old, const SameEvents& same, Found& found) const;
  void look_for_rivals(size_t index, const Table& events, const Found& found);
  std::optional<uint64_t> dropped_records(const Inherited& found) const;

  mutable SteppingReader reader_;
  std::span<const Ancestor> versions_;
  const Rule rule_;
  bool is_out_of_reach_ = false;
  uint64_t rows_ = 0;
  uint64_t shared_ = 0;          // Those that the first version has.
  uint64_t at_saved_times_ = 0;  // Those at a time that the first version has.
  uint64_t nulls_ = 0;           // Those that came with a null `raw`.
  uint64_t prints_ = 0;          // A sum over the others' records.
  Nanos last_claim_ = kNoWatermark;
  Rivals rivals_;
  Rivals dropped_rivals_;
  std::map<std::string, uint64_t> changed_;  // For each column in `rivals_.trades`, in how many events.
  // By `saved` if it has a column, and else by `time`; and by `time` where that may stand in.
  Inherited stated_;
  std::optional<Inherited> after_set_;
  uint32_t run_ = 0;
  uint64_t raw_digest_ = 0;    // Only if some version has a `proof`.
  std::set<uint64_t> proofs_;  // Of those that were asked.
};

}  // namespace corrow::dataset
