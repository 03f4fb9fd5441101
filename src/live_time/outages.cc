#include "live_time/outages.h"

#include <algorithm>
#include <cmath>

#include "live_time/advice.h"
#include "live_time/changes.h"
#include "live_time/gates.h"
#include "live_time/run_starts.h"
#include "search/spec/implied_vetoes.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Silence = Silences::Silence;

// A cut drops a part if none of its events passes, though so many would by the other parts' share.
constexpr double kMissing = 20;
// Enough for any six columns. Each costs a pass over the events.
constexpr size_t kMostCombinations = 64;
constexpr std::string_view kDeclareLive = "reprocess the run with `live` (--live)";

TimeSet joined(const Silences::ByValue& silences) {
  return united({std::from_range, silences | std::views::values | std::views::join | std::views::join});
}

double sum_of(const std::map<Label, uint64_t>& counts) {
  return std::ranges::fold_left(counts | std::views::values, 0.0, std::plus());
}

// The least of 1, 2 or 5 times a power of ten that is no less.
double rounded_up(double value) {
  const double power = std::pow(10, std::floor(std::log10(std::max(value, 1.0))));
  return power * (value <= power ? 1 : value <= 2 * power ? 2 : value <= 5 * power ? 5 : 10);
}

std::string max_silence_option(double length) {
  return std::format(R"(the option max_silence="{:g} s" (--max-silence))", length / 1e9);
}

// A stray event, or a pair, between two silences is no sign of life.
TimeSet bridged(const TimeSet& silent, double seldom_reached) {
  TimeSet times;
  for (const Interval& each : silent) {
    const bool is_close =
        !times.empty() && static_cast<double>(each.start - times.back().end) < seldom_reached / 10;
    extend(times, {is_close ? times.back().end : each.start, each.end});
  }
  return times;
}

}  // namespace

Outages::Outages(const Plan& plan, const Json& request, const LiveCells& cells, const Parts& parts,
                 Learnt& learnt, const Ask& ask)
    : plan_(plan),
      request_(request),
      cells_(cells),
      parts_(parts),
      learnt_(learnt),
      ask_(ask),
      longest_(plan.request.probes.max_silence),
      times_(cells.times()),
      needs_(events_needed(plan.search())) {
  TimeSet reached;
  for (const auto& [start, end] : times_)
    extend(reached, longest_ ? Interval{shifted(start, -*longest_ - plan.search().gap_margin),
                                        shifted(end, plan.span().high + *longest_)}
                             : Interval{start, end});
  std::vector<uint32_t> asked;
  for (uint32_t run = 0; run < plan.timeline->runs.size(); ++run) {
    if (!common_times(plan.timeline->runs[run].recorded, times_).empty()) runs_.push_back(run);
    if (!common_times(plan.timeline->runs[run].recorded, reached).empty()) asked.push_back(run);
  }
  take_census(asked);
  if (parts.exist()) part_sizes_ = silences_->counts(kParts, runs_);

  all_silent_ = joined(silences_->of(kWhole));
  find_lost_times();
}

