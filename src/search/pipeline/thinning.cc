#include "search/pipeline/thinning.h"

#include <algorithm>
#include <cmath>

#include "search/spec/look_sides.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr double kPerMember = 5;  // What a look costs beside its scan, in nanoseconds.
// Dead time is looked for where each stretch of it holds so many of the members' entries.
constexpr double kLeastEntriesInDeadTime = 4;

bool overlap(Offsets one, Offsets other) { return one.low <= other.high && other.low <= one.high; }

// From `member` to the other, if the delayed event lies `dt` after the prompt.
Offsets to_partner(Subject member, Offsets dt) {
  return member == Subject::kPrompt ? dt : Offsets{-dt.high, -dt.low};
}

// The longest part of the window in which neither member can lie, unless that is under half of it.
Thinning::Dead dead_part(Offsets window, std::optional<Offsets> partner) {
  Thinning::Dead whole{window};
  Offsets free = window;
  for (const Offsets own : {Offsets{}, partner.value_or(Offsets{})}) {
    if (!overlap(free, own)) continue;
    free = own.low - free.low > free.high - own.high ? Offsets{free.low, own.low - 1}
                                                     : Offsets{own.high + 1, free.high};
  }
  whole.spared = size_t{overlap(window, {})} + size_t{partner && overlap(window, *partner)};
  return free.high - free.low >= (window.high - window.low) / 2 ? Thinning::Dead{free} : whole;
}

Subject member_of(size_t role) { return role == Plan::kPromptRole ? Subject::kPrompt : Subject::kDelayed; }
Subject other_than(Subject member) {
  return member == Subject::kPrompt ? Subject::kDelayed : Subject::kPrompt;
}

// Where the end of a window can lie, from one member.
Offsets from_member(const Plan& plan, Subject member, WindowEnd end) {
  const Offsets apart = end.anchor == member ? Offsets{} : to_partner(member, plan.search().window.value());
  return {end.offset + apart.low, end.offset + apart.high};
}

// The same for any pair, with this member's key in place of the other's.
expr::Expression with_own_key(const Plan& plan, const expr::Expression& where, Subject member) {
  const std::optional<Same>& same = plan.pair_condition.same;
  if (!same) return where;
  const auto key = expr::Input::column(plan.schema()[same->column].name, other_than(member));
  return with_parts_replaced(where, [&](const expr::Expression& part) {
    const bool is_key = part.root().op == expr::Op::kInput && part.root().input == key;
    return is_key ? std::optional(part.with_subject(key.subject, member)) : std::nullopt;
  });
}

Look suspicion_of(const Plan& plan, const Look& look, Subject member) {
  std::vector<expr::Expression> parts = with_own_key(plan, look.where, member).conjuncts();
  std::erase_if(parts, [&](const expr::Expression& part) { return part.uses(other_than(member)); });
  const expr::Expression where = expr::Expression::all_of(parts);
  return {look.role,
          {member, from_member(plan, member, look.from).low},
          {member, from_member(plan, member, look.to).high},
          where,
          Condition(plan, where, Subject::kEvent)};
}

// `side` is `planned`, or in a sweep one that sees no more than any of the searches'.
std::optional<Thinning> thinning_of(const Plan& plan, size_t veto, const LookSpec& side, const Look& planned,
                                    Subject member) {
  const Subject other = other_than(member);
  const Offsets shared{from_member(plan, member, side.from).high, from_member(plan, member, side.to).low};
  const expr::Expression where = with_own_key(plan, side.where, member);
  if (shared.low > shared.high || where.uses(other)) return std::nullopt;

  const bool is_own = !plan.request.stands_for_several;
  const auto partner = plan.search().window ? std::optional(to_partner(member, plan.span())) : std::nullopt;
  return {{veto,
           {planned.role,
            {member, shared.low},
            {member, shared.high},
            where,
            is_own && !side.where.uses(other) ? planned.condition : Condition(plan, where, Subject::kEvent)},
           is_own && side.from.anchor == member && side.to.anchor == member ? &planned : nullptr,
           partner && overlap(shared, *partner),
           where.passes_everything() ? std::optional(dead_part(shared, partner)) : std::nullopt}};
}

