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
  std::optional<uint64_t> bytes(const CatalogView& view, const Versions& versions) const;
  // It reads, so call it outside any transaction. Throws kRetry.
  void count(const Catalog& catalog, ObjectReader& reader, const Versions& versions,
             const std::function<void()>& working);

 private:
  struct Count {
    uint64_t bytes = 0;
    std::vector<ObjectId> left_out;  // It holds for as long as these segments are written off.
  };

  mutable std::mutex mutex_;
  std::map<Versions, Count> counts_;
};

}  // namespace corrow::dataset