// `max_silence` must suit the slowest part and run, so it also takes out the shorter silences that would be
// refused without it. Those beside the scope count too, lest they pass for a low rate between the others.
void Outages::find_lost_times() {
  TimeSet undeclared;
  for (const Timeline::Run& run : plan_.timeline->runs)
    if (!run.vouched) undeclared.append_range(run.recorded);
  const TimeSet doubted = common_times(undeclared, times_);
  std::vector<Silence> pauses;
  for (const Silence& silence : silences_->of(kWhole) | std::views::values | std::views::join)
    if (longest_ || matters(silence, doubted, kWhole, {}))
      pauses.push_back(common_times(silence, undeclared));
  std::erase(pauses, Silence());
  if (!longest_ && !pauses.empty())
    fail(Fault::kInput,
         "live time: {}. If that is a pause, or events are missing, it is not live: {}. If it was on, "
         "or to settle it for everyone, {}.",
         described(kWhole, {}, pauses[0]), cure_for(parts_.exist() ? kParts : kWhole, pauses), kDeclareLive);
  if (longest_ && !silences_->of(kWhole, longest_).empty()) {
    require_beyond_chance(kWhole, {});
    pauses.append_range(silences_->of(kWhole, longest_).at({}));
  }
  if (!pauses.empty()) {
    require_no_doubt({}, pauses, times_);
    all_off_ = verdict_on({}, pauses).off;
    has_lulls_ = !times_without(common_times(all_silent_, undeclared), all_off_).empty();
  }

  if (!parts_.exist() || (!plan_.request.probes.parts &&
                          std::ranges::contains(plan_.search().efficiency, parts_.columns[0].name)))
    return;
  if (longest_) lost_ = silences_->of(kParts, longest_);
  for (const auto& [part, silences] : silences_->of(kParts)) {
    if (has_lulls_) lost_.try_emplace(part);
    for (const Silence& silence : silences)
      if (!longest_ || silences_->is_beyond_chance(kParts, part, times_without(silence, all_silent_)))
        lost_[part].push_back(silence);
  }
  std::erase_if(lost_, [&](const auto& each) { return parts_.is_declared(each.first, plan_.search()); });
}

void Outages::require_no_silent_cut(const Outages* other) {
  TimeSet times = times_without(times_, all_off_);
  Naming settled;
  if (other && other->parts_.exist()) {
    times = times_without(times, joined(other->silences_->of(kParts)));
    settled.columns = other->parts_.columns;
  }
  learnt_.clauses.require_none(plan_, request_, cells_, parts_, times, runs_, *silences_, settled, ask_);
  learnt_.needs.require_none(plan_, request_, cells_, parts_, times, runs_, *silences_, ask_);
}

// Any stored column may name parts, or help to, unless the user has said which do.
bool Outages::is_asked_widely(const std::string& column) const {
  return (!plan_.request.probes.parts && !plan_.is_nullable(index_of(plan_.schema(), column))) ||
         ties_pairs(column);
}

bool Outages::ties_pairs(const std::string& column) const {
  return parts_.has(column) || holds_equal(plan_.search(), column);
}

void Outages::take_census(const std::vector<uint32_t>& runs) {
  CensusSpec spec{{CensusSpec::Names()}, parts_.names(), parts_.exist() && is_float(parts_.columns[0].type)};
  if (parts_.exist()) spec.columns.push_back(spec.parts);
  for (const auto& [name, type] : plan_.schema() | std::views::drop(kFirstSelectionColumn)) {
    if (!has_presences(type) || parts_.has(name) || std::ranges::contains(plan_.search().efficiency, name))
      continue;
    // A friend need have no values for a search that doesn't read them.
    if (plan_.is_nullable(index_of(plan_.schema(), name)) && !plan_.needs.columns.contains(name)) continue;
    spec.columns.push_back({name});
    if (!is_asked_widely(name)) spec.narrow.insert(spec.columns.back());
  }
  if (Json key = Json::array({runs, spec.json()}); key != learnt_.silences.first) {
    auto silences = std::make_shared<Silences>(*plan_.timeline, runs, spec, ask_);
    silences->add_columns(combinations(*silences, runs));
    learnt_.silences = {std::move(key), std::move(silences)};
  }
  silences_ = learnt_.silences.second;
  for (const CensusSpec::Names& names : silences_->spec().columns) {
    Naming& naming = columns_.emplace_back();
    for (const std::string& name : names)
      naming.columns.push_back(plan_.schema()[index_of(plan_.schema(), name)]);
  }
}

