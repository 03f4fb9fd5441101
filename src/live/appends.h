#pragma once

#include <condition_variable>
#include <list>

#include "live/live_batch.h"
#include "live/live_numbers.h"

namespace corrow::dataset {

// Serves the upload "append". Safe to use from many threads.
class Appends {
 public:
  explicit Appends(Context& context);

  Json run(const Caller& caller, const Json& request, const Upload& upload);
  // Call it regularly.
  void upkeep() { numbers_.upkeep(); }

 private:
  struct Saved;
  struct Stored;
  struct Early;
  class Group;
  void wake_waiting();
  bool goes_on_from_view(const LiveBatch& batch);
  bool is_early(const LiveBatch& batch);
  Saved read_saved(const LiveBatch& batch);
  // Stores the batch from `first_row` on, to follow the watermark `follows`. `rows` are those rows.
  Stored store(const LiveBatch& batch, const Saved& saved, std::optional<Nanos> follows, Interval step,
               Table rows, size_t first_row);
  std::optional<Stored> store_ahead(const LiveBatch& batch);
  // True if the batch before it has taken it along, so that it is saved.
  bool wait_for_predecessor(const LiveBatch& batch, const Stored* ahead);
  // False if the run changed meanwhile. `ahead` has the new rows, if they are on the disks already.
  bool extend(const Caller& caller, const LiveBatch& batch, const Saved& saved, size_t first_new_row,
              std::optional<Stored> ahead);

  Context& context_;
  AppendMemory memory_;
  LiveNumbers numbers_{context_};
  const uint64_t process_ = random_id();
  // Apart from the loads' pool, so that no load delays an acknowledgement.
  ThreadPool pool_{16};

  std::mutex mutex_;
  std::condition_variable version_changed_;
  std::list<Early*> early_;
  std::atomic<Clock::time_point> last_change_{};  // Of any run's record, as this node's copy showed it.
  std::shared_ptr<void> subscription_;
};

}  // namespace corrow::dataset
