#pragma once

#include <map>

#include "load/staging.h"

namespace corrow::dataset {

// Finds an event number that one run of an upload has twice, in bounded memory, and in the time of a sort.
//
// It keeps the numbers as sorted, packed blocks: in memory at first, and then in scratch objects. Only blocks
// whose ranges overlap are ever unpacked, which for numbers that rise with time is none. Not thread-safe.
class UniqueNumbers {
 public:
  UniqueNumbers(Context& context, Staging& scratch) : context_(context), scratch_(scratch) {}

  // `events` has rows, of one run. Throws kInput for a number that they hold twice.
  void add(const Table& events);
  // Throws kInput for a number that came twice in one run.
  void finish();

 private:
  struct Block {
    uint64_t least;
    uint64_t most;
    uint32_t count;
    uint32_t object;  // In `spilled_`; or just past them, for `held_`.
    uint32_t offset;
    uint32_t length;  // 0 if the numbers are consecutive.
    uint32_t checksum;
  };

  Block pack(std::span<const uint64_t> numbers);
  void unpack(const Block& block, std::span<uint64_t> numbers) const;
  void check_run(uint32_t run, std::vector<Block>& blocks) const;

  Context& context_;
  Staging& scratch_;
  std::map<uint32_t, std::vector<Block>> blocks_;  // By run.
  Bytes held_;
  std::vector<ObjectId> spilled_;
};

}  // namespace corrow::dataset
