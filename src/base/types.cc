#include "base/types.h"

#include <random>

namespace corrow {

uint64_t random_id() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace corrow
