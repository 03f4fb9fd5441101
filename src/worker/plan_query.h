#pragma once

#include "search/search.h"
#include "worker/slice_call.h"

namespace corrow {

// The search that another node has asked for. Throws kRetry if its gateway plans it by other rules, which
// then asks another node, or itself.
Search plan_query(const Query& query, const std::shared_ptr<const Timeline>& timeline);

}  // namespace corrow
