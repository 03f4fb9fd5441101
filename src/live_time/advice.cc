#include "live_time/advice.h"

#include "expr/suggest.h"
#include "live_time/run_starts.h"

namespace corrow {

std::string efficiency_with(const SearchSpec& search, std::set<std::string> names) {
  names.insert_range(search.efficiency);
  return std::format("the option efficiency={} (--efficiency)", Json(names).dump());
}

std::string leaving_out(const SearchSpec& search, const TimeSet& times, const TimeSet& silent) {
  constexpr size_t kMostListed = 24;  // A longer message would be cut.
  const TimeSet rest = times_without(search.times.value_or(TimeSet{{times.front().start, times.back().end}}),
                                     with_margin(silent, search.gap_margin));
  if (rest.empty() || rest.size() > kMostListed) return "leave it out of `times`";
  Json list = Json::array();
  for (const auto& [start, end] : rest) list.push_back({start, end});
  return "give the search times=" + list.dump();
}

void refuse_silent_cut(const Plan& plan, std::string_view cut, std::string_view part,
                       std::span<const Silences::Silence> silences, const TimeSet& times,
                       const std::set<std::string>& names) {
  const TimeSet silent = united({std::from_range, silences | std::views::join});
  fail(
      Fault::kInput,
      "live time: no event of {}{}{} passes {} for {:.6g} s, from {} to {}{}. If that time was not live, {}. "
      "If such events truly come and go, give {}.",
      RunStarts(*plan.timeline).runs_of(silences[0]), part.empty() ? "" : " in ", part, expr::quote(cut),
      static_cast<double>(total_time(silences[0])) / 1e9, silences[0].front().start, silences[0].back().end,
      silences.size() > 1 ? std::format(", nor in {} more such stretches", silences.size() - 1) : "",
      part.empty() || !times_without(times, silent).empty() ? leaving_out(plan.search(), times, silent)
                                                            : std::format("leave {} out by a cut", part),
      efficiency_with(plan.search(), names));
}

}  // namespace corrow
