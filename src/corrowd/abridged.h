#pragma once

#include "base/json.h"

namespace corrow {

// The start of a text, in whole UTF-8 characters, with "..." for any more.
std::string abridged_text(std::string_view text);

// A request as it may be shown and kept: a few kB at most, with "..." for what is left out, and without a
// token or addresses, which give access. Its keys have been checked: see gateway/request_keys.h.
Json abridged_request(const Json& request);

}  // namespace corrow
