#include "live_time/silent_needs.h"

#include <algorithm>

#include "live_time/advice.h"
#include "live_time/veto_trial.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Silence = Silences::Silence;

// Its own cut as the user wrote it, and then each of its taggers. One is empty if there is no such cut, or if
// `efficiency` says that it comes and goes.
std::vector<std::string> doubted_cuts(const Need& need, const SearchSpec& search) {
  std::vector<std::string> texts;
  bool is_named = false;
  for (const Clause& clause : clauses_of(need.member ? search.pair_cut() : need.cut, search.efficiency)) {
    if (Need{own_cut(clause.cut, need.member.value_or(Subject::kEvent))}.own_cut().inputs().empty()) continue;
    is_named |= clause.is_named;
    std::string text(clause.written.text());
    if (clause.is_negated) text = std::format("not ({})", text);
    if (clause.written.source && !std::ranges::contains(texts, text)) texts.push_back(std::move(text));
  }
  const std::string text(std::from_range, texts | std::views::join_with(std::string_view(" and ")));
  if (std::ranges::contains(search.efficiency, text)) return {};
  texts = {is_named ? "" : text};
  for (const Need::Tagger& tagger : need.taggers())
    texts.emplace_back(
        std::ranges::any_of(clauses_of(tagger.written, search.efficiency), &Clause::is_named) ||
                std::ranges::contains(search.efficiency, tagger.written.text())
            ? ""
            : tagger.written.text());
  return texts;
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

// Silences of a veto's events, in one part or in all.
struct Doubt {
  std::string cut, part;
  std::vector<Silence> silences;
  VetoTrial::Sample silent, heard;
  double scale = 1;
  bool shows_in_scope = false;  // And not only beside the runs around it, or beside other parts.
};

// Judges the silences of the events that one search needs.
struct Judge {
  const Plan& plan;
  const LiveCells& cells;
  const Parts& parts;
  const TimeSet& times;
  const std::vector<uint32_t>& runs;
  Silences& all;
  VetoTrial& trial;
  std::vector<Doubt> doubts;
  const size_t finest = parts.exist() ? kParts : kWhole;
  const std::map<Label, uint64_t> sizes = all.counts(finest, runs);

  // It is exact only if there is a silence. `request` names the need, and `cut` counts as doubted_cuts().
  std::unique_ptr<Silences> census(const Need& need, size_t cut, const Json& request) const {
    CensusSpec spec = all.spec();
    spec.columns.resize(1 + finest);
    for (size_t column = 0; column <= finest; ++column) spec.watched[column] = cut;
    auto of = [&](const std::vector<uint32_t>& some, bool is_rough) {
      spec.is_rough = is_rough;
      return std::make_unique<Silences>(*plan.timeline, some, spec, trial.ask, request);
    };
    auto own = of(runs, true);
    std::vector<Label> lacking;
    for (auto counts = own->counts(finest, runs); const Label& part : sizes | std::views::keys)
      if (counts[part] < Silences::kFewestForAMean) lacking.push_back(part);
    // A tagger that is off in all of the scope shows only beside it.
    if (const auto around = with_neighbours(runs, *plan.timeline);
        need.is_of_veto && around != runs && std::ranges::contains(need.allows(parts, lacking), 1)) {
      try {
        own = of(around, true);
      } catch (const Error& error) {  // The search need have no columns or tables for those runs.
        if (error.fault() != Fault::kInput) throw;
      }
    }
    return own->of(kWhole).empty() && own->of(finest).empty() ? std::move(own) : of(own->runs(), false);
  }

  // The pairs that need such events of that part.
  VetoTrial::Sample needing(const Need& need, const Label& part) const {
    if (part.empty()) return {times};
    if (!need.allows(parts, {&part, 1})[0]) return {};
    if (parts.apart.empty() || (need.member == Subject::kDelayed && !parts.hold_pairs)) return {times};
    VetoTrial::Sample pairs;
    for (const Label& home :
         need.member ? std::vector(1, part) : std::vector(std::from_range, sizes | std::views::keys)) {
      Fixed fixed = parts.fixed(parts.apart, home);
      if (parts.hold_pairs) fixed.merge(parts.fixed(parts.inputs(Subject::kMember), home));
      if (!Need{with_values(need.cut, fixed)}.allows(parts, {&part, 1})[0] || !may_hold_pairs(home)) continue;
      pairs.times.append_range(probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low, fixed));
      pairs.parts.push_back(home);
    }
    if (pairs.parts.size() == sizes.size()) pairs.parts.clear();
    pairs.times = common_times(times, united(std::move(pairs.times)));
    return pairs;
  }

  bool may_hold_pairs(const Label& part) const {
    auto may_hold = [&](Subject member) {
      return Need{own_cut(plan.search().pair_cut(), member)}.allows(parts, {&part, 1})[0];
    };
    return may_hold(Subject::kPrompt) && (!parts.hold_pairs || may_hold(Subject::kDelayed));
  }

  // Those of a part, or of the whole if `part` is empty, that matter once the others' have explained some.
  std::vector<Silence> silences_of(Silences& own, const Label& part, const TimeSet& open,
                                   const std::function<TimeSet(const Silence&)>& unexplained) const {
    const size_t column = part.empty() ? kWhole : kParts;
    if (!own.of(column).contains(part) || own.is_burst(column, part)) return {};
    TimeSet off = all.silent_times(kWhole, {});
    if (!part.empty()) {
      off.append_range(all.silent_times(kParts, part));
      off.append_range(own.silent_times(kWhole, {}));
    }
    std::vector<Silence> found = own.of(column).at(part);
    std::erase_if(found, [&, off = united(std::move(off))](const Silence& silence) {
      return !own.matters(column, part, unexplained(times_without(silence, off)), open, cells);
    });
    return found;
  }

  // A source may truly come and go, so a part owes only what those give that never lack such events.
  void require_members(const Need& need, const std::string& cut, Silences& own) const {
    if (own.of(kParts).empty()) return;
    double passing = 0, events = 1;
    for (const auto& [part, count] : own.counts(kParts, runs))
      if (!own.is_beyond_chance(
              kParts, part, times_without(own.silent_times(kParts, part), all.silent_times(kParts, part))))
        passing += static_cast<double>(count), events += static_cast<double>(sizes.at(part));
    for (const Label& part : own.of(kParts) | std::views::keys) {
      const auto owed = static_cast<uint64_t>(passing / events * static_cast<double>(sizes.at(part)));
      const auto found = silences_of(own, part, needing(need, part).times, [&](const Silence& rest) {
        return all.are_missed(rest, {{part, owed}}) ? rest : Silence();
      });
      if (!found.empty()) refuse_silent_cut(plan, cut, parts.text_of(part), found, times, {cut});
    }
  }

  void doubt_veto(const Need& need, const std::string& cut, Silences& own) {
    const size_t before = doubts.size();
    std::map<Label, uint64_t> by_part = own.counts(finest, runs);
    for (size_t column = kWhole; column <= finest; ++column) {
      for (const Label& part : own.of(column) | std::views::keys) {
        VetoTrial::Sample pairs = needing(need, part);
        auto found = silences_of(own, part, pairs.times, [&](const Silence& rest) {
          return column < finest ? all.unexplained_by_parts(rest, by_part) : rest;
        });
        if (found.empty()) continue;
        const TimeSet silent = own.silent_times(column, part), heard = times_without(pairs.times, silent);
        const bool shows_in_scope = own.is_beyond_chance(column, part, heard);
        doubts.push_back(
            {.cut = cut,
             .part = part.empty() ? "" : parts.text_of(part),
             .silences = std::move(found),
             .silent = {common_times(pairs.times, silent), pairs.parts},
             .heard = {shows_in_scope ? heard : times_without(own.recorded(), silent), pairs.parts},
             .shows_in_scope = shows_in_scope});
      }
    }
    if (!parts.apart.empty()) doubt_deaf_parts(need, cut, own);
    if (doubts.size() > before) trial.looks.insert(need.name);
  }

  // A part that vetoes its own pairs, but never has such events, is held against the others by its size.
  void doubt_deaf_parts(const Need& need, const std::string& cut, const Silences& own) {
    const std::map<Label, uint64_t> ever = own.counts(kParts, own.runs());
    auto deaf = sizes | std::views::filter([&](const auto& each) { return !ever.contains(each.first); });
    if (deaf.empty() || std::ranges::none_of(need.cut.inputs(), [&](const expr::Input& input) {
          return input.subject != Subject::kEvent && parts.has(input.name);
        }))
      return;
    VetoTrial::Sample heard{times};
    double passing = 0, events = 1;
    for (const auto& [part, count] : own.counts(kParts, runs)) {
      if (!may_hold_pairs(part)) continue;
      passing += static_cast<double>(count), events += static_cast<double>(sizes.at(part));
      heard.parts.push_back(part);
    }
    for (const auto& [part, size] : deaf) {
      const double scale = static_cast<double>(size) / std::max(events - passing, 1.0);
      if (!all.are_missed(times, {{part, static_cast<uint64_t>(scale * passing)}})) continue;
      if (VetoTrial::Sample pairs = needing(need, part); pairs.parts == std::vector(1, part))
        doubts.push_back({cut, parts.text_of(part), {times}, std::move(pairs), heard, scale});
    }
  }

  void require_sound_vetoes() {
    using enum VetoTrial::Verdict;
    trial.doubts = doubts.size();
    for (const Doubt& doubt : doubts) {
      VetoTrial::Sample heard = doubt.heard;
      for (const auto& [silent_times, homes] : doubts | std::views::transform(&Doubt::silent))
        if (homes.empty() || heard.parts.empty() ||
            std::ranges::find_first_of(homes, heard.parts) != homes.end())
          heard.times = times_without(heard.times, silent_times);
      const VetoTrial::Verdict verdict = trial.judge(doubt.silent, heard, doubt.scale);
      const bool is_usual = total_time(doubt.heard.times) > total_time(doubt.silences[0]);
      if (verdict == kFalsePairs || (verdict != kSound && doubt.shows_in_scope) ||
          (verdict == kUnknown && is_usual))
        refuse_silent_cut(plan, doubt.cut, doubt.part, doubt.silences, times, {doubt.cut});
    }
  }
};

}  // namespace

