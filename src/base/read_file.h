#pragma once

#include <filesystem>

#include "base/error.h"
#include "base/types.h"

namespace corrow {

// The whole file. Throws `if_unreadable` if it can't be read.
Bytes read_file(const std::filesystem::path& path, Fault if_unreadable);

}  // namespace corrow
