#pragma once

#include "load/merge.h"
#include "load/staging.h"

namespace corrow::dataset {

// A version of a run, as a reprocessing takes raw records from it.
struct Ancestor {
  enum class Role : uint8_t { kCurrent, kEarlier, kOfOtherNumbering };

  // Scratch segments, made from the labels of its packs, may stand in for those that are written off.
  Sequence segments;
  // Written off, so nothing says which events they had.
  Sequence lost;
  // But `segments` have all of those that had a record.
  bool has_all_records = true;
  uint64_t write = 0;     // Of the version whose events these are.
  bool is_whole = false;  // `segments` are all of that version's own.
  // If there is one, `segments` may have events that the version had dropped. Then they hold only for an
  // upload whose records come to this digest, which is the version's.
  std::optional<uint64_t> proof;
  Role role = Role::kCurrent;
  bool is_forebear = false;  // The current version descends from it by reprocessings without `raw`.

  bool may_have_lost(uint64_t event) const;
};

// What is left of the version's own segments.
Ancestor as_left(const CatalogView& view, VersionId id);

// The versions in a run's `history`, the current one first. Earlier ones still know the events that it has
// dropped. `alike` are those that agree with the current one. Empty if none has a record.
std::vector<Ancestor> ancestors_of(Context& context, Staging& scratch,
                                   std::span<const pb::Change::Run> history, const std::set<uint64_t>& alike);

}  // namespace corrow::dataset
