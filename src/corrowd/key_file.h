#pragma once

#include <filesystem>

#include "keys.pb.h"

// A node's copy of the book of keys, which outlasts the catalog.
namespace corrow {

// Empty if there is none, or it is damaged.
proto::KeyBook read_key_file(const std::filesystem::path& file);
// Does nothing if the file holds it already. Throws if it can't be written.
void write_key_file(const std::filesystem::path& file, const proto::KeyBook& book);

}  // namespace corrow
