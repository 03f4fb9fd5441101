#include "live_time/silences.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "live_time/changes.h"
#include "live_time/usual_gap.h"

namespace corrow {
namespace {

constexpr size_t kMostStays = 1 << 23;
constexpr size_t kMostSilences = 1 << 20;

bool follow_each_other(const std::map<Label, Presence>& presences) {
  std::vector<std::pair<Nanos, Nanos>> spans;
  for (const Presence& each : presences | std::views::values) spans.emplace_back(each.first, each.last);
  std::ranges::sort(spans);
  return std::ranges::adjacent_find(
             spans, [](const auto& one, const auto& next) { return one.second > next.first; }) == spans.end();
}

}  // namespace

const Silences::Stay* Silences::Value::in(uint32_t run) const {
  const auto stay = std::ranges::lower_bound(stays, run, {}, &Stay::run);
  return stay != stays.end() && stay->run == run ? &*stay : nullptr;
}

Silences::Silences(const Timeline& timeline, std::vector<uint32_t> runs, CensusSpec spec, const Ask& ask,
                   Json request)
    : timeline_(timeline),
      ask_(ask),
      runs_(std::move(runs)),
      spec_(std::move(spec)),
      request_(std::move(request)) {
  add_columns(std::exchange(spec_.columns, {}));
}

void Silences::add_columns(std::span<const CensusSpec::Names> more) {
  if (more.empty()) return;
  const size_t first = columns_.size();
  CensusSpec spec = spec_;
  spec.columns.assign_range(more);
  spec_.columns.append_range(more);
  columns_.resize(spec_.columns.size());
  take_census(spec, runs_, std::bind_front(&Silences::add_run, this, first));
  for (auto [names, column] : std::views::zip(more, columns_ | std::views::drop(first))) {
    for (const uint32_t index : runs_)
      if (const Timeline::Run& run = timeline_.runs[index]; run.rows == 0 || has_columns(*run.schema, names))
        for (const Interval& each : run.recorded) extend(column.recorded, each);
    column.time = static_cast<double>(total_time(column.recorded));
    if (!column.each) column.each.emplace();
    for (Value& value : *column.each | std::views::values)
      value.usual_gap = usual_gap(value.all, column.time);
  }
}

void Silences::take_census(const CensusSpec& spec, std::span<const uint32_t> runs,
                           const CensusReader::OnRun& on_run) const {
  if (runs.empty()) return;
  std::vector<Interval> numbers;
  for (const uint32_t run : runs)
    numbers.push_back({timeline_.runs[run].number, Nanos{timeline_.runs[run].number} + 1});
  Json request = spec.watched.empty() == spec_.watched.empty() ? request_ : Json::object();
  request.update({{"output", "live_time"}, {kCensusKey, spec.json()}});
  request["search"]["runs"] = Json::array();
  for (const auto& [first, end] : united(std::move(numbers)))
    request["search"]["runs"].push_back(std::format("{}-{}", first, end - 1));
  CensusReader reader(spec, on_run);
  ask_(request, std::bind_front(&CensusReader::add, &reader));
  reader.end_run();
}

void Silences::add_run(size_t first, uint32_t run, std::span<const Presences> found) {
  const auto time = static_cast<double>(total_time(timeline_.runs[run].recorded));
  for (size_t index = first; index < columns_.size(); ++index) {
    auto& values = columns_[index].each;
    const Presences& presences = found[index - first];
    if (!values) continue;
    if (presences) {
      for (const auto& [key, presence] : *presences) {
        Value& value = (*values)[key];
        value.all.append(presence);
        value.stays.push_back({run, presence.count, presence.first, presence.last, presence.longest,
                               usual_gap(presence, time)});
      }
      stays_ += presences->size();
      columns_[index].labels_runs &= presences->size() < 2;
      columns_[index].labels_times = columns_[index].labels_times && follow_each_other(*presences);
    }
    const bool has_too_many = !presences || values->size() > spec_.most_values(index);
    if (has_too_many) {
      for (const Value& value : *values | std::views::values) stays_ -= value.stays.size();
      values.reset();
    }
    if (has_too_many && spec_.is_of_parts(index))
      fail(Fault::kInput,
           "live time: {} has over the limit of {} parts. Give another column, or [], as `parts`.",
           Json(spec_.parts).dump(), kMostParts);
    if (stays_ > kMostStays)
      fail(
          Fault::kInput,
          "live time: the values of the integer columns, times the runs, are over the limit of {}. Say which "
          "columns name the detector's parts by the option `parts`, which is [] for none. Or ask for fewer "
          "runs at a time.",
          kMostStays);
  }
}

std::map<Label, uint64_t> Silences::counts(size_t column, std::span<const uint32_t> among) const {
  std::map<Label, uint64_t> counts;
  for (const auto& [key, value] : columns_[column].each.value())
    for (const Stay& stay : value.stays)
      if (std::ranges::binary_search(among, stay.run)) counts[key] += stay.count;
  return counts;
}

// Where it has few events it is held against all the runs. A source elsewhere lowers its share of the events,
// and a higher threshold its rate, so it is missed only as far as both say.
double Silences::mean_gap(size_t column, const Value& value, uint32_t run) const {
  const auto time = static_cast<double>(total_time(timeline_.runs[run].recorded));
  if (const Stay* own = value.in(run); own && own->count >= kFewestForAMean)
    return std::max(time / static_cast<double>(own->count), own->usual_gap);
  const Value& whole = value_of(kWhole, {});
  const Stay* all = whole.in(run);
  const auto count = static_cast<double>(value.all.count);
  const double by_share =
      all ? time / static_cast<double>(all->count) * static_cast<double>(whole.all.count) / count : 0;
  return std::max({columns_[column].time / count, value.usual_gap, by_share});
}

double Silences::events_due(size_t column, const Label& value, const TimeSet& times, double enough) const {
  if (times.empty()) return 0;
  auto recorded = [&](uint32_t run) -> const TimeSet& { return timeline_.runs[run].recorded; };
  double due = 0;
  for (auto run = std::ranges::partition_point(
           runs_, [&](uint32_t each) { return recorded(each).back().end <= times.front().start; });
       run != runs_.end() && recorded(*run).front().start < times.back().end && due <= enough; ++run)
    due += static_cast<double>(total_time(common_times(times, recorded(*run)))) /
           mean_gap(column, value_of(column, value), *run);
  return due;
}

bool Silences::is_beyond_chance(size_t column, const Label& value, const Silence& silence) const {
  if (silence.empty()) return false;
  // The silence has itself lengthened the mean gap: n events all miss a share f with a chance of (1 - f)^n.
  const auto count = static_cast<double>(value_of(column, value).all.count);
  return events_due(column, value, silence, kMostGaps) >
         (count > kMostGaps ? -count * std::expm1(-kMostGaps / count) : kMostGaps);
}

TimeSet Silences::silent_times(size_t column, const Label& value) {
  const ByValue& all = of(column);
  return all.contains(value) ? united({std::from_range, all.at(value) | std::views::join}) : TimeSet();
}

bool Silences::matters(size_t column, const Label& value, const Silence& silence, const TimeSet& times,
                       const LiveCells& cells) const {
  const Silence inside = common_times(silence, times);
  if (inside.empty() || !is_beyond_chance(column, value, silence)) return false;
  auto spoils = [&](const TimeSet& some, double least) {
    return static_cast<double>(total_time(common_times(inside, some))) >
           std::max(least, kSlightShare * static_cast<double>(total_time(some)));
  };
  return is_beyond_chance(column, value, inside) || spoils(times, 0) ||
         std::ranges::any_of(cells.within({inside.front().start, inside.back().end}),
                             std::bind_back(spoils, seldom_reached(column, value)), &LiveCells::Cell::times);
}

bool Silences::are_missed(const Silence& silence, const std::map<Label, uint64_t>& by_part) {
  if (!parts_off_) {
    parts_off_.emplace();
    for (const Label& part : of(kParts) | std::views::keys) (*parts_off_)[part] = silent_times(kParts, part);
  }
  double due = 0;
  for (const auto& [part, count] : by_part) {
    const TimeSet& off = (*parts_off_)[part];
    due += static_cast<double>(count) * static_cast<double>(total_time(times_without(silence, off))) /
           std::max(columns_[kParts].time - static_cast<double>(total_time(off)), 1.0);
  }
  return due > kMostGaps;
}

Silences::Silence Silences::unexplained_by_parts(const Silence& silence,
                                                 const std::map<Label, uint64_t>& by_part) {
  Silence rest = silence;
  if (!are_missed(silence, by_part))
    for (const TimeSet& off : *parts_off_ | std::views::values) rest = times_without(rest, off);
  return rest;
}

bool Silences::cover_each_run(size_t column, std::span<const Label> values) const {
  return std::ranges::all_of(runs_, [&](uint32_t run) {
    const TimeSet& recorded = timeline_.runs[run].recorded;
    const auto time = static_cast<double>(total_time(recorded));
    double count = 0, longest = time;
    for (const Label& value : values) {
      const Stay* own = value_of(column, value).in(run);
      if (own == nullptr) continue;
      count += static_cast<double>(own->count);
      // A silence at a run's end may go on in the next.
      const Nanos at_ends = own->first - recorded.front().start + recorded.back().end - own->last;
      longest =
          std::min(longest, std::max(static_cast<double>(own->longest), 2 * static_cast<double>(at_ends)));
    }
    return (count > 0 || values.empty()) && longest * count <= kMostGaps * time;
  });
}

bool Silences::is_burst(size_t column, const Label& value) {
  const Value& own = value_of(column, value);
  const Interval span{own.all.first, own.all.last + 1};
  const TimeSet silent = silent_times(column, value);
  double time = columns_[column].time;
  // One that is on at an end of the scope may be a part that died, or came late, however many runs lack it.
  if (silent.front().start > span.start || silent.back().end < span.end) {
    time = 0;
    for (const Stay& stay : own.stays)
      time += static_cast<double>(total_time(timeline_.runs[stay.run].recorded));
  }
  const TimeSet on = times_without(common_times({&span, 1}, columns_[column].recorded), silent);
  return static_cast<double>(total_time(on)) < kSlightShare * time;
}

double Silences::seldom_reached(size_t column, const Label& value) const {
  const Value& own = value_of(column, value);
  const auto count = static_cast<double>(own.all.count);
  double gap = count < kMostGaps ? columns_[column].time / count : own.usual_gap;
  for (const Stay& stay : own.stays)
    if (stay.count > kOddGaps) gap = std::max(gap, stay.usual_gap);
  return kSeldomGaps * gap;
}

std::vector<double> Silences::events_between(std::span<const Silence> silences,
                                             const std::string& cut) const {
  std::vector<double> counts;
  for (const auto some : silences | std::views::pairwise | std::views::chunk(PerSpec::kMostIntervals)) {
    Json request{{"output", "rates"}, {"search", {{"prompt", cut.empty() ? "true" : cut}}}};
    Json& per = request["options"]["per"];
    for (const auto& [one, next] : some) per.push_back({one.back().end, next.front().start});
    request["search"]["times"].push_back({per.front()[0], per.back()[1]});
    counts.append_range(ask_(request, nullptr)["counts"][0]["counts"].get<std::vector<double>>());
  }
  return counts;
}

Verdict Silences::outages(size_t column, const Label& value, const std::string& cut,
                          std::vector<Silence> silences, Nanos longest) const {
  std::ranges::sort(silences, {},
                    [](const Silence& each) { return std::pair(each.front().start, -total_time(each)); });
  Nanos end = kAllTime.start;
  std::erase_if(silences, [&](const Silence& each) {
    return each.front().start < std::exchange(end, std::max(end, each.back().end));
  });
  const std::vector<double> between = events_between(silences, cut);
  const std::vector<Stay>& stays = value_of(column, value).stays;
  std::vector<Lapse> lapses;
  lapses.reserve(silences.size());
  for (const Silence& each : silences)
    lapses.push_back({each, events_due(column, value, each, INFINITY), {}});
  for (auto [lapse, next, count] : std::views::zip(lapses, silences | std::views::drop(1), between)) {
    const Interval stretch{lapse.silence.back().end, next.front().start};
    const TimeSet on = common_times({&stretch, 1}, recorded());
    const auto time = static_cast<double>(total_time(on));
    const Stay& stay =
        *std::ranges::lower_bound(stays.begin(), stays.end() - 1, stretch.start, {}, &Stay::last);
    lapse.after = {time, events_due(column, value, on, INFINITY), count,
                   std::min(count, 1 + time / std::max(stay.usual_gap, 1.0))};
  }
  return judge_lapses(lapses, recorded(), longest);
}

// A second census finds where they lie, and reads only the segments that have one.
std::map<Label, std::vector<Interval>> Silences::inner_gaps(size_t column,
                                                            std::optional<Nanos> longest) const {
  CensusSpec spec{{spec_.columns[0]}, spec_.parts, spec_.parts_are_floats, {}, spec_.narrow};
  if (column > 0) spec.columns.push_back(spec_.columns[column]);
  if (spec_.watched.contains(column)) spec.watched[spec.columns.size() - 1] = spec_.watched.at(column);
  spec.is_rough = spec_.is_rough;
  std::set<uint32_t> runs;
  for (const auto& [key, value] : columns_[column].each.value()) {
    for (const Stay& stay : value.stays) {
      const double limit =
          longest ? static_cast<double>(*longest) : kMostGaps * mean_gap(column, value, stay.run);
      if (static_cast<double>(stay.longest) <= limit) continue;
      spec.listed_over[{stay.run, spec.columns.size() - 1, key}] = static_cast<uint64_t>(limit);
      runs.insert(stay.run);
    }
  }
  std::map<Label, std::vector<Interval>> gaps;
  size_t count = 0;
  take_census(spec, std::vector(std::from_range, runs), [&](uint32_t, std::span<const Presences> found) {
    for (const auto& [key, presence] : found.back().value()) {
      gaps[key].append_range(presence.listed);
      count += presence.listed.size();
    }
    if (count > kMostSilences)
      fail(Fault::kInput,
           "live time: there are over {} silences. Make `max_silence` longer, or ask for fewer runs.",
           kMostSilences);
  });
  return gaps;
}

const Silences::ByValue& Silences::of(size_t column, std::optional<Nanos> longest) {
  if (const auto known = found_.find({column, longest}); known != found_.end()) return known->second;
  std::map<Label, std::vector<Interval>> inner = inner_gaps(column, longest);
  ByValue& found = found_[{column, longest}];
  for (const auto& [key, value] : columns_[column].each.value()) {
    std::vector<Interval>& gaps = inner[key];
    Nanos start = kAllTime.start;
    for (const Stay& stay : value.stays) gaps.push_back({std::exchange(start, stay.last + 1), stay.first});
    gaps.push_back({start, kAllTime.end});
    std::ranges::sort(gaps);
    for (const Interval& gap : gaps)
      if (Silence silence = common_times({&gap, 1}, columns_[column].recorded);
          longest ? total_time(silence) > *longest : is_beyond_chance(column, key, silence))
        found[key].push_back(std::move(silence));
  }
  return found;
}

TimeSet with_margin(TimeSet times, Nanos margin) {
  for (Interval& each : times) each.end = shifted(each.end, margin);
  return united(std::move(times));
}

}  // namespace corrow
