#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/types.h"

namespace corrow {

inline constexpr size_t kHugePage = 2 << 20;
// The server's allocator keeps a block of this size apart from its heaps, and returns it to the kernel as
// soon as it is freed.
inline constexpr size_t kMappedApart = 32 << 20;

// What is left of `room` from the first huge page that starts in it.
inline std::span<char> from_huge_page(std::span<char> room) {
  return room.subspan(std::min(-reinterpret_cast<uintptr_t>(room.data()) % kHugePage, room.size()));
}

// Returns those that fit in `room`.
inline std::span<char> ask_for_huge_pages(std::span<char> room) {
  room = from_huge_page(room);
  room = room.first(room.size() / kHugePage * kHugePage);
  if (!room.empty()) madvise(room.data(), room.size(), MADV_HUGEPAGE);
  return room;
}

// As bytes.reserve(size), for megabytes that will be written from start to end. It asks for huge pages,
// because a fault for each small page costs more than filling it.
inline void reserve_large(Bytes& bytes, size_t size) {
  bytes.reserve(size > 2 * kHugePage ? std::max(size, kMappedApart) : size);
  ask_for_huge_pages({bytes.data(), size});
}

}  // namespace corrow
