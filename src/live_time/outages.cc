#include "live_time/outages.h"

#include <algorithm>
#include <cmath>

#include "live_time/changes.h"
#include "live_time/gates.h"
#include "live_time/run_starts.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Subject;
using Silence = Silences::Silence;

// A cut drops a part if none of its events passes, though so many would by the other parts' share.
constexpr double kMissing = 20;
// Enough for any six columns. Each costs a pass over the events.
constexpr size_t kMostCombinations = 64;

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

// A stray event, or a pair, between two silences is no sign of life.
TimeSet bridged(std::span<const Silence> silences, double seldom_reached) {
  TimeSet times;
  for (const Interval& each : silences | std::views::join) {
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
      parts_(parts),
      learnt_(learnt),
      ask_(ask),
      longest_(plan.request.probes.max_silence),
      times_(cells.times()),
      needs_(events_needed(plan.search())) {
  TimeSet reached;
  for (const auto& [start, end] : times_)
    extend(reached, longest_
                        ? Interval{shifted(start, -*longest_), shifted(end, plan.span().high + *longest_)}
                        : Interval{start, end});
  std::vector<uint32_t> asked;
  for (uint32_t run = 0; run < plan.timeline->runs.size(); ++run) {
    if (!common_times(plan.timeline->runs[run].recorded, times_).empty()) runs_.push_back(run);
    if (!common_times(plan.timeline->runs[run].recorded, reached).empty()) asked.push_back(run);
  }
  take_census(asked);
  if (parts.exist()) part_sizes_ = silences_->counts(kParts, runs_);

  all_silent_ = joined(silences_->of(kWhole));
  TimeSet doubted;
  for (const uint32_t run : runs_)
    if (!plan.timeline->runs[run].vouched)
      doubted.append_range(common_times(plan.timeline->runs[run].recorded, times_));
  for (const auto& [value, silences] : silences_->of(kWhole, longest_)) {
    if (longest_) {
      require_beyond_chance(kWhole, value);
      all_off_ = bridged(silences, silences_->seldom_reached(kWhole, value));
      continue;
    }
    for (const Silence& silence : silences)
      if (matters(silence, doubted, kWhole, value))
        fail(Fault::kInput,
             "live time: {}. If that is a pause, or events are missing, it is not live: {}. To settle it for "
             "everyone, reprocess the run with `live` (--live).",
             described(kWhole, value, silence), cure_for(parts.exist() ? kParts : kWhole, silence));
  }
  for (size_t column = 1 + parts.exist(); column < columns_.size(); ++column) require_named(column);
  learnt.clauses.require_none(plan, request, parts, times_without(times_, all_off_), runs_, *silences_, ask);
}

// Any column may name parts, or help to, unless the user has said which do.
bool Outages::is_asked_widely(const std::string& column) const {
  return !plan_.request.probes.parts || ties_pairs(column);
}

bool Outages::ties_pairs(const std::string& column) const {
  return parts_.has(column) || holds_equal(plan_.search(), column);
}

void Outages::take_census(const std::vector<uint32_t>& runs) {
  CensusSpec spec{{CensusSpec::Names()}, parts_.names(), parts_.exist() && is_float(parts_.columns[0].type)};
  if (parts_.exist()) spec.columns.push_back(spec.parts);
  for (const auto& [name, type] : plan_.schema() | std::views::drop(kFirstSelectionColumn)) {
    if (!has_presences(type) || parts_.has(name) || plan_.is_nullable(index_of(plan_.schema(), name)) ||
        std::ranges::contains(plan_.search().efficiency, name))
      continue;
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

// Exactly, in the whole of the runs in scope.
const std::map<Label, uint64_t>& Outages::passing(size_t need, size_t column) {
  if (passing_.contains(need)) return (*passing_[need])[column];
  Json request = request_;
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
  passing_[need] = &counts->second;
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
      if (is_allowed && (!silences_->of(kParts, longest_).contains(part) || can_give(need, part)))
        parts.push_back(part);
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
  return std::ranges::any_of(
      silences_->of(kParts, longest_) | std::views::values | std::views::join,
      [&](const Silence& silence) { return total_time(times_without(silence, all_off_)) > longest_; });
}

std::array<TimeSet, 2> Outages::off_for(const std::optional<Label>& part, const Expression& also) {
  std::array off{all_off_, all_off_};
  if (!parts_.exist() || silences_->of(kParts, longest_).empty()) return off;
  const Silences::ByValue& silences = silences_->of(kParts, longest_);
  const std::vector silent(
      std::from_range, silences | std::views::keys |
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
        require_beyond_chance(kParts, other);
        const TimeSet own = bridged(silences.at(other), silences_->seldom_reached(kParts, other));
        if (need.member != Subject::kDelayed) off[0].append_range(own);
        if (need.member != Subject::kPrompt) off[1].append_range(own);
        continue;
      }
      for (const Silence& silence : silences.at(other))
        if (matters(silence, open, kParts, other))
          fail(Fault::kInput, "live time: {}. If it was off, {}. If it was on, {}give {}.",
               described(kParts, other, silence), cure_for(kParts, silence),
               plan_.request.probes.parts ? "leave `parts` out and " : "",
               efficiency_option(parts_.columns.back().name));
    }
  }
  return {united(std::move(off[0])), united(std::move(off[1]))};
}

bool Outages::matters(const Silence& silence, const TimeSet& times, size_t column, const Label& value) const {
  return silences_->matters(column, value, column == kWhole ? silence : times_without(silence, all_silent_),
                            times);
}

// No data tells a station that is off from a beam that is.
void Outages::require_named(size_t column) {
  if (silences_->labels_times(column) || silences_->of(column).empty()) return;
  const Naming& naming = columns_[column];
  const Silences::ByValue none, &of_parts = parts_.exist() ? silences_->of(kParts) : none;
  const bool has_parts = parts_.exist() && naming.has(parts_.columns[0].name);  // They then come first.
  const TimeSet any_part_off = joined(of_parts);
  std::map<Label, const Silence*> silent;
  for (const auto& [value, silences] : silences_->of(column)) {
    // One that is next to never on is a burst.
    if (silences_->share_on(column, value) < kSlightShare) continue;
    const auto own = of_parts.find({std::from_range, value | std::views::take(parts_.columns.size())});
    const TimeSet explained = !has_parts              ? any_part_off
                              : own == of_parts.end() ? TimeSet()
                                                      : bridged(own->second, 0);
    for (const Silence& silence : silences)
      if (!silent.contains(value) &&
          matters(times_without(times_without(silence, explained), all_off_), times_, column, value))
        silent[value] = &silence;
  }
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
    const std::map<Label, uint64_t>& all = passing(index, column);
    std::map<Label, uint64_t> counts;
    for (const auto& [value, is_allowed] : std::views::zip(values, allowed))
      if (is_allowed && all.contains(value)) counts[value] = all.at(value);
    if (sum_of(counts) <= kSlightShare * sum_of(all)) continue;
    const Label& value =
        std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; })->first;
    const std::vector<std::string> names = naming.names();
    const bool is_combination = names.size() > 1;
    fail(Fault::kInput,
         "live time: {}. If such events truly come and go, give {}. If {} the detector's parts, give {}, and "
         "{}.",
         described(column, value, *silent[value]),
         is_combination && !plan_.request.probes.parts &&
                 !std::ranges::all_of(names, std::bind_front(&Outages::ties_pairs, this))
             ? parts_.option()
             : efficiency_option(names.back()),
         is_combination ? "these columns together name" : std::format("`{}` names", names[0]),
         naming.option(), cure_for(column, *silent[value]));
  }
}

