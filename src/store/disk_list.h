#pragma once

#include "store/file_system.h"

// A node's own folder names its other disks, so that one which is retiring is opened again after a restart.
namespace corrow {

// None if the file is missing, or was copied here from another folder, whose node may be using those disks.
std::vector<std::string> read_disk_list(FileSystem& files, const std::string& own);
// Does nothing if the file says so already. Throws kRetry.
void write_disk_list(FileSystem& files, const std::string& own, const std::vector<std::string>& folders);

}  // namespace corrow
