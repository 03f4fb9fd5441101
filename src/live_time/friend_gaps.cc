#include "live_time/friend_gaps.h"

#include <algorithm>
#include <ranges>

#include "index/joined.h"
#include "search/spec/friends.h"

namespace corrow {

void require_friends_cover(const Plan& plan, Json request, const LiveCells& cells, const Ask& ask) {
  if (!plan.timeline->joined) return;
  const Joined& joined = *plan.timeline->joined;
  std::vector<std::string> used;
  std::ranges::set_intersection(joined.nullable(), plan.needs.columns, std::back_inserter(used));
  std::map<uint32_t, std::string> lacking;  // A column for each run.
  for (const LiveCells::Cell& cell : cells.all())
    for (const std::string& column : used)
      if (!joined.covers(plan.timeline->runs[cell.run_index], column)) lacking.emplace(cell.run, column);
  if (lacking.empty()) return;

  request["output"] = "rates";
  request[kWithoutKey] = used;
  for (const char* key : {"by", "per"}) request["options"].erase(key);
  request["search"]["runs"] = std::vector(std::from_range, lacking | std::views::keys);
  const Json report = ask(request, nullptr);
  std::vector<uint32_t> runs;
  for (size_t index = 0; const Json& row : report["rows"])
    if (report["count"] != 0 && report["counts"][0]["counts"][index++] != 0) runs.push_back(row["run"]);
  if (runs.empty()) return;
  fail(Fault::kInput,
       "rates: no friend has '{}' for any event of run {}{}, which has pairs without the cuts on friends' "
       "columns. Its rate would be wrong. Add the column for that run, or leave it out of `runs`.",
       joined.shown(lacking.at(runs.front())), runs.front(),
       runs.size() > 1 ? std::format(" (nor of {} more)", runs.size() - 1) : "");
}

}  // namespace corrow
