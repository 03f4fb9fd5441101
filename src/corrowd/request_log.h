#pragma once

#include <set>

#include "base/api.h"
#include "base/directory.h"
#include "base/transport.h"
#include "catalog/catalog.h"
#include "corrowd/kept_lines.h"

namespace corrow {

// The requests that this node has finished, a line of JSON each, and the action `requests`, which gathers
// those of all nodes. See journal/decisions/request-log.md. Safe to use from many threads.
class RequestLog {
 public:
  // Each has its own room, so that no flood of searches pushes out what an administrator did.
  enum class Kind { kSearch, kFetch, kAction };

  RequestLog(const std::filesystem::path& folder, Transport& transport, const Directory& directory);

  // Answers other nodes from now on. Close the transport before destroying this.
  void serve();
  // `retired` gives the nodes that no longer belong to the cluster.
  void add_operations(Api& api, const Catalog& catalog, std::function<std::set<NodeId>()> retired);

  // `entry` starts with its `time` and `user`.
  void add(Kind kind, const Json& entry);
  // When the last such action ended well, or 0.
  Nanos last_success(const std::string& action) const;

 private:
  Json own_page(const Json& question) const;
  Json gather(const Caller& caller, const Json& request, const std::set<NodeId>& retired,
              bool is_name_reused);

  Transport& transport_;
  const Directory& directory_;
  std::array<KeptLines, 3> lines_;  // By kind.
};

}  // namespace corrow
