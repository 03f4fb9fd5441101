#include "search/pipeline/looks.h"

#include <algorithm>

#include "search/look_room.h"

namespace corrow {
namespace {

constexpr double kLeastGainOfCauses = 4;
constexpr double kPerCondition = 30, kPerClass = 60;  // In nanoseconds for each anchor.

Reader& reader_of(const Tuples& anchors) { return own_parts(anchors).front()->reader(); }

Interval hull_of(const Tuples& anchors, const Looks& looks) {
  Interval hull{kAllTime.end, kAllTime.start};
  for (const Look* look : looks) {
    const Nanos first = kernels::extremes(anchors[look->from.anchor].times()).first,
                last = kernels::extremes(anchors[look->to.anchor].times()).second;
    hull = {std::min(hull.start, shifted(first, look->from.offset)),
            std::max(hull.end, shifted(last, look->to.offset + 1))};
  }
  return hull;
}

TimeSet either_of(const TimeSet& some, TimeSet others) {
  if (some.empty()) return others;
  TimeSet merged, all;
  std::ranges::merge(some, others, std::back_inserter(merged), {}, &Interval::start, &Interval::start);
  for (const Interval& each : merged) extend(all, each);
  return all;
}

// An event of a class lies near one that puts it there, as a neutron follows a muon. If those are far cheaper
// to find than the role's own, it is looked for only around them.
TimeSet where_classes_allow(Reader& reader, size_t role, TimeSet times, bool at_hand) {
  for (const Look* look : reader.plan().layer_chooser->demanded_classes(role)) {
    if (times.empty()) break;
    const Offsets window{look->from.offset, look->to.offset};
    const Interval hull{times.front().start, times.back().end};
    const double causes = reader.entries(look->role, hull);
    if (causes > kWindowChunk || kLeastGainOfCauses * causes > reader.entries(role, hull, at_hand)) continue;
    TimeSet around, allowed;
    for (const auto [start, end] : times)
      extend(around, {shifted(start, window.low), shifted(end, window.high)});
    for (Scan scan(reader, look->role, std::move(around)); !scan.done();) {
      const Events events = scan.next(kWindowChunk);
      for (const Nanos time : events.times())
        extend(allowed, {shifted(time, -window.high), shifted(time, 1 - window.low)});
    }
    times = common_times(times, allowed);
  }
  return times;
}

}  // namespace

Looks looks_of(const VetoPlan& veto, const Looks& settled) {
  Looks open;
  for (const Look& look : veto.looks)
    if (!std::ranges::contains(settled, &look)) open.push_back(&look);
  return open;
}

double cost_of_look(Reader& reader, const Look& look, Interval times, size_t anchors, bool at_hand) {
  const auto count = static_cast<double>(anchors);
  const double scan = ScanCost(reader, look.role, times, at_hand)
                          .of_windows(count, std::max<Nanos>(look.to.offset - look.from.offset, 0));
  return scan / count + (look.condition.program ? kPerCondition : 0) +
         (reader.plan().roles[look.role].class_cut.passes_all() ? 0 : kPerClass);
}

void for_each_chunk(const Tuples& anchors, const Looks& looks, VisitChunk visit, bool at_hand) {
  if (anchors.size() == 0) return;
  const Interval hull = hull_of(anchors, looks);
  if (hull.start >= hull.end) return;
  Reader& reader = reader_of(anchors);
  const size_t role = looks.front()->role;
  TimeSet times{hull};
  if (is_worth_seeking(reader, role, hull, anchors.size(), at_hand)) {
    times.clear();
    for (const Look* look : looks)
      times = either_of(times, Windows::of(anchors, look->from, look->to).united());
  }
  times = where_classes_allow(reader, role, std::move(times), at_hand);
  for (Scan scan(reader, role, std::move(times), {}, at_hand ? Scan::kAtHand : Scan::kComplete);
       !scan.done();) {
    const Events events = scan.next(std::min(kWindowChunk, room_for_look(reader.held_events())));
    if (events.size() == 0) continue;
    for (const Look* look : looks)
      if (Spans spans = Spans::of(anchors, events, look->from, look->to);
          spans.size() > 0 && !visit(*look, events, std::move(spans)))
        return;
  }
}

void for_each_match(const Tuples& anchors, const Look& look,
                    absl::FunctionRef<void(const Events&, const Matches&)> visit) {
  for_each_chunk(anchors, {&look}, [&](const Look&, const Events& events, Spans spans) {
    for (Matcher matcher(anchors, events, std::move(spans), look.condition); !matcher.done();)
      if (const Matches matches = matcher.next(kMatchBatch); matches.size() > 0) visit(events, matches);
    return true;
  });
}

std::vector<int64_t> count_matches(const Tuples& anchors, const Looks& looks, int64_t enough, bool at_hand) {
  std::vector<int64_t> counts(anchors.size());
  auto add = [&, is_first = true](const Look& look, const Events& events, Spans spans) mutable {
    if (!std::exchange(is_first, false)) spans.drop_counted(counts, enough);
    Matcher(anchors, events, std::move(spans), look.condition).count(enough, counts);
    return std::ranges::any_of(counts, [&](int64_t count) { return count < enough; });
  };
  for_each_chunk(anchors, looks, std::ref(add), at_hand);
  return counts;
}

// Any events can prove a match, so those at hand are tried first.
std::vector<uint8_t> matched(const Tuples& anchors, const Looks& looks) {
  const int64_t enough = looks.front()->at_least;
  auto flags_of = [&](const Tuples& some, bool at_hand) {
    std::vector<uint8_t> flags(some.size());
    std::ranges::transform(count_matches(some, looks, enough, at_hand), flags.begin(),
                           [&](int64_t count) { return count >= enough; });
    return flags;
  };
  if (anchors.size() == 0 ||
      !is_cheaper_at_hand(reader_of(anchors), looks.front()->role, hull_of(anchors, looks)))
    return flags_of(anchors, false);
  std::vector<uint8_t> flags = flags_of(anchors, true);
  const Indices open = indices_where(flags.size(), [&](uint32_t at) { return !flags[at]; });
  for (const auto [at, flag] : std::views::zip(open, flags_of(anchors.take(open), false))) flags[at] = flag;
  return flags;
}

std::vector<uint8_t> class_flags(Events events, size_t index) {
  Reader& reader = events.reader();
  const ClassPlan& plan = reader.plan().classes[index];
  auto judge = [&](Events some) {
    std::vector<uint8_t> flags(some.size());
    const Tuples all(expr::Subject::kEvent, std::move(some));
    const Indices candidates = all.select(plan.events);
    for (const auto [at, flag] : std::views::zip(candidates, matched(all.take(candidates), {&plan.look})))
      flags[at] = flag;
    return flags;
  };
  if (!plan.is_nested) return judge(std::move(events));
  const std::vector<uint64_t> rows(events.rows(), events.rows() + events.size());
  return reader.class_memo.verdicts(index, rows,
                                    [&](const Indices& unknown) { return judge(events.take(unknown)); });
}

}  // namespace corrow