// Those of the census's columns that could name parts together, the shortest first.
std::vector<CensusSpec::Names> Outages::combinations(const Silences& silences,
                                                     std::span<const uint32_t> runs) const {
  const CensusSpec& spec = silences.spec();
  std::vector<std::pair<CensusSpec::Names, size_t>> all;  // With the number of their labels.
  std::vector<CensusSpec::Names> several;
  for (size_t column = 1; column < spec.columns.size(); ++column) {
    const CensusSpec::Names& own = spec.columns[column];
    const size_t values = silences.counts(column, runs).size();
    if (values == 0 || silences.labels_times(column) || spec.narrow.contains(own) ||
        (spec.is_of_parts(column) && spec.parts_are_floats))
      continue;
    for (auto [names, labels] : auto(all)) {
      if (labels * values > kMostParts) continue;
      names.append_range(own);
      all.emplace_back(names, labels * values);
      several.push_back(std::move(names));
    }
    all.emplace_back(own, values);
    if (several.size() > kMostCombinations)
      fail(Fault::kInput,
           "live time: the integer columns have over {} combinations that could name the detector's parts, "
           "and one of those might be off. Say which columns do by `parts`. If {}, give {}.",
           kMostCombinations,
           parts_.exist() ? std::format("that is just {}", Json(spec.parts).dump()) : "none does",
           parts_.option());
  }
  std::ranges::stable_sort(several, {}, &CensusSpec::Names::size);
  return several;
}

// Exactly, in the whole of the runs in scope. `prompt` replaces the search's, if it is given.
const std::map<Label, uint64_t>& Outages::passing(size_t need, size_t column, const std::string& prompt) {
  auto& known = passing_[{need, prompt}];
  if (known) return (*known)[column];
  Json request = request_;
  if (!prompt.empty()) request["search"]["prompt"] = prompt;
  request[kCensusKey] = silences_->spec().json();
  request[kNeedKey] = need;
  request["search"]["runs"] = Json::array();
  for (const uint32_t run : runs_) request["search"]["runs"].push_back(plan_.timeline->runs[run].number);
  const auto [counts, is_new] = learnt_.passing.try_emplace(request.dump(), columns_.size());
  if (is_new) {
    CensusReader reader(silences_->spec(), [&](uint32_t, std::span<const Presences> found) {
      for (auto [own, presences] : std::views::zip(counts->second, found))
        if (presences)
          for (const auto& [value, presence] : *presences) own[value] += presence.count;
    });
    ask_(request, std::bind_front(&CensusReader::add, &reader));
    reader.end_run();
  }
  known = &counts->second;
  return counts->second[column];
}

bool Outages::can_give(size_t need, const Label& part) {
  const std::map<Label, uint64_t>& passed = passing(need, kParts);
  if (passed.contains(part)) return true;
  const auto own = static_cast<double>(part_sizes_.at(part));
  return own * sum_of(passed) <= kMissing * (sum_of(part_sizes_) - own);
}

std::vector<Label> Outages::parts_with_pairs(const Expression& also) {
  std::vector parts(std::from_range, part_sizes_ | std::views::keys);
  for (size_t need = 0; need < needs_.size() && needs_[need].member; ++need) {
    const std::vector<Label> all = std::exchange(parts, {});
    for (const auto [part, is_allowed] : std::views::zip(
             all, Need{Expression::all_of({needs_[need].cut, also})}.allows(columns_[kParts], all)))
      if (is_allowed && (!lost_.contains(part) || can_give(need, part))) parts.push_back(part);
  }
  return parts;
}

bool Outages::differ_by_part() {
  if (!longest_ || part_sizes_.size() < 2) return false;
  if (silences_->labels_times(kParts) && !silences_->labels_runs(kParts))
    fail(Fault::kInput,
         "live time: the values of `{0}` follow each other, so they are no parts whose rates add up. Leave "
         "`parts` out, and give {1}. Or for the rate of each, give the option by=\"{0}\".",
         parts_.columns[0].name, efficiency_option(parts_.columns[0].name));
  for (const auto& [part, silences] : lost_)
    for (const Silence& silence : silences)
      if (const Silence own = times_without(silence, all_off_);
          total_time(own) > longest_ || silences_->is_beyond_chance(kParts, part, own))
        return true;
  return false;
}

