#pragma once

#include "base/api.h"
#include "dataset/datasets.h"
#include "gateway/door.h"
#include "gateway/own_lag.h"
#include "gateway/scatter.h"
#include "membership/peers.h"
#include "search/search.h"
#include "worker/worker.h"

namespace corrow {

// The gateway of this node's clients' searches.
class Searches {
 public:
  Searches(const Catalog& catalog, Datasets& datasets, ObjectReader& reader, Peers& peers, RosterNow roster,
           const Worker& worker, Counters& counters);

  void add_operations(Api& api);

  // The searches that this node is the gateway of.
  const Admission& running() const { return admission_; }

 private:
  class Result;

  std::unique_ptr<Download> start(const Caller& caller, const Json& asked);
  Admission::Ticket let_in(const std::string& user, uint64_t shape,
                           const std::function<std::vector<Holders>()>& holders);
  std::vector<Holders> holders_of(const Json& request, const std::shared_ptr<const Timeline>& timeline);
  void greet_neighbours(const std::stop_token& stop);

  const Catalog& catalog_;
  Datasets& datasets_;
  SegmentCache& cache_;
  Plans& plans_;
  Probation probation_;
  Paces paces_;
  const Broadcast costs_;
  OwnLag lag_;
  Door door_;
  Branches branches_;
  Allowance allowance_;
  Scatter::Counts counts_;
  const Scatter::Context context_;
  Counter& searches_;
  Admission admission_{"searches", {.each_user = 32, .all = 256}};
  std::jthread greeter_;
  std::jthread gauge_;
};

}  // namespace corrow
