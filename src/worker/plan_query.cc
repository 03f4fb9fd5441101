#include "worker/plan_query.h"

#include "live_time/steps.h"

namespace corrow {

Search plan_query(const Query& query, const std::shared_ptr<const Timeline>& timeline) {
  Json request = Json::parse(query.request);
  request[kLevelKey] = query.level;
  try {
    return plan_search(request, timeline);
  } catch (const NeedsUpgrade&) {
    fail(Fault::kRetry, "this node answers the search by later rules");
  }
}

}  // namespace corrow
