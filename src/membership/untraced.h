#pragma once

#include "base/types.h"
#include "catalog/catalog.h"

// Before release 0.8.0, a write that changed nothing could leave no trace in a restored catalog. So each
// epoch in which such a node has run may have had one.
namespace corrow::cluster {

// For the transaction that replaces this member's record.
void remember_untraced(Transaction& transaction, NodeId node);

bool is_untraced_after(const CatalogView& view, uint32_t epoch);

}  // namespace corrow::cluster