std::array<TimeSet, 2> Outages::off_for(const std::optional<Label>& part, const Expression& also) {
  std::array off{all_off_, all_off_};
  // A silence that is taken out is a gap in recording.
  auto with_margins = [&, margin = plan_.search().gap_margin] {
    return std::array{
        with_margin(off[0], margin),
        with_margin(off[1], plan_.search().scope_of == SearchSpec::ScopeOf::kBoth ? margin : 0)};
  };
  if (lost_.empty()) return with_margins();
  const std::vector silent(
      std::from_range, lost_ | std::views::keys |
                           std::views::filter([&](const Label& each) { return part_sizes_.contains(each); }));
  Fixed fixed = parts_.fixed(parts_.apart, part.value_or(Label()));
  const TimeSet open =
      common_times(times_, probe_times(plan_, Subject::kPrompt, plan_.request.probes.dt.low, fixed));
  const std::vector holding = part                ? std::vector(1, *part)
                              : parts_.hold_pairs ? parts_with_pairs(also)
                                                  : silent;
  if (part && parts_.hold_pairs) fixed.merge(parts_.fixed(parts_.inputs(Subject::kMember), *part));

  for (size_t index = 0; index < needs_.size(); ++index) {
    Need need = needs_[index];
    need.cut = with_values(need.cut, fixed);
    if (need.member == Subject::kPrompt) need.cut = Expression::all_of({need.cut, also});
    const bool is_held = need.member == Subject::kPrompt || (need.member && parts_.hold_pairs);
    for (const auto [other, is_allowed] : std::views::zip(silent, need.allows(parts_, silent))) {
      const bool is_own = is_held && other == part;
      if (!is_allowed || (is_held && !std::ranges::binary_search(holding, other)) ||
          (!is_own && !can_give(index, other)))
        continue;
      if (longest_) {
        if (silences_->of(kParts, longest_).contains(other)) require_beyond_chance(kParts, other);
        // Beside slow parts, the trips of a fast one make a lull of the whole detector.
        const Silences::ByValue& all = silences_->of(kParts);
        if (has_lulls_ && all.contains(other)) require_no_doubt(other, all.at(other), open);
        require_no_doubt(other, lost_.at(other), open);
        const TimeSet& own = verdict_on(other, lost_.at(other)).off;
        if (need.member != Subject::kDelayed) off[0].append_range(own);
        if (need.member != Subject::kPrompt) off[1].append_range(own);
        continue;
      }
      for (const Silence& silence : lost_.at(other))
        if (matters(silence, open, kParts, other))
          fail(Fault::kInput, "live time: {}. If it was off, {}. If it was on, give {}.",
               described(kParts, other, silence), cure_for(kParts, lost_.at(other)),
               if_it_was_on(kParts, lost_, other));
    }
  }
  return with_margins();
}

bool Outages::matters(const Silence& silence, const TimeSet& times, size_t column, const Label& value) const {
  return silences_->matters(column, value, column == kWhole ? silence : times_without(silence, all_silent_),
                            times, cells_);
}

// No data tells a station that is off from a beam that is.
std::optional<std::string> Outages::unnamed_silence(std::span<const std::string> prompts) {
  for (size_t column = 1 + parts_.exist(); column < columns_.size(); ++column) {
    if (silences_->labels_times(column)) continue;
    const Silences::ByValue silent = unexplained(column);
    if (silent.empty()) continue;
    if (auto refusal = refusal_if_missed(column, silent, prompts)) return refusal;
  }
  return std::nullopt;
}

// Empty if the column and the parts have too many combinations to tell.
const std::map<Label, uint64_t>& Outages::by_part(size_t column, const Label& value) {
  const auto [known, is_new] = learnt_.by_part.try_emplace(column);
  if (is_new && !silences_->spec().parts_are_floats) {
    CensusSpec::Names names = columns_[column].names();
    names.append_range(parts_.names());
    const Silences both(*plan_.timeline, runs_, {.columns = {CensusSpec::Names(), names}}, ask_);
    for (const auto& [label, count] : both.counts(1, runs_)) {
      const auto part = label.begin() + std::ssize(value);
      known->second[Label(label.begin(), part)][Label(part, label.end())] = count;
    }
  }
  return known->second[value];
}

