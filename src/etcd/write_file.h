#pragma once

#include <filesystem>
#include <string_view>

namespace corrow::etcd {

// Replaces the file in one step, which survives a power cut once this returns.
void write_file(const std::filesystem::path& path, std::string_view content);

}  // namespace corrow::etcd
