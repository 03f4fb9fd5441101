#pragma once

#include "base/json.h"
#include "net/port_memory.h"

namespace corrow {

inline constexpr size_t kMaxRequestBytes = 32 << 20;

// Takes time in proportion to the text, and charges `memory` for the result. Throws kInput unless it is a
// JSON object within the limits.
Json parse_request(std::string_view text, PortMemory::Share& memory);
// `charge` is told of the memory that the result takes, bit by bit.
Json parse_request(std::string_view text, const std::function<void(size_t bytes)>& charge);

}  // namespace corrow
