#pragma once

#include <algorithm>
#include <cstddef>

namespace corrow {

// How many events a look may take in at a time, while its page holds `held` others in the same engine. Looks
// nest as classes do, and each event costs about 100 bytes until the innermost is done. So each gets half of
// the room that is left, and enough to make progress.
inline size_t room_for_look(size_t held) {
  constexpr size_t kMostHeld = 1 << 19;
  constexpr size_t kLeast = 1 << 12;
  return std::max((kMostHeld - std::min(held, kMostHeld)) / 2, kLeast);
}

}  // namespace corrow
