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
  struct Call;
  struct Saved;
  struct Verdict;
  struct Stored;
  struct Early;
  class Group;
  void wake_waiting();
  bool goes_on_from_view(const LiveBatch& batch);
  bool is_early(const LiveBatch& batch);
  Saved read_saved(const LiveBatch& batch);
  // Makes every check of the batch against the run, and throws kInput or kConflict if one fails. Returns
  // nullopt if the run has all of the batch. `version` is the saved run's, or what uncommitted batches will
  // make of that: a batch that reaches back into those can't be judged yet, which is kRetry. `rows` are the
  // batch's new_rows().
  std::optional<Verdict> judge(const LiveBatch& batch, const Saved& saved, const pb::Version& version,
                               const Table& rows);
  // Stores the batch's last `rows`, to follow the watermark `follows`.
  Stored store(Call& call, const Saved& saved, std::optional<Nanos> follows, Interval step, Table rows);
  std::optional<Stored> store_ahead(Call& call);
  // True if the batch before it has taken it along, so that it is saved.
  bool wait_for_predecessor(const Call& call, const Stored* ahead);
  // False if the run changed meanwhile. `ahead` has the new rows, if they are on the disks already.
  bool extend(Call& call, const Saved& saved, std::optional<Stored> ahead);
  // Returns a revision of the dataset at which the batch is in the run.
  uint64_t save(Call& call);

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
