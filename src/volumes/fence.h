#pragma once

#include "volumes/context.h"

// A node may start with an old or empty disk, and so lack fragments that it has acknowledged. None of those
// is ever taken to be there, though a start changes no volume:
//
// 1. A volume's fence names the incarnations of its holders, and only their answers count for a write.
// 2. A start enrols a new incarnation, and only then holds its disks against the catalog.
// 3. The commit of an object depends on its holders' records, and needs them to match the fence.
//
// The catalog puts a commit and an enrolment in order. If the commit is first, the inventory knows of the
// object, and reports it if it is lost. If the enrolment is first, the commit is refused, even one that was
// already on its way. No incarnation comes back, so the volume is closed for good. A restored catalog may
// name an old one again, but has none of the writers from before.
//
// A volume from before release 0.7.0 has no fence, so a start seals it.
namespace corrow::cluster {

// For a new volume. The transaction must depend on its holders' records.
void set_fence(const Transaction& transaction, Volume& volume);

// Nothing more can be committed: it is sealed, or a holder has started again or been removed.
bool is_closed(const CatalogView& view, const Volume& volume);
// Makes the transaction depend on the answer.
bool is_closed(Transaction& transaction, const Volume& volume);

// Between a node's enrolment and its inventory. Throws kRetry.
void seal_volumes_without_fence(Context context);

}  // namespace corrow::cluster
