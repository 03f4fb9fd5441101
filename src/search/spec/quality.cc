#include "search/spec/quality.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <ranges>

#include "expr/suggest.h"
#include "search/spec/cut_parts.h"
#include "search/spec/scope.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::quote;

constexpr size_t kMostColumns = 8;
constexpr size_t kMostEntries = 1'000'000;
constexpr size_t kMostOfParts = 8'000'000;  // Intervals and ranges of runs, counted once for each part.
constexpr auto kEntryKeys = std::to_array<std::string_view>({"times", "runs", "why"});
// A table of silences or of live intervals has these beside the parts' columns.
constexpr auto kOtherNames = std::to_array<std::string_view>({"start", "end", "time", "run", "event"});

std::vector<int64_t> read_values(const SpecEntry& entry) {
  std::vector<int64_t> values;
  const auto add = [&](const SpecEntry& item) {
    const Json& json = item.json();
    if (!json.is_boolean() && (!json.is_number_integer() || as_unsigned(json).value_or(0) >= INT64_MAX))
      item.refuse_sort("a whole number, or a list such as [1, 2, 3, 4]");
    values.push_back(json.is_boolean() ? int64_t{json.get<bool>()} : json.get<int64_t>());
  };
  if (entry.json().is_array())
    std::ranges::for_each(entry.items(Quality::kMostParts), add);
  else
    add(entry);
  if (values.empty()) entry.refuse("this lists no value.");
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
  return values;
}

void read_parts(const SpecEntry& entry, Quality& quality) {
  if (entry.given() && !entry.json().is_object())
    entry.refuse_sort("the values of each column, as in parts = { module = [1, 2, 3, 4] }");
  for (const auto& [name, values] : entry.members(kMostColumns)) {
    if (std::ranges::contains(kEntryKeys, name) || std::ranges::contains(kOtherNames, name))
      values.refuse(std::format("{} can't name the parts of a detector.", quote(name)));
    quality.columns.push_back({name, read_values(values)});
    if (quality.parts() > Quality::kMostParts)
      entry.refuse(std::format("this makes more than the limit of {} parts.", Quality::kMostParts));
  }
  std::ranges::sort(quality.columns, {}, &Quality::Column::name);
}

std::optional<size_t> index_in(const Quality::Column& column, int64_t value) {
  const auto found = std::ranges::lower_bound(column.values, value);
  if (found == column.values.end() || *found != value) return std::nullopt;
  return found - column.values.begin();
}

std::optional<std::vector<uint32_t>> read_named_parts(const SpecEntry& entry, const Quality& quality) {
  if (std::ranges::none_of(quality.columns, [&](const auto& column) { return entry[column.name].given(); }))
    return std::nullopt;
  std::vector<uint32_t> parts{0};
  for (const Quality::Column& column : quality.columns) {
    const SpecEntry named = entry[column.name];
    const std::vector<int64_t> values = named.given() ? read_values(named) : column.values;
    std::vector<uint32_t> finer;
    for (const auto& [part, value] : std::views::cartesian_product(parts, values)) {
      const std::optional<size_t> index = index_in(column, value);
      if (!index) named.refuse(std::format("{} is not among `parts`. Add it there.", value));
      finer.push_back(part * column.values.size() + *index);
    }
    parts = std::move(finer);
  }
  return parts;
}

Quality::Entry read_entry(const SpecEntry& entry, const Quality& quality) {
  if (!entry.json().is_object()) entry.refuse_sort("a table with `times` or `runs`");
  for (const auto& [key, value] : entry.json().items()) {
    if (value.is_null() && key != "why") entry[key].refuse("this has no value. Give one, or leave it out.");
    if (std::ranges::contains(kOtherNames, key))
      entry.refuse(
          std::format("unknown key {}. Write times = [START, END], or runs = [4107, 4110].", quote(key)));
    if (!std::ranges::contains(kEntryKeys, key) &&
        !std::ranges::contains(quality.columns, key, &Quality::Column::name))
      entry.refuse(
          std::format("unknown key {}. An entry has `times`, `runs`, `why` and the columns of `parts`. "
                      "If this is such a column, list all its values, as in parts = {{ {} = [1, 2] }}.",
                      quote(key), key));
  }
  Quality::Entry made{read_named_parts(entry, quality)};
  if (entry["runs"].given()) made.runs = read_run_set(entry["runs"]);
  if (entry["times"].given()) made.times = read_time_set(entry["times"]);
  if (made.times.empty() && entry["times"].json() != Json("") && !entry["times"].json().empty())
    entry["times"].refuse(
        "this ends where it starts, so it holds no time. The end is the first time after it.");
  if (!made.parts && !made.runs && !entry["times"].given())
    entry.refuse("this needs `times`, `runs` or a part.");
  return made;
}

