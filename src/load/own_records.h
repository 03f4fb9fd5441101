#pragma once

#include "base/table.h"
#include "writing/event_numbers.h"

namespace corrow::dataset {

// Stands for the row's record, by its length and checksum. 0 for none.
uint64_t print_of(const Table& events, uint32_t row);

// What the raw records that come with a reprocessing say of its events, beside one saved version.
//
// An event with another record than before is another event. One whose record is the same, and is no other's,
// is the same event whatever its time. So is one that has moved in time just as far as the last of those, as
// far as its time can tell.
class OwnRecords {
 public:
  enum class Verdict : uint8_t { kNone, kSame, kMovedAlike, kOther };

  // One for each of `same`. Both tables have addresses.
  std::vector<Verdict> judge(const Table& events, const Table& stored, const SameEvents& same);

 private:
  std::optional<uint64_t> shift_;  // Modulo 2^64.
};

}  // namespace corrow::dataset
