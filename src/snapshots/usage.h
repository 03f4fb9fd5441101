#pragma once

#include "snapshots/context.h"
#include "snapshots/expiry.h"

// How much versions take, before copies and parity, and the quotas on that.
namespace corrow::dataset {

struct Usage {
  uint64_t index_bytes = 0;
  uint64_t raw_bytes = 0;   // Records that versions have handed down count once.
  uint64_t unmeasured = 0;  // Runs whose records a release before 0.7.0 stored, without their size.
  uint64_t bytes() const { return index_bytes + raw_bytes; }
};

inline uint64_t index_bytes(const SegmentInfo& segment) {
  return uint64_t{segment.footer.offset} + segment.footer.length;
}

// Throws kConflict if the caller has a quota, and that is less than `bytes`.
void require_quota(const Caller& caller, uint64_t bytes);

// The functions below do no I/O, and must be called within `attempt`. If one of them needs the index to tell
// which records are shared, this reads it, and makes the attempt again.
void with_usage(
    Context& context, const std::function<void()>& attempt, const std::function<void()>& working = [] {});

// `versions` are some of those of `lifetimes`.
Usage usage_of(const Context& context, const CatalogView& view, const Lifetimes& lifetimes,
               const std::set<VersionId>& versions);

// Of all that has not expired in the caller's own datasets.
uint64_t bytes_owned(const Context& context, const CatalogView& view, const Caller& caller);

// Throws kConflict if that is above the caller's quota, once `runs` are in the dataset's table. Their
// versions are saved.
void check_quota(Context& context, const CatalogView& view, const Caller& caller, const std::string& dataset,
                 std::span<const pb::Change::Run> runs = {});

// The same for the transaction in which `write` saves something. It commits only if no other has been charged
// to the caller meanwhile.
void charge(Context& context, Transaction& transaction, const Caller& caller, const std::string& dataset,
            uint64_t write, std::span<const pb::Change::Run> runs = {});

}  // namespace corrow::dataset