std::vector<Quality::Entry> read_entries(const SpecEntry& list, const Quality& quality) {
  if (list.json().is_object()) return {read_entry(list, quality)};
  std::vector<Quality::Entry> entries;
  for (size_t size = 0; entries.size() < list.list(kMostEntries).size();) {
    const Quality::Entry& entry = entries.emplace_back(read_entry(list.item(entries.size()), quality));
    if (entry.parts)
      size += entry.parts->size() * (entry.times.size() + (entry.runs ? entry.runs->size() : 0));
    if (size > kMostOfParts)
      list.refuse(std::format(
          "counted for each part that they name, these are over the limit of {} intervals.", kMostOfParts));
  }
  return entries;
}

// Seconds of a run, or luminosity blocks, would count as nanoseconds of 1970.
void refuse_times_of_1970(const TimeSet& times, const Timeline& timeline) {
  constexpr Nanos kYear = std::chrono::nanoseconds(std::chrono::days(365)).count();
  if (times.empty() || timeline.segments.empty() || timeline.segments.front().stored.first_time < kYear)
    return;
  if (const Nanos end = times.front().end; 0 < end && end < kYear)
    fail(Fault::kInput,
         "quality: times that end at {} ns lie in 1970, long before any event. Give nanoseconds of the "
         "events' clock, or dates such as \"2026-01-31T12:00:00\", not times within a run.",
         end);
}

expr::Cells counting(size_t count, int64_t step) {
  expr::Cells cells;
  for (size_t index = 0; index < count; ++index)
    cells.real.push_back(static_cast<double>(cells.whole.emplace_back(index * step)));
  return cells;
}

}  // namespace

TimeSet PartTimes::of_any(std::span<const uint32_t> parts) const {
  std::vector<Interval> times;
  for (const uint32_t part : parts)
    if (!own.empty()) times.append_range(own.at(part));
  return united(std::move(times));
}

TimeSet PartTimes::of(size_t part) const {
  TimeSet both = all;
  if (own.empty()) return both;
  both.append_range(own[part]);
  return united(std::move(both));
}

size_t Quality::parts() const {
  size_t count = 1;
  for (const Column& column : columns) count *= column.values.size();
  return count;
}

size_t Quality::size() const {
  size_t count = 0;
  for (const std::vector<Entry>* list : {&off, &quiet, &undecided})
    for (const Entry& entry : *list) count += 1 + entry.times.size() + (entry.runs ? entry.runs->size() : 0);
  return count;
}

std::vector<int64_t> Quality::values_of(size_t part) const {
  std::vector<int64_t> values(columns.size());
  for (size_t index = columns.size(); index-- > 0; part /= columns[index].values.size())
    values[index] = columns[index].values[part % columns[index].values.size()];
  return values;
}

std::optional<size_t> Quality::part_with(std::span<const int64_t> values) const {
  size_t part = 0;
  for (const auto& [column, value] : std::views::zip(columns, values)) {
    const std::optional<size_t> index = index_in(column, value);
    if (!index) return std::nullopt;
    part = part * column.values.size() + *index;
  }
  return part;
}

