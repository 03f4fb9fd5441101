#include "live_time/steps.h"

#include "live_time/census.h"
#include "live_time/outputs.h"
#include "live_time/parts.h"
#include "search/outputs/why.h"

namespace corrow {
namespace {

std::unique_ptr<Output> any_output(const Plan& plan, std::span<const SearchSpec> variants) {
  if (plan.request.output == SearchOutput::kRates) return counts_by_cell_output(plan);
  if (plan.request.output == SearchOutput::kLiveTime) return live_time_output(plan, variants);
  return make_output(plan, variants);
}

Search census_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  const SearchRequest whole = parse_search_request(request);
  const CensusSpec spec = CensusSpec::of(request[kCensusKey]);
  const std::vector<Need> needs = events_needed(whole.search);
  SearchRequest census{.search = {.runs = whole.search.runs}, .output = whole.output, .skims = whole.skims};
  std::map<size_t, CodedCut> cuts;
  for (const CensusSpec::Column& column : spec.columns)
    if (column.need) cuts.try_emplace(*column.need, needs.at(*column.need).watched, census.search);
  return {std::move(census), timeline,
          [&](const Plan& plan, std::span<const SearchSpec>) { return census_output(plan, spec, cuts); }};
}

}  // namespace

Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  const std::string output = request.value("output", "");
  if (output == "why") return why_search(request, timeline);
  // A gateway of release 0.8.0 asks by its own rules. It then turns to another node, or to itself.
  if (output == "live_time" || output == "rates")
    require_level(request.value(kLevelKey, kLevel8), kLevel8, "live time");
  return request.contains(kCensusKey) ? census_search(request, timeline)
                                      : Search(request, timeline, any_output);
}

}  // namespace corrow
