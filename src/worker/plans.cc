#include "worker/plans.h"

#include "base/parse_json.h"
#include "live_time/steps.h"

namespace corrow {

std::shared_ptr<const Search> Plans::begin(Query& query, const Json& request,
                                           const std::shared_ptr<const Timeline>& timeline) {
  auto search = std::make_shared<const Search>(plan_search(request, timeline));
  query.id = random_id();
  const std::lock_guard lock(mutex_);
  std::erase_if(own_, [](const auto& each) { return each.second.expired(); });
  own_[{query.id, timeline.get()}] = search;
  return search;
}

std::shared_ptr<const Search> Plans::of(const Query& query, const std::shared_ptr<const Timeline>& timeline) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto own = own_.find({query.id, timeline.get()}); own != own_.end())
      if (auto search = own->second.lock()) return search;
  }
  Json request = parse_json(query.request);
  request[kLevelKey] = query.level;
  try {
    return std::make_shared<const Search>(plan_search(request, timeline));
  } catch (const NeedsUpgrade&) {
    fail(Fault::kRetry, "this node answers the search by later rules");
  }
}

}  // namespace corrow
