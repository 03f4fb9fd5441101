#pragma once

#include <string_view>

namespace corrow::etcd {

// Whether a backup ends in its SHA-256, and every record in it is in its place and has the right checksum.
bool is_intact(std::string_view backup);

}  // namespace corrow::etcd
