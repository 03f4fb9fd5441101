#pragma once

#include "base/json.h"
#include "net/port_memory.h"

namespace corrow {

inline constexpr size_t kMaxRequestBytes = 32 << 20;

// Takes time in proportion to the text, and charges `memory` for the result. Throws kInput unless it is a
// JSON object within the limits.
Json parse_request(std::string_view text, PortMemory::Share& memory);

}  // namespace corrow
