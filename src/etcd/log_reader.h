#pragma once

#include <filesystem>

#include "base/directory.h"
#include "etcd_supervisor.pb.h"

namespace corrow::etcd {

// Reads how far a member's log goes and who votes, from its data directory. etcd itself tells neither
// without first taking part in elections. nullopt if there is no log; throws if it is damaged.
std::optional<Log> read_log(const std::filesystem::path& data, const Directory& directory);

// So that the next reading shows what the disk holds, and not the kernel's cache.
void uncache_log(const std::filesystem::path& data);

}  // namespace corrow::etcd