PartTimes Quality::times_of(std::span<const Entry> entries, const Timeline& timeline,
                            const PromptScope* scope) const {
  std::vector<std::pair<Nanos, Interval>> spans;  // By the run's number.
  if (std::ranges::any_of(entries, [](const Entry& entry) { return entry.runs.has_value(); })) {
    for (const auto& [run, span] : std::views::zip(timeline.runs, run_spans(timeline)))
      spans.emplace_back(run.number, span);
    std::ranges::sort(spans, {}, &std::pair<Nanos, Interval>::first);
  }
  const auto from_run = [&](Nanos number) {
    return std::ranges::lower_bound(spans, number, {}, &std::pair<Nanos, Interval>::first);
  };
  const TimeSet of_any_run = united({std::from_range, spans | std::views::values});
  const bool is_recording = !timeline.runs.empty() && timeline.runs.back().live;
  // A search of no time is how a client has its keys checked.
  TimeSet judged;
  if (scope != nullptr && !is_accepted && !spans.empty())
    judged =
        PromptScope{scope->runs, scope->times.empty() ? TimeSet{kAllTime} : scope->times}.all_times(timeline);
  const auto is_judged = [&](const TimeSet& times) {
    return std::ranges::any_of(times, [&](Interval each) {
      const auto next = std::ranges::upper_bound(judged, each.start, {}, &Interval::end);
      return next != judged.end() && next->start < each.end;
    });
  };
  PartTimes made;
  for (const Entry& entry : entries) {
    refuse_coarse_ends(entry.times, "quality", timeline);
    refuse_times_of_1970(entry.times, timeline);
    TimeSet times;
    if (entry.runs) {
      for (const auto& [first, end] : *entry.runs)
        times.append_range(std::ranges::subrange(from_run(first), from_run(end)) | std::views::values);
      // A run that is yet to be loaded, or to end, may fill any time that no other run has.
      const bool may_grow = std::cmp_less(times.size(), total_time(*entry.runs)) ||
                            (is_recording && holds(*entry.runs, timeline.runs.back().number) &&
                             !entry.times.empty() && entry.times.back().end > timeline.watermark);
      times = united(std::move(times));
      const bool matters = is_judged(times) || is_judged(entry.times);
      times = common_times(times, entry.times);
      if (matters && times.empty() && !entry.times.empty() && !entry.runs->empty() &&
          (!may_grow || times_without(entry.times, of_any_run).empty()))
        fail(Fault::kInput,
             "quality: an entry's times, from {} ns, lie outside its runs, from run {}, so it would take "
             "nothing out. Give dates in UTC or nanoseconds of the events' clock, not times within the run. "
             "Or leave out `runs`, if the times are right.",
             entry.times.front().start, entry.runs->front().start);
    }
    const TimeSet& its = entry.runs ? times : entry.times;
    if (!entry.parts) {
      made.all.append_range(its);
      continue;
    }
    made.own.resize(parts());
    for (const uint32_t part : *entry.parts) made.own[part].append_range(its);
  }
  made.all = united(std::move(made.all));
  for (TimeSet& own : made.own) own = united(std::move(own));
  return made;
}

// A table by part and time would have a cell for each part at every edge. So each stretch between two edges
// gets a number, and the parts' numbers are laid end to end.
Expression Quality::outside_own(const PartTimes& times) const {
  const TimeSet any = united({std::from_range, times.own | std::views::join});
  if (any.empty()) return {};
  std::vector<Nanos> edges;
  for (const auto& [start, end] : times.own | std::views::join) edges.insert(edges.end(), {start, end});
  std::ranges::sort(edges);
  edges.erase(std::ranges::unique(edges).begin(), edges.end());
  TimeSet numbers;
  for (const auto& [part, own] : std::views::enumerate(times.own)) {
    const auto number = [&](Nanos edge) {
      return part * std::ssize(edges) + (std::ranges::lower_bound(edges, edge) - edges.begin());
    };
    for (const auto& [start, end] : own) numbers.push_back({number(start), number(end)});
  }

  std::vector<expr::Keys> keys;
  std::vector<Expression> values;
  for (const Column& column : columns) {
    keys.push_back({column.values, column.values});
    values.push_back(expr::parse_value({"quality.parts", std::format("`{}`", column.name)}, {}));
  }
  const Expression first =
      look_up(std::make_shared<expr::Lookup>("quality.parts", std::move(keys), std::vector<expr::Edges>(),
                                             counting(parts(), std::ssize(edges))),
              values, values.front().root().span);
  const Expression time = expression_of(expr::Input::column("time"));
  const Expression stretch =
      look_up(std::make_shared<expr::Lookup>("quality", std::vector<expr::Keys>(),
                                             std::vector{edges_of(edges)}, counting(edges.size() - 1, 1)),
              {time}, {});
  // A sketch's times alone can settle the first test.
  return Expression::all_of(
             {lies_in(time, any), lies_in(Expression::of(expr::Op::kAdd, {first, stretch}), numbers)})
      .negated();
}

