#include "corrowd/freed_memory.h"

#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <format>
#include <fstream>

#include "base/error.h"
#include "base/threads.h"

namespace corrow {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr uint64_t kMostBytesInNanosecond = 4;  // Of fresh pages that a core can touch.

uint64_t resident_bytes() {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

}  // namespace

void keep_freed_stretches() {
  unsigned arenas = 0;  // The one for large blocks comes after these.
  size_t size = sizeof arenas;
  mallctl("opt.narenas", &arenas, &size, nullptr, 0);
  for (unsigned arena = 0; arena < arenas; ++arena) {
    dallocx(mallocx(1, MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE), 0);  // An arena is made when it is used.
    size_t never = SIZE_MAX;
    const std::string setting = std::format("arena.{}.oversize_threshold", arena);
    check(mallctl(setting.c_str(), nullptr, nullptr, &never, sizeof never) == 0, "the allocator is set");
  }
}

int64_t allocated_by_thread() {
  const auto counter = [](const char* name) {
    const uint64_t* bytes = nullptr;
    size_t size = sizeof bytes;
    check(mallctl(name, static_cast<void*>(&bytes), &size, nullptr, 0) == 0, "the allocator counts bytes");
    return bytes;
  };
  thread_local const uint64_t* const allocated = counter("thread.allocatedp");
  thread_local const uint64_t* const freed = counter("thread.deallocatedp");
  return static_cast<int64_t>(*allocated - *freed);
}

std::jthread return_freed_memory_beyond(uint64_t bytes) {
  return run_periodically("memory", kLookEvery, [bytes](const std::stop_token& stop) {
    if (const uint64_t resident = resident_bytes(); resident > bytes) {
      mallctl(std::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
    } else {
      sleep_for(static_cast<int64_t>((bytes - resident) / (kMostBytesInNanosecond * core_count())) * 1ns,
                stop);
    }
  });
}

}  // namespace corrow
