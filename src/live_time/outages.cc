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

TimeSet joined(const Silences::ByValue& silences) {
  return united({std::from_range, silences | std::views::values | std::views::join | std::views::join});
}

double sum_of(const std::map<int64_t, uint64_t>& counts) {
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
      needs_(events_needed(plan.search())),
      columns_{{"time"}} {
  if (parts.column) columns_.push_back(*parts.column);
  const size_t first_unnamed = columns_.size();
  for (const Field& field : plan.schema() | std::views::drop(kFirstSelectionColumn))
    if (has_presences(field.type) && field != parts.column &&
        !std::ranges::contains(plan.search().efficiency, field.name))
      columns_.push_back(field);
  census_ = {{std::from_range, columns_ | std::views::transform(&Field::name)},
             parts.column.value_or(Field()).name,
             parts.column && is_float(parts.column->type)};
  for (const std::string& name : census_.columns | std::views::drop(first_unnamed))
    if (holds_equal(plan.search(), name)) census_.wide.insert(name);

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
  if (Json key = Json::array({asked, census_.json()}); key != learnt.silences.first)
    learnt.silences = {std::move(key), std::make_shared<Silences>(*plan.timeline, asked, census_, ask)};
  silences_ = learnt.silences.second;
  if (parts.column) part_sizes_ = census_of(kParts).counts(kParts, runs_);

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
             described(kWhole, value, silence), cure_for(parts.column ? kParts : kWhole, silence));
  }
  for (size_t column = first_unnamed; column < columns_.size(); ++column) require_named(column);
  for (size_t column = first_unnamed; parts.hold_pairs && column < columns_.size() && !within_; ++column)
    if (holds_equal(plan.search(), columns_[column].name) && !silences_->labels_times(column))
      look_within(column, asked);
  learnt.clauses.require_none(plan, request, parts, times_without(times_, all_off_), runs_, *silences_,
                              census_of(kParts), ask);
}

Silences& Outages::census_of(size_t column) const {
  return within_ && column == kParts ? *within_ : *silences_;
}

Need Outages::both_members() const { return {Expression::all_of({needs_[0].cut, needs_[1].cut})}; }

// Those that the cuts allow for both members.
std::vector<int64_t> Outages::shared_values(size_t column) const {
  const std::vector all(std::from_range, silences_->counts(column, runs_) | std::views::keys);
  std::vector<int64_t> values;
  for (const auto [value, is_allowed] : std::views::zip(all, both_members().allows(columns_[column], all)))
    if (is_allowed) values.push_back(value);
  return values;
}

// Pairs that keep to one hall as well as to one module may have modules that are numbered within each hall.
void Outages::look_within(size_t column, const std::vector<uint32_t>& runs) {
  const std::vector<int64_t> values = shared_values(column);
  if (values.size() > kFewValues) return;
  const auto& [name, type] = columns_[column];
  CensusSpec spec = census_;
  spec.columns.resize(kParts + 1);
  for (const int64_t value : values) {
    within_ = std::make_unique<Silences>(
        *plan_.timeline, runs, spec, ask_,
        Json{{"search", {{"prompt", std::format("`{}` == {}", name, text_of(value, type))}}}});
    if (values.size() == 1) {
      part_sizes_ = within_->counts(kParts, runs_);
      return;
    }
    const Silences::ByValue& known = silences_->of(kParts);
    for (const auto& [part, silences] : within_->of(kParts)) {
      const TimeSet everywhere = known.contains(part) ? bridged(known.at(part), 0) : TimeSet();
      for (const Silence& silence : silences)
        if (needs_[0].allows(columns_[kParts], {&part, 1})[0] &&
            matters(times_without(silence, everywhere), times_, kParts, part))
          fail(Fault::kInput,
               "live time: in {0} {1}, {2}. Ask for each `{0}` apart, by a cut such as `{0} == {1}`, with "
               "`max_silence`. Or if it was on, give {3}.",
               name, text_of(value, type), described(kParts, part, silence), efficiency_option(name));
    }
  }
  within_.reset();
}