// What matters of a column's silences, once the parts' own and the user's word have explained what they can.
Silences::ByValue Outages::unexplained(size_t column) {
  const Naming& naming = columns_[column];
  const bool has_parts = parts_.exist() && naming.has(parts_.columns[0].name);  // They then come first.
  Silences::ByValue silent;
  for (const auto& [value, silences] : silences_->of(column)) {
    if (silences_->is_burst(column, value) || naming.is_declared(value, plan_.search())) continue;
    const TimeSet own_part_off =
        has_parts ? silences_->silent_times(
                        kParts, {std::from_range, value | std::views::take(parts_.columns.size())})
                  : TimeSet();
    for (const Silence& silence : silences) {
      Silence rest = times_without(times_without(silence, own_part_off), all_off_);
      if (!matters(rest, times_, column, value)) continue;
      if (parts_.exist() && !has_parts && !silences_->of(kParts).empty() &&
          !matters(silences_->unexplained_by_parts(times_without(rest, all_silent_), by_part(column, value)),
                   times_, column, value))
        continue;
      silent[value].push_back(std::move(rest));
    }
  }
  return silent;
}

// The silent values are missed if, while they are on, they give more than a slight share of what the search
// needs, or of the prompts of one value of `by`.
std::optional<std::string> Outages::refusal_if_missed(size_t column, const Silences::ByValue& silent,
                                                      std::span<const std::string> prompts) {
  double time = 0;
  for (const uint32_t run : runs_)
    time += static_cast<double>(total_time(plan_.timeline->runs[run].recorded));
  const Naming& naming = columns_[column];
  const std::vector values(std::from_range, silent | std::views::keys);
  std::vector<expr::Input> shared = naming.inputs(Subject::kEvent);
  std::erase_if(shared, [&](const expr::Input& input) { return !holds_equal(plan_.search(), input.name); });
  bool may_be_counted = false;
  for (auto [index, need] : std::views::enumerate(needs_)) {
    Need own = need;
    if (need.member && !shared.empty())
      own.cut = Expression::all_of({need.cut, cut_on(needs_[0].cut, shared), cut_on(needs_[1].cut, shared)});
    const std::vector<uint8_t> allowed = own.allows(naming, values);
    if (!std::ranges::contains(allowed, 1)) continue;
    // Once the members' cuts drop them, they matter only to a veto that asks for them.
    may_be_counted |= need.member.has_value();
    if (!may_be_counted && std::ranges::none_of(need.cut.inputs(), [&](const expr::Input& input) {
          return input.subject == Subject::kEvent && naming.has(input.name);
        }))
      continue;
    auto among = [&](const std::map<Label, uint64_t>& all, double fewest) -> std::optional<std::string> {
      std::map<Label, uint64_t> counts;
      double missing = 0;
      for (const auto& [value, is_allowed] : std::views::zip(values, allowed)) {
        if (!is_allowed || !all.contains(value)) continue;
        double off = 0;
        for (const Silence& each : silent.at(value))
          off += static_cast<double>(total_time(common_times(each, times_)));
        counts[value] = all.at(value);
        missing += static_cast<double>(all.at(value)) * off / std::max(time - off, 1.0);
      }
      const double seen = sum_of(counts);
      if (seen <= kMissing) missing = 0;  // So few tell no rate.
      if (seen <= fewest || seen + missing <= kSlightShare * (sum_of(all) + missing)) return std::nullopt;
      return refusal_for(column, silent, need, counts);
    };
    if (auto refusal = among(passing(index, column), 0)) return refusal;
    if (need.member != Subject::kPrompt || std::ranges::none_of(values, [&](const Label& value) {
          return passing(index, column).contains(value);
        }))
      continue;
    for (const std::string& prompt : prompts)
      if (auto refusal = among(passing(index, column, prompt), kMissing)) return refusal;
  }
  return std::nullopt;
}

