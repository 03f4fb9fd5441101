#include "live_time/steps.h"

#include "index/joined.h"
#include "live_time/census.h"
#include "live_time/clauses.h"
#include "live_time/gates.h"
#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "live_time/parts.h"
#include "live_time/silent_clauses.h"
#include "live_time/uneven_pairs.h"
#include "search/outputs/why.h"

namespace corrow {
namespace {

std::unique_ptr<Output> any_output(const Plan& plan, std::span<const SearchSpec> variants) {
  const bool counts = plan.request.output == SearchOutput::kRates;
  if (!counts && plan.request.output != SearchOutput::kLiveTime) return make_output(plan, variants);
  return counts ? counts_by_cell_output(plan) : live_time_output(plan, variants);
}

SearchRequest calibration_request(const Plan& plan, size_t index, bool is_strictest) {
  const LiveCells cells(plan, probe_times(plan, expr::Subject::kPrompt, plan.request.probes.dt.low));
  const Calibration calibration = sort_clauses(plan, cells.times()).calibrations.at(index);
  return {
      .search = is_strictest ? calibration.strictest : calibration.as_written,
      .output = calibration.is_by_run_alone && !is_strictest ? SearchOutput::kRates : SearchOutput::kCount,
      .skims = plan.request.skims};
}

}  // namespace

Search plan_search(const Json& request, const std::shared_ptr<const Timeline>& timeline) {
  if (request.value("output", "") == "why") return why_search(request, timeline);
  if (request.contains(kPlacesKey)) return weighed_pairs_search(request, timeline);
  if (const auto step = request.find(kCalibrationKey); step != request.end())
    return {calibration_request(Plan(request, timeline), step->at(0), step->at(1)), timeline, any_output};
  if (!request.contains(kCensusKey)) return {request, timeline, any_output};
  SearchRequest census = parse_search_request(request);
  const CensusSpec spec = CensusSpec::of(request[kCensusKey]);
  SearchSpec search{.runs = census.search.runs};
  std::map<size_t, CodedCut> cuts;
  std::vector<Watched> watched = watched_in(census.search, spec.parts);
  if (request.contains(kNeedKey)) {
    const Need need = events_needed(census.search).at(request[kNeedKey]);
    if (spec.watched.empty()) {
      search.prompt = need.own_cut();
    } else {
      watched = {Watched{need.own_cut()}};
      for (const Need::Tagger& tagger : need.taggers()) watched.push_back({tagger.cut});
    }
  }
  for (const size_t index : spec.watched | std::views::values)
    cuts.try_emplace(index, watched.at(index).cut, search);
  census = {.search = std::move(search), .output = census.output, .skims = census.skims};
  return {std::move(census), timeline,
          [&](const Plan& plan, std::span<const SearchSpec>) { return census_output(plan, spec, cuts); }};
}

}  // namespace corrow
