#pragma once

#include <filesystem>
#include <string_view>

#include "base/types.h"

namespace corrow::etcd {

// Throws kMissing if the file can't be read.
Bytes read_file(const std::filesystem::path& path);

// Replaces the file in one step, which survives a power cut once this returns.
void write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace corrow::etcd
