#include "live_time/steps.h"

#include "base/steps.h"
#include "live_time/census.h"
#include "live_time/outputs.h"
#include "search/outputs/why.h"
#include "search/spec/friends.h"

namespace corrow {

Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  static const Error kTooLong(Fault::kInput,
                              "planning the search is over the limit of 2 billion steps. Give it fewer or "
                              "shorter cuts, vetoes or classes");
  const StepLimit limit(2'000'000'000, kTooLong);
  const std::string output = request.value("output", "");
  if (output == "why") return why_search(request, timeline);
  if (request.contains(kSampleKey) ||
      std::ranges::contains(request.value(kWithoutKey, Json()), Json(kLooksByPosition)))
    require_level(request.value(kLevelKey, kLevel9), kLevel9,
                  "a rate of pairs, or live time under a veto by position,");
  if (request.contains(kCensusKey)) return census_search(request, timeline);
  return {request, timeline, [&](const Plan& plan, std::span<const SearchSpec> variants) {
            if (output == "live_time")
              return live_time_output(plan, variants, request.value(kPlacesKey, Json()));
            if (output != "rates") return make_output(plan, variants);
            return request.contains(kSampleKey) ? member_sample_output(plan, request[kSampleKey])
                                                : counts_by_cell_output(plan);
          }};
}

}  // namespace corrow
