#include "live_time/alarm.h"

#include "expr/analysis.h"
#include "expr/lookup.h"
#include "expr/suggest.h"
#include "live_time/recorded_check.h"
#include "search/spec/implication.h"
#include "search/spec/table_values.h"

namespace corrow {
namespace {

// A refusal's lines must settle it at once, so if they are too many, each takes out a longer stretch.
std::vector<Silence> few_that_cover(std::span<const Silence> silences) {
  std::map<std::optional<size_t>, TimeSet> by_part;
  for (const auto& [part, times] : silences) by_part[part].push_back(times);
  std::vector<Silence> few;
  for (const auto& [part, all] : by_part)
    for (const Interval& times : united(all)) few.push_back({part, times});
  if (few.size() <= kMostListed) return few;

  const std::optional<size_t> part = by_part.size() == 1 ? few[0].part : std::nullopt;
  const TimeSet all = united({std::from_range, few | std::views::transform(&Silence::times)});
  const Interval hull{all.front().start, all.back().end};
  TimeSet kept = times_without({&hull, 1}, all);
  std::ranges::stable_sort(kept, std::greater(), [](Interval each) { return each.end - each.start; });
  kept.resize(std::min(kept.size(), kMostListed - 1));
  few.clear();
  for (const Interval& times : times_without({&hull, 1}, united(std::move(kept))))
    few.push_back({part, times});
  return few;
}

// Those in the whole detector, or in a part in which some pair needs such events.
std::vector<Silence> that_matter(std::vector<Silence> silences, const Need& need, const PairParts& pairs) {
  if (silences.empty()) return {};
  std::set<size_t> parts;
  for (const size_t home : pairs.with_pairs({})) {
    if (need.member == expr::Subject::kPrompt || (need.member && pairs.lie_in_one())) {
      parts.insert(home);
      continue;
    }
    for (const auto [part, is_looked_at] : std::views::enumerate(pairs.looked_at(need, home)))
      if (is_looked_at) parts.insert(part);
    if (!pairs.goes_by_part(need)) break;
  }
  std::erase_if(silences, [&](const Silence& each) { return each.part && !parts.contains(*each.part); });
  return silences;
}

bool is_excused(const Need& need, const SearchSpec& search) {
  return need.is_named || std::ranges::contains(search.efficiency, need.name) ||
         std::ranges::contains(search.efficiency, alarm_name(need));
}

// When no live probe needs the events, of those times in which they may be missing for that very reason.
PartTimes times_unneeded(const Plan& plan, const Detector& detector, const PairParts& pairs,
                         const Watch& need) {
  using enum expr::Subject;
  PartTimes unneeded;
  if ((!need.table && !has_settings(need.watched)) || (!need.member && plan.search().shifts)) return unneeded;
  const Nanos dt = plan.request.probes.dt.low, later = need.member == kDelayed ? dt : 0;
  const expr::Subject place = plan.search().shifts ? need.member.value() : kPrompt;
  auto shut = [&, reach = times_in_reach(plan)](const Fixed& fixed) {
    return times_without(
        reach, prompts_for(common_times(reach, probe_times(plan, place, {dt, dt}, fixed)), {-later, -later}));
  };
  unneeded.all = shut({});
  if (!pairs.lie_in_one() && !(pairs.is_by_part() && need.member == kPrompt)) return unneeded;
  if (!need.member && !pairs.goes_by_part(need)) return unneeded;
  unneeded.own.resize(detector.labels.size());
  for (const size_t part : pairs.with_pairs({})) {
    if (!need.member) {
      const std::vector<uint8_t> looked_at = pairs.looked_at(need, part);
      if (std::ranges::count(looked_at, 1) > looked_at[part]) return {unneeded.all};
    }
    unneeded.own[part] = shut(detector.fixed(pairs.fixed_inputs(), part));
  }
  return unneeded;
}

bool has_odd_cells(const expr::Expression& lookup) {
  return lookup.root().table->has_nan || lookup.root().table->range.low <= 0;
}

// A column that is a key of the table and no part, if the table also changes with the run or the time, and
// has a cell that is NaN, 0 or negative. Such a cell may shut out the events of just one value of the column.
std::optional<std::string> key_beside_parts(const expr::Expression& lookup, const Detector& detector) {
  const expr::Lookup& table = *lookup.root().table;
  if (!has_settings(lookup) || !has_odd_cells(lookup)) return std::nullopt;
  for (const expr::NodePtr& key : lookup.root().operands | std::views::take(table.keys.size())) {
    for (const expr::Input& input : expr::Expression(key).inputs())
      if (input.name != "run" && input.name != "time" && !std::ranges::contains(detector.names, input.name))
        return input.name;
  }
  return std::nullopt;
}

}  // namespace

// To the events of one census column, in one part or in all.
struct Alarm::Listening {
  size_t column;
  std::optional<size_t> part;
  const Heard* heard;
  bool has_least_limit;  // Its part's, and no longer one by its own mean gap.
};

std::string alarm_name(const Need& need) { return need.member ? need.name : need.name + ".events"; }

Alarm::Alarm(const Detector& detector, const Timeline& timeline, TimeSet times, std::vector<Nanos> limits,
             const Ask& ask)
    : detector_(detector),
      timeline_(timeline),
      times_(std::move(times)),
      limits_(std::move(limits)),
      ask_(ask),
      runs_(runs_with(timeline, times_)),
      recorded_(recorded_in(timeline, runs_)) {}

const Alarm::Watched* Alarm::find(const Asked& asked) const {
  const auto found = std::ranges::find_if(watched_, [&](const Watched& each) {
    return is_same(each.cut, asked.need.watched) && each.unneeded == asked.unneeded;
  });
  return found == watched_.end() ? nullptr : &*found;
}

// In a column's turn, the whole detector comes before the parts.
std::vector<Alarm::Listening> Alarm::listen(const CensusSpec& spec, std::vector<Hearing>& hearings) const {
  std::vector<Listening> all;
  const TimeSet on = times_without(recorded_, detector_.off.all);
  for (size_t column = 0; column < hearings.size(); ++column) {
    for (auto& [label, heard] : hearings[column]) {
      const bool is_whole = spec.columns[column].parts.empty();
      const std::optional<size_t> part = is_whole ? std::nullopt : detector_.quality->part_with(label);
      if (!is_whole && !part) continue;
      const TimeSet own =
          part && !detector_.off.own.empty() ? times_without(on, detector_.off.own[*part]) : on;
      double limit = std::min<double>(kMeanGaps * mean_gap(heard.all, own), kMaxOffset);
      // Witnesses don't tell the mean gap. They are held to the least limit, unless chance would break that.
      if (const Nanos least = spec.columns[column].witnessed; least > 0)
        limit = static_cast<double>(limit / 2 < static_cast<double>(least) ? least : kMaxOffset);
      const Nanos of_part = part ? limits_[*part] : least_limit_;
      heard.limit = std::max(static_cast<Nanos>(limit), of_part);
      all.push_back({column, part, &heard, heard.limit == of_part});
    }
  }
  return all;
}

// One census gives the mean gaps. A second finds where the long ones lie, in the runs that have any.
void Alarm::watch(std::span<const Asked> all_asked, const Json& request, Nanos witnessed) {
  const size_t first = watched_.size();
  CensusSpec spec;
  std::vector<size_t> owners;  // For each column, its index in `watched_`.
  for (const Asked& asked : all_asked) {
    if (find(asked) != nullptr) continue;
    const expr::Expression& cut = asked.need.watched;
    if (const auto stricter = std::ranges::find_if(watched_,
                                                   [&](const Watched& each) {
                                                     return each.is_steady &&
                                                            each.unneeded == asked.unneeded &&
                                                            implies(each.cut, {}, cut, {});
                                                   });
        stricter != watched_.end()) {
      watched_.push_back({cut, asked.unneeded, stricter->has_events, true});
      continue;
    }
    spec.columns.push_back({.need = asked.index, .witnessed = witnessed});
    if (detector_.has_parts()) spec.columns.emplace_back(spec.columns.back()).parts = detector_.names;
    owners.resize(spec.columns.size(), watched_.size());
    watched_.push_back({cut, asked.unneeded, std::vector<uint8_t>(detector_.labels.size())});
  }
  std::vector<Hearing> hearings = take_census(spec, runs_, least_limit_, request, timeline_, ask_);
  const std::vector<Listening> all = listen(spec, hearings);
  list_long_gaps(spec, hearings, request, timeline_, ask_);
  for (size_t index = first; index < watched_.size(); ++index)
    add_silences(watched_[index],
                 std::vector(std::from_range, all | std::views::filter([&](const Listening& each) {
                                                return owners[each.column] == index;
                                              })));
  if (witnessed == 0) return;
  const auto unproved = std::ranges::remove(watched_ | std::views::drop(first), false, &Watched::is_steady);
  watched_.erase(unproved.begin(), unproved.end());
}

void Alarm::add_silences(Watched& watched, std::span<const Listening> all) const {
  // The whole detector is judged while nothing is declared of any part that has such events.
  auto needed = [&](const TimeSet& times, std::optional<size_t> part) {
    return times_without(detector_.undeclared(times, part),
                         part ? watched.unneeded.of(*part) : watched.unneeded.all);
  };
  TimeSet of_whole = needed(recorded_, std::nullopt);
  for (const Listening& each : all) {
    watched.has_any = true;
    if (!each.part) continue;
    watched.has_events[*each.part] = 1;
    of_whole = needed(of_whole, each.part);
  }
  if (all.empty()) return;
  TimeSet unexplained = recorded_;
  for (const Listening& each : all) {
    const TimeSet open = each.part ? needed(unexplained, each.part) : of_whole;
    const std::vector<Interval> found = silences_of(*each.heard, open, common_times(open, times_));
    for (const Interval& times : found) watched.silences.push_back({each.part, times});
    if (!each.part) unexplained = times_without(recorded_, united(found));
  }
  watched.is_steady = watched.silences.empty() &&
                      (!detector_.has_parts() || all.size() > detector_.labels.size()) &&
                      std::ranges::all_of(all, &Listening::has_least_limit);
}

// All the time of the pairs for which the veto has no event whatever.
std::vector<Silence> Alarm::without_any(const Asked& asked, const PairParts& pairs) const {
  const Need& need = asked.need;
  const Watched& watched = *find(asked);
  const bool by_part = pairs.goes_by_part(need);
  if (watched.has_any && !by_part) return {};
  std::vector<Silence> silences;
  for (const size_t part : pairs.with_pairs({})) {
    const std::vector<uint8_t> looked_at = pairs.looked_at(need, part);
    if (!std::ranges::contains(looked_at, 1) ||
        std::ranges::contains(std::views::zip_transform(std::logical_and(), looked_at, watched.has_events),
                              true))
      continue;
    const TimeSet open = times_without(detector_.undeclared(times_, part), asked.unneeded.of(part));
    if (open.empty()) continue;
    silences.push_back({by_part ? std::optional(part) : std::nullopt, {open.front().start, open.back().end}});
  }
  return silences;
}

void Alarm::require_none(const Plan& plan, const PairParts& pairs, const Json& request) {
  std::vector<Asked> all_asked;
  for (const auto& [index, need] : std::views::enumerate(pairs.needs()))
    if (!need.table && !is_excused(need, plan.search()) && expr::can_fail(need.watched) &&
        expr::can_pass(need.watched))
      all_asked.emplace_back(index, need, times_unneeded(plan, detector_, pairs, need));
  for (const Nanos witnessed : {least_limit_, Nanos{0}}) watch(all_asked, request, witnessed);

  std::string what;
  std::set<std::string> names;
  std::vector<Silence> all;
  for (const Asked& asked : all_asked) {
    const Need& need = asked.need;
    const std::vector<Silence> absent = need.is_of_veto ? without_any(asked, pairs) : std::vector<Silence>();
    const std::vector<Silence> own =
        absent.empty() ? that_matter(find(asked)->silences, need, pairs) : absent;
    if (own.empty()) continue;
    names.insert(alarm_name(need));
    all.append_range(own);
    if (!what.empty()) continue;
    const std::string place = detector_.text_of(own[0].part ? detector_.labels[*own[0].part] : Label());
    what = absent.empty()
               ? std::format("the events of {} fall silent in {} {}, which is over {} of their mean gaps",
                             expr::quote(need.name), place, when(own[0].times, timeline_), kMeanGaps)
               : std::format(
                     "the veto {}, or one side of an `or` or a sum in it, has no event in {} in the runs in "
                     "scope",
                     expr::quote(need.name), place);
  }
  if (all.empty()) return;
  fail(
      Fault::kInput,
      "live time: {}. If such events truly come and go, give {}. If the detector could not see them, add the "
      "lines below to `quality`. If it could, add them with [[quiet]] for [[off]].\n{}",
      what, efficiency_with(plan.search().efficiency, names), as_off(detector_, few_that_cover(all)));
}

void require_events_in_odd_cells(const Plan& plan, const Detector& detector, const PairParts& pairs,
                                 const TimeSet& times, const Json& request, const Ask& ask) {
  using expr::Expression;
  for (const auto& [index, need] : std::views::enumerate(pairs.needs())) {
    if (!need.table || (!need.member && is_excused(need, plan.search()))) continue;
    const TimeSet odd_somewhere = times_open(plan, need.odd_cell, times);
    if (odd_somewhere.empty()) continue;
    const Expression lookup = lookups_in(*need.table).front();
    const std::string name = expr::quote(lookup.root().table->name);
    const Expression positive =
        need.odd_cell.root().op == expr::Op::kIsNan && lookup.root().table->range.low <= 0
            ? need.odd_cell.negated()
            : Expression::of(expr::Op::kLess, {Expression::of(expr::Number::of(0.0)), *need.table});
    const bool is_measured = std::ranges::any_of(need.table->inputs(), [&](const expr::Input& input) {
      return !is_run_or_time(input) && !detector.has(input.name);
    });
    const std::optional<std::string> other_key = key_beside_parts(lookup, detector);
    std::optional<PartTimes> unneeded;
    std::vector<Silence> doubts;
    for (const auto [part, is_allowed] : std::views::enumerate(detector.allows(need.cut))) {
      auto open = [&](const Expression& cut, const TimeSet& among) {
        return times_open(
            plan, with_values(cut, detector.fixed(detector.inputs(expr::Subject::kEvent), part)), among);
      };
      TimeSet own = is_allowed ? open(need.odd_cell, detector.undeclared(odd_somewhere, part)) : TimeSet();
      const TimeSet mixed = open(positive, own);
      if (other_key && !mixed.empty())
        fail(Fault::kInput,
             "live time: the table {} is NaN, 0 or negative for some values of {} in {} {}. List that "
             "column's "
             "values in `quality.parts`, so that each has its own live time. If all were live, add the lines "
             "below to `quality`, with [[quiet]] for [[off]].\n{}",
             name, expr::quote(*other_key), detector.text_of(detector.labels[part]),
             when(mixed.front(), *plan.timeline),
             as_off(detector, few_that_cover(std::vector(std::from_range,
                                                         mixed | std::views::transform([&](Interval each) {
                                                           return Silence{part, each};
                                                         })))));
      if (!is_measured && has_odd_cells(lookup) && !mixed.empty())
        fail(Fault::kInput,
             "live time: the table {} is NaN, 0 or negative at times that are too many to follow. Ask for "
             "a shorter time, or give the table edges in `time` itself.",
             name);
      own = times_without(own, mixed);
      // A part in which such an event can pass in no run, in scope or not, is as one that a cut leaves out.
      if (own.empty() || (open(need.cut, recorded_time(*plan.timeline)).empty() &&
                          (need.member || !times_open(plan, need.cut, times).empty())))
        continue;
      if (!unneeded) unneeded = times_unneeded(plan, detector, pairs, need);
      // At a cell's edge a probe has one member on each side. Only a pair could show that such a probe
      // passes.
      const Nanos edge = expr::can_pass(need.watched) ? 0 : plan.request.probes.dt.low;
      for (const Interval& each : times_without(own, unneeded->of(part)))
        if (each.end - each.start > edge) doubts.push_back({part, each});
    }
    doubts = that_matter(std::move(doubts), need, pairs);
    const Hearing seen = take_census(
        {{{index, detector.names}}},
        runs_with(*plan.timeline, united({std::from_range, doubts | std::views::transform(&Silence::times)})),
        kMaxOffset, request, *plan.timeline, ask)[0];
    std::erase_if(doubts,
                  [&](const Silence& each) { return seen.contains(detector.labels[each.part.value()]); });
    if (doubts.empty()) continue;
    const std::string or_named =
        need.member ? ""
                    : std::format(" If its events truly come and go, give {}.",
                                  efficiency_with(plan.search().efficiency, {alarm_name(need)}));
    fail(
        Fault::kInput,
        "live time: the table {} is NaN, 0 or negative in {} {}, and no event shows that {} can pass then.{} "
        "If that time is to be left out, add the lines below to `quality`. If it was live, add them with "
        "[[quiet]] for [[off]].\n{}",
        name, detector.text_of(detector.labels[doubts[0].part.value()]),
        when(doubts[0].times, *plan.timeline), expr::quote(need.name), or_named,
        as_off(detector, few_that_cover(doubts)));
  }
}

}  // namespace corrow
