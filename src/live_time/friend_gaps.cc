#include "live_time/friend_gaps.h"

#include <algorithm>
#include <ranges>

#include "index/joined.h"
#include "search/spec/friends.h"

namespace corrow {
namespace {

// Those of `runs` in which a request for rates counts anything.
std::vector<uint32_t> with_any(Json request, const std::set<uint32_t>& runs, const Ask& ask) {
  if (runs.empty()) return {};
  request["search"]["runs"] = runs;
  const Json report = ask(request, nullptr);
  std::vector<uint32_t> found;
  for (size_t index = 0; const Json& row : report["rows"])
    if (report["count"] != 0 && report["counts"][0]["counts"][index++] != 0) found.push_back(row["run"]);
  return found;
}

}  // namespace

void require_friends_cover(const Plan& plan, Json request, const LiveCells& cells, const Ask& ask) {
  if (!plan.timeline->joined) return;
  const Joined& joined = *plan.timeline->joined;
  std::vector<std::string> used;
  std::ranges::set_intersection(joined.nullable(), plan.needs.columns, std::back_inserter(used));
  for (const char* key : {"by", "per", "dt"}) request["options"].erase(key);
  request["output"] = "rates";
  std::set<uint32_t> in_scope(std::from_range, cells.all() | std::views::transform(&LiveCells::Cell::run));
  std::map<uint32_t, std::string> lacking;  // A column for each run.
  for (const std::string& column : used) {
    Json given = request;
    given["search"] = {{"prompt", std::format("not isnan(`{}`)", joined.shown(column))},
                       {"position", request["search"].value("position", Json())}};
    // In most runs the first moments have a value, which spares a search of the rest.
    for (const Timeline::Run& run : plan.timeline->runs)
      if (in_scope.contains(run.number))
        given["search"]["times"].push_back(
            {run.recorded[0].start, run.recorded[0].start + 1 + total_time(run.recorded) / 256});
    std::set<uint32_t> runs = in_scope;
    for (const uint32_t run : with_any(given, runs, ask)) runs.erase(run);
    given["search"].erase("times");
    for (const uint32_t run : with_any(given, runs, ask)) runs.erase(run);
    for (const uint32_t run : runs) lacking.emplace(run, column);
  }
  request[kWithoutKey] = used;
  const std::vector<uint32_t> runs = with_any(request, {std::from_range, lacking | std::views::keys}, ask);
  if (runs.empty()) return;
  fail(Fault::kInput,
       "rates: no friend has '{}' for any event of run {}{}, which has pairs without the cuts on friends' "
       "columns. Its rate would be wrong. Add the column for that run, or leave it out of `runs`.",
       joined.shown(lacking.at(runs.front())), runs.front(),
       runs.size() > 1 ? std::format(" (nor of {} more)", runs.size() - 1) : "");
}

}  // namespace corrow
