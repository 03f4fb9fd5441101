#pragma once

#include <map>

#include "snapshots/run_table.h"

// The types of a friend's columns. See docs/formats/datasets.md, "Friends".
namespace corrow::dataset {

// What decides the type of some values of one column.
struct AddedType {
  // The numbers are stored.
  enum Trait : uint8_t { kGiven = 1, kNegative = 2, kBeyondInt64 = 4, kBeyondFloat64 = 8 };
  static uint32_t traits_of(long double value);
  // Those that any value of the type may have.
  static uint32_t traits_within(Type type);

  // The order of joining makes no difference.
  void join(const AddedType& other);
  // The one in which searches read them.
  Type settled() const;
  // Whether that holds all values with these traits.
  bool holds(uint32_t some_traits) const;
  bool holds_all() const { return holds(traits); }

  Type common;  // To the types that they came in. Nulls have a say only while there is no value.
  uint32_t traits = 0;
};

using AddedTypes = std::map<std::string, AddedType>;  // By column.
void join_types(AddedTypes& all, const AddedTypes& more);

// Those of a version of a friend's run, unless it is from a release that recorded none.
std::optional<AddedTypes> recorded_types(const pb::Version& version);

// Throws kInput if a revert of a friend's run to `version` would leave a column that no type holds.
void check_reverted_types(const CatalogView& view, const RunTable& table, VersionId version);

// For a column that does not hold all.
[[noreturn]] void fail_no_type(const std::string& name, const AddedType& type);

}  // namespace corrow::dataset