// `missed` has the events that each silent value gives to `need`.
std::string Outages::refusal_for(size_t column, const Silences::ByValue& silent, const Need& need,
                                 const std::map<Label, uint64_t>& missed) {
  const Label& value =
      std::ranges::max_element(missed, {}, [](const auto& each) { return each.second; })->first;
  const std::string cause =
      std::format("live time: {}. If such events truly come and go, give {}.",
                  described(column, value, silent.at(value)[0]), if_it_was_on(column, silent, value));
  const std::vector<std::string> names = columns_[column].names();
  // It must not take the place of the parts that hold the pairs, if a veto goes by those or alone misses it.
  const bool vetoes_need_others = std::ranges::any_of(plan_.search().vetoes, [&](const LookSpec& veto) {
    return std::ranges::any_of(veto.where.inputs(), [&](const expr::Input& input) {
      return probes_lack(input) && !columns_[column].has(input.name);
    });
  });
  if (const auto ties = std::bind_front(&Outages::ties_pairs, this);
      (!need.member || vetoes_need_others) && !std::ranges::all_of(names, ties) &&
      std::ranges::any_of(plan_.schema(), ties, &Field::name))
    return std::format(
        "{} If that time was not live, {}.", cause,
        leaving_out(plan_.search(), times_, united({std::from_range, silent.at(value) | std::views::join})));
  return std::format("{} If {} the detector's parts, give {}, and {}.", cause,
                     names.size() > 1 ? "these columns together name" : std::format("`{}` names", names[0]),
                     columns_[column].option(), cure_for(column, silent.at(value)));
}

// The option that keeps the silences of a value live, and of those that fall silent with it. It names a whole
// column only if that hides no other silence, or if the values are too many to list.
std::string Outages::if_it_was_on(size_t column, const Silences::ByValue& silent, const Label& value) const {
  constexpr size_t kMostListed = 20;
  const TimeSet own = silences_->silent_times(column, value);
  std::set<std::string> alike;
  for (const Label& other : silent | std::views::keys)
    if (const TimeSet its = silences_->silent_times(column, other); std::ranges::none_of(
            std::array{times_without(its, own), times_without(own, its)},
            [&](const TimeSet& rest) { return silences_->is_beyond_chance(column, other, rest); }))
      alike.insert(columns_[column].declaration_of(other));
  const bool is_of_parts = silences_->spec().is_of_parts(column);
  if (is_of_parts && alike.size() > kMostListed && alike.size() == silent.size())
    return efficiency_with(plan_.search(), {parts_.columns.back().name}) +
           (plan_.request.probes.parts ? ", and leave `parts` out" : "");
  const bool is_of_a_veto = std::ranges::any_of(needs_, [&](const Need& need) {
    return need.is_of_veto && !cut_on(need.cut, columns_[column].inputs(Subject::kEvent)).inputs().empty();
  });
  if (is_of_parts || ((alike.size() < silent.size() || is_of_a_veto) && alike.size() <= kMostListed))
    return efficiency_with(plan_.search(), alike);
  const std::vector<std::string> names = columns_[column].names();
  if (names.size() > 1 && !plan_.request.probes.parts &&
      !std::ranges::all_of(names, std::bind_front(&Outages::ties_pairs, this)))
    return parts_.option();
  return efficiency_with(plan_.search(), {names.back()});
}

// What `max_silence` makes of a part's silences, or of the whole detector's if `part` is empty.
const Verdict& Outages::verdict_on(const Label& part, const std::vector<Silence>& silences) {
  const size_t column = part.empty() ? kWhole : kParts;
  std::pair key(part, silences);
  if (const auto known = learnt_.verdicts.find(key); known != learnt_.verdicts.end()) return known->second;
  const bool may_be_a_lull = std::ranges::count_if(silences, [&](const Silence& each) {
                               return common_times(each, all_off_).empty();
                             }) > 1;
  Verdict verdict = may_be_a_lull
                        ? silences_->outages(column, part, parts_.cut_for(part), silences, longest_.value())
                        : Verdict{united({std::from_range, silences | std::views::join})};
  verdict.off = bridged(verdict.off, silences_->seldom_reached(column, part));
  return learnt_.verdicts[std::move(key)] = std::move(verdict);
}

