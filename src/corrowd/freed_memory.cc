#include "corrowd/freed_memory.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <format>
#include <fstream>

#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kLookEvery = 50ms;

uint64_t resident_bytes() {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::jthread return_freed_memory_beyond(uint64_t bytes) {
  return run_periodically("memory", kLookEvery, [bytes](const std::stop_token&) {
    if (resident_bytes() > bytes)
      mallctl(std::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
  });
}

}  // namespace corrow
