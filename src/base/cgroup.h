#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>

namespace corrow {

// The tightest limits of a process's control groups and those above them, as a container or systemd sets
// them.
struct CgroupLimits {
  unsigned cores = std::numeric_limits<unsigned>::max();  // A quota of time, rounded up to whole cores.
  uint64_t memory = std::numeric_limits<uint64_t>::max();
};

// Of versions 1 and 2. `membership` lists the groups, which lie under `mount`.
CgroupLimits read_cgroup_limits(const std::filesystem::path& membership = "/proc/self/cgroup",
                                const std::filesystem::path& mount = "/sys/fs/cgroup");

}  // namespace corrow
