#pragma once

#include "base/transport.h"
#include "dataset/datasets.h"
#include "worker/admission.h"
#include "worker/homes.h"
#include "worker/slice_call.h"

namespace corrow {

// Gets a segment's rosters (search/pipeline/roster.h) from the node that searches it, which has its sketch in
// memory and its values on disk, and gives other nodes those of this one. Close `transport` before destroying
// it.
class RosterHomes {
 public:
  RosterHomes(NodeId self, Datasets& datasets, ObjectReader& objects, const Homes& homes, SegmentCache& cache,
              Transport& transport, Counters& counters);

  // Keeps a reference to `query`.
  AskHome for_search(const Query& query);

 private:
  Bytes give(const Bytes& request, const std::stop_token& abandoned);

  const NodeId self_;
  Datasets& datasets_;
  ObjectReader& objects_;
  const Homes& homes_;
  SegmentCache& cache_;
  Transport& transport_;
  Counter& given_;
  Admission calls_{"calls for rosters", {.each_user = 32, .all = 64}};
};

}  // namespace corrow
