#pragma once

#include <set>

#include "load/drift.h"
#include "load/lost_index.h"
#include "load/own_records.h"
#include "load/ties.h"

namespace corrow::dataset {

// An uploaded event whose number was saved at another time than it says.
struct Mismatch {
  uint64_t event = 0;
  Nanos stored = 0;
  Nanos claimed = 0;
};

// How the events of an uploaded run compare with the stored ones of their numbers.
struct Inherited {
  // Where the saved times came from.
  enum class From : uint8_t { kTime, kBeforeSet, kAfterSet, kColumn };

  // The events that one saved version was the first to have the numbers of.
  struct Match {
    uint64_t write = 0;
    bool is_whole = true;  // All of the version could be read.
    bool is_out_of_reach = false;
    uint64_t events = 0;
    bool is_sure = true;  // They are all the same events.
  };

  std::vector<Match> matches;              // The current version's first.
  uint64_t unknown_events = 0;             // No version has their numbers.
  Interval unknown{INT64_MAX, INT64_MIN};  // From the first saved time of those to just after the last.
  uint64_t least_unknown = UINT64_MAX;     // Of their numbers.
  uint64_t moved_events = 0;               // They have another time.
  From from = From::kTime;
  std::optional<Mismatch> mismatch;
  std::optional<Tie> tie;
  // At least so many events have one now, and a null in the upload's `raw`. Nullopt if that is out of reach.
  std::optional<uint64_t> dropped_records = 0;
  uint64_t emptied_numbers = 0;  // Likewise, but they may be other events than had their numbers.
};

// Gives each event of a run the raw record that the first of `versions` with its number has, and finds out
// whether that is the same event: it must have been saved at the time that the upload says, and Ties must
// tell it from any other of that time.
//
// Without a column `saved_time`, that time is `time` either before or after the upload's steps, but the same
// of the two for the whole run. It is the second where the steps are those of the first load.
//
// Events that have their own records, or none, are only compared, so that friends follow them by the same
// rule.
class Inheritance {
 public:
  // Where the events' records come from.
  enum class Records : uint8_t { kInherited, kOwn, kNone };

  // `versions` outlive this. There is at least one. With `trusts_numbers` it looks for no ties.
  Inheritance(ObjectReader& reader, std::span<const Ancestor> versions, Records records, bool trusts_numbers);

  // `events` has rows, in event order, and `saved` is theirs from derive_with_saved_times(). Calls may come
  // in any order. Throws kConflict if what would decide for an event was written off.
  void fill_addresses(Table& events, const Table& saved);
  // It may read, and may throw kConflict likewise.
  Inherited result() const;

 private:
  struct Found;
  void give_up(size_t index);
  void look_in(size_t index, Table& events, std::span<const Nanos> stated, EventNumbers& numbers,
               Found& found);
  void allow_for_drift(size_t index, std::span<const Nanos> times, std::span<const Nanos> stated,
                       Found& found);
  std::optional<uint64_t> dropped_records(const Inherited& found) const;

  ObjectReader& reader_;
  std::span<const Ancestor> versions_;
  const Records records_;
  std::vector<OwnRecords> own_records_;  // One for each version, or none.
  std::vector<Drift> drifts_;            // Likewise.
  std::set<size_t> adrift_;              // The versions in which only that can show some event.
  uint64_t rows_ = 0;
  uint64_t nulls_ = 0;      // Rows that came with a null `raw`.
  uint64_t prints_ = 0;     // A sum over the others' records.
  std::vector<Ties> ties_;  // One for each version, or none.
  // By `saved` if it has a column, and else by `time`; and by `time` where that may stand in.
  Inherited stated_;
  std::optional<Inherited> after_set_;
  uint32_t run_ = 0;
  uint64_t raw_digest_ = 0;    // Only if some version has a `proof`.
  std::set<uint64_t> proofs_;  // Of those that were asked.
};

}  // namespace corrow::dataset
