#pragma once

#include "snapshots/context.h"
#include "snapshots/records.h"

namespace corrow::dataset {

// The packs that a version stored, as their labels show them. A recovery that lacked the version's segments
// has also kept the packs of tries that were never committed, and those are left out here.
struct OwnPacks {
  std::vector<ObjectId> packs;  // Their records are the version's.
  uint64_t records = 0;
  bool has_all_records = false;
  bool stored_none = false;  // As far as the catalog knows its volumes.
};

// A recovery has listed a freed version's volumes only for its `heir`. Throws kRetry if a pack that may
// matter is out of reach.
OwnPacks own_packs_of(Context& context, VersionId id, std::optional<VersionId> heir = {});

// The version's events in the pack, in the bare schema.
Table events_of(Context& context, VersionId id, ObjectId pack);

}  // namespace corrow::dataset
