#pragma once

#include "base/api.h"
#include "snapshots/run_table.h"

// How much versions take, before copies and parity, and the quotas on that.
namespace corrow::dataset {

struct Usage {
  uint64_t index_bytes = 0;
  uint64_t raw_bytes = 0;   // Records that versions have handed down count once.
  uint64_t unmeasured = 0;  // Runs whose records a release before 0.7.0 stored, without their size.
  uint64_t bytes() const { return index_bytes + raw_bytes; }
};

Usage usage_of(const CatalogView& view, const std::set<VersionId>& versions);

// Of all that has not expired in the caller's own datasets, and of the versions `added` to them.
uint64_t bytes_owned(const CatalogView& view, const Caller& caller, const std::set<VersionId>& added = {});

// Throws kConflict if the caller has a quota, and that is less than `bytes`.
void require_quota(const Caller& caller, uint64_t bytes);

// The same for a transaction that puts these runs in the table. Their versions are saved.
void charge(Transaction& transaction, const Caller& caller, std::span<const pb::Change::Run> runs);

}  // namespace corrow::dataset
