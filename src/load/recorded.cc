#include "load/recorded.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/time_set.h"

namespace corrow::dataset {
namespace {

bool overlap(Interval a, Interval b) { return a.start < b.end && b.start < a.end; }

Nanos later_by(Nanos time, Nanos shift) {
  return __builtin_add_overflow(time, shift, &time) ? (shift > 0 ? INT64_MAX : INT64_MIN) : time;
}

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

InheritedTime inherit_recorded(std::vector<Interval> declared, Interval span, const UploadedRun& run) {
  if (declared.empty()) {
    fail(Fault::kInput,
         "run {} has recorded no time, so its events would lie beyond that. Say when the detector was on, "
         "with "
         "'live' (--live START END)",
         run.number);
  }
  const Inherited found = run.compared.value_or(Inherited());
  const bool has_same_numbers = found.is_whole && !found.gains && !found.loses;
  const bool moved_alike = found.moves.size() == 1 && (has_same_numbers || !found.mismatch);
  const auto moved = [shift = moved_alike ? *found.moves.begin() : 0](Interval on) {
    return Interval{later_by(on.start, shift), later_by(on.end, shift)};
  };
  const Interval room = moved(span);
  if (run.events.start < room.start || room.end < run.events.end) {
    fail(
        Fault::kInput,
        "run {} would have events from {} to {} ns, beyond the time that it has recorded, from {} to {}. Say "
        "when the detector was on, with 'live' (--live START END); `corrow runs --json` lists the saved "
        "intervals",
        run.number, run.events.start, run.events.end - 1, declared.front().start, declared.back().end);
  }
  std::ranges::transform(declared, declared.begin(), moved);
  return {std::move(declared), moved_alike && has_same_numbers};
}

}  // namespace corrow::dataset
