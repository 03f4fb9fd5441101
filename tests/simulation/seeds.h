#pragma once

#include <gtest/gtest.h>

#include <sstream>

namespace corrow {

inline auto seeds(uint64_t last = 12) {
  uint64_t first = 1;
  char dash = 0;
  if (const char* range = std::getenv("CORROW_SEEDS")) std::istringstream(range) >> first >> dash >> last;
  return testing::Range(first, last + 1);
}

}  // namespace corrow
