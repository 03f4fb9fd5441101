#pragma once

#include <algorithm>

#include "search/spec/entry.h"

namespace corrow {

// A search's key `position`. To the engine, the columns that it names are x, y and z, and any stored ones
// that they displace have other names.
class Position {
 public:
  // Throws kInput.
  explicit Position(const SpecEntry& entry);

  bool is_usual() const { return columns_ == kAxes; }
  const std::array<std::string, 3>& columns() const { return columns_; }
  static bool is_axis(std::string_view name) { return std::ranges::contains(kAxes, name); }

  // From the user's name for a column to the engine's, and back.
  std::string inner(const std::string& name) const;
  std::string outer(const std::string& name) const;

 private:
  static inline const std::array<std::string, 3> kAxes{"x", "y", "z"};

  std::array<std::string, 3> columns_ = kAxes;
};

// The key by which a request names columns whose cuts are to be left out. The gateway sets it.
inline constexpr const char* kWithoutKey = "without";
// Among those names, this leaves out the vetoes that go by the pair's position. Before the name of a class or
// near, it leaves that out.
inline constexpr const char* kLooksByPosition = "#position";
// Of a look's condition.
bool reads_place_of_pair(const expr::Expression& where);
// Makes the search pass all that it could, whatever those columns held.
void drop_cuts_on(const SpecEntry& columns, SearchSpec& search);

}  // namespace corrow
