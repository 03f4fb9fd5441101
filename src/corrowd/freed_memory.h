#pragma once

#include <cstdint>
#include <thread>

namespace corrow {

// Left alone, the allocator also returns small blocks at once if they add up to a stretch of kMappedApart. A
// load's batches and parts do, and the next ones then need fresh pages.
void keep_freed_stretches();

// For Meter::measure_by().
int64_t allocated_by_thread();

// The allocator keeps freed memory for some seconds, and no budget counts that. While this thread lives, it
// goes back to the kernel at once whenever the process has more than `bytes`.
std::jthread return_freed_memory_beyond(uint64_t bytes);

}  // namespace corrow
