#pragma once

#include <filesystem>

#include "etcd/options.h"
#include "etcd_supervisor.pb.h"

namespace corrow::etcd {

// The command line of a member that starts, as `order` says, in the folder `data`.
std::vector<std::string> member_command(const EtcdOptions& options, const Directory& directory,
                                        const std::filesystem::path& data, const Order& order);
std::vector<std::string> member_environment(const EtcdOptions& options);

// The command line that shrinks the database of a stopped member.
std::vector<std::string> defragment_command(const EtcdOptions& options, const std::filesystem::path& data);

// The command line that makes `data` from a backup.
std::vector<std::string> restore_command(const EtcdOptions& options, const Directory& directory,
                                         const std::filesystem::path& data, const Order& order,
                                         const std::filesystem::path& backup);

}  // namespace corrow::etcd
