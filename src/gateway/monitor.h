#pragma once

#include "base/api.h"
#include "base/counters.h"
#include "base/directory.h"
#include "membership/peers.h"
#include "worker/admission.h"

namespace corrow {

// For a node of a status with activity: it did not answer, but is not down yet.
inline bool is_silent(const Json& node) { return node["counters"].is_null() && node["state"] != "down"; }

// Shows what every node is doing, and cancels searches wherever they run. Close `peers` before destroying
// it.
class Monitor {
 public:
  using WritersClock = std::function<std::optional<Nanos>(const std::string& dataset, uint64_t writer)>;

  // `describe` gives further keys for the searches, by their ids.
  Monitor(const Admission& searches, std::function<Json()> describe, const Counters& counters, Peers& peers,
          const Directory& directory, std::function<Json()> disks, WritersClock own_writers);

  void add_operations(Api& api);

  // Adds "searches", "health", and each node's "counters" and present "disks", to a status of
  // docs/protocol.md.
  void add_activity(Json& status);

  // The latest of what `own_writers` says on the nodes that answer.
  std::optional<Nanos> writers_clock(const std::string& dataset, uint64_t writer);

 private:
  Json activity(bool describes) const;
  bool cancel_here(const Json& request) const;

  const Admission& searches_;
  const std::function<Json()> describe_;
  const Counters& counters_;
  Peers& peers_;
  const Directory& directory_;
  const std::function<Json()> disks_;
};

}  // namespace corrow
