#include "live_time/silent_clauses.h"

#include <algorithm>

#include "expr/suggest.h"
#include "live_time/gates.h"
#include "live_time/run_starts.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Source;
using expr::Subject;

bool fails_on_nan(const Expression& cut, const Input& input) {
  expr::Assumptions known{{input, {.nan = true}}};
  for (const Input& derived :
       {Input{Source::kR, input.subject}, Input{Source::kRho, input.subject}, Input::distance()})
    if (std::ranges::contains(derived.supplied(), input)) known[derived] = {.nan = true};
  return !expr::can_pass(cut, known);
}

// False if the census of all events tells as much.
bool needs_census(const Watched& watched, const Plan& plan, const Parts& parts,
                  std::span<const uint32_t> runs, Silences& all) {
  const auto field = std::ranges::find(plan.schema(), *watched.columns.begin(), &Field::name);
  if (field == plan.schema().end()) return false;
  if (watched.is_of_nan) return is_float(field->type);
  const std::vector<std::string>& known = all.spec().columns;
  const size_t column = std::ranges::find(known, field->name) - known.begin();
  if (parts.column || watched.cut.inputs().size() > 1 || column == known.size()) return true;
  if (all.counts(column, runs).empty()) return true;
  const std::vector silent(std::from_range, all.of(column) | std::views::keys);
  return std::ranges::contains(Need{watched.cut}.allows(*field, silent), 1);
}

TimeSet silent_times(Silences& silences, size_t column, int64_t value) {
  const Silences::ByValue& all = silences.of(column);
  return all.contains(value) ? united({std::from_range, all.at(value) | std::views::join}) : TimeSet();
}

// `where` names the part, if it is one.
[[noreturn]] void refuse(const Plan& plan, const Watched& watched, std::string_view where,
                         std::span<const Silences::Silence> silences, const TimeSet& times) {
  constexpr size_t kMostListed = 100;
  const TimeSet rest =
      times_without(plan.search().times.value_or(TimeSet{{times.front().start, times.back().end}}),
                    united({std::from_range, silences | std::views::join}));
  Json list = Json::array();
  for (const auto& [start, end] : rest | std::views::take(kMostListed)) list.push_back({start, end});
  std::set names = watched.columns;
  names.insert_range(plan.search().efficiency);
  fail(Fault::kInput,
       "live time: no event of {}{} passes {} for {:.6g} s, from {} to {}{}. If that time was not live, {}. "
       "If such events truly come and go, give the option efficiency={} (--efficiency).",
       RunStarts(*plan.timeline).runs_of(silences[0]), where, expr::quote(watched.text),
       static_cast<double>(total_time(silences[0])) / 1e9, silences[0].front().start, silences[0].back().end,
       silences.size() > 1 ? std::format(", nor in {} more such stretches", silences.size() - 1) : "",
       rest.empty() || rest.size() > kMostListed ? "leave it out of `times`"
                                                 : "give the search times=" + list.dump(),
       Json(names).dump());
}

}  // namespace

std::vector<Watched> watched_in(const SearchSpec& search, std::string_view parts) {
  auto is_own = [&](const Input& input) { return is_users_column(input) && input.name != parts; };
  std::vector<Watched> all;
  std::set<Input> needed;
  for (const Clause& clause : clauses_of(search.pair_cut(), search.efficiency)) {
    if (clause.is_named) continue;
    for (const Input& input : clause.cut.inputs())
      if ((is_measured(input) || is_own(input)) && !needed.contains(input) &&
          !std::ranges::contains(search.efficiency, input.name) && fails_on_nan(clause.cut, input))
        needed.insert(input);
    for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
      Watched own{Need{own_cut(clause.cut, member)}.own_cut(), member, std::string(clause.written.text())};
      if (clause.is_negated) own.text = std::format("not ({})", own.text);
      for (const Input& input : own.cut.inputs())
        if (is_own(input)) own.columns.insert(input.name);
      if (!own.columns.empty()) all.push_back(std::move(own));
    }
  }
  for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
    std::vector<Expression> cuts;
    Watched whole{.member = member};
    for (const Watched& each : all) {
      if (each.member != member) continue;
      whole.text += (cuts.empty() ? "" : " and ") + each.text;
      whole.columns.insert_range(each.columns);
      cuts.push_back(each.cut);
    }
    whole.cut = Expression::all_of(cuts);
    if (cuts.size() > 1) all.push_back(std::move(whole));
  }
  for (const Input& input : needed)
    all.push_back({Expression::of(expr::Op::kIsNan, {expression_of(Input::column(input.name))}).negated(),
                   input.subject,
                   std::format("not isnan({})", input.name),
                   {input.name},
                   true});
  return all;
}

