#pragma once

#include <filesystem>

#include "corrowd/memory_plan.h"
#include "etcd/etcd.h"
#include "node/node.h"

namespace corrow {

// A node's configuration file, as in docs/configuration.md.
struct Config {
  MemoryPlan memory{usable_memory(), core_count()};
  uint64_t request_bytes = 0;  // In place of the plan's, unless it is 0.
  std::string listen;
  std::string metrics;  // HOST:PORT; empty for none.
  std::string boot_id;  // See boot_id.h.
  std::vector<NodeAddress> nodes;
  NodeOptions node;
  EtcdOptions etcd;
};

// Throws kInput.
Config read_config(const std::filesystem::path& file);

}  // namespace corrow
