#pragma once

#include <map>
#include <mutex>

#include "snapshots/records.h"

namespace corrow::dataset {

// The bytes of the records that some closed versions of a run name, with each counted once. Only their index
// tells which they share. Safe to use from many threads.
class SharedRecords {
 public:
  using Versions = std::set<VersionId>;

  // nullopt until they have been counted.
  std::optional<uint64_t> bytes(const Versions& versions) const;
  // It reads, so call it outside any transaction. Throws kRetry.
  void count(const Catalog& catalog, ObjectReader& reader, const Versions& versions,
             const std::function<void()>& working);

 private:
  mutable std::mutex mutex_;
  std::map<Versions, uint64_t> bytes_;
};

}  // namespace corrow::dataset
