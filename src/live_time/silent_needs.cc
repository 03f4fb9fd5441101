#include "live_time/silent_needs.h"

#include <algorithm>

#include "live_time/advice.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Silence = Silences::Silence;

// Its own cut as the user wrote it. Empty if it has none, or if `efficiency` says that it comes and goes.
std::string doubted_cut(const Need& need, const SearchSpec& search) {
  std::vector<std::string> texts;
  for (const Clause& clause : clauses_of(need.member ? search.pair_cut() : need.cut, search.efficiency)) {
    if (Need{own_cut(clause.cut, need.member.value_or(Subject::kEvent))}.own_cut().inputs().empty()) continue;
    if (clause.is_named) return "";
    std::string text(clause.written.text());
    if (clause.is_negated) text = std::format("not ({})", text);
    if (clause.written.source && !std::ranges::contains(texts, text)) texts.push_back(std::move(text));
  }
  const std::string text(std::from_range, texts | std::views::join_with(std::string_view(" and ")));
  return std::ranges::contains(search.efficiency, text) ? "" : text;
}

// Those runs, and the nearest on each side of them.
std::vector<uint32_t> with_neighbours(std::span<const uint32_t> runs, const Timeline& timeline) {
  constexpr uint32_t kNeighbours = 4;
  std::set<uint32_t> all;
  for (const uint32_t run : runs)
    for (uint32_t each = run - std::min(run, kNeighbours);
         each <= run + kNeighbours && each < timeline.runs.size(); ++each)
      if (!timeline.runs[each].recorded.empty()) all.insert(each);
  return {std::from_range, all};
}

// Whether most of `runs` have some of these events.
bool are_usual(const Silences& events, std::span<const uint32_t> runs) {
  return 2 * std::ranges::count_if(runs,
                                   [&](uint32_t run) { return !events.counts(kWhole, {&run, 1}).empty(); }) >
         std::ssize(runs);
}

// Null if the sketches show that there is none. `request` names the need.
std::unique_ptr<Silences> silences_of(const Need& need, const Timeline& timeline, std::vector<uint32_t> runs,
                                      const CensusSpec& spec, const Json& request, const Ask& ask) {
  CensusSpec roughly = spec;
  roughly.is_rough = true;
  for (size_t column = 0; column < spec.columns.size(); ++column) roughly.watched[column] = 0;
  Silences rough(timeline, runs, roughly, ask, request);
  if (rough.counts(kWhole, runs).empty()) {
    // A tagger that is off in all of the scope shows only beside it.
    const size_t in_scope = runs.size();
    runs = with_neighbours(runs, timeline);
    try {
      if (!need.is_of_veto || runs.size() <= 2 * in_scope ||
          !are_usual(Silences(timeline, runs, roughly, ask, request), runs))
        return nullptr;
    } catch (const Error& error) {
      if (error.fault() != Fault::kInput) throw;
      return nullptr;  // The search need have no columns or tables for those runs.
    }
  } else if (rough.of(kWhole).empty() && (spec.parts.empty() || rough.of(kParts).empty())) {
    return nullptr;
  }
  return std::make_unique<Silences>(timeline, std::move(runs), spec, ask, request);
}

// Judges the silences of one need's events.
struct Judge {
  const Plan& plan;
  const LiveCells& cells;
  const Parts& parts;
  const TimeSet& times;
  const std::vector<uint32_t>& runs;
  Silences& all;
  const Need& need;
  const std::string& text;
  Silences& own;

  void require_none(size_t column, const Label& part, const TimeSet& open,
                    const std::function<TimeSet(const Silence&)>& unexplained) const {
    if (!own.of(column).contains(part) || own.is_burst(column, part)) return;
    std::vector<Silence> found = own.of(column).at(part);
    std::erase_if(found, [&, all_silent = all.silent_times(kWhole, {})](const Silence& silence) {
      return !own.matters(column, part, unexplained(times_without(silence, all_silent)), open, cells);
    });
    if (!found.empty())
      refuse_silent_cut(plan, text, column == kWhole ? "" : parts.text_of(part), found, times, {text});
  }

