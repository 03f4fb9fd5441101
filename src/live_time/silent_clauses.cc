#include "live_time/silent_clauses.h"

#include <algorithm>

#include "live_time/advice.h"
#include "live_time/gates.h"
#include "search/spec/implication.h"
#include "search/spec/implied_vetoes.h"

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
  if (watched.is_of_nan)
    return is_float(field->type) || plan.is_nullable(index_of(plan.schema(), field->name));
  const std::vector<CensusSpec::Names>& known = all.spec().columns;
  const size_t column = std::ranges::find(known, std::vector{field->name}) - known.begin();
  if (parts.exist() || watched.cut.inputs().size() > 1 || column == known.size()) return true;
  const std::vector values(std::from_range, all.counts(column, runs) | std::views::keys);
  std::vector<Label> passing;
  for (const auto& [value, passes] :
       std::views::zip(values, Need{watched.cut}.allows(Naming{{*field}}, values)))
    if (passes) passing.push_back(value);
  return values.empty() || !all.cover_each_run(column, passing) ||
         std::ranges::any_of(passing, [&](const Label& value) { return all.of(column).contains(value); });
}

// The user's columns whose level a clause on both members reads. A difference tells no time.
std::set<std::string> clocks_in(const Expression& clause, std::span<const std::string> parts) {
  std::set<std::string> names;
  if (!clause.uses(Subject::kPrompt) || !clause.uses(Subject::kDelayed)) return names;
  for (const Input& input : clause.inputs())
    if (is_users_column(input) && !std::ranges::contains(parts, input.name) &&
        moves_with(clause.root(), input.name))
      names.insert(input.name);
  return names;
}

// The cuts on the other events without which no pair would pass.
std::vector<Expression> tags_of(const SearchSpec& search) {
  const Expression pair_cut = without_named(search.pair_cut(), search.efficiency);
  std::vector<Expression> cuts;
  std::map<std::string, bool> classes;
  auto add = [&](const Expression& cut) {
    cuts.push_back(without_named(cut, search.efficiency));
    note_classes(cuts.back().root(), true, classes);
  };
  note_classes(pair_cut.root(), true, classes);
  for (const NearSpec& near : search.near)
    if (asks_for(pair_cut, near)) add(near.look.events), add(near.look.where);
  for (const ClassSpec& each : search.classes | std::views::reverse)
    if (classes[each.name])
      add(each.with), add(each.where.with_subject(Subject::kEvent, Subject::kPrompt)
                              .with_subject(Subject::kOther, Subject::kEvent));
  return cuts;
}

}  // namespace

void note_classes(const expr::Node& node, bool is_wanted, std::map<std::string, bool>& classes) {
  if (node.op == expr::Op::kInput && node.input.source == Source::kClass)
    classes[node.input.name] |= is_wanted;
  for (const expr::NodePtr& operand : node.operands)
    note_classes(*operand, is_wanted != (node.op == expr::Op::kNot), classes);
}

std::set<std::string> hidden_clocks(const Expression& clause, std::span<const std::string> parts) {
  const std::set<std::string> names = clocks_in(clause, parts);
  const bool is_alone = names.size() == 1 && std::ranges::all_of(clause.inputs(), [&](const Input& input) {
                          return names.contains(input.name);
                        });
  return is_alone ? std::set<std::string>() : names;
}

std::vector<Watched> watched_in(const SearchSpec& search, std::span<const std::string> parts) {
  auto is_own = [&](const Input& input) {
    return is_users_column(input) && !std::ranges::contains(parts, input.name);
  };
  std::vector<Watched> all;
  auto watch = [&](const Clause& clause, const Expression& cut, std::optional<Subject> member) {
    Watched own{Need{cut}.own_cut(), member, std::string(clause.written.text())};
    if (clause.is_negated) own.text = std::format("not ({})", own.text);
    for (const Input& input : own.cut.inputs())
      if (is_own(input)) own.columns.insert(input.name);
    if (!own.columns.empty()) all.push_back(std::move(own));
  };
  std::set<Input> needed;
  for (const Clause& clause : clauses_of(search.pair_cut(), search.efficiency)) {
    if (clause.is_named) continue;
    for (const Input& input : clause.cut.inputs())
      if ((is_measured(input) || is_own(input)) && !needed.contains(input) &&
          !std::ranges::contains(search.efficiency, input.name) && fails_on_nan(clause.cut, input))
        needed.insert(input);
    for (const Subject member : {Subject::kPrompt, Subject::kDelayed})
      watch(clause, own_cut(clause.cut, member), member);
    if (!clocks_in(clause.cut, parts).empty())
      watch(clause, own_cut(clause.cut.with_subject(Subject::kDelayed, Subject::kPrompt), Subject::kPrompt),
            Subject::kPrompt);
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
    // In `sun > 0 or energy > 100`, the events that are no members would hide a silence.
    if (std::ranges::any_of(Expression::all_of(cuts).inputs(), is_measured))
      cuts.push_back(Need{own_cut(without_named(search.pair_cut(), search.efficiency), member)}.own_cut());
    whole.cut = Expression::all_of(cuts);
    if (cuts.size() > 1) all.push_back(std::move(whole));
  }
  for (const Expression& cut : tags_of(search))
    for (const Clause& clause : clauses_of(cut, {})) watch(clause, clause.cut, std::nullopt);
  for (const Input& input : needed)
    all.push_back({Expression::of(expr::Op::kIsNan, {expression_of(Input::column(input.name))}).negated(),
                   input.subject,
                   std::format("not isnan({})", input.name),
                   {input.name},
                   true});
  return all;
}

