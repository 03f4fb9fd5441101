#pragma once

#include <map>

#include "snapshots/context.h"

// Merges the small segments that live batches make. It falls to the node that last wrote to the run, so it
// needs no leader; two nodes that try at once only waste work.
namespace corrow::dataset {

// Makes the run's compaction the job of `node`.
void claim_compaction(Transaction& transaction, const std::string& dataset, VersionId id, NodeId node);

// Call it regularly, from one thread.
class Compactor {
 public:
  explicit Compactor(Context& context) : context_(context) {}

  // Makes one merge in each run of this node that is due for one. False if none was. It also takes over the
  // closed runs that another node has left for long.
  bool step();

 private:
  void adopt_if_closed(const pb::Untidy& job);

  Context& context_;
  std::map<std::pair<std::string, NodeId>, Clock::time_point> seen_;  // Others' jobs, and since when.
};

// The segments [first, end) to merge next, given each one's rows, if any.
std::optional<std::pair<size_t, size_t>> choose_merge(std::span<const uint32_t> rows, size_t full_rows,
                                                      bool live);

}  // namespace corrow::dataset
