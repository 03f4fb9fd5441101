#include "base/cgroup.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "base/types.h"

namespace corrow {
namespace {

namespace fs = std::filesystem;

CgroupLimits limits_of(const std::map<std::string, std::string>& files) {
  const fs::path root = fs::temp_directory_path() / std::format("cgroup-{}", random_id());
  for (const auto& [name, text] : files) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }
  const CgroupLimits limits = read_cgroup_limits(root / "self", root);
  fs::remove_all(root);
  return limits;
}

TEST(Cgroup, TheTightestLimitOfAnyLevelCounts) {
  const CgroupLimits limits = limits_of({{"self", "0::/a.slice/b:c.service"},
                                         {"cpu.max", "max 100000"},
                                         {"a.slice/cpu.max", "250000 100000"},
                                         {"a.slice/memory.max", "8000000000"},
                                         {"a.slice/b:c.service/cpu.max", "800000 100000"},
                                         {"a.slice/b:c.service/memory.max", "max"},
                                         {"a.slice/b:c.service/memory.high", "6000000000"},
                                         {"other/memory.max", "1"}});
  EXPECT_EQ(limits.cores, 3U);
  EXPECT_EQ(limits.memory, 6'000'000'000U);
}

TEST(Cgroup, AContainerOfVersion1SeesItsGroupAtTheTop) {
  const CgroupLimits limits = limits_of({{"self", "4:memory:/docker/1f\n2:cpu,cpuacct:/docker/1f\n0::/"},
                                         {"cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                                         {"cpu,cpuacct/cpu.cfs_period_us", "100000"},
                                         {"memory/memory.limit_in_bytes", "4096"}});
  EXPECT_EQ(limits.cores, 1U);
  EXPECT_EQ(limits.memory, 4096U);
}

TEST(Cgroup, NoLimitIsNoLimit) {
  for (const CgroupLimits& limits : {limits_of({}), limits_of({{"self", "1:cpu:/\n0::/"},
                                                               {"memory.max", "max"},
                                                               {"cpu/cpu.cfs_quota_us", "-1"},
                                                               {"cpu/cpu.cfs_period_us", "100000"}})}) {
    EXPECT_EQ(limits.cores, CgroupLimits().cores);
    EXPECT_EQ(limits.memory, CgroupLimits().memory);
  }
}

}  // namespace
}  // namespace corrow