void SilentClauses::require_none(const Plan& plan, const Json& request, const Parts& parts,
                                 const TimeSet& times, const std::vector<uint32_t>& runs, Silences& all,
                                 Silences& of_parts, const Ask& ask) {
  // The census has all events and their parts, and then the same of those that pass each distinct cut.
  CensusSpec spec = all.spec();
  spec.columns.resize(1 + parts.column.has_value());
  const std::vector<std::string> each = spec.columns;
  const std::vector<Watched> watched = watched_in(parse_search_request(request).search, spec.parts);
  std::map<size_t, size_t> columns;  // By the index among `watched`.
  for (size_t index = 0; index < watched.size(); ++index) {
    if (!needs_census(watched[index], plan, parts, runs, all)) continue;
    const auto same = std::ranges::find_if(
        columns, [&](const auto& other) { return is_same(watched[other.first].cut, watched[index].cut); });
    columns[index] = same == columns.end() ? spec.columns.size() : same->second;
    if (columns[index] < spec.columns.size()) continue;
    for (const std::string& name : each) {
      spec.watched[spec.columns.size()] = index;
      spec.columns.push_back(name);
    }
  }
  if (columns.empty()) return;
  if (Json asked = Json::array({runs, spec.json()});
      asked != asked_ || !std::ranges::equal(watched, watched_, is_same, &Watched::cut, &Watched::cut)) {
    silences_ = std::make_unique<Silences>(*plan.timeline, runs, spec, ask, request);
    asked_ = std::move(asked), watched_ = watched;
  }

  auto unexplained = [&](size_t column, int64_t value, const TimeSet& off, const TimeSet& open) {
    std::vector<Silences::Silence> found = silences_->of(column).at(value);
    std::erase_if(found, [&, all_off = silent_times(*silences_, kWhole, 0)](const TimeSet& silence) {
      return !silences_->matters(column, value, times_without(times_without(silence, off), all_off), open);
    });
    return found;
  };
  for (const auto& [index, column] : columns) {
    const Watched& own = watched[index];
    if (!silences_->of(column).empty()) {
      TimeSet off = parts.column ? TimeSet{kAllTime} : TimeSet();  // Every part that ever passes it.
      if (parts.column)
        for (const int64_t part : silences_->counts(column + kParts, runs) | std::views::keys)
          off = common_times(off, silent_times(of_parts, kParts, part));
      if (const auto found = unexplained(column, 0, off, times); !found.empty())
        refuse(plan, own, "", found, times);
    }
    if (!parts.column) continue;
    for (const int64_t part : silences_->of(column + kParts) | std::views::keys) {
      auto may_hold = [&](Subject member) {
        return Need{own_cut(plan.search().pair_cut(), member)}.allows(*parts.column, {&part, 1})[0];
      };
      if (!may_hold(own.member) || (parts.hold_pairs && !may_hold(Subject::kPrompt))) continue;
      const std::vector fixed =
          parts.hold_pairs ? parts.inputs : std::vector{Input::column(parts.column->name, own.member)};
      const TimeSet open = common_times(times, probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low,
                                                           fixed, number_of(part, parts.column->type)));
      TimeSet off = silent_times(*silences_, kParts, part);
      off.append_range(silent_times(of_parts, kParts, part));
      if (const auto found = unexplained(column + kParts, part, united(std::move(off)), open); !found.empty())
        refuse(plan, own, std::format(" in {} {}", parts.column->name, text_of(part, parts.column->type)),
               found, times);
    }
  }
}

}  // namespace corrow
