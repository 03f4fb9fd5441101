#pragma once

#include <set>

#include "snapshots/run_table.h"

namespace corrow::dataset {

// Also of one that is freed, unless release 0.7.0 has freed it.
std::optional<int64_t> rows_of(const pb::Version& version);

// Which versions of a run mean the same event by each number.
//
// A version may descend from an earlier one that has all its events, or only such. So the versions form
// trees, and each step on the way from one to another only loses events, or only gains. A number can change
// its event only if one step loses it and a later one gains it.
class Pedigree {
 public:
  // `history` is the run's in `dataset`, with the versions that have expired.
  Pedigree(const CatalogView& view, const std::string& dataset, std::span<const pb::Change::Run> history);

  // These take the versions' writes.
  bool agree(uint64_t one, uint64_t other) const;
  bool has_all_of(uint64_t whole, uint64_t part) const;

  // Release 0.7.0 took the version `made` for the same events by its records alone, and so does agree() until
  // there is a verdict. The others are the nearest versions on either side of that step that can be read.
  struct Doubt {
    uint64_t made;
    uint64_t earlier;
    uint64_t later;

    auto operator<=>(const Doubt&) const = default;
  };
  using Doubts = std::set<Doubt>;
  Doubts doubts() const;
  Doubts doubts_between(uint64_t one, uint64_t other) const;

 private:
  struct Step {
    uint64_t from = 0;
    std::optional<int64_t> gained;  // Unknown if release 0.7.0 both made and freed a version.
    bool reuses = false;
    bool is_unchecked = false;
  };
  // The version and those that it descends from, the latest first.
  std::vector<uint64_t> line_of(uint64_t write) const;
  // Nullopt if there is none. It leaves out steps that only lead back to the same events.
  std::optional<std::vector<Step>> way(uint64_t from, uint64_t to) const;
  static Step unrecorded_step(const CatalogView& view, const std::string& dataset,
                              std::span<const pb::Change::Run> before, const pb::Change::Run& made);

  std::map<uint64_t, Step> steps_;        // By the write that each leads to.
  std::map<uint64_t, uint64_t> digests_;  // Of the fields, by write.
  std::vector<uint64_t> stored_;          // Those that are not freed, the earliest first.
};

// The catalog's verdict on a Doubt: whether numbers have gone to other events.
std::optional<bool> find_slip(const CatalogView& view, VersionId made);
void put_slip(Transaction& transaction, VersionId made, bool slipped);

}  // namespace corrow::dataset
