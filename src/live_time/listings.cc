#include "live_time/listings.h"

#include "live_time/gaps.h"
#include "live_time/live_cells.h"

namespace corrow {
namespace {

constexpr size_t kMostRows = 1'000'000;

Json no_rows(const Detector& detector) {
  Json columns = Json::object();
  for (const std::string& name : detector.names) columns[name] = Json::array();
  return columns;
}

void add_label(Json& columns, const Detector& detector, const Label& label) {
  for (const auto& [name, value] : std::views::zip(detector.names, label)) columns[name].push_back(value);
}

void require_few(size_t rows, std::string_view output) {
  if (rows > kMostRows)
    fail(Fault::kInput, "{}: these are over the limit of {} rows. Ask for fewer `runs` or `times`.", output,
         kMostRows);
}

Json by_column(const Detector& detector, std::span<const Silence> rows) {
  Json columns = no_rows(detector);
  Json starts = Json::array(), ends = Json::array();
  for (const auto& [part, times] : rows) {
    add_label(columns, detector, detector.labels[part.value()]);
    starts.push_back(times.start), ends.push_back(times.end);
  }
  columns["start"] = std::move(starts);
  columns["end"] = std::move(ends);
  return columns;
}

Json silences(const Plan& plan, const Detector& detector, const Json& request, const Ask& ask) {
  require_longest_gap(plan.search(), "silences");
  const Gaps gaps(detector, *plan.timeline, LiveCells(plan, {kAllTime}).times(), request, ask);
  require_few(gaps.all().size(), "silences");
  Json seen = no_rows(detector);
  for (const Label& label : gaps.labels())
    if (!std::ranges::contains(label, kNoValue)) add_label(seen, detector, label);
  return {{"silences", by_column(detector, gaps.all())}, {"parts_seen", std::move(seen)}};
}

Json live_intervals(const Plan& plan, const Detector& detector) {
  require_decided(plan.search());
  const PairParts pairs(detector, plan);
  std::vector<Silence> rows;
  for (size_t part = 0; part < detector.labels.size(); ++part) {
    const Fixed fixed = detector.fixed(pairs.fixed_inputs(), part);
    TimeSet times = LiveCells(plan, gated_times(plan, fixed)).times();
    if (!detector.off.own.empty())
      times = times_without(times, prolonged(detector.off.own[part], plan.search().gap_margin));
    for (const Interval& each : times) rows.push_back({part, each});
    require_few(rows.size(), "live_intervals");
  }
  return {{"live_intervals", by_column(detector, rows)}};
}

}  // namespace

bool is_listing(std::string_view output) { return output == "silences" || output == "live_intervals"; }

Json listing(Json request, const std::shared_ptr<const Timeline>& timeline, const Ask& ask) {
  const std::string output = std::exchange(request["output"], "live_time");
  for (const char* key : {"options", "sweep"})
    if (const SpecEntry entry = SpecEntry(request, "")[key]; !entry.json().empty())
      entry.refuse(std::format("this does not go with {}.", output));
  request.erase("sweep");
  const Plan plan(request, timeline);
  if (plan.search().events)
    fail(Fault::kInput, "{}: picked `events` cover no time. Use `runs` or `times`.", output);
  const Detector detector(plan);
  return output == "silences" ? silences(plan, detector, request, ask) : live_intervals(plan, detector);
}

}  // namespace corrow
