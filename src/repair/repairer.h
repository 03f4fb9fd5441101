#pragma once

#include <deque>

#include "base/threads.h"
#include "repair/rebalance.h"
#include "repair/repair_job.h"
#include "repair/volume_locks.h"

namespace corrow::cluster {

// Keeps this node at work on its share of repair and draining, and on rebalancing when there is neither.
// In a settled cluster it makes no calls.
class Repairer {
 public:
  Repairer(Context context, Reader& reader, VolumeLocks& locks);

  // Reviews the cluster and starts jobs, which run until they are done or `stop` is set. For one thread at a
  // time.
  void tick(const std::stop_token& stop);

 private:
  static constexpr unsigned kWorkers = 4;

  std::vector<Job> find_jobs();
  std::optional<NodeId> find_held();
  VolumeList find_unsettled(const std::shared_ptr<const Roster>& roster);
  std::optional<Job> find_rebalance(const Roster& roster);
  unsigned workers_for(const Job& job) const;
  void work(const std::stop_token& stop);
  std::optional<std::pair<Job, std::shared_ptr<void>>> next_job();

  Context context_;
  Reader& reader_;
  VolumeLocks& locks_;
  Throttle throttle_{context_.options.repair_bytes_per_second};

  // For tick() alone.
  RepairPlanner planner_{context_.self, context_.options.repair_delay,
                         [this](uint64_t volume) { return context_.store.find(volume) != nullptr; }};
  Rebalancer rebalancer_{context_.self};
  std::shared_ptr<const Roster> reviewed_roster_;
  Clock::time_point next_review_;
  std::pair<Nanos, Clock::time_point> hold_seen_;  // The end of the last hold, and when it was first seen.

  std::mutex mutex_;
  std::set<uint64_t> to_review_;                   // Unsettled at the last review, or changed since.
  std::deque<Job> queue_;                          // Replaced by each review.
  std::map<uint64_t, Clock::time_point> resting_;  // Volumes whose last job failed: until when.
  uint64_t bytes_at_last_look_ = 0;                // Only the thread that finds jobs uses it.
  Clock::time_point next_rebalance_ = Clock::now() + context_.options.rebalance_pause;
  unsigned working_ = 0;
  int64_t slice_calls_ = 0;  // As of the last review.
  std::atomic<Clock::time_point> searched_until_{};

  std::shared_ptr<void> subscription_;
  ThreadPool workers_{kWorkers};
};

}  // namespace corrow::cluster
