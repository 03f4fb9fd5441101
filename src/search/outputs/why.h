#pragma once

#include "search/search.h"

namespace corrow {

// For a request whose output is "why": what drops each event or pair in the option `events`. Throws kInput.
Search why_search(Json request, std::shared_ptr<const Timeline> timeline);

}  // namespace corrow
