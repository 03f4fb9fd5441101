// Silences between which the rate stays low make one lull. To take out its long gaps and keep the short ones
// would raise its rate. So it is live as a whole, if it has a rate of its own that `max_silence` suits, or
// else not at all. But it is not taken out unasked if `max_silence` allows most of its silences.
//
// Bunches at the full rate give the very events that close trips do. Stretches that each prove that rate
// speak for trips, and silences as long and as short as chance makes them for bunches. With both signs, or
// neither, the user must say.
#include "live_time/lulls.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "live_time/usual_gap.h"

namespace corrow {
namespace {

using Lapses = std::span<const Lapse>;

double length_of(const Lapse* lapse) { return static_cast<double>(total_time(lapse->silence)); }

auto stretches_in(Lapses lapses) {
  return lapses.first(lapses.size() - 1) | std::views::transform(&Lapse::after);
}

// Over half of it, beyond chance.
bool proves_full_rate(const Lapse::Stretch& stretch) { return 2 * stretch.events > kMostGaps + stretch.due; }

auto split_at_full_rate(Lapses lapses) {
  return lapses |
         std::views::chunk_by([](const Lapse& one, const Lapse&) { return !proves_full_rate(one.after); });
}

// The full rate ends a lull only if it outlasts the mean silence of the side that has more of them.
std::vector<Lapses> possible_lulls(Lapses lapses) {
  struct Group {
    Lapses own;
    double silent = 0;
  };
  std::vector<Group> groups;
  for (const Lapses piece : split_at_full_rate(lapses)) {
    Group next{piece};
    for (const Lapse& each : piece) next.silent += length_of(&each);
    for (; !groups.empty(); groups.pop_back()) {
      const Group& last = groups.back();
      const auto [count, silent] =
          std::max({std::pair(last.own.size(), last.silent), std::pair(next.own.size(), next.silent)});
      if (last.own.back().after.time * static_cast<double>(count) > silent) break;
      next = {{last.own.data(), last.own.size() + next.own.size()}, last.silent + next.silent};
    }
    groups.push_back(next);
  }
  return {std::from_range, groups | std::views::transform(&Group::own)};
}

// Some lapses, taken for a lull.
struct Lull {
  Lull(Lapses lapses, const TimeSet& recorded, double longest) {
    const Interval span{lapses.front().silence.front().start, lapses.back().silence.back().end};
    whole = common_times({&span, 1}, recorded);
    time = static_cast<double>(total_time(whole));
    Presence presence;
    auto add_gaps = [&](double number, double total) {
      presence.gaps[std::bit_width(static_cast<uint64_t>(total / number))] += std::llround(number);
    };
    for (const Lapse::Stretch& each : stretches_in(lapses)) {
      events += each.events, count += each.count;
      if (each.events > kMostGaps && proves_full_rate(each)) proven += each.count;
      within_bunches.events += std::max(each.events - 1, 0.0), within_bunches.due += each.due;
      if (each.events >= 2) add_gaps(each.events - 1, each.time);
    }
    for (const Lapse& each : lapses) add_gaps(1, length_of(&each));
    presence.count = std::llround(events);
    if (events > kMostGaps) usual = usual_gap(presence, time);

    for (const Lapses piece : split_at_full_rate(lapses)) {
      if (piece.size() == 1 && length_of(piece.data()) > kSeldomGaps * usual)
        trips.append_range(piece[0].silence), time -= length_of(piece.data());
      else
        for (const Lapse& each : piece) gaps.push_back(&each);
    }
    // Its own outages must not lengthen its mean gap.
    for (std::ranges::sort(gaps, {}, length_of); !gaps.empty(); gaps.pop_back()) {
      const double length = length_of(gaps.back());
      if (length <= longest && (length <= kMostGaps * usual || !is_beyond_chance(length))) break;
      outages.push_back(gaps.back()), time -= length;
    }
    std::ranges::sort(outages);
  }

  // Its outages, with its own rate for the full one.
  std::vector<Lapse> own_lapses() const {
    std::vector<Lapse> own;
    own.reserve(outages.size());
    for (const Lapse* each : outages) own.push_back({each->silence, length_of(each) / usual, {}});
    for (auto [lapse, from, to] : std::views::zip(own, outages, outages | std::views::drop(1))) {
      Lapse::Stretch& sum = lapse.after;
      for (const Lapse& each : Lapses(from, to)) {
        sum.time += each.after.time + (&each == from ? 0 : length_of(&each));
        sum.count += each.after.count, sum.events += each.after.events;
      }
      sum.due = sum.time / usual;
    }
    return own;
  }