Json Quality::as_off(const PartTimes& times, const TimeSet& within) const {
  Json made = {{"off", {{{"times", packed_times(common_times(times.all, within))}}}}};
  for (const Column& column : columns) made["parts"][column.name] = column.values;
  for (const auto& [part, own] : std::views::enumerate(times.own)) {
    const TimeSet near = common_times(own, within);
    if (near.empty()) continue;
    Json& entry = made["off"].emplace_back(Json{{"times", packed_times(near)}});
    for (const auto& [column, value] : std::views::zip(columns, values_of(part))) entry[column.name] = value;
  }
  return made;
}

std::shared_ptr<const Quality> read_quality(const SpecEntry& entry) {
  entry.allow({"longest_gap", "parts", "off", "quiet", "undecided", "accepted"});
  auto quality = std::make_shared<Quality>();
  quality->is_accepted = entry["accepted"].json() == true;
  if (const SpecEntry longest = entry["longest_gap"]; longest.given()) {
    quality->longest_gap = longest.offset();
    if (*quality->longest_gap <= 0) longest.refuse(R"(this must be above 0, such as "2 s".)");
  }
  read_parts(entry["parts"], *quality);
  quality->off = read_entries(entry["off"], *quality);
  quality->quiet = read_entries(entry["quiet"], *quality);
  quality->undecided = read_entries(entry["undecided"], *quality);
  return quality;
}

std::array<Expression, 2> part_cuts(const SearchSpec& search, const PartTimes& off) {
  if (off.own.empty()) return {};
  PartTimes own = off;
  size_t intervals = 0;
  for (const auto& [home, others] : search.needed_parts.of_part) {
    std::set parts = others;
    parts.insert(home);
    own.own[home] = off.of_any(std::vector(std::from_range, parts));
    if (intervals += own.own[home].size(); intervals > kMostOfParts)
      fail(Fault::kInput,
           "quality: in all, the pairs of each part need others that are off in over the limit of {} "
           "intervals. "
           "Declare those times off for all parts.",
           kMostOfParts);
  }
  const Nanos margin = search.gap_margin, later = search.delayed_margin();
  const Expression prompt = search.quality->outside_own(prolonged(own, margin));
  std::array cuts{prompt, later == margin ? prompt : search.quality->outside_own(own)};
  for (auto [cut, parts, after] :
       std::views::zip(cuts, search.needed_parts.of_all, std::array{margin, later}))
    if (const TimeSet times = off.of_any(std::vector(std::from_range, parts)); !times.empty())
      cut = Expression::all_of({cut, time_lies_in(prolonged(times, after)).negated()});
  return cuts;
}

void keep_members_in_scope(SearchSpec& search, const PartTimes& off, const Timeline& timeline) {
  const auto add = [](Expression& cut, const Expression& more) {
    if (!more.passes_everything()) cut = Expression::all_of({cut, more});
  };
  const auto [prompt, delayed] = part_cuts(search, off);
  add(search.prompt, prompt);
  if (!search.window) return;
  add(search.delayed, time_lies_in(delayed_scope(search, timeline)));
  add(search.delayed, delayed);
}

TimeSet prolonged(TimeSet times, Nanos margin) {
  if (margin == 0) return times;
  for (Interval& interval : times) interval.end = shifted(interval.end, margin);
  return united(std::move(times));
}

PartTimes prolonged(PartTimes times, Nanos margin) {
  times.all = prolonged(std::move(times.all), margin);
  for (TimeSet& own : times.own) own = prolonged(std::move(own), margin);
  return times;
}

}  // namespace corrow
