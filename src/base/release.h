#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace corrow {

// Numbers a set of calls between nodes and of stored formats. A cluster works at one level, which an
// administrator raises: see membership/upgrade.h. Release 0.4.0 has level 4, and earlier ones have none.
using Level = uint8_t;

// Of releases 0.7.0 and 0.8.0, and stored format 6.
inline constexpr Level kLevel7 = 7;
// Of release 0.9.0, and stored format 7.
inline constexpr Level kLevel8 = 8;
// Of release 0.10.0, and stored format 8.
inline constexpr Level kLevel9 = 9;

struct Release {
  std::string_view name;
  Level oldest;  // That of the release before, or `level` if the two can't run together.
  Level level;
  std::string_view oldest_name;  // Of the earliest release that may run beside this one.

  bool works_at(uint32_t other) const { return oldest <= other && other <= level; }
  // Whether it takes calls from a release of that level. The next one still speaks this one's.
  bool hears(uint32_t caller) const { return oldest <= caller && caller <= level + 1U; }
  // Whether the release of that name is earlier than any that may run beside this one.
  bool has_outgrown(std::string_view other) const;
};

const Release& this_release();

class NeedsUpgrade : public Error {
 public:
  explicit NeedsUpgrade(std::string_view feature);
};

// The gate for what a client asks, and the release before can't do or would answer otherwise. A search gives
// the level at which it began.
inline void require_level(Level in_force, Level needed, std::string_view feature) {
  if (in_force < needed) throw NeedsUpgrade(feature);
}

// Every release from 0.4.0 on answers this call from any other.
inline constexpr std::string_view kReleaseMethod = "release";

}  // namespace corrow