void Outages::require_beyond_chance(size_t column, const Label& value) const {
  const double least = silences_->seldom_reached(column, value);
  if (static_cast<double>(longest_.value()) >= least) return;
  fail(
      Fault::kInput,
      R"(live time: chance alone gives {} silences as long as `max_silence`, so the rate would be too high. Give max_silence="{:g} s" or more{}.)",
      columns_[column].text_of(value), rounded_up(2 * least) / 1e9,
      column == kWhole ? "" : ", or leave that part out by a cut");
}

std::string Outages::described(size_t column, const Label& value, const Silence& silence) const {
  return std::format("{} has no event for {:.6g} s of {}, from {} to {}", columns_[column].text_of(value),
                     static_cast<double>(total_time(silence)) / 1e9,
                     RunStarts(*plan_.timeline).runs_of(silence), silence.front().start, silence.back().end);
}

// A `max_silence` must suit every part that the search may need.
std::string Outages::cure_for(size_t column, const Silence& silence) {
  const std::vector values(std::from_range, silences_->counts(column, runs_) | std::views::keys);
  double least = silences_->seldom_reached(kWhole, {});
  for (size_t need = 0; column != kWhole && need < needs_.size(); ++need)
    for (const auto [value, is_allowed] :
         std::views::zip(values, needs_[need].allows(columns_[column], values)))
      if (is_allowed && (!silences_->spec().is_of_parts(column) || can_give(need, value)))
        least = std::max(least, silences_->seldom_reached(column, value));
  for (const double longest : {rounded_up(2 * least), rounded_up(least)})
    if (longest < static_cast<double>(total_time(silence)))
      return std::format(
          R"(give the option max_silence="{:g} s" (--max-silence), or leave that out of `times`)",
          longest / 1e9);
  return "leave that out of `times`";
}

}  // namespace corrow
