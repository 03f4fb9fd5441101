#pragma once

#include <functional>

#include "writing/event_numbers.h"

// Compares events by their key: the columns that tell those of one time apart. A column that either table
// lacks tells nothing. All tables here have addresses.
namespace corrow::dataset {

using Key = std::vector<std::string>;

// Throws kInput unless events of this schema have all of its columns.
void check_key(const Key& key, const Schema& schema);

// Stands for the row's record, by its length and checksum. 0 for none.
uint64_t print_of(const Table& events, uint32_t row);

// Calls `found` with each row of `events` whose value in a column of the key is not its stored one.
void find_other_keys(const Key& key, const Table& events, const Table& stored, const SameEvents& same,
                     const std::function<void(uint32_t row, std::string_view column)>& found);

// An uploaded row, and a time at which it may have been saved.
struct Claim {
  enum class Record : uint8_t { kSaysNothing, kAsSaved, kOfNewEvent };

  Nanos time;
  uint32_t row;
  Record record;
  bool is_met;  // Its number is saved at that time.
};

// An uploaded event, and a saved one with another number that it may be, having its time and key.
struct Tie {
  uint64_t event = 0;
  uint64_t other = 0;
  Nanos time = 0;
};

struct Rivals {
  std::optional<Tie> first;
  bool shares_a_time = false;  // A claim that is met does so with another event, whatever their keys.
};

// Adds what the segments of one version show.
void find_rivals(ObjectReader& reader, std::span<const SegmentInfo> version, const Key& key,
                 const Table& events, std::vector<Claim> claims, Rivals& rivals);

}  // namespace corrow::dataset
