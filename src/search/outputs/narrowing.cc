#include "search/outputs/narrowing.h"

#include <map>

#include "search/spec/scope.h"

namespace corrow {
namespace {

constexpr size_t kShortScope = 64;

std::span<const EventId> picks_within(const std::vector<EventId>& picks, uint32_t run, uint64_t min_event,
                                      uint64_t max_event) {
  auto first = std::ranges::lower_bound(picks, EventId{run, min_event});
  return {first, std::upper_bound(first, picks.end(), EventId{run, max_event})};
}

}  // namespace

bool narrowing_pays(const Plan& plan) {
  const SearchSpec& search = plan.search();
  auto size = [](const auto& list) { return list ? list->size() : 0; };
  size_t listed = size(search.runs) + size(search.times) + size(search.events);
  if (plan.request.output != SearchOutput::kLiveTime) {
    if (search.quality) listed += search.quality->size();
    if (search.delayed_scope)
      listed += search.delayed_scope->runs.size() + search.delayed_scope->times.size();
  }
  // The cells of `per` are numbered through the whole scope, and a delayed event may lie anywhere in it.
  return !plan.request.per && search.scope_of != SearchSpec::ScopeOf::kBoth && listed > kShortScope;
}

std::vector<const char*> narrowed_keys(const Plan& plan) {
  if (plan.request.output == SearchOutput::kLiveTime) return {"runs", "times", "events"};
  return {"runs", "times", "events", "quality", "delayed_scope"};
}

Json scope_of(const Plan& plan, const Output& output, std::span<const Slice> slices) {
  const SearchSpec& search = plan.search();
  const Timeline& timeline = *plan.timeline;
  std::vector<Interval> spans;
  std::map<uint32_t, std::vector<Interval>> picked;  // By run, as indices of the search's picks.
  for (const Slice& slice : slices) {
    const Timeline::Segment& segment = timeline.segments[timeline.segment_of(slice.from.prompt)];
    check(slice.end <= segment.first_row + segment.rows, "a slice's prompts lie in one segment");
    for (const auto& [run, times] : output.scope_used(plan, segment)) {
      spans.push_back(times);
      std::vector<Interval>& indices = picked[run];
      if (!search.events) continue;
      auto picks = picks_within(*search.events, run, segment.stored.min_event, segment.stored.max_event);
      const Nanos first = picks.data() - search.events->data();
      indices.push_back({first, first + std::ssize(picks)});
    }
  }

  Json scope = Json::object();
  if (search.runs) {
    for (const auto& [run, indices] : picked) scope["runs"].push_back(run);
  }
  if (plan.request.output != SearchOutput::kLiveTime) {
    TimeSet reached = spans;
    for (auto& [start, end] : reached)
      start = shifted(start, -search.gap_margin), end = shifted(end, plan.needs.reach.high);
    reached = united(std::move(reached));
    if (search.quality) scope["quality"] = search.quality->as_off(plan.off, reached);
    if (const auto& listed = search.delayed_scope) {
      const TimeSet times =
          PromptScope{listed->runs, common_times(listed->times, reached)}.all_times(timeline);
      scope["delayed_scope"]["times"] = packed_times(times);
    }
  }
  if (search.times) {
    Json& times = scope["times"] = Json::array();
    for (const auto& [start, end] : common_times(*search.times, united(std::move(spans))))
      times.push_back({start, end});
  }
  if (search.events) {
    for (auto& [run, indices] : picked) {
      Json& events = scope["events"][std::to_string(run)] = Json::array();
      for (const auto& [first, end] : united(std::move(indices)))
        for (Nanos index = first; index < end; ++index) events.push_back((*search.events)[index].event);
    }
  }

  // A narrower scope may reach fewer runs, and must not change the columns.
  Json request = {{"search", std::move(scope)}, {kVariantsKey, plan.columns.variant_runs()}};
  output.complete_narrowed(request);
  return request;
}

}  // namespace corrow
