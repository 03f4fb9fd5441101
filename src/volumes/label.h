#pragma once

#include "base/types.h"
#include "store/fragment_file.h"

// A label ends an object of copies, and says what it holds to a reader who has no catalog.
namespace corrow::cluster {

// What follows a label in its object.
inline constexpr uint32_t kLabelTrailerBytes = 12;

void append_label(Bytes& object, std::string_view label);
// Empty if the object has none. Throws as FragmentFile::read_blocks.
Bytes read_label(FragmentFile& object);

}  // namespace corrow::cluster