// For each member: 0 if no event matches; 1 if just one does, which may be its partner; and otherwise more.
std::vector<int64_t> doubts_of(const Tuples& members, const Thinning& thinning, const EventRole& partners,
                               bool at_hand) {
  if (!thinning.sees_partner) {
    std::vector<int64_t> counts = count_matches(members, {&thinning.look}, 1, at_hand);
    for (int64_t& count : counts) count *= 2;
    return counts;
  }
  std::vector<int64_t> counts(members.size());
  auto add = [&](const Look& look, const Events& events, Spans spans) {
    spans.drop_counted(counts, 2);
    Indices witnesses(counts.size(), UINT32_MAX);
    Matcher(members, events, std::move(spans), look.condition).count(2, counts, witnesses);
    const Indices lone = indices_where(
        counts.size(), [&](uint32_t at) { return (counts[at] == 1) & (witnesses[at] != UINT32_MAX); });
    for (const uint32_t at : lone) counts[at] = 2;
    for (const uint32_t at :
         Tuples(Subject::kEvent, events.take(picked(witnesses, lone))).select(partners.own_cut))
      counts[lone[at]] = 1;
    return true;
  };
  for_each_chunk(members, {&thinning.look}, add, at_hand);
  return counts;
}

// What the thinning's events in these times make dead.
TimeSet dead_times(Reader& reader, const Thinning& thinning, Interval times, bool at_hand) {
  const auto [window, spared] = thinning.dead.value();
  TimeSet dead;
  for (Scan scan(reader, thinning.look.role, {times}, {}, at_hand ? Scan::kAtHand : Scan::kComplete);
       !scan.done();) {
    const Events events = scan.next(kWindowChunk);
    const std::span<const Nanos> own = events.times();
    for (size_t first = 0; first + spared < own.size(); ++first)
      if (const Interval killed{shifted(own[first + spared], -window.high),
                                shifted(own[first], 1 - window.low)};
          killed.start < killed.end)
        extend(dead, killed);
  }
  return dead;
}

}  // namespace

void plan_thinnings(Plan& plan) {
  const SearchSpec& search = plan.search();
  const bool is_flow = plan.request.output == SearchOutput::kCutFlow;
  if (plan.request.output == SearchOutput::kLiveTime ||
      (is_flow && (plan.request.stands_for_several || !search.window)))
    return;
  for (size_t index = 0; index < plan.vetoes.size(); ++index) {
    const VetoPlan& veto = plan.vetoes[index];
    LookSpec spec = search.sure_vetoes.empty() ? search.vetoes[index] : search.sure_vetoes[index];
    if (spec.events.shared_root() != search.vetoes[index].events.shared_root())
      spec.where = expr::Expression::all_of({spec.events, spec.where});
    const std::vector<LookSpec> sides = sides_of(spec);
    for (size_t role = 0; role < (search.window ? 2 : 1); ++role) {
      const Subject member = member_of(role);
      const size_t side = std::min(role, sides.size() - 1);
      if (search.shifts && veto.place != member) continue;
      if (std::optional<Thinning> thinning = thinning_of(plan, index, sides[side], veto.looks[side], member))
        plan.thinnings[role].push_back(*std::move(thinning));
    }
    for (const Look& look : veto.looks) {
      if (!is_flow || std::ranges::contains(plan.thinnings | std::views::join, &look, &Thinning::whole))
        continue;
      const bool by_delayed =
          search.shifts ? veto.place == Subject::kDelayed
                        : look.where.uses(Subject::kDelayed) || look.from.anchor == Subject::kDelayed;
      plan.suspicions[by_delayed].emplace_back(index, suspicion_of(plan, look, member_of(by_delayed)));
    }
  }
  for (const auto [yields, all] : std::views::zip(plan.thinning_yields, plan.thinnings))
    yields = std::vector<std::array<Yield, 2>>(all.size());
}

