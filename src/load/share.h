#pragma once

#include <cstdint>

namespace corrow::dataset {

// How often something held among a run's events.
struct Share {
  uint64_t held = 0;
  uint64_t failed = 0;

  void add(bool holds) { ++(holds ? held : failed); }
  // Nearer to always than to every other time. A counter may start again, and a cut may take a neighbour.
  bool is_rule() const { return held > 3 * failed; }
  Share opposite() const { return {failed, held}; }
};

}  // namespace corrow::dataset
