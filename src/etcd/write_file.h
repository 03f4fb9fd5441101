#pragma once

#include <filesystem>
#include <string_view>

namespace corrow::etcd {

// Replaces the file in one step, which survives a power cut once this returns.
void write_file(const std::filesystem::path& path, std::string_view content);
// Renames within a folder, which likewise survives a power cut.
void rename_file(const std::filesystem::path& from, const std::filesystem::path& to);
// Makes the names in it survive a power cut. Throws kRetry.
void sync_folder(const std::filesystem::path& folder);
// In place, with one sync, so a crash may leave anything. Throws kRetry.
void overwrite_file(const std::filesystem::path& path, std::string_view content);

}  // namespace corrow::etcd
