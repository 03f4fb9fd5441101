#pragma once

#include <functional>

#include "base/json.h"

namespace corrow {

// Takes time in proportion to the text, unlike Json::parse(). `charge` is told of the memory that the result
// takes, bit by bit. Throws kInput if it is malformed, or too deep or wide for a request.
Json parse_json(std::string_view text, const std::function<void(size_t bytes)>& charge = [](size_t) {});

}  // namespace corrow
