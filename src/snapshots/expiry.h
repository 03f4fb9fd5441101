#pragma once

#include "snapshots/run_table.h"

// Which snapshots of a dataset have expired, and which versions the others keep. It follows from the
// dataset's changes alone, and what has expired never comes back.
namespace corrow::dataset {

bool has_expired(const pb::Expiry& expiry, uint64_t revision);
// As of the view's latest change.
bool has_expired(const CatalogView& view, const std::string& dataset, uint64_t revision);

[[noreturn]] void fail_expired(const std::string& dataset, const std::string& snapshot);

// When each version was in the run table, up to some revision.
class Lifetimes {
 public:
  Lifetimes(const CatalogView& view, const std::string& dataset, uint64_t revision);
  Lifetimes(const CatalogView& view, const std::string& dataset)
      : Lifetimes(view, dataset, latest_revision(view, dataset)) {}

  const pb::Expiry& expiry() const { return expiry_; }
  // The revisions that have made snapshots, ascending.
  const std::vector<uint64_t>& revisions() const { return revisions_; }
  // The last of those that was made by `time`, as were all before it. 0 if there is none.
  uint64_t last_made_by(Nanos time) const;
  // Whether the latest change tells when it was made, and so bounds the time of all.
  bool is_dated() const { return is_dated_; }

  // Each with its number.
  std::map<VersionId, uint32_t> all() const;
  // Those of the snapshots that `expiry` leaves.
  std::set<VersionId> shown(const pb::Expiry& expiry) const;
  // Those, and the versions of a friend whose values they still use.
  std::set<VersionId> kept(const CatalogView& view, const pb::Expiry& expiry) const;
  std::set<VersionId> kept(const CatalogView& view) const { return kept(view, expiry_); }

 private:
  struct Stay {
    VersionId id;
    uint32_t version = 0;
    uint64_t first = 0;
    uint64_t end = UINT64_MAX;
  };

  std::vector<Stay> stays_;
  std::vector<uint64_t> revisions_;
  std::vector<Nanos> made_by_;  // For the first of `revisions_`. Ascending, whatever the clocks did.
  bool is_dated_ = false;
  pb::Expiry expiry_;
};

// As read_history(), without the versions that had expired by then.
History kept_history(const CatalogView& view, const std::string& dataset, uint64_t revision);

}  // namespace corrow::dataset
