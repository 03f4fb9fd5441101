#pragma once

#include "base/transport.h"
#include "dataset/datasets.h"
#include "worker/admission.h"
#include "worker/scheduler.h"
#include "worker/seal.h"

namespace corrow {

class SegmentCache;

// Serves every gateway's calls for slices. Close `transport` before destroying it.
class Worker {
 public:
  Worker(Datasets& datasets, SegmentCache& cache, Transport& transport, Seal seal, unsigned cores,
         Counters& counters);

  unsigned cores() const { return scheduler_.cores(); }
  // The calls that this node has in hand.
  const Admission& backlog() const { return backlog_; }

 private:
  Bytes work(const Bytes& request, const std::stop_token& abandoned);

  Datasets& datasets_;
  SegmentCache& cache_;
  const Seal seal_;
  Counter& slice_calls_;
  Admission backlog_{"calls for slices", {.each_user = 256, .all = 768}};
  Scheduler scheduler_;
};

}  // namespace corrow