void SilentClauses::require_none(const Plan& plan, const Json& request, const LiveCells& cells,
                                 const Parts& parts, const TimeSet& times, const std::vector<uint32_t>& runs,
                                 Silences& all, const Naming& settled, const Ask& ask) {
  // The census has all events and their parts, and then the same of those that pass each distinct cut.
  CensusSpec spec = all.spec();
  spec.columns.resize(1 + parts.exist());
  const std::vector<CensusSpec::Names> each = spec.columns;
  const std::vector<Watched> watched = watched_in(parse_search_request(request).search, spec.parts);
  std::map<size_t, size_t> columns;  // By the index among `watched`.
  for (size_t index = 0; index < watched.size(); ++index) {
    if (!needs_census(watched[index], plan, parts, runs, all) ||
        std::ranges::any_of(watched[index].columns, std::bind_front(&Naming::has, &settled)))
      continue;
    const auto same = std::ranges::find_if(
        columns, [&](const auto& other) { return is_same(watched[other.first].cut, watched[index].cut); });
    columns[index] = same == columns.end() ? spec.columns.size() : same->second;
    if (columns[index] < spec.columns.size()) continue;
    for (const CensusSpec::Names& name : each) {
      spec.watched[spec.columns.size()] = index;
      spec.columns.push_back(name);
    }
  }
  if (columns.empty()) return;
  spec.is_rough = true;
  if (Json asked = Json::array({runs, spec.json()});
      asked != asked_ || !std::ranges::equal(watched, watched_, is_same, &Watched::cut, &Watched::cut)) {
    silences_ = std::make_unique<Silences>(*plan.timeline, runs, spec, ask, request);
    asked_ = std::move(asked), watched_ = watched;
  }

  try {
    judge(plan, cells, parts, times, runs, all, watched, columns);
  } catch (const Error& error) {
    // A refusal names exact edges, and must not depend on how the segments are coded.
    if (error.fault() != Fault::kInput || !silences_->spec().is_rough) throw;
    spec.is_rough = false;
    silences_ = std::make_unique<Silences>(*plan.timeline, runs, spec, ask, request);
    judge(plan, cells, parts, times, runs, all, watched, columns);
  }
}

void SilentClauses::judge(const Plan& plan, const LiveCells& cells, const Parts& parts, const TimeSet& times,
                          const std::vector<uint32_t>& runs, Silences& all, std::span<const Watched> watched,
                          const std::map<size_t, size_t>& columns) {
  auto unexplained = [&](size_t column, const Label& value, const TimeSet& off, const TimeSet& open) {
    std::vector<Silences::Silence> found = silences_->of(column).at(value);
    std::erase_if(found, [&, all_off = silences_->silent_times(kWhole, {})](const TimeSet& silence) {
      return !silences_->matters(column, value, times_without(times_without(silence, off), all_off), open,
                                 cells);
    });
    return found;
  };
  for (const auto& [index, column] : columns) {
    const Watched& own = watched[index];
    if (!silences_->of(column).empty()) {
      TimeSet off = parts.exist() ? TimeSet{kAllTime} : TimeSet();  // Every part that ever passes it.
      if (parts.exist())
        for (const Label& part : silences_->counts(column + kParts, runs) | std::views::keys)
          off = common_times(off, all.silent_times(kParts, part));
      if (const auto found = unexplained(column, {}, off, times); !found.empty())
        refuse_silent_cut(plan, own.text, "", found, times, own.columns);
    }
    if (!parts.exist()) continue;
    for (const Label& part : silences_->of(column + kParts) | std::views::keys) {
      auto may_hold = [&](Subject member) {
        return Need{own_cut(plan.search().pair_cut(), member)}.allows(parts, {&part, 1})[0];
      };
      if (own.member && (!may_hold(*own.member) || (parts.hold_pairs && !may_hold(Subject::kPrompt))))
        continue;
      const Fixed fixed = !own.member
                              ? Fixed()
                              : parts.fixed(parts.hold_pairs ? parts.apart : parts.inputs(*own.member), part);
      const TimeSet open =
          common_times(times, probe_times(plan, Subject::kPrompt, plan.request.probes.dt.low, fixed));
      TimeSet off = silences_->silent_times(kParts, part);
      off.append_range(all.silent_times(kParts, part));
      if (const auto found = unexplained(column + kParts, part, united(std::move(off)), open); !found.empty())
        refuse_silent_cut(plan, own.text, parts.text_of(part), found, times, own.columns);
    }
  }
}

}  // namespace corrow
