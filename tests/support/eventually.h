#pragma once

#include <functional>
#include <thread>

#include "base/types.h"

namespace corrow {

// False if `holds` has not come true within a minute.
inline bool eventually(const std::function<bool()>& holds) {
  const auto deadline = Clock::now() + 60s;
  while (!holds()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

}  // namespace corrow
