#pragma once

#include <optional>

#include "base/directory.h"
#include "base/json.h"
#include "base/transport.h"

namespace corrow {

// Starts telling any node which release this one runs.
void serve_release(Transport& transport);

// Asks every node for its release. One that is kept out can't say so in the catalog.
class ReleaseSurvey {
 public:
  ReleaseSurvey(Transport& transport, const Directory& directory);

  // Waits for the answers, and fills in `kept_out` in the status of docs/protocol.md.
  void add_to(Json& status);

 private:
  std::map<NodeId, std::future<Reply>> asked_;
};

}  // namespace corrow
