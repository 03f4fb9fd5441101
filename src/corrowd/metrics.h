#pragma once

#include <functional>
#include <memory>

#include "base/counters.h"
#include "base/json.h"
#include "corrowd/request_metrics.h"

namespace corrow {

// Serves a node's counters, its requests and the main figures of its status to Prometheus, at
// http://ADDRESS/metrics, and /healthz, for as long as the returned handle lives. `status` is called by one
// thread at a time.
[[nodiscard]] std::shared_ptr<void> serve_metrics(const std::string& address, const Counters& counters,
                                                  const RequestMetrics& requests,
                                                  const std::function<Json()>& status);

}  // namespace corrow
