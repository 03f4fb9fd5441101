#pragma once

#include <functional>
#include <memory>

#include "base/counters.h"
#include "base/json.h"

namespace corrow {

// Serves a node's counters and the main figures of its status to Prometheus, at http://ADDRESS/metrics, for
// as long as the returned handle lives. `status` is called by one thread at a time.
[[nodiscard]] std::shared_ptr<void> serve_metrics(const std::string& address, const Counters& counters,
                                                  std::function<Json()> status);

}  // namespace corrow
