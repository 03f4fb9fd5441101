#pragma once

#include "snapshots/run_table.h"

namespace corrow::dataset {

// Also of one that is freed, unless release 0.7.0 has freed it.
std::optional<int64_t> rows_of(const pb::Version& version);

// Whether the two have the same rows, and no number with another record, by their digests.
bool has_same_events(const pb::Version& one, const pb::Version& other);

// That of a version with just the numbers of the one that `write` made, or fewer.
pb::Numbering kept_numbering(uint64_t write);

// As read_history() for the latest revision, but a deletion does not end a run's history.
History whole_history(const CatalogView& view, const std::string& dataset);

// Which versions of a run mean the same event by each number. See docs/formats/datasets.md, "Numberings".
class Numberings {
 public:
  // Comparisons that the catalog may lack, by the versions' writes.
  using Checks = std::map<uint64_t, pb::Numbering>;

  // `history` is the run's from whole_history().
  Numberings(const CatalogView& view, std::span<const pb::Change::Run> history, const Checks& checks = {});

  struct Version {
    VersionId id;
    uint32_t number = 0;
    uint64_t replaced = 0;                // The write of the version before, or 0 for a first one.
    std::optional<pb::Numbering> stated;  // Nullopt if an earlier release made it, and it is not yet checked.
    uint64_t numbering = 0;
    std::optional<int64_t> rows;
  };
  // In the order in which they were made.
  const std::vector<Version>& versions() const { return versions_; }

  // These take the versions' writes.
  bool agree(uint64_t one, uint64_t other) const { return numbering_of(one) == numbering_of(other); }
  bool all_agree_with(uint64_t write) const;
  // Whether no version has had a number that this one lacks, so that it may gain events.
  bool is_complete(uint64_t write) const;
  // Tells the owner how to make the two agree, if that is possible.
  std::string how_to_vouch(const std::string& dataset, uint64_t one, uint64_t other) const;

  // Whether a number and a time may mean one event in one version, and another in the next.
  bool times_mislead() const;

 private:
  const Version* find(uint64_t write) const;
  uint64_t numbering_of(uint64_t write) const;

  std::vector<Version> versions_;
};

}  // namespace corrow::dataset
