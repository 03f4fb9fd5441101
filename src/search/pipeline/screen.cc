#include "search/pipeline/screen.h"

#include <algorithm>
#include <numeric>

#include "search/look_room.h"
#include "search/outputs/output.h"
#include "search/pipeline/look_steps.h"
#include "search/pipeline/looks.h"

namespace corrow {
namespace {

using expr::Subject;

// Gathering the columns of those that are left pays once one in so many has been dropped.
constexpr size_t kDroppedShare = 3;
// For one look alone, it pays if no more than one in so many is left.
constexpr size_t kFewShare = 3;

bool have_one_in_common(const Events& some, const Events& others) {
  const std::span<const int64_t> rows(some.rows(), some.size()), theirs(others.rows(), others.size());
  const Indices found = locate(theirs, rows);
  return std::ranges::any_of(std::views::iota(size_t{0}, rows.size()), [&](size_t index) {
    return found[index] < theirs.size() && theirs[found[index]] == rows[index];
  });
}

// Those of the members, which are in order, whose windows hold any of the events. Nullopt if they are many.
std::optional<Indices> few_beside(const Events& members, const Look& look, const Events& events) {
  const size_t most = members.size() / kFewShare;
  if (events.size() > most) return std::nullopt;
  Windows around;
  for (const Nanos time : events.times())
    around.start.push_back(shifted(time, -look.to.offset)),
        around.end.push_back(shifted(time, 1 - look.from.offset));
  const Spans spans = locate(members, around);
  Indices found;
  for (uint32_t next = 0; const auto [first, end] : std::views::zip(spans.first, spans.end)) {
    next = std::max(next, first);
    if (found.size() + std::max(next, end) - next > most) return std::nullopt;
    for (; next < end; ++next) found.push_back(next);
  }
  return found;
}

bool are_alike(const Look& one, const Look& other) {
  return one.from.anchor == other.from.anchor && one.from.offset == other.from.offset &&
         one.to.offset == other.to.offset &&
         (one.where.shared_root() == other.where.shared_root() ||
          !(one.condition.program || other.condition.program));
}

}  // namespace

Screen::Side::Side(Subject own, const Events& events, uint16_t vetoes)
    : member(own),
      fates(events.size(), {vetoes, vetoes, 0}),
      among(all_below(events.size())),
      anchors(own, events.part(0, events.size())) {}

Screen::Screen(const Events& prompts, const Events& delayed)
    : reader_(prompts.reader()),
      scope_(reader_),
      plan_(reader_.plan()),
      is_flow_(plan_.request.output == SearchOutput::kCutFlow),
      none_(plan_.vetoes.size()),
      sides_{{{Subject::kPrompt, prompts, none_}, {Subject::kDelayed, delayed, none_}}},
      listed_(none_) {
  const size_t places = plan_.search().shifts ? 2 : 1;
  std::vector<uint8_t> is_listed(none_ / places);
  for (const uint32_t veto : order_of_vetoes(plan_)) {
    // No pair gets as far as this veto.
    if (sides_[0].among.empty() || sides_[1].among.empty()) break;
    const auto began = Clock::now();
    if (const size_t first = veto - veto % places; !std::exchange(is_listed[veto / places], 1))
      std::fill_n(&listed_[first], places, list(std::span(plan_.vetoes).subspan(first, places)));
    look_around(sides_[0], sides_[1], veto);
    look_around(sides_[1], sides_[0], veto);
    plan_.veto_yields[veto].nanoseconds += (Clock::now() - began) / 1ns;
  }
}

const Events* Screen::list(std::span<const VetoPlan> vetoes) {
  const size_t role = vetoes.front().looks.front().role;
  auto looks = vetoes | std::views::transform(&VetoPlan::possibly) | std::views::join;
  auto anchors_of = [&](const Look& look) -> const Tuples& {
    return sides_[look.from.anchor == Subject::kDelayed].anchors;
  };
  Windows windows;
  Nanos longest = 0;
  for (const Look& look : looks) {
    const std::span<const Nanos> times = anchors_of(look)[look.from.anchor].times();
    windows.start.push_back(shifted(times.front(), look.from.offset));
    windows.end.push_back(shifted(times.back(), look.to.offset + 1));
    longest = std::max(longest, look.to.offset - look.from.offset);
  }
  TimeSet times = windows.united();
  times.clear();
  for (const Look& look : looks) {
    TimeSet both;
    std::ranges::merge(times, Windows::of(anchors_of(look), look.from, look.to).united(),
                       std::back_inserter(both), {}, &Interval::start, &Interval::start);
    times.clear();
    for (const Interval& each : both) extend(times, each);
  }
  Scan scan(reader_, role, std::move(times));
  if (Events events = scan.next(kWindowChunk, room_for_look(reader_.held_events())); scan.done())
    return &lists_.emplace_back(std::move(events));
  return nullptr;
}

void Screen::look_around(Side& side, const Side& other, uint16_t veto) {
  if (other.among.empty()) return;
  const VetoPlan& planned = plan_.vetoes[veto];
  const Events* const listed = listed_[veto];
  const size_t before = side.dropped;
  // A match leaves a doubt, and so many as are `needed` drop the event.
  auto take = [&](const Look& look, int64_t enough, int64_t needed) {
    const std::optional<Indices> few =
        listed ? few_beside(side.anchors[side.member], look, *listed) : std::nullopt;
    const std::vector<int64_t> counts = few ? count_matches(side.anchors.take(*few), look, enough, listed)
                                            : count_matches(side.anchors, look, enough, listed);
    for (const uint32_t at : indices_where(counts.size(), [&](uint32_t at) { return counts[at] > 0; })) {
      Fate& fate = side.fates[side.among[few ? (*few)[at] : at]];
      const bool drops = (counts[at] >= needed) & (fate.sure == none_);
      fate = fate.with({drops ? veto : none_, veto, doubt_of(veto)});
      side.dropped += drops;
    }
  };
  auto is_wanted = [&](const Look& look) {
    return look.from.anchor == side.member && side.dropped < side.among.size();
  };
  for (const Look& look : planned.surely | std::views::filter(is_wanted)) {
    // The other member of a pair never counts, so where it may be one of them it takes two.
    const auto [low, high] = look.partner.value();
    const int64_t needed = 1 + (low <= look.to.offset && look.from.offset <= high &&
                                (!listed || have_one_in_common(*listed, other.anchors[other.member])));
    take(look, needed, needed);
  }
  for (const Look& look : planned.possibly | std::views::filter(is_wanted))
    if (std::ranges::none_of(planned.surely, [&](const Look& sure) { return are_alike(look, sure); }))
      take(look, 1, INT64_MAX);
  plan_.veto_yields[veto].dropped += side.dropped - before;

  if (side.dropped * kDroppedShare < side.among.size()) return;
  Indices left =
      indices_where(side.among.size(), [&](uint32_t at) { return side.fates[side.among[at]].sure == none_; });
  side.anchors = side.anchors.take(left);
  for (uint32_t& at : left) at = side.among[at];
  side.among = std::move(left);
  side.dropped = 0;
}

void Screen::skip_dead_prompts(Spans& spans) const {
  for (size_t prompt = 0; prompt < spans.end.size(); ++prompt)
    spans.end[prompt] *= matters(prompts()[prompt]);
}

Candidates Screen::sift(const Tuples& prompts, const Events& delayed, const Matches& matches,
                        Page& page) const {
  // These stand between a match and the first veto's step.
  const bool may_drop =
      !is_flow_ || !(plan_.near_where || plan_.search().shifts || plan_.request.stands_for_several);
  auto fate_of = [&](const Matches& some, size_t match) {
    return sides_[0].fates[some.anchors[match]].with(sides_[1].fates[some.events[match]]);
  };
  std::vector<int64_t> dropped(none_ + 1);
  const Matches open = matches.take(indices_where(matches.size(), [&](uint32_t match) {
    const Fate fate = fate_of(matches, match);
    const bool drops = may_drop & (fate.sure < none_) & (!is_flow_ | fate.is_settled());
    if (is_flow_) dropped[fate.sure] += drops;
    return !drops;
  }));
  tally(dropped, page);
  std::vector<Doubt> doubts(open.size());
  for (size_t match = 0; match < open.size(); ++match) doubts[match] = fate_of(open, match).doubts;
  return {joined(prompts, delayed, open, Subject::kDelayed), std::move(doubts), listed_};
}

void Screen::tally(std::span<const int64_t> pairs, Page& page) const {
  page.count(kCountKey, pairs[none_]);
  if (!is_flow_) return;
  int64_t left = std::reduce(pairs.begin(), pairs.end());
  page.count(kWhereStepKey, left);
  for (size_t veto = 0; veto < none_; ++veto) page.count(kFirstVetoStepKey + veto, left -= pairs[veto]);
}

}  // namespace corrow
