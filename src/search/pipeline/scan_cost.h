#pragma once

#include "search/pipeline/reader.h"

namespace corrow {

// About what it takes to find a role's events in some times of the page's own segment, in nanoseconds. It
// reads no column. Only speed depends on it: journal/decisions/one-join.md has the measurements.
class ScanCost {
 public:
  ScanCost(Reader& reader, size_t role, Interval times, bool at_hand = false);

  double entries() const { return entries_; }
  bool reads_store() const { return reads_store_; }
  bool is_of_burst() const { return is_of_burst_; }  // By the middle of those times.
  double of_all() const { return entries_ * per_entry_; }
  // In so many windows, each of this length.
  double of_windows(double count, Nanos length) const;

 private:
  double length_;
  double entries_;
  bool reads_store_;
  bool is_of_burst_;
  double per_entry_;
  double per_window_;
};

// Whether the role's layer at hand is far cheaper than the one with all its events.
bool is_cheaper_at_hand(Reader& reader, size_t role, Interval times);

// Whether it is cheaper to seek the events of a role in so many windows than to scan all `times`.
bool is_worth_seeking(Reader& reader, size_t role, Interval times, size_t windows, bool at_hand = false);

}  // namespace corrow
