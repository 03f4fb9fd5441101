#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace corrow {

inline constexpr uintptr_t kHugePage = 2 << 20;

// As bytes.reserve(size), for megabytes that will be written from start to end. It asks for huge pages,
// because a fault for each small page costs more than filling it.
inline void reserve_large(Bytes& bytes, size_t size) {
  // The allocator keeps this much apart from its heaps, and returns it to the kernel as soon as it is freed.
  constexpr size_t kMappedApart = 32 << 20;
  bytes.reserve(size > 2 * kHugePage ? std::max(size, kMappedApart) : size);
  const size_t skipped = -reinterpret_cast<uintptr_t>(bytes.data()) % kHugePage;
  if (size >= skipped + kHugePage)
    madvise(bytes.data() + skipped, (size - skipped) / kHugePage * kHugePage, MADV_HUGEPAGE);
}

}  // namespace corrow
