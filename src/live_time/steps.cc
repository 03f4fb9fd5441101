#include "live_time/steps.h"

#include "live_time/census.h"
#include "live_time/outputs.h"
#include "search/outputs/why.h"

namespace corrow {
namespace {

std::unique_ptr<Output> any_output(const Plan& plan, std::span<const SearchSpec> variants) {
  if (plan.request.output == SearchOutput::kRates) return counts_by_cell_output(plan);
  if (plan.request.output == SearchOutput::kLiveTime) return live_time_output(plan, variants);
  return make_output(plan, variants);
}

}  // namespace

Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  const std::string output = request.value("output", "");
  if (output == "why") return why_search(request, timeline);
  return request.contains(kCensusKey) ? census_search(request, timeline)
                                      : Search(request, timeline, any_output);
}

}  // namespace corrow
