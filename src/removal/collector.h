#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Frees what only expired snapshots held: it lists that in changes of the dataset, has those noted, and only
// then releases it. Two nodes that try at once only waste work. See journal/decisions/deleting.md.
class Collector {
 public:
  explicit Collector(Context& context) : context_(context) {}

  // Call it regularly, from one thread.
  void upkeep(const std::stop_token& stop);

 private:
  void release_pending(const std::string& dataset);
  void collect(const std::string& dataset, const std::stop_token& stop);

  Context& context_;
  std::map<std::string, Kv::Revision> collected_;      // By dataset: its last expiry of which all is freed.
  std::map<std::string, Clock::time_point> next_try_;  // By dataset, after a failure.
};

}  // namespace corrow::dataset
