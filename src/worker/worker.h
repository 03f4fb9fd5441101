#pragma once

#include "base/request_memory.h"
#include "base/transport.h"
#include "dataset/datasets.h"
#include "worker/admission.h"
#include "worker/effort.h"
#include "worker/forecast.h"
#include "worker/plans.h"
#include "worker/scheduler.h"
#include "worker/seal.h"
#include "worker/search_budget.h"
#include "worker/warming.h"

namespace corrow {

class SegmentCache;

// Serves every gateway's calls for slices. Close `transport` before destroying it.
class Worker {
 public:
  // `disk` is of the TimedSource that `cache` reads from.
  Worker(Datasets& datasets, SegmentCache& cache, const DiskPace& disk, const Warming& warming,
         Transport& transport, Seal seal, unsigned cores, std::shared_ptr<RequestMemory> memory,
         Counters& counters);

  float stretch() const { return scheduler_.stretch(); }
  float most_stretch() const { return scheduler_.most_stretch(); }
  Pace pace() const { return forecast_.pace(stretch(), std::bind_front(&Scheduler::floods, &scheduler_)); }
  SegmentCache& cache() const { return cache_; }
  // The calls that this node has in hand: of cheap searches, and of dear ones.
  const Admission& backlog() const { return backlog_; }
  const Admission& line() const { return line_; }
  Plans& plans() const { return plans_; }
  Forecast& forecast() const { return forecast_; }

 private:
  struct InHand {
    InHand(const DiskPace& disk, const SliceCall& call) : effort(disk, call.stretch), rank(call.rank) {}

    Effort effort;
    const Rank rank;
  };

  Bytes work(const Bytes& request, const std::stop_token& abandoned);
  // kEffortMethod knows of it for as long as it lives.
  std::shared_ptr<Effort> new_effort(const SliceCall& call);
  Bytes tell_effort(const Bytes& request, const std::stop_token&);

  Datasets& datasets_;
  SegmentCache& cache_;
  const Warming& warming_;
  const Seal seal_;
  Counter& slice_calls_;
  Counter& running_;  // Repair gives way to them.
  const DiskPace& disk_;
  const std::shared_ptr<RequestMemory> memory_;
  Admission backlog_{"calls for slices", {.each_user = 256, .all = 512}};
  Admission line_{"calls of dear searches", {.each_user = 192, .all = 320}};
  mutable Plans plans_;
  mutable Forecast forecast_;
  SearchBudget budget_;
  mutable std::mutex mutex_;
  std::multimap<uint64_t, InHand> calls_;  // By id.
  Scheduler scheduler_;
};

}  // namespace corrow
