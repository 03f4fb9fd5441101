#pragma once

#include <initializer_list>

#include "search/spec/spec.h"

namespace corrow {

// A part of a request's JSON and its place there, such as `vetoes[1].window`. A missing key reads as null.
// Each reader throws kInput, with the place, for a value of the wrong sort.
class SpecEntry {
 public:
  // `json` must outlive the entry and its parts.
  SpecEntry(const Json& json, std::string place) : json_(&json), place_(std::move(place)) {}

  const Json& json() const { return *json_; }
  const std::string& place() const { return place_; }
  bool given() const { return !json_->is_null(); }
  [[noreturn]] void refuse(std::string_view message) const;
  // Says that the value must be `wanted`, and what it is instead.
  [[noreturn]] void refuse_sort(std::string_view wanted) const;

  // For allow() and operator[]: this object, with the keys of `under` wherever it has none.
  SpecEntry over(const Json& under) const;
  // Checks that this is an object with no other keys.
  void allow(std::initializer_list<std::string_view> keys) const;
  SpecEntry operator[](const std::string& key) const;
  // Null has no items or members.
  std::vector<SpecEntry> items(size_t most) const;
  // The same items, without the cost of naming their places; and one of them with its place.
  const Json& list(size_t most) const;
  SpecEntry item(size_t index) const;
  std::vector<std::pair<std::string, SpecEntry>> members(size_t most) const;
  // A list of exactly two, like `example`.
  std::pair<SpecEntry, SpecEntry> two(std::string_view example) const;

  std::string text() const;
  uint64_t whole(uint64_t least, uint64_t most) const;
  // The index of the text among `choices`.
  size_t choice(std::initializer_list<std::string_view> choices) const;
  expr::Text expression() const;
  expr::Expression cut(const expr::Scope& scope) const;
  // Text with a unit, or integer nanoseconds.
  Nanos offset() const;
  Offsets offsets() const;

 private:
  const Json* json_;
  const Json* under_ = nullptr;
  std::string place_;
};

// Nullopt unless `json` is an integer from 0 up.
std::optional<uint64_t> as_unsigned(const Json& json);

}  // namespace corrow
