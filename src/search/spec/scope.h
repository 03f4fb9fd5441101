#pragma once

#include "search/spec/entry.h"

namespace corrow {

// Reads the keys of `search` that restrict the prompt: runs, times, events and gap_margin. Throws kInput.
void read_scope(const SpecEntry& search, SearchSpec& spec);

// Reads live time's option `per`. Throws kInput.
PerSpec read_per(const SpecEntry& entry);

std::optional<uint32_t> run_number(std::string_view text);
// ISO 8601, or an integer of nanoseconds.
std::optional<Nanos> as_time(const Json& json);

}  // namespace corrow
