#pragma once

#include <filesystem>
#include <string_view>

namespace corrow::etcd {

// Whether a backup ends in its SHA-256, and every record in it is in its place and has the right checksum.
bool is_intact(std::string_view backup);

// Whether either of a database's first two pages is sound. etcd can't open it otherwise, but runs on.
bool has_a_head(const std::filesystem::path& database);

}  // namespace corrow::etcd
