#pragma once

#include "base/api.h"
#include "cluster/peers.h"
#include "dataset/datasets.h"
#include "gateway/admission.h"
#include "gateway/scheduler.h"
#include "gateway/seal.h"

namespace corrow {

class SegmentCache;

// One node's two parts in searches: the gateway of its clients' searches, and a worker on every gateway's
// slices. Close `peers` before destroying it.
class Searches {
 public:
  Searches(Datasets& datasets, ObjectReader& reader, SegmentCache& cache, Peers& peers, Seal seal,
           unsigned cores, Counters& counters);

  void add_operations(Api& api);

  // The searches that this node is the gateway of.
  const Admission& running() const { return admission_; }

 private:
  class Result;

  void refuse_if_overloaded(const std::string& user);
  std::unique_ptr<Download> start(const Caller& caller, Json request);
  Bytes work(const Bytes& request, const std::stop_token& abandoned);

  Datasets& datasets_;
  ObjectReader& reader_;
  SegmentCache& cache_;
  Peers& peers_;
  const Seal seal_;
  Counter& searches_;
  Counter& refused_;
  Counter& slice_calls_;
  Counter& hedged_;
  Admission admission_{"searches", {.each_user = 32, .all = 256}};
  Admission backlog_{"calls for slices", {.each_user = 256, .all = 768}};
  Scheduler scheduler_;
};

}  // namespace corrow