void SilentNeeds::require_none(const Plan& plan, const Json& request, const LiveCells& cells,
                               const Parts& parts, const TimeSet& times, const std::vector<uint32_t>& runs,
                               Silences& all, const Ask& ask) {
  VetoTrial trial{plan, request, parts, ask};
  Judge judge{plan, cells, parts, times, runs, all, trial};
  for (const auto& [index, need] : std::views::enumerate(events_needed(plan.search()))) {
    const Expression cut = need.own_cut();
    // SilentClauses watches the members' other cuts.
    if (!need.is_of_veto &&
        !(need.member && judge.sizes.size() > 1 && std::ranges::any_of(cut.inputs(), is_measured)))
      continue;
    for (const auto& [which, text] : std::views::enumerate(doubted_cuts(need, plan.search()))) {
      if (text.empty()) continue;
      Census& census = latest_[{index, which}];
      if (census.runs != runs || !is_same(census.cut, cut) || !census.silences) {
        Json of_need = request;
        of_need[kNeedKey] = index;
        census = {cut, runs, judge.census(need, which, of_need)};
      }
      need.member ? judge.require_members(need, text, *census.silences)
                  : judge.doubt_veto(need, text, *census.silences);
    }
  }
  judge.require_sound_vetoes();
}

}  // namespace corrow
