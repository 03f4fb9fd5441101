#pragma once

#include <cstdint>
#include <thread>

namespace corrow {

// The allocator keeps freed memory for some seconds, and no budget counts that. While this thread lives, it
// goes back to the kernel at once whenever the process has more than `bytes`.
std::jthread return_freed_memory_beyond(uint64_t bytes);

}  // namespace corrow
