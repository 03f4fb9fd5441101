#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>

#include "base/types.h"

namespace corrow {

// How this node's searches, fetches and appends have ended, and how long they took. Safe to use from many
// threads.
class RequestMetrics {
 public:
  RequestMetrics();

  // Other operations do not count.
  void count(std::string_view operation, std::string_view outcome, double seconds);
  void note_backup(Nanos time) { last_backup_.Set(static_cast<double>(time) / 1e9); }

  std::vector<prometheus::MetricFamily> collect() const { return registry_.Collect(); }

 private:
  struct Operation {
    prometheus::Histogram* seconds = nullptr;
    std::map<std::string_view, prometheus::Counter*> outcomes;
  };

  prometheus::Registry registry_;
  prometheus::Gauge& last_backup_;
  std::map<std::string_view, Operation> operations_;
};

}  // namespace corrow
