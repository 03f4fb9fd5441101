#pragma once

#include <list>
#include <mutex>

#include "corrowd/request_log.h"
#include "corrowd/request_metrics.h"

namespace corrow {

// Follows this node's searches, fetches, appends and administrators' actions from start to end, for the log,
// the metrics and the status. It learns a download's cost and progress from its batches' notes. Safe to use
// from many threads.
class RequestWatch {
 public:
  RequestWatch(NodeId self, RequestLog& log, RequestMetrics& metrics)
      : self_(self), log_(log), metrics_(metrics) {}

  // Wraps those operations. Refuse unknown keys afterwards, so that none reaches the log.
  void follow(Api& api);

  // The `dataset`, `request`, `progress` and `cpu_seconds` of each running search, by its id.
  Json searches() const;

 private:
  class Request;
  class Followed;

  const NodeId self_;
  RequestLog& log_;
  RequestMetrics& metrics_;
  mutable std::mutex mutex_;
  std::list<const Request*> running_;
};

// Of the searches in a status, takes out what only their user and administrators may see.
void hide_others_searches(Json& status, const Caller& caller);

}  // namespace corrow
