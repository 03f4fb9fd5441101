#include "corrowd/request_metrics.h"

namespace corrow {

// Every series is there from the start, or Prometheus would miss its first increase.
RequestMetrics::RequestMetrics()
    : last_backup_(prometheus::BuildGauge()
                       .Name("corrow_last_backup_timestamp_seconds")
                       .Help("When this node last sent a whole backup of the catalog, or 0.")
                       .Register(registry_)
                       .Add({})) {
  auto& seconds = prometheus::BuildHistogram()
                      .Name("corrow_request_seconds")
                      .Help("How long the requests took that ended well at this gateway.")
                      .Register(registry_);
  auto& ended = prometheus::BuildCounter()
                    .Name("corrow_requests_total")
                    .Help("Requests that have ended at this gateway.")
                    .Register(registry_);
  const std::vector<double> edges{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25,
                                  0.5,   1,      2.5,   5,    10,    30,   60,  300};
  for (const char* name : {"search", "fetch", "append"}) {
    Operation& operation = operations_[name];
    operation.seconds = &seconds.Add({{"operation", name}}, edges);
    for (const char* outcome :
         {"ok", "abandoned", "overloaded", "input", "conflict", "denied", "retry", "internal"})
      operation.outcomes[outcome] = &ended.Add({{"operation", name}, {"outcome", outcome}});
  }
}

void RequestMetrics::count(std::string_view operation, std::string_view outcome, double seconds) {
  const auto found = operations_.find(operation);
  if (found == operations_.end()) return;
  found->second.outcomes.at(outcome)->Increment();
  if (outcome == "ok") found->second.seconds->Observe(seconds);
}

}  // namespace corrow
