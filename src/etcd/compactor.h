#pragma once

#include "etcd/client.h"

namespace corrow::etcd {

// Drops etcd's old history, but never that of the latest revision. etcd's own compaction does so on an idle
// catalog. Then 3.4 refuses to hash that revision, and a member that is killed meanwhile may come back with
// an earlier one. Call from one thread.
class Compactor {
 public:
  explicit Compactor(Duration history) : history_(history) {}

  // `revision` is the latest that `leader` has shown. Throws kRetry.
  void step(Link& leader, int64_t revision);

 private:
  const Duration history_;
  int64_t compacted_ = 0;
  int64_t noted_ = 0;
  Clock::time_point due_at_;  // When `noted_` is old enough.
};

}  // namespace corrow::etcd
