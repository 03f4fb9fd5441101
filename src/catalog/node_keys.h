#pragma once

#include <map>

#include "catalog/catalog.h"
#include "keys.pb.h"

// Which nodes' certificates no longer count. Each is known by its serial number, in hexadecimal.
namespace corrow {

// Does nothing if that number is recorded already.
void record_serial(Catalog& catalog, NodeId node, const std::string& serial);

std::map<NodeId, std::string> revoked_keys(const CatalogView& view);
bool is_retired(const CatalogView& view, NodeId node);
// It was retired, and has been let back in.
bool is_reinstated(const CatalogView& view, NodeId node);
// Throws Retired, and makes the transaction depend on the answer.
void require_not_retired(Transaction& transaction, NodeId node);

class Retired : public Error {
 public:
  explicit Retired(NodeId self);
};

// `serial` serves for a node that has never recorded its number. False if that is empty too. The node then
// keeps out by itself, and gives its number when it next starts.
bool revoke_key(Transaction& transaction, NodeId node, const std::string& serial = {});
// False if it was never revoked.
bool reinstate_key(Transaction& transaction, NodeId node);

proto::KeyBook key_book(const CatalogView& view);
std::set<std::string> revoked_serials(const proto::KeyBook& book);
std::set<NodeId> retired_nodes(const proto::KeyBook& book);
// While a recovery is pending, gives the catalog what `book` knows better. Books may come in any order, and
// old ones too: for each node the latest word holds.
void bring_back_keys(Catalog& catalog, const proto::KeyBook& book);

}  // namespace corrow
