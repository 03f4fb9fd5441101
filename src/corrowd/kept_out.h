#pragma once

#include <optional>

#include "base/directory.h"
#include "base/json.h"
#include "base/transport.h"
#include "catalog/catalog.h"

namespace corrow {

// Starts telling any node which release this one runs.
void serve_release(Transport& transport);

// Throws KeptOut if this node would be the first of its release, and a member still runs one that it has
// outgrown. The level can't tell, since releases may share one. Nor can the catalog, in which the nodes of a
// cluster that has stopped stay up.
void require_no_outgrown_node(const CatalogView& view, Transport& transport);

// Marks the nodes of a cluster down that has stopped at a level below this release's oldest. None of them can
// join to do that, and the level is raised only once they are down. It has stopped if most `voters` answer,
// and no node runs an earlier level.
void notice_stopped_cluster(Catalog& catalog, Transport& transport, std::span<const NodeId> voters);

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
