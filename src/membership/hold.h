#pragma once

#include "catalog/catalog.h"

// An operator's word that one node will be back, so that its absence starts no repair.
namespace corrow::cluster {

struct HeldNode {
  NodeId node;
  Nanos until;
  Duration length;
};

// nullopt once its time is up.
std::optional<HeldNode> held_node(const CatalogView& view);

// Throws kConflict if another node is held and down.
void hold_node(Transaction& transaction, NodeId node, Duration length);
void release_node(Transaction& transaction, NodeId node);
// For the transaction that marks `failed` down.
void end_hold_unless_of(Transaction& transaction, NodeId failed);

}  // namespace corrow::cluster
