#pragma once

#include "friends/parts.h"
#include "snapshots/pedigree.h"

namespace corrow::dataset {

// Tells whether a friend's values hold for a version of their run in the dataset `of`. For one thread.
class Following {
 public:
  explicit Following(std::string of) : of_(std::move(of)) {}

  // `parts` are those of a friend's version that has `numbered_by`. A yes holds unless any_has_slipped() of
  // the `doubts` that it adds.
  bool follows(const CatalogView& view, uint64_t numbered_by, std::span<const Part> parts, VersionId version,
               Pedigree::Doubts& doubts);

 private:
  struct Past {
    std::vector<pb::Change::Run> history;
    std::map<uint64_t, uint64_t> writes;  // By the revision from which each was current.
  };
  const Past& past_of(const CatalogView& view, uint32_t run);

  const std::string of_;
  uint64_t revision_ = 0;  // Up to which `runs_` go.
  std::map<uint32_t, Past> runs_;
};

}  // namespace corrow::dataset