void Outages::require_no_doubt(const Label& part, const std::vector<Silence>& silences,
                               const TimeSet& times) {
  const size_t column = part.empty() ? kWhole : kParts;
  const Verdict& verdict = verdict_on(part, silences);
  const auto doubted = std::ranges::find_if(verdict.doubted, [&](const Silence& each) {
    return silences_->matters(column, part, times_without(each, all_off_), times, cells_);
  });
  if (doubted == verdict.doubted.end()) return;

  const double shortest = advised_longest(parts_.exist() ? kParts : kWhole);
  const Verdict then =
      silences_->outages(column, part, parts_.cut_for(part), silences, static_cast<Nanos>(shortest));
  const bool settles = then.doubted.empty() && std::ranges::all_of(verdict.doubted, [&](const Silence& each) {
                         return holds(then.off, each.front().start);
                       });
  std::string if_on(kDeclareLive);
  if (std::isfinite(verdict.live_from)) {
    if_on = "give " + max_silence_option(rounded_up(2 * verdict.live_from));
  } else if (column == kParts) {
    if_on = "give " + efficiency_with(plan_.search(), {parts_.declaration_of(part)});
    // That keeps its other silences live too.
    if (const TimeSet others = times_without(
            times_without(verdict.off, bridged(united({std::from_range, verdict.doubted | std::views::join}),
                                               silences_->seldom_reached(column, part))),
            all_off_);
        !common_times(others, times).empty())
      if_on += ", and for its outages " + leaving_out(plan_.search(), times_, others);
  }
  fail(Fault::kInput,
       "live time: {}. That is one of {} silences under `max_silence` that may be trips, or the gaps between "
       "sparse events or bunches. If it was off, {}. If it was on, {}.",
       described(column, part, *doubted), verdict.doubted.size(),
       settles ? "give " + max_silence_option(shortest) : leaving_out(plan_.search(), times_, verdict.lulls),
       if_on);
}

void Outages::require_beyond_chance(size_t column, const Label& value) const {
  const double least = silences_->seldom_reached(column, value);
  if (static_cast<double>(longest_.value()) >= least) return;
  fail(
      Fault::kInput,
      R"(live time: chance alone gives {} silences as long as `max_silence`, so the rate would be too high. Give max_silence="{:g} s" or more{}. If those are trips, that leaves them live: {} as well.)",
      columns_[column].text_of(value), rounded_up(2 * least) / 1e9,
      column == kWhole ? "" : ", or leave that part out by a cut",
      column == kWhole ? "shut them out by a cut or a table on `time`"
                       : "shut them out by a cut or a table on that part and `time`");
}

std::string Outages::described(size_t column, const Label& value, const Silence& silence) const {
  return std::format("{} has no event for {:.6g} s of {}, from {} to {}", columns_[column].text_of(value),
                     static_cast<double>(total_time(silence)) / 1e9,
                     RunStarts(*plan_.timeline).runs_of(silence), silence.front().start, silence.back().end);
}

// A `max_silence` must suit every part that the search may need.
double Outages::advised_longest(size_t column) {
  const std::vector values(std::from_range, silences_->counts(column, runs_) | std::views::keys);
  double least = silences_->seldom_reached(kWhole, {});
  for (size_t need = 0; column != kWhole && need < needs_.size(); ++need)
    for (const auto [value, is_allowed] :
         std::views::zip(values, needs_[need].allows(columns_[column], values)))
      if (is_allowed && (!silences_->spec().is_of_parts(column) || can_give(need, value)))
        least = std::max(least, silences_->seldom_reached(column, value));
  return rounded_up(2 * least);
}

std::string Outages::cure_for(size_t column, std::span<const Silence> silences) {
  return std::format(
      "give {}, which takes out such silences, or {}", max_silence_option(advised_longest(column)),
      leaving_out(plan_.search(), times_, united({std::from_range, silences | std::views::join})));
}

}  // namespace corrow
