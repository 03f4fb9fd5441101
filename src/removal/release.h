#pragma once

#include "snapshots/context.h"
#include "volumes/number_set.h"

// Releases what a change has listed as unused. The sweepers then delete it, after their grace period.
namespace corrow::dataset {

using Transact = std::function<void(const std::function<void(Transaction&)>&)>;

cluster::NumberSet numbers_of(const pb::Removal::Packs& packs);

// What stays of a version's record. It still tells which batches a live run had.
pb::Version as_freed(pb::Version version);

// The changes whose lists are yet to be released.
std::vector<pb::Freeing> pending_freeings(const CatalogView& view);
// Whether one of them has the pack.
bool is_being_freed(const CatalogView& view, ObjectId pack);

// The disks must have a note of the change. It takes many commits, and may be cut short or repeated.
void release(Context& context, const pb::Freeing& freeing, const Transact& transact);

}  // namespace corrow::dataset
