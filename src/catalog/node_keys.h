#pragma once

#include <map>
#include <thread>

#include "catalog/catalog.h"

// Which nodes' certificates no longer count. Each is known by its serial number, in hexadecimal.
namespace corrow {

// Records this node's serial number, and tells `revoked` of all revoked ones every second.
class NodeKeys {
 public:
  NodeKeys(Catalog& catalog, NodeId self, std::string serial,
           std::function<void(const std::set<std::string>&)> revoked);

 private:
  void enrol();

  Catalog& catalog_;
  const NodeId self_;
  const std::string serial_;
  std::jthread thread_;
};

// Only a removed member's key is ever revoked.
std::map<NodeId, std::string> revoked_keys(const CatalogView& view);
// Does nothing for a node that has never recorded its number.
void revoke_key(Transaction& transaction, NodeId node);
// For a restored catalog, which may not know the number.
void revoke_key_again(Transaction& transaction, NodeId node, const std::string& serial);
// False if it was never revoked.
bool reinstate_key(Transaction& transaction, NodeId node);

}  // namespace corrow
