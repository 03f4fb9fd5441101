#pragma once

#include "snapshots/run_table.h"

// Which snapshots of a dataset have expired, and which versions the others keep. It follows from the
// dataset's changes alone, and what has expired never comes back.
namespace corrow::dataset {

bool has_expired(const pb::Expiry& expiry, uint64_t revision);
// As of the view's latest change.
bool has_expired(const CatalogView& view, const std::string& dataset, uint64_t revision);
// Whether it leaves any of the revisions [first, end).
bool leaves_any(const pb::Expiry& expiry, uint64_t first, uint64_t end);

[[noreturn]] void fail_expired(const std::string& dataset, const std::string& snapshot);

// When each version was in the run table, up to some revision.
class Lifetimes {
 public:
  Lifetimes(const CatalogView& view, const std::string& dataset, uint64_t revision);
  Lifetimes(const CatalogView& view, const std::string& dataset)
      : Lifetimes(view, dataset, latest_revision(view, dataset)) {}

  // Adds an entry of a change, which may be one that is yet to be made.
  void enter(uint64_t revision, const pb::Change::Run& run);

  const pb::Expiry& expiry() const { return expiry_; }
  // The revisions that have made snapshots, ascending.
  const std::vector<uint64_t>& revisions() const { return revisions_; }
  // When each of those had been made, at the latest. Ascending, and without the last ones if no date that can
  // be believed `now` has followed them.
  std::vector<Nanos> dates(Nanos now) const;

  // Each with its number.
  std::map<VersionId, uint32_t> all() const;
  // Those of each run, from its first to its deletion. Records are handed down only within a line.
  std::vector<std::vector<VersionId>> lines() const;
  // Those of the snapshots that `expiry` leaves.
  std::set<VersionId> shown(const pb::Expiry& expiry) const;
  // Those, and the versions of a friend whose values they still use.
  std::set<VersionId> kept(const CatalogView& view, const pb::Expiry& expiry) const;
  std::set<VersionId> kept(const CatalogView& view) const { return kept(view, expiry_); }

 private:
  struct Stay {
    VersionId id;
    uint32_t version = 0;
    size_t line = 0;
    uint64_t first = 0;
    uint64_t end = UINT64_MAX;
  };

  std::vector<Stay> stays_;
  std::map<uint32_t, size_t> current_;  // Of those, by run.
  size_t lines_ = 0;
  std::vector<uint64_t> revisions_;
  // Each agreed one, and how many of `revisions_` it bounds. With 0, a time that had only come by then.
  std::vector<std::pair<Nanos, size_t>> dates_;
  pb::Expiry expiry_;
};

}  // namespace corrow::dataset