// Exactly, in the whole of the runs in scope.
const std::map<int64_t, uint64_t>& Outages::passing(size_t need, size_t column) {
  if (passing_.contains(need)) return (*passing_[need])[column];
  Json request = request_;
  request[kCensusKey] = census_.json();
  request[kNeedKey] = need;
  request["search"]["runs"] = Json::array();
  for (const uint32_t run : runs_) request["search"]["runs"].push_back(plan_.timeline->runs[run].number);
  const auto [counts, is_new] = learnt_.passing.try_emplace(request.dump(), columns_.size());
  if (is_new) {
    CensusReader reader(census_, [&](uint32_t, std::span<const Presences> found) {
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

bool Outages::can_give(size_t need, int64_t part) {
  const std::map<int64_t, uint64_t>& passed = passing(need, kParts);
  if (passed.contains(part)) return true;
  const auto own = static_cast<double>(part_sizes_.at(part));
  return own * sum_of(passed) <= kMissing * (sum_of(part_sizes_) - own);
}

std::vector<int64_t> Outages::parts_with_pairs(const Expression& also) {
  std::vector parts(std::from_range, part_sizes_ | std::views::keys);
  for (size_t need = 0; need < needs_.size() && needs_[need].member; ++need) {
    const std::vector<int64_t> all = std::exchange(parts, {});
    for (const auto [part, is_allowed] : std::views::zip(
             all, Need{Expression::all_of({needs_[need].cut, also})}.allows(columns_[kParts], all)))
      if (is_allowed && (!census_of(kParts).of(kParts, longest_).contains(part) || can_give(need, part)))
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
         columns_[kParts].name, efficiency_option(columns_[kParts].name));
  return std::ranges::any_of(
      census_of(kParts).of(kParts, longest_) | std::views::values | std::views::join,
      [&](const Silence& silence) { return total_time(times_without(silence, all_off_)) > longest_; });
}

std::array<TimeSet, 2> Outages::off_for(std::optional<int64_t> part, const Expression& also) {
  std::array off{all_off_, all_off_};
  if (!parts_.column || census_of(kParts).of(kParts, longest_).empty()) return off;
  const Field& column = *parts_.column;
  const Silences::ByValue& silences = census_of(kParts).of(kParts, longest_);
  const std::vector silent(std::from_range,
                           silences | std::views::keys |
                               std::views::filter([&](int64_t each) { return part_sizes_.contains(each); }));
  const expr::Number value = number_of(part.value_or(0), column.type);
  std::vector fixed = part ? parts_.inputs : std::vector<expr::Input>();
  const TimeSet open =
      common_times(times_, probe_times(plan_, Subject::kPrompt, plan_.request.probes.dt.low, fixed, value));
  const std::vector holding = part ? std::vector{*part} : parts_.hold_pairs ? parts_with_pairs(also) : silent;
  if (part && parts_.hold_pairs) fixed.push_back(expr::Input::column(column.name, Subject::kMember));

  for (size_t index = 0; index < needs_.size(); ++index) {
    Need need = needs_[index];
    for (const expr::Input& input : fixed) need.cut = need.cut.with_value(input, value);
    if (need.member == Subject::kPrompt) need.cut = Expression::all_of({need.cut, also});
    const bool is_held = need.member == Subject::kPrompt || (need.member && parts_.hold_pairs);
    for (const auto [other, is_allowed] : std::views::zip(silent, need.allows(column, silent))) {
      const bool is_own = is_held && other == part;
      if (!is_allowed || (is_held && !std::ranges::binary_search(holding, other)) ||
          (!is_own && !can_give(index, other)))
        continue;
      if (longest_) {
        require_beyond_chance(kParts, other);
        const TimeSet own = bridged(silences.at(other), census_of(kParts).seldom_reached(kParts, other));
        if (need.member != Subject::kDelayed) off[0].append_range(own);
        if (need.member != Subject::kPrompt) off[1].append_range(own);
        continue;
      }
      for (const Silence& silence : silences.at(other))
        if (matters(silence, open, kParts, other))
          fail(Fault::kInput, "live time: {}. If it was off, {}. If it was on, give {}.",
               described(kParts, other, silence), cure_for(kParts, silence), efficiency_option(column.name));
    }
  }
  return {united(std::move(off[0])), united(std::move(off[1]))};
}

bool Outages::matters(const Silence& silence, const TimeSet& times, size_t column, int64_t value) const {
  return census_of(column).matters(column, value,
                                   column == kWhole ? silence : times_without(silence, all_silent_), times);
}

// No data tells a station that is off from a beam that is.
void Outages::require_named(size_t column) {
  if (census_of(column).labels_times(column) || census_of(column).of(column).empty()) return;
  std::vector<Interval> explained = all_off_;
  if (parts_.column) explained.append_range(joined(census_of(kParts).of(kParts)));
  explained = united(std::move(explained));
  std::map<int64_t, const Silence*> silent;
  for (const auto& [value, silences] : census_of(column).of(column))
    for (const Silence& silence : silences)
      if (!silent.contains(value) && matters(times_without(silence, explained), times_, column, value))
        silent[value] = &silence;
  // One that is next to never on is a burst.
  std::erase_if(silent, [&](const auto& each) {
    return census_of(column).share_on(column, each.first) < kSlightShare;
  });
  const std::vector values(std::from_range, silent | std::views::keys);
  bool may_be_counted = false;
  for (size_t need = 0; need < needs_.size(); ++need) {
    const bool is_shared = needs_[need].member && holds_equal(plan_.search(), columns_[column].name);
    const std::vector<uint8_t> allowed =
        (is_shared ? both_members() : needs_[need]).allows(columns_[column], values);
    if (!std::ranges::contains(allowed, 1)) continue;
    // Once the members' cuts drop them, they matter only to a veto that asks for them.
    may_be_counted |= needs_[need].member.has_value();
    if (!may_be_counted &&
        !std::ranges::contains(needs_[need].cut.inputs(), expr::Input::column(columns_[column].name)))
      continue;
    std::map<int64_t, uint64_t> counts = passing(need, column);
    const double all = sum_of(counts);
    std::erase_if(counts, [&](const auto& each) { return !silent.contains(each.first); });
    if (sum_of(counts) <= kSlightShare * all) continue;
    const int64_t value =
        std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; })->first;
    const std::string& name = columns_[column].name;
    fail(Fault::kInput,
         "live time: {0}. If such events truly come and go, give {1}. If `{2}` names the detector's parts, "
         "give "
         R"(the option parts="{2}" (--parts {2}), and {3}.)",
         described(column, value, *silent[value]), efficiency_option(name), name,
         cure_for(column, *silent[value]));
  }
}

void Outages::require_beyond_chance(size_t column, int64_t value) const {
  const double least = census_of(column).seldom_reached(column, value);
  if (static_cast<double>(longest_.value()) >= least) return;
  fail(
      Fault::kInput,
      R"(live time: chance alone gives {} silences as long as `max_silence`, so the rate would be too high. Give max_silence="{:g} s" or more{}.)",
      column == kWhole ? "the detector"
                       : std::format("{} {}", columns_[column].name, text_of(value, columns_[column].type)),
      rounded_up(2 * least) / 1e9, column == kWhole ? "" : ", or leave that part out by a cut");
}

std::string Outages::described(size_t column, int64_t value, const Silence& silence) const {
  return std::format("{} has no event for {:.6g} s of {}, from {} to {}",
                     column == kWhole
                         ? "the detector"
                         : std::format("{} {}", columns_[column].name, text_of(value, columns_[column].type)),
                     static_cast<double>(total_time(silence)) / 1e9,
                     RunStarts(*plan_.timeline).runs_of(silence), silence.front().start, silence.back().end);
}

// A `max_silence` must suit every part that the search may need.
std::string Outages::cure_for(size_t column, const Silence& silence) {
  const std::vector values(std::from_range, census_of(column).counts(column, runs_) | std::views::keys);
  double least = silences_->seldom_reached(kWhole, 0);
  for (size_t need = 0; column != kWhole && need < needs_.size(); ++need)
    for (const auto [value, is_allowed] :
         std::views::zip(values, needs_[need].allows(columns_[column], values)))
      if (is_allowed && (columns_[column] != parts_.column || can_give(need, value)))
        least = std::max(least, census_of(column).seldom_reached(column, value));
  for (const double longest : {rounded_up(2 * least), rounded_up(least)})
    if (longest < static_cast<double>(total_time(silence)))
      return std::format(
          R"(give the option max_silence="{:g} s" (--max-silence), or leave that out of `times`)",
          longest / 1e9);
  return "leave that out of `times`";
}

}  // namespace corrow
