#pragma once

#include <cstdint>
#include <string_view>

namespace corrow {

// Numbers a set of calls between nodes and of stored formats. A cluster works at one level, which an
// administrator raises: see membership/upgrade.h. Release 0.4.0 has level 4, and earlier ones have none.
using Level = uint8_t;

// Of release 0.5.0, and stored format 4.
inline constexpr Level kLevel5 = 5;
// Of release 0.6.0.
inline constexpr Level kLevel6 = 6;
// Of releases 0.7.0 and 0.8.0, and stored format 6.
inline constexpr Level kLevel7 = 7;
// Of release 0.9.0, and stored format 7.
inline constexpr Level kLevel8 = 8;

struct Release {
  std::string_view name;
  Level oldest;  // That of the release before, or `level` if the two can't run together.
  Level level;
  std::string_view oldest_name;  // Of the release whose level is `oldest`.

  bool works_at(uint32_t other) const { return oldest <= other && other <= level; }
  // Whether it takes calls from a release of that level. The next one still speaks this one's.
  bool hears(uint32_t caller) const { return oldest <= caller && caller <= level + 1U; }
};

const Release& this_release();

// Every release from 0.4.0 on answers this call from any other.
inline constexpr std::string_view kReleaseMethod = "release";

}  // namespace corrow
