#pragma once

#include <condition_variable>

#include "dataset/live_batch.h"
#include "dataset/live_numbers.h"

namespace corrow::dataset {

// Serves the upload "append". Safe to use from many threads.
class Appends {
 public:
  explicit Appends(Context& context);

  Json run(const Json& request, const Upload& upload);
  // Call it regularly.
  void upkeep() { numbers_.upkeep(); }

 private:
  struct Saved;
  Saved read_saved(const LiveWriter& who);
  void wait_for_predecessor(const LiveBatch& batch);
  // False if the run changed meanwhile.
  bool extend(const LiveBatch& batch, const Saved& saved, size_t first_new_row);

  Context& context_;
  LiveNumbers numbers_{context_};
  const uint64_t process_ = random_id();
  // Apart from the loads' pool, so that no load delays an acknowledgement.
  ThreadPool pool_{16};

  std::mutex mutex_;
  std::condition_variable version_changed_;
  std::shared_ptr<void> subscription_;
};

}  // namespace corrow::dataset