void Members::add_sieves(size_t role, std::vector<Sieve>& sieves) const {
  Reader& reader = events.reader();
  const Plan& plan = reader.plan();
  if (plan.request.output == SearchOutput::kCutFlow || events.size() == 0) return;
  const auto count = static_cast<double>(events.size());
  const Interval times{events.times().front(), events.times().back() + 1};
  for (const auto [thinning, yields] : std::views::zip(plan.thinnings[role], plan.thinning_yields[role])) {
    const Look& look = thinning.look;
    for (const bool at_hand : {true, false}) {
      Sieve sieve{role, &thinning, at_hand, &yields[at_hand]};
      if (!needs(sieve) || (at_hand && !is_cheaper_at_hand(reader, look.role, times))) continue;
      const double cost = cost_of_look(reader, look, times, events.size(), at_hand);
      sieve.cost = kPerMember + cost, sieve.price = count * sieve.yield->price(cost);
      sieves.push_back(sieve);
    }
  }
}

bool Members::needs(const Sieve& sieve) const {
  return std::ranges::none_of(applied, [&](const Sieve& each) {
    return each.thinning == sieve.thinning && each.at_hand <= sieve.at_hand;
  });
}

void Members::apply(const Sieve& sieve) {
  const Thinning& thinning = *sieve.thinning;
  const std::vector<int64_t> doubts = doubts_of({member_of(sieve.role), events}, thinning,
                                                events.reader().plan().roles[1 - sieve.role], sieve.at_hand);
  const Indices kept = indices_where(doubts.size(), [&](uint32_t at) { return doubts[at] < 2; });
  if (kept.size() < doubts.size()) events = events.take(kept);
  applied.push_back(sieve);
  if (!sieve.at_hand && thinning.whole && !std::ranges::contains(doubts, 1))
    settled.push_back(thinning.whole);
}

std::vector<Fate> fates_of(const Events& members, size_t role) {
  const Plan& plan = members.reader().plan();
  const Fate untouched{static_cast<uint16_t>(plan.vetoes.size()), Fate::kMayDrop};
  std::vector<Fate> fates(members.size(), untouched);
  Indices open = all_below(members.size());
  for (uint16_t veto = 0; veto < plan.vetoes.size() && !open.empty(); ++veto) {
    const Tuples anchors(member_of(role), members.take(open));
    auto note = [&](size_t at, Fate::Verdict verdict) {
      fates[open[at]] = std::min(fates[open[at]], {veto, verdict});
    };
    for (const Thinning& thinning : plan.thinnings[role]) {
      if (thinning.veto != veto) continue;
      for (size_t at = 0; const int64_t doubt : doubts_of(anchors, thinning, plan.roles[1 - role], false)) {
        if (doubt > 1 || (doubt == 1 && thinning.whole)) note(at, doubt > 1 ? Fate::kDrops : Fate::kMayDrop);
        ++at;
      }
    }
    for (const auto& [number, look] : plan.suspicions[role])
      if (number == veto)
        for (const auto [at, is_matched] : std::views::enumerate(matched(anchors, {&look})))
          if (is_matched) note(at, Fate::kMayDrop);
    std::erase_if(open, [&](uint32_t member) { return fates[member] != untouched; });
  }
  return fates;
}

TimeSet live_times(Reader& reader, size_t role, Interval hull) {
  TimeSet times{hull};
  if (reader.plan().request.output == SearchOutput::kCutFlow) return times;
  const SegmentInfo& home = reader.home().stored;
  const double length = length_of(times);
  for (const Thinning& thinning : reader.plan().thinnings[role]) {
    if (!thinning.dead || times.empty()) continue;
    const auto [low, high] = thinning.dead->window;
    const Interval reach{std::max(shifted(hull.start, low), home.first_time),
                         std::min(shifted(hull.end, high), shifted(home.last_time, 1))};
    const ScanCost own(reader, role, hull);
    if (reach.start >= reach.end ||
        own.entries() * static_cast<double>(high - low) < kLeastEntriesInDeadTime * length)
      continue;
    const bool at_hand = is_cheaper_at_hand(reader, thinning.look.role, reach);
    // It must cost less than reading the members that it may spare.
    const ScanCost vetoing(reader, thinning.look.role, reach, at_hand);
    const double most_dead = -std::expm1(-vetoing.entries() * static_cast<double>(high - low) / length);
    if (vetoing.of_all() > most_dead * own.of_all() * length_of(times) / length) continue;
    times = times_without(times, dead_times(reader, thinning, reach, at_hand));
  }
  return times;
}

}  // namespace corrow
