#include "load/recorded.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/time_set.h"

namespace corrow::dataset {
namespace {

bool overlap(Interval a, Interval b) { return a.start < b.end && b.start < a.end; }

}  // namespace

std::vector<std::vector<Interval>> share_recorded(std::span<const Interval> declared,
                                                  std::span<const UploadedRun> runs) {
  std::vector<std::vector<Interval>> shares(runs.size());
  const std::set starts(std::from_range, declared | std::views::transform(&Interval::start));
  for (Interval rest : united({declared.begin(), declared.end()})) {
    size_t run =
        std::ranges::upper_bound(runs, rest.start, {}, [](auto& r) { return r.events.end; }) - runs.begin();
    const bool between_runs = run > 0 && run < runs.size() && !overlap(rest, runs[run].events);
    if (between_runs) {
      fail(
          Fault::kInput,
          "the 'live' interval [{}, {}] lies between runs {} and {}, so it could belong to either; load them "
          "separately",
          rest.start, rest.end, runs[run - 1].number, runs[run].number);
    }
    run = std::min(run, runs.size() - 1);
    for (; run + 1 < runs.size() && runs[run + 1].events.start < rest.end; ++run) {
      const Nanos start = *std::prev(starts.upper_bound(runs[run + 1].events.start));
      const Nanos edge = start >= runs[run].events.end ? start : runs[run + 1].events.start;
      shares[run].push_back({std::exchange(rest.start, edge), edge});
    }
    shares[run].push_back(rest);
  }
  for (size_t run = 0; run < runs.size(); ++run) {
    const Interval events = runs[run].events;
    if (std::ranges::any_of(shares[run], [&](Interval on) { return overlap(on, events); })) continue;
    fail(Fault::kInput, "no 'live' interval meets run {}, whose events lie from {} to {} ns",
         runs[run].number, events.start, events.end - 1);
  }
  if (runs.size() == 1) return shares;
  for (const auto& [on, run] :
       {std::pair(shares.front().front(), &runs.front()), {shares.back().back(), &runs.back()}}) {
    if (overlap(on, run->events)) continue;
    fail(Fault::kInput,
         "the 'live' interval [{}, {}] meets no run; leave it out, or if it is run {}'s, load that run "
         "separately",
         on.start, on.end, run->number);
  }
  return shares;
}

std::optional<InheritedTime> inherit_recorded(std::vector<Interval> declared, Interval old_events,
                                              Interval events, uint64_t rows, Interval room) {
  if (declared.empty()) return std::nullopt;
  using Wide = long double;  // It holds every time exactly.
  constexpr Wide kChanceGaps = 10;
  const Wide chance = kChanceGaps * (static_cast<Wide>(events.end) - static_cast<Wide>(events.start)) / rows;
  const Wide first = static_cast<Wide>(events.start) - static_cast<Wide>(old_events.start);
  const Wide last = static_cast<Wide>(events.end) - static_cast<Wide>(old_events.end);
  const Interval before{declared.front().start, declared.back().end};
  const bool have_left = events.start < before.start || before.end < events.end;
  const bool follows = have_left && std::abs(first) > chance && last / first >= 0.5 && last / first <= 2;
  const Wide shift = !follows ? 0 : last / first < 1 ? last : first;
  const auto moved = [&](Nanos time) {
    return static_cast<Nanos>(std::clamp<Wide>(static_cast<Wide>(time) + shift, INT64_MIN, INT64_MAX));
  };
  for (Interval& on : declared)
    on = {std::max(moved(on.start), room.start), std::min(moved(on.end), room.end)};
  std::erase_if(declared, [](Interval on) { return on.start >= on.end; });
  if (declared.empty() || !overlap({declared.front().start, declared.back().end}, events))
    return std::nullopt;
  // `by` is how far the old events lay beyond an end, and `move` how far the outermost has moved.
  const auto were_left_out = [&](Wide by, Wide move) { return by > (move == shift ? 0 : chance); };
  if (!were_left_out(static_cast<Wide>(before.start) - static_cast<Wide>(old_events.start), first))
    declared.front().start = std::min(declared.front().start, events.start);
  if (!were_left_out(static_cast<Wide>(old_events.end) - static_cast<Wide>(before.end), last))
    declared.back().end = std::max(declared.back().end, events.end);
  return InheritedTime{std::move(declared),
                       std::abs(first - shift) <= chance && std::abs(last - shift) <= chance};
}

}  // namespace corrow::dataset
