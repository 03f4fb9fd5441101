#pragma once

#include "base/table.h"
#include "load/lost_index.h"
#include "load/slips.h"
#include "load/time_witness.h"

namespace corrow::dataset {

// How the events of an uploaded run compare with the stored ones whose raw records they take.
struct Inherited {
  uint64_t unknown_events = 0;             // No version has their numbers.
  Interval unknown{INT64_MAX, INT64_MIN};  // From the first of those to just after the last.
  uint64_t moved_events = 0;               // They have another time.
  std::optional<TimeWitness::Event> suspect;
  std::optional<Slip> trade;
  std::optional<Slip> slip;
  std::optional<TimeWitness::Event> too_close;  // Nothing would show if it had changed places with another.
};

// Gives each event of a run the raw record that the first of `versions` with its number has.
class Inheritance {
 public:
  // `versions` outlive this. There is at least one.
  Inheritance(ObjectReader& reader, std::span<const Ancestor> versions);

  // `events` has rows, in event order. Throws kConflict if what would decide for one was written off.
  void fill_addresses(Table& events);
  Inherited result() const;

 private:
  ObjectReader& reader_;
  std::span<const Ancestor> versions_;
  std::vector<TimeWitness> witnesses_;  // One for each version, since each may have its own correction.
  Slips slips_;
  Inherited counts_;
};

}  // namespace corrow::dataset
