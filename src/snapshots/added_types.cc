#include "snapshots/added_types.h"

#include <cmath>

#include "base/common_type.h"

namespace corrow::dataset {

uint32_t AddedType::traits_of(long double value) {
  const bool is_rounded = std::islessgreater(value, static_cast<long double>(static_cast<double>(value)));
  return kGiven | (value < 0 ? kNegative : 0) | (value > INT64_MAX ? kBeyondInt64 : 0) |
         (is_rounded ? kBeyondFloat64 : 0);
}

// Sign and size mean nothing to a column that has floats.
uint32_t AddedType::traits_within(Type type) {
  if (type == Type::kUInt64) return kGiven | kBeyondInt64 | kBeyondFloat64;
  if (type == Type::kInt64) return kGiven | kNegative | kBeyondFloat64;
  return kGiven | (is_signed(type) ? kNegative : 0);
}

void AddedType::join(const AddedType& other) {
  if ((traits & kGiven) == (other.traits & kGiven)) {
    common = common_type(common, other.common);
  } else if ((other.traits & kGiven) != 0) {
    common = other.common;
  }
  traits |= other.traits;
}

Type AddedType::settled() const {
  return common == Type::kUInt64 && (traits & kNegative) != 0 ? Type::kInt64 : common;
}

bool AddedType::holds(uint32_t some_traits) const {
  if (is_float(common)) return (some_traits & kBeyondFloat64) == 0;
  return settled() == Type::kUInt64 || (some_traits & kBeyondInt64) == 0;
}

void join_types(AddedTypes& all, const AddedTypes& more) {
  for (const auto& [name, type] : more) all.try_emplace(name, type).first->second.join(type);
}

std::optional<AddedTypes> recorded_types(const pb::Version& version) {
  AddedTypes types;
  for (const pb::Version::Field& field : version.addition().columns()) {
    if (!field.has_traits()) return std::nullopt;
    types.emplace(field.name(), AddedType{static_cast<Type>(field.type()), field.traits()});
  }
  return types;
}

void check_reverted_types(const CatalogView& view, const RunTable& table, VersionId version) {
  if (!an_addition_in(view, table)) return;
  AddedTypes all;
  for (const RunTable::Entry& entry : table.closed) {
    if (const auto own = recorded_types(*version_of(view, entry.id.run == version.run ? version : entry.id)))
      join_types(all, *own);
  }
  for (const auto& [name, type] : all)
    if (!type.holds_all()) fail_no_type(name, type);
}

void fail_no_type(const std::string& name, const AddedType& type) {
  fail(Fault::kInput,
       "column '{}' would have both {}, and no type holds them all: add the values under another name, or "
       "replace the others first",
       name,
       is_float(type.common) ? "floats and integers that a float64 would round"
                             : "negative integers and some of 2^63 or more");
}

}  // namespace corrow::dataset
