#pragma once

#include <cstdint>

namespace corrow {

// A node's default budgets, in bytes. From 4 GB on they leave kRestBytes of the machine's memory.
struct MemoryPlan {
  // For what has no budget: the program, its catalog and member, and small requests.
  static constexpr uint64_t kRestBytes = 320 << 20;

  MemoryPlan(uint64_t memory, unsigned cores);

  uint64_t arriving;    // From clients. The largest batch must fit.
  uint64_t arrived;     // From clients, and not yet taken by an operation.
  uint64_t for_method;  // From other nodes. Two methods carry writes.
  uint64_t appends;     // The largest batch must fit.
  uint64_t loads;
  uint64_t cache;
  uint64_t reading;   // The cache, and what searches and fetches have beside it.
  uint64_t requests;  // Searches and fetches. They borrow from the cache what `reading` lacks.
};

}  // namespace corrow