  // When some pair needs such events of that part.
  TimeSet times_needed(const Label& part) const {
    if (!need.allows(parts, {&part, 1})[0]) return {};
    if (parts.apart.empty() || (need.member == Subject::kDelayed && !parts.hold_pairs)) return times;
    const std::vector homes = need.member
                                  ? std::vector(1, part)
                                  : std::vector(std::from_range, all.counts(kParts, runs) | std::views::keys);
    std::vector<Interval> open;
    for (const Label& home : homes) {
      Fixed fixed = parts.fixed(parts.apart, home);
      if (parts.hold_pairs) fixed.merge(parts.fixed(parts.inputs(Subject::kMember), home));
      auto may_hold = [&](Subject member) {
        return Need{own_cut(plan.search().pair_cut(), member)}.allows(parts, {&home, 1})[0];
      };
      if (Need{with_values(need.cut, fixed)}.allows(parts, {&part, 1})[0] && may_hold(Subject::kPrompt) &&
          (!parts.hold_pairs || may_hold(Subject::kDelayed)))
        open.append_range(probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low, fixed));
    }
    return common_times(times, united(std::move(open)));
  }

  // Of all the events of the parts that give such events whenever they are on.
  double share_in_steady_parts(const std::map<Label, uint64_t>& by_part) const {
    double passing = 0, events = 1;
    for (const auto& [part, size] : all.counts(kParts, runs)) {
      if (!by_part.contains(part) ||
          own.is_beyond_chance(kParts, part,
                               times_without(own.silent_times(kParts, part), all.silent_times(kParts, part))))
        continue;
      passing += static_cast<double>(by_part.at(part)), events += static_cast<double>(size);
    }
    return passing / events;
  }

  void require_none() const {
    const std::map<Label, uint64_t> by_part =
        parts.exist() ? own.counts(kParts, runs) : std::map<Label, uint64_t>();
    if (need.is_of_veto)
      require_none(kWhole, {}, times, [&](const Silence& silence) {
        return parts.exist() ? all.unexplained_by_parts(silence, by_part) : silence;
      });
    if (!parts.exist()) return;
    const double usual_share = need.member && !own.of(kParts).empty() ? share_in_steady_parts(by_part) : 0;
    for (const auto sizes = all.counts(kParts, runs); const Label& part : own.of(kParts) | std::views::keys)
      require_none(kParts, part, times_needed(part),
                   [&, off = all.silent_times(kParts, part)](const Silence& silence) {
                     Silence rest = times_without(silence, off);
                     if (!need.member) return rest;
                     rest = times_without(rest, own.silent_times(kWhole, {}));
                     // A source may truly come and go, so a part owes only what those give that never lack
                     // such events.
                     const auto owed =
                         static_cast<uint64_t>(usual_share * static_cast<double>(sizes.at(part)));
                     return all.are_missed(rest, {{part, owed}}) ? rest : Silence();
                   });
  }
};

}  // namespace

void SilentNeeds::require_none(const Plan& plan, const Json& request, const LiveCells& cells,
                               const Parts& parts, const TimeSet& times, const std::vector<uint32_t>& runs,
                               Silences& all, const Ask& ask) {
  CensusSpec spec = all.spec();
  spec.columns.resize(1 + parts.exist());
  const bool has_several_parts = parts.exist() && all.counts(kParts, runs).size() > 1;
  for (const auto& [index, need] : std::views::enumerate(events_needed(plan.search()))) {
    const Expression cut = need.own_cut();
    // SilentClauses watches the members' other cuts.
    if (!need.is_of_veto &&
        !(need.member && has_several_parts && std::ranges::any_of(cut.inputs(), is_measured)))
      continue;
    const std::string text = doubted_cut(need, plan.search());
    if (text.empty()) continue;
    Census& census = latest_[index];
    if (census.runs != runs || !is_same(census.cut, cut)) {
      Json of_need = request;
      of_need[kNeedKey] = index;
      census = {cut, runs, silences_of(need, *plan.timeline, runs, spec, of_need, ask)};
    }
    if (census.silences)
      Judge{plan, cells, parts, times, runs, all, need, text, *census.silences}.require_none();
  }
}

}  // namespace corrow
