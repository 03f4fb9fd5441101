#pragma once

#include <map>

#include "snapshots/context.h"

namespace corrow::dataset {

// Checks batches against the event numbers that their live runs have saved. While the numbers rise, the
// segments' ranges settle that. Once they don't, the node reads the run one time and remembers its numbers.
// Safe to use from many threads.
class LiveNumbers {
 public:
  explicit LiveNumbers(Context& context) : context_(context) {}

  // `events` has rows, and `saved` are all of the run's segments. Throws kInput for a number that the events
  // hold twice, and kConflict for one that is saved.
  void check_new(VersionId run, std::span<const SegmentInfo> saved, const Table& events);
  // Spares reading `events` back. They have rows, and are committed from row `first_row` on.
  void committed(VersionId run, uint64_t first_row, const Table& events);
  // Frees what is remembered of runs that have ended.
  void upkeep();

 private:
  struct Known;
  std::shared_ptr<Known> known_of(VersionId run, bool make);

  Context& context_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Known>> known_;  // By the run's key in `untidy/`.
};

}  // namespace corrow::dataset
