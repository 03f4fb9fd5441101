#pragma once

#include <map>

#include "base/types.h"

namespace corrow::cluster {

// What the head at the start of a pack's first fragment says; 0 if there is none.
uint32_t data_fragments_in_head(std::string_view start);

// The number of data fragments of a coded pack, from equally long starts of some of its fragments, by their
// index. 0 if they don't show it.
uint32_t infer_data_fragments(const std::map<uint32_t, Bytes>& starts, uint32_t usual);

}  // namespace corrow::cluster
