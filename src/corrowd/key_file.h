#pragma once

#include <filesystem>

#include "keys.pb.h"

// A node's copy of the book of keys, which outlasts the catalog.
namespace corrow {

// Empty if there is none, or it is damaged or another cluster's.
proto::KeyBook read_key_file(const std::filesystem::path& file, const std::string& cluster);
// Does nothing if the file holds it already. Throws if it can't be written.
void write_key_file(const std::filesystem::path& file, const std::string& cluster, proto::KeyBook book);

}  // namespace corrow
