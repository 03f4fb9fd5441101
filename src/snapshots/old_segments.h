#pragma once

#include <map>
#include <mutex>

#include "snapshots/records.h"

namespace corrow::dataset {

// The segments in the catalog of an earlier stored format. It follows the catalog's changes, since more may
// come at any time: from a load that began before the upgrade was finalised, or from a restore. Safe to use
// from many threads.
class OldSegments {
 public:
  struct Entry {
    uint64_t first_row = 0;
    SegmentInfo stored;
  };
  struct Totals {
    uint64_t segments = 0;
    uint64_t rows = 0;
    bool operator==(const Totals&) const = default;
  };

  OldSegments(Catalog& catalog, Duration lag);

  // How many this node has seen converted. A view that is already held shows at least those. It rises at most
  // once in `lag`, since each rise has the timelines laid out anew; meanwhile the old objects still answer.
  uint64_t converted();

  // Both leave out those that are written off, and have none until the upgrade is finalised.
  Totals totals(const CatalogView& view) const;
  std::vector<Entry> of(const CatalogView& view, VersionId id) const;  // In row order.

 private:
  void note(const std::string& key, const pb::Segment* record);
  void visit(const CatalogView& view, std::string_view prefix,
             const std::function<void(const Entry&)>& each) const;

  const Duration lag_;
  mutable std::mutex mutex_;                           // Taken after a view.
  std::map<std::string, Entry, std::less<>> entries_;  // By their keys.
  uint64_t converted_ = 0;
  uint64_t shown_ = 0;  // What converted() gives, and since when.
  Clock::time_point shown_at_;
  std::shared_ptr<void> subscription_;
};

}  // namespace corrow::dataset
