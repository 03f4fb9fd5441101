#pragma once

#include <set>

#include "snapshots/run_histories.h"

namespace corrow::dataset {

// Also of one that is freed, unless release 0.7.0 has freed it.
std::optional<int64_t> rows_of(const pb::Version& version);

// Whether the two have the same rows, and no number with another record, as far as their digests can tell.
bool may_have_same_events(const pb::Version& one, const pb::Version& other);

// That of a version with just the numbers of the one that `write` made, or fewer.
pb::Numbering kept_numbering(uint64_t write);

// Whether the upload that made the version may have brought its own raw records.
inline bool has_own_records(const pb::Version& version) {
  return version.inherits_from() == 0 && version.raw_digest() != 0;
}

// Makes the revision that follows `table`, which changes no snapshot.
void put_findings(Transaction& transaction, const std::string& dataset, const RunTable& table,
                  const AgreedTime& time, std::span<const pb::Finding> findings);

// Which versions of a run mean the same event by each number. See docs/formats/datasets.md, "Numberings".
//
// A version holds a set of numberings: its own, those of the versions that were shown to have all its events,
// and those that a Finding gave to any of these. Two versions agree if they share one. So agreement is not
// passed on: a trimmed version agrees with two longer ones that went on differently.
//
// Versions are named by their writes. A copy also knows those of its origin, by their writes there.
// Any other that the run never had agrees only with itself.
class Numberings {
 public:
  // `unsaved` are findings that the catalog may lack.
  Numberings(RunHistories& histories, const CatalogView& view, const std::string& dataset, uint32_t run,
             std::span<const pb::Finding> unsaved = {});

  struct Version {
    VersionId id;
    uint32_t number = 0;
    uint64_t replaced = 0;   // The write of the version before, or 0 for a first one.
    pb::Numbering compared;  // With an earlier version.
    // If not, an earlier release made it, and `compared` counts for nothing until it has been checked.
    bool is_settled = false;
  };
  // In the order in which they were made.
  const std::vector<Version>& versions() const { return versions_; }
  bool are_settled() const;

  // The versions that agree with this one, which is among them.
  std::set<uint64_t> alike(uint64_t write) const;
  bool agree(uint64_t one, uint64_t other) const { return one == other || alike(one).contains(other); }
  bool all_agree_with(uint64_t write) const;
  // Whether it has all the events of each version that agrees with it.
  bool is_complete(uint64_t write) const;
  // The versions that hold each numbering, for those that several hold. As `Finding.alike`, they tell another
  // site all that agrees here.
  std::set<std::set<uint64_t>> groups() const;

  // Whether the run is a copy, and has had numberings at its origin that it may lack here.
  bool is_renumbered_elsewhere() const { return is_renumbered_elsewhere_; }
  // Whether a number and a time may mean one event in one version, and another in another.
  bool times_mislead() const;
  // Tells the owner how to make the two agree, if that is possible.
  std::string how_to_vouch(const std::string& dataset, uint64_t one, uint64_t other) const;

 private:
  // Between places in `versions_`. The places after those stand for an origin's versions, and for the groups
  // that findings have named.
  using Edges = std::multimap<size_t, size_t>;

  const Version* find(uint64_t write) const;
  size_t place_for(uint64_t write);
  void add_within(size_t part, size_t whole);
  std::set<uint64_t> writes_within(std::set<size_t> places) const;

  std::vector<Version> versions_;
  std::map<uint64_t, size_t> places_;  // By write.
  std::vector<uint64_t> writes_;       // By place. A group has 0.
  Edges wholes_;                       // From each version to whatever has all its events.
  Edges parts_;                        // The reverse.
  bool is_renumbered_elsewhere_ = false;
};

}  // namespace corrow::dataset
