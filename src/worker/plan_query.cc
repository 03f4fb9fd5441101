#include "worker/plan_query.h"

#include "base/error.h"
#include "base/revised_rules.h"
#include "live_time/steps.h"

namespace corrow {

Search plan_query(const Query& query, const std::shared_ptr<const Timeline>& timeline) {
  Json request = Json::parse(query.request);
  request[kLevelKey] = query.level;
  const RevisedRules revised_rules;
  Search search = plan_search(request, timeline);
  if (revised_rules.are_used() && !query.knows_revised_rules)
    fail(Fault::kRetry, "this node answers the search by later rules");
  return search;
}

}  // namespace corrow
