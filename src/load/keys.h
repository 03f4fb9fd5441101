#pragma once

#include <functional>
#include <map>

#include "writing/event_numbers.h"

// Compares events by their key: the columns that tell those of one time apart. A column that either table
// lacks tells nothing. All tables here have addresses.
namespace corrow::dataset {

using Key = std::vector<std::string>;

// Throws kInput unless events of this schema have all of its columns.
void check_key(const Key& key, const Schema& schema);

// Whether these events have only whole numbers in the key, as in one that counts rows.
bool may_count_rows(const Key& key, const Table& events);

std::vector<Address> addresses_in(const Table& events, std::span<const uint32_t> rows);

// The prints of these stored records. One that is written off is known only by its length and checksum.
std::vector<uint64_t> saved_prints(ObjectReader& reader, std::vector<Address> addresses);
// The print that saved_prints() gives for such a record.
uint64_t print_if_lost(const Address& address);

// Whether each of `same.rows` has another value than its stored one in the column.
std::vector<bool> differences(const std::string& column, const Table& events, const Table& stored,
                              const SameEvents& same);

// An uploaded row, and a time at which it may have been saved.
struct Claim {
  enum class Record : uint8_t { kSaysNothing, kAsSaved, kOfNewEvent };

  Nanos time;
  uint32_t row;
  Record record;
  bool is_met;     // Its number is saved at that time.
  uint64_t print;  // Of the record, unless that says nothing.
};

// An uploaded event, and a saved one with another number that it may be, having its time and key.
struct Tie {
  uint64_t event = 0;
  uint64_t other = 0;
  Nanos time = 0;
};

// Events of one time that have each other's saved values of a column, though their keys are unchanged.
struct Trades {
  uint64_t events = 0;
  Tie first;
};

struct Rivals {
  std::optional<Tie> first;
  bool shares_a_time = false;   // A claim that is met does so with another event, whatever their keys.
  bool has_ties = false;        // Some claimed time has several saved events, or several claims.
  uint64_t at_saved_times = 0;  // Claims of a time that has an event.
  std::map<std::string, Trades> trades;  // By column. Only those that are here already are looked at.
};

// Adds what the segments of one version show.
void find_rivals(ObjectReader& reader, std::span<const SegmentInfo> version, const Key& key,
                 const Table& events, std::vector<Claim> claims, Rivals& rivals);

}  // namespace corrow::dataset
