#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>

#include "base/threads.h"
#include "base/types.h"

namespace corrow {

inline constexpr uintptr_t kHugePage = 2 << 20;

// As bytes.reserve(size), for megabytes that will be written from start to end. It asks for huge pages,
// because a fault for each small page costs more than filling it.
inline void reserve_large(Bytes& bytes, size_t size) {
  // The allocator maps this much apart from its heaps, and so returns it to the kernel when it is freed.
  constexpr size_t kMappedApart = 32 << 20;
  bytes.reserve(size > 2 * kHugePage ? std::max(size, kMappedApart) : size);
  const size_t skipped = -reinterpret_cast<uintptr_t>(bytes.data()) % kHugePage;
  if (size >= skipped + kHugePage)
    madvise(bytes.data() + skipped, (size - skipped) / kHugePage * kHugePage, MADV_HUGEPAGE);
}

// Has other cores fetch the huge pages that start in [from, to) of the room in `bytes`, before they are
// written. In a virtual machine one can take milliseconds. It changes no byte, so `bytes` may go meanwhile.
inline void fetch_pages(ThreadPool* helpers, Bytes& bytes, size_t from, size_t to) {
  const size_t skipped =
      -reinterpret_cast<uintptr_t>(bytes.data() + std::min(from, bytes.capacity())) % kHugePage;
  for (size_t at = from + skipped; at < to && at + kHugePage <= bytes.capacity(); at += kHugePage) {
    if (helpers == nullptr || core_count() == 1) return;
    helpers->post([page = bytes.data() + at] { madvise(page, kHugePage, MADV_POPULATE_WRITE); });
  }
}

}  // namespace corrow
