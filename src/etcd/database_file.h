#pragma once

#include <string_view>

namespace corrow::etcd {

// Whether every record in a member's database, or a backup, is in its place and has the right checksum.
bool is_intact(std::string_view database);

}  // namespace corrow::etcd
