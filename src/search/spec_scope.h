#pragma once

#include "search/spec_entry.h"

namespace corrow {

// Reads the keys of `search` that restrict the prompt: runs, times, events and gap_margin. Throws kInput.
void read_scope(const SpecEntry& search, SearchSpec& spec);

}  // namespace corrow