  // For events that come singly.
  bool is_beyond_chance(double length) const { return length * events > kMostGaps * (time - length); }

  bool looks_like_trips() const {
    return proves_full_rate(within_bunches) || (!gaps.empty() && is_beyond_chance(length_of(gaps.back())));
  }

  // Whether most events follow another, at over half the full rate. That may be chance.
  bool comes_in_bunches() const { return 2 * within_bunches.events > std::max(events, within_bunches.due); }

  // Whether the quartiles of the gaps' excess over the shortest silence are over half as far apart as
  // chance puts them.
  bool comes_at_random() const {
    if (static_cast<double>(gaps.size()) <= kMostGaps) return false;
    auto quartile = [&](size_t which) { return gaps[gaps.size() * which / 4]->due - kMostGaps; };
    return 2 * quartile(3) > quartile(1) * std::log(0.25) / std::log(0.75);
  }

  TimeSet whole;
  TimeSet trips;                      // The silences that it seldom gives, with the full rate on both sides.
  std::vector<const Lapse*> outages;  // Those beyond its chance or `max_silence`, in order.
  std::vector<const Lapse*> gaps;     // The other silences, the shortest first.
  double time = 0;                    // Without the trips and outages.
  double usual = 0;                   // Its usual_gap(), if it has events enough.
  double events = 0, count = 0;
  double proven = 0;              // Of that count, those in long stretches at the full rate.
  Lapse::Stretch within_bunches;  // All stretches together, each without the event that starts it.
};

void judge(Lapses lapses, const TimeSet& recorded, double longest, Verdict& verdict) {
  if (lapses.size() == 1) return verdict.off.append_range(lapses[0].silence);
  const Lull lull(lapses, recorded, longest);
  const double live_from = lull.comes_at_random() ? kSeldomGaps * lull.usual : INFINITY;
  auto doubt = [&](auto&& gaps, double settled_from) {
    if (gaps.empty()) return;
    for (const Lapse* each : gaps) verdict.doubted.push_back(each->silence);
    verdict.lulls.append_range(lull.whole);
    verdict.live_from = std::max(verdict.live_from, settled_from);
  };

  if (2 * lull.proven > lull.count) {
    const size_t before = verdict.off.size();
    for (const Lapses piece : split_at_full_rate(lapses)) judge(piece, recorded, longest, verdict);
    if (longest < live_from) return;
    const TimeSet off = united({std::from_range, verdict.off | std::views::drop(before)});
    auto is_off = [&](const Lapse* each) { return holds(off, each->silence.front().start); };
    return doubt(lull.gaps | std::views::filter(is_off), INFINITY);
  }

  std::vector<const Lapse*> shorter;  // Than `max_silence`, so that it does not call them outages.
  for (const Lapse& each : lapses) {
    if (length_of(&each) <= longest)
      shorter.push_back(&each);
    else
      verdict.off.append_range(each.silence);
  }
  const bool most_are_shorter = 2 * shorter.size() > lapses.size();
  verdict.off.append_range(lull.trips);
  if (lull.events <= kMostGaps) {
    if (most_are_shorter && !lull.comes_in_bunches()) return doubt(shorter, INFINITY);
    if (!shorter.empty()) verdict.off.append_range(lull.whole);
    return;
  }

  // What are outages at its rate may be the gaps of a yet lower one.
  if (std::ranges::any_of(lull.outages, [&](const Lapse* each) { return length_of(each) <= longest; })) {
    const std::vector<Lapse> own = lull.own_lapses();
    if (own.size() == lapses.size())
      for (const Lapse& each : own) verdict.off.append_range(each.silence);
    else
      for (const Lapses each : possible_lulls(own)) judge(each, recorded, longest, verdict);
  }
  if (const double suited_from = kSeldomGaps * lull.time / lull.events; longest < suited_from) {
    if (!most_are_shorter) return verdict.off.append_range(lull.whole);
    return doubt(shorter,
                 std::max(suited_from, lull.looks_like_trips() ? live_from : kSeldomGaps * lull.usual));
  }
  if (longest >= live_from || !lull.looks_like_trips()) return;
  if (most_are_shorter) return doubt(shorter, live_from);
  for (const Lapse* each : shorter) verdict.off.append_range(each->silence);
}

}  // namespace

Verdict judge_lapses(std::span<const Lapse> lapses, const TimeSet& recorded, Nanos longest) {
  Verdict verdict;
  for (const Lapses each : possible_lulls(lapses))
    judge(each, recorded, static_cast<double>(longest), verdict);
  verdict.off = united(std::move(verdict.off));
  verdict.lulls = united(std::move(verdict.lulls));
  return verdict;
}

}  // namespace corrow
