#pragma once

#include "store/extent.h"

namespace corrow {

// Stored formats 1 and 2 have a folder for each volume, and in it a file for each fragment. This moves those
// of one folder into extents, damage and all, and deletes each file once its bytes are synced there. It needs
// little free space, and may be cut short at any point and run again. A file that can't be read stays.
void move_old_files(FileSystem& files, const std::string& folder, uint64_t volume,
                    const std::function<Extent&(ExtentId)>& extent_for);

}  // namespace corrow
