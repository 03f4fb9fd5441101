#pragma once

#include "live_time/steps.h"

namespace corrow {

// Whether it is "silences" or "live_intervals".
bool is_listing(std::string_view output);

// The keys that a request for one of those adds to the report: see docs/protocol.md. Throws kInput.
Json listing(Json request, const std::shared_ptr<const Timeline>& timeline, const Ask& ask);

}  // namespace corrow
