#include "base/cgroup.h"

#include <algorithm>
#include <fstream>
#include <string>

namespace corrow {
namespace {

namespace fs = std::filesystem;

// 0 if there is no such file, or it says "max" or -1.
uint64_t number_in(const fs::path& path, int position = 0) {
  std::ifstream file(path);
  int64_t number = 0;
  for (int at = 0; at <= position; ++at) file >> number;
  return file && number > 0 ? number : 0;
}

void tighten(CgroupLimits& limits, const fs::path& group) {
  for (const auto& [quota, period] :
       {std::pair(number_in(group / "cpu.max"), number_in(group / "cpu.max", 1)),
        std::pair(number_in(group / "cpu.cfs_quota_us"), number_in(group / "cpu.cfs_period_us"))}) {
    if (quota > 0 && period > 0)
      limits.cores = std::min<uint64_t>(limits.cores, (quota + period - 1) / period);
  }
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (const uint64_t bytes = number_in(group / name)) limits.memory = std::min(limits.memory, bytes);
  }
}

}  // namespace

// A line is "ID:CONTROLLERS:PATH", with no controllers in version 2. A container may see its own group at the
// top of the mount and none at the path.
CgroupLimits read_cgroup_limits(const fs::path& membership, const fs::path& mount) {
  CgroupLimits limits;
  std::ifstream lines(membership);
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    fs::path group = mount / controllers;
    tighten(limits, group);
    for (const fs::path& step : fs::path(path).relative_path()) tighten(limits, group /= step);
  }
  return limits;
}

}  // namespace corrow
