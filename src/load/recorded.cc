#include "load/recorded.h"

#include <algorithm>
#include <cmath>

namespace corrow::dataset {
namespace {

bool overlap(Interval a, Interval b) { return a.start < b.end && b.start < a.end; }

}  // namespace

std::vector<std::vector<Interval>> share_recorded(std::span<const Interval> declared,
                                                  std::span<const UploadedRun> runs) {
  std::vector<std::vector<Interval>> shares(runs.size());
  for (Interval rest : declared) {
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
      shares[run].push_back({rest.start, runs[run + 1].events.start});
      rest.start = runs[run + 1].events.start;
    }
    shares[run].push_back(rest);
  }
  for (size_t run = 0; run < runs.size(); ++run) {
    const Interval events = runs[run].events;
    if (std::ranges::any_of(shares[run], [&](Interval on) { return overlap(on, events); })) continue;
    fail(Fault::kInput, "no 'live' interval meets run {}, whose events lie from {} to {} ns",
         runs[run].number, events.start, events.end - 1);
  }
  return shares;
}

std::vector<Interval> follow_shift(std::vector<Interval> declared, Interval old_events, Interval new_events,
                                   uint64_t rows) {
  if (declared.empty() ||
      (declared.front().start <= new_events.start && new_events.end <= declared.back().end))
    return declared;
  using Wide = long double;  // It holds every time exactly.
  const Wide first = static_cast<Wide>(new_events.start) - static_cast<Wide>(old_events.start);
  const Wide last = static_cast<Wide>(new_events.end) - static_cast<Wide>(old_events.end);
  constexpr Wide kChanceGaps = 10;
  const Wide gap = (static_cast<Wide>(new_events.end) - static_cast<Wide>(new_events.start)) / rows;
  if (std::abs(first) <= kChanceGaps * gap || last / first < 0.5 || last / first > 2) return declared;
  const auto moved = [shift = last / first < 1 ? last : first](Nanos time) {
    return static_cast<Nanos>(std::clamp<Wide>(static_cast<Wide>(time) + shift, INT64_MIN, INT64_MAX));
  };
  for (Interval& on : declared) on = {moved(on.start), moved(on.end)};
  return declared;
}

std::optional<std::vector<Interval>> inherit_recorded(std::vector<Interval> declared, Interval events,
                                                      Interval room) {
  for (Interval& on : declared) on = {std::max(on.start, room.start), std::min(on.end, room.end)};
  std::erase_if(declared, [](Interval on) { return on.start >= on.end; });
  if (declared.empty() || !overlap({declared.front().start, declared.back().end}, events))
    return std::nullopt;
  declared.front().start = std::min(declared.front().start, events.start);
  declared.back().end = std::max(declared.back().end, events.end);
  return declared;
}

}  // namespace corrow::dataset
