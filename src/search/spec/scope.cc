#include "search/spec/scope.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/time_set.h"
#include "search/spec/quality.h"
#include "search/spec/reach.h"

namespace corrow {
namespace {

constexpr size_t kMaxRanges = 1'000'000;
constexpr size_t kMaxPicks = 2'000'000;
constexpr size_t kLongestWord = 64;
constexpr uint32_t kLastRun = std::numeric_limits<uint32_t>::max();

RunRange read_run_range(const SpecEntry& entry) {
  if (entry.json().is_number()) {
    auto run = static_cast<uint32_t>(entry.whole(0, kLastRun));
    return {run, run, true};
  }
  std::string text = entry.json().is_string() ? entry.text() : "";
  size_t dash = text.find('-');
  std::optional<uint32_t> first = run_number(text.substr(0, dash));
  std::optional<uint32_t> last = dash == std::string::npos ? first : run_number(text.substr(dash + 1));
  if (!first || !last) entry.refuse_sort("a run's number, or a range such as \"4200-4250\"");
  if (*first > *last) entry.refuse(std::format("this range is reversed. Write \"{}-{}\".", *last, *first));
  return {*first, *last, dash == std::string::npos};
}

std::vector<RunRange> read_run_ranges(const SpecEntry& entry) {
  const std::vector<SpecEntry> items = entry.json().is_array() ? entry.items(kMaxRanges) : std::vector{entry};
  return {std::from_range, items | std::views::transform(read_run_range)};
}

std::optional<Nanos> iso_time(const std::string& text) {
  using namespace std::chrono;
  static const std::regex kIso(
      R"((\d{4})-(\d\d)-(\d\d)(?:[T ](\d\d):([0-5]\d)(?::([0-5]\d)(?:[.,](\d{1,9}))?)?)?(?:Z|([+-])(\d\d)(?::?([0-5]\d))?)?)");
  std::smatch match;
  if (text.size() > kLongestWord || !std::regex_match(text, match, kIso)) return std::nullopt;
  auto field = [&](int i) { return match[i].matched ? std::stoi(match[i]) : 0; };
  year_month_day date = year(field(1)) / field(2) / field(3);
  if (!date.ok() || field(4) > 23 || field(1) < 1678 || field(1) > 2261) return std::nullopt;
  minutes zone = (hours(field(9)) + minutes(field(10))) * (match[8] == "-" ? -1 : 1);
  nanoseconds fraction(std::stoi((match[7].str() + "000000000").substr(0, 9)));
  return (sys_days(date) + hours(field(4)) + minutes(field(5)) + seconds(field(6)) - zone + fraction)
      .time_since_epoch()
      .count();
}

Interval read_interval(const SpecEntry& entry) {
  auto [start, end] = entry.two(R"(the inner one of [["2026-01-01", "2026-02-01"]])");
  for (const SpecEntry& time : {start, end}) {
    if (as_time(time.json())) continue;
    time.refuse_sort(
        "an ISO 8601 time in UTC from 1678 to 2261, such as \"2026-01-31T12:00:00\", or an integer of "
        "nanoseconds");
  }
  const Interval interval{*as_time(start.json()), *as_time(end.json())};
  if (interval.start > interval.end) entry.refuse("this ends before it starts. Swap the two.");
  return interval;
}

// A list may be long, so a place is named only where it may be needed.
std::vector<Interval> read_intervals(const SpecEntry& entry, size_t most) {
  std::vector<Interval> times;
  for (const Json& item : entry.list(most)) {
    const bool is_pair = item.is_array() && item.size() == 2;
    if (auto start = is_pair ? as_time(item[0]) : std::nullopt,
        end = is_pair ? as_time(item[1]) : std::nullopt;
        start && end && start <= end) {
      times.push_back({*start, *end});
      continue;
    }
    times.push_back(read_interval(entry.item(times.size())));
  }
  return times;
}

// Every node reads every pick, so a place is named only for a bad one.
std::vector<EventId> read_picks(const SpecEntry& entry) {
  std::vector<EventId> picks;
  auto add_list = [&](const SpecEntry& list, std::optional<uint32_t> run) {
    if (!list.json().is_array()) list.refuse_sort(run ? "a list of event numbers" : "a list of [run, event]");
    if (picks.size() + list.json().size() > kMaxPicks)
      entry.refuse(std::format("this is over the limit of {} events.", kMaxPicks));
    for (const Json& item : list.json()) {
      bool is_pair = !run && item.is_array() && item.size() == 2;
      std::optional<uint64_t> its_run = is_pair ? as_unsigned(item[0]) : std::optional<uint64_t>(run);
      std::optional<uint64_t> event = as_unsigned(is_pair ? item[1] : item);
      if (!its_run || *its_run > kLastRun || !event)
        list.item(&item - &list.json().front())
            .refuse_sort(run ? "an event's number" : "[run, event], two whole numbers");
      picks.push_back({static_cast<uint32_t>(*its_run), *event});
    }
  };
  if (entry.json().is_object()) {
    for (const auto& [key, events] : entry.members(kMaxRanges)) {
      if (!run_number(key)) events.refuse("this key must be a run's number.");
      add_list(events, run_number(key));
    }
  } else {
    add_list(entry, std::nullopt);
  }
  if (!std::ranges::is_sorted(picks)) std::ranges::sort(picks);
  picks.erase(std::ranges::unique(picks).begin(), picks.end());
  return picks;
}

// A snapshot's run numbers, which need not ascend with time.
class RunNumbers {
 public:
  explicit RunNumbers(const Timeline& timeline) : timeline_(timeline) {}

  void require(uint32_t run) {
    // They mostly do, and then there is no need to list them.
    auto likely = std::ranges::lower_bound(timeline_.runs, run, {}, &Timeline::Run::number);
    if (likely != timeline_.runs.end() && likely->number == run) return;
    if (numbers_.empty()) {
      for (const Timeline::Run& known : timeline_.runs) numbers_.push_back(known.number);
      std::ranges::sort(numbers_);
    }
    if (std::ranges::binary_search(numbers_, run)) return;
    if (numbers_.empty())
      fail(Fault::kInput, "runs: run {} is not in this snapshot, which has no runs.", run);
    fail(Fault::kInput,
         "runs: run {} is not in this snapshot, whose runs go from {} to {}. Remove it, or give `runs` a "
         "range "
         "such as \"{}-{}\", which skips missing runs.",
         run, numbers_.front(), numbers_.back(), numbers_.front(), numbers_.back());
  }

 private:
  const Timeline& timeline_;
  std::vector<uint32_t> numbers_;
};

// The run numbers in scope, as a set of intervals.
TimeSet runs_in_scope(const SearchSpec& search, const Timeline& timeline) {
  TimeSet runs{kAllTime};
  if (!search.runs && !search.events) return runs;
  if (search.runs) {
    RunNumbers numbers(timeline);
    std::vector<Interval> named;
    for (const RunRange& range : *search.runs) {
      if (range.single) numbers.require(range.first);
      named.push_back({range.first, Nanos{range.last} + 1});
    }
    runs = united(std::move(named));
  }
  if (search.events) {
    std::vector<Interval> picked;
    for (const EventId& pick : *search.events) {
      if (!picked.empty() && picked.back().start == pick.run) continue;
      picked.push_back({pick.run, Nanos{pick.run} + 1});
    }
    runs = common_times(runs, picked);
  }
  return runs;
}

TimeSet after_gaps(const Timeline& timeline, Nanos margin) {
  std::vector<Interval> recorded;
  for (const Timeline::Run& run : timeline.runs) recorded.append_range(run.recorded);
  TimeSet margins = united(std::move(recorded));
  for (Interval& stretch : margins) stretch.end = shifted(stretch.start, margin);
  return united(std::move(margins));
}

TimeSet all_off(const SearchSpec& search, const Timeline& timeline) {
  return search.quality->times_of(search.quality->off, timeline).all;
}

}  // namespace

std::vector<Interval> run_spans(const Timeline& timeline) {
  std::vector<Interval> spans = event_spans(timeline);
  for (auto&& [run, span] : std::views::zip(timeline.runs, spans))
    if (!run.recorded.empty())
      span = {std::min(span.start, run.recorded.front().start), std::max(span.end, run.recorded.back().end)};
  return spans;
}

std::vector<Interval> event_spans(const Timeline& timeline) {
  std::vector<Interval> spans(timeline.runs.size(), {kAllTime.end, kAllTime.start});
  for (const Timeline::Segment& segment : timeline.segments) {
    Interval& span = spans[segment.run];
    span = {std::min(span.start, segment.stored.first_time), end_of_events(timeline, segment)};
  }
  return spans;
}

Nanos end_of_events(const Timeline& timeline, const Timeline::Segment& last) {
  return timeline.runs[last.run].live ? timeline.watermark : shifted(last.stored.last_time, 1);
}

Nanos end_of_runs(const Timeline& timeline) {
  std::optional<Nanos> end;
  if (!timeline.segments.empty()) end = end_of_events(timeline, timeline.segments.back());
  for (const Timeline::Run& run : timeline.runs | std::views::reverse)
    if (!run.recorded.empty()) return std::max(run.recorded.back().end, end.value_or(kAllTime.start));
  return end.value_or(0);
}

std::optional<uint32_t> run_number(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  uint32_t run = 0;
  auto [end, error] = std::from_chars(text.begin(), text.end(), run);
  return error == std::errc{} && end == text.end() ? std::optional(run) : std::nullopt;
}

std::optional<Nanos> as_time(const Json& json) {
  if (json.is_number_integer() && std::in_range<Nanos>(as_unsigned(json).value_or(0)))
    return json.get<Nanos>();
  return json.is_string() ? iso_time(json.get_ref<const std::string&>()) : std::nullopt;
}

void read_scope(const SpecEntry& search, SearchSpec& spec) {
  if (search["runs"].given()) spec.runs = read_run_ranges(search["runs"]);
  if (search["times"].given()) spec.times = united(read_intervals(search["times"], kMaxRanges));
  if (const SpecEntry own = search["prompt_times"]; own.given()) {
    spec.delayed_times = spec.times.value_or(TimeSet{kAllTime});
    spec.times = common_times(*spec.delayed_times, united(read_intervals(own, kMaxRanges)));
  }
  if (search["events"].given()) spec.events = read_picks(search["events"]);
  if (SpecEntry margin = search["gap_margin"]; margin.given()) {
    spec.gap_margin = margin.offset();
    if (spec.gap_margin < 0)
      margin.refuse("this is negative. Give the time to leave out after each gap, such as \"1.2 s\".");
  }
  if (search["scope_of"].given())
    spec.scope_of = static_cast<SearchSpec::ScopeOf>(search["scope_of"].choice({"prompt", "both"}));
  if (spec.scope_of == SearchSpec::ScopeOf::kBoth && spec.events)
    search["scope_of"].refuse("`events` picks prompts only. Leave one of the two out.");
  if (const SpecEntry listed = search["delayed_scope"]; listed.given()) {
    listed.allow({"runs", "times"});
    auto scope = std::make_shared<SearchSpec::DelayedScope>();
    if (listed["runs"].given()) scope->runs = read_run_set(listed["runs"]);
    if (listed["times"].given()) scope->times = read_time_set(listed["times"]);
    spec.delayed_scope = std::move(scope);
  }
  if (search["quality"].given()) spec.quality = read_quality(search["quality"]);
}

void refuse_unclear_starts(const Json& request, const Timeline& timeline) {
  if (timeline.segments.empty() || timeline.segments.front().stored.first_time >= 0) return;
  const auto refuse_in = [&](const SpecEntry& search) {
    for (const char* key : {"times", "prompt_times"})
      for (const SpecEntry times = search[key]; const Json& item : times.list(kMaxRanges))
        if (item.is_array() && !item.empty() && item[0] == 0)
          times.refuse(std::format(
              "this snapshot has negative times, so a start of 0 is unclear. For an open start give {}, its "
              "first time. To start at the time 0, give \"1970-01-01\".",
              timeline.segments.front().stored.first_time));
  };
  const SpecEntry whole(request, "");
  refuse_in(whole["search"]);
  for (const SpecEntry& changes : whole["sweep"].items(SIZE_MAX)) refuse_in(changes);
}

TimeSet read_run_set(const SpecEntry& entry) {
  std::vector<Interval> runs;
  for (const RunRange& range : read_run_ranges(entry)) runs.push_back({range.first, Nanos{range.last} + 1});
  return united(std::move(runs));
}

TimeSet read_time_set(const SpecEntry& entry) {
  const Json& json = entry.json();
  if (json.is_array() && !json.empty() && !json.front().is_array()) return united({read_interval(entry)});
  if (!json.is_string()) return united(read_intervals(entry, kMaxRanges));
  std::string bytes;
  if (!absl::Base64Unescape(json.get_ref<const std::string&>(), &bytes) ||
      bytes.size() % sizeof(Interval) != 0)
    entry.refuse_sort("[start, end], or a list of those");
  std::vector<Interval> times(bytes.size() / sizeof(Interval));
  std::ranges::copy(bytes, reinterpret_cast<char*>(times.data()));
  if (std::ranges::any_of(times, [](Interval each) { return each.start > each.end; }))
    entry.refuse("an interval ends before it starts.");
  return united(std::move(times));
}

std::string packed_times(const TimeSet& times) {
  return absl::Base64Escape({reinterpret_cast<const char*>(times.data()), times.size() * sizeof(Interval)});
}

expr::Edges edges_of(std::span<const int64_t> edges) {
  std::vector<expr::Number> numbers;
  numbers.reserve(edges.size());
  for (const int64_t edge : edges) numbers.push_back(expr::Number::of(expr::Wide{edge}));
  return expr::Edges::of(numbers);
}

expr::Expression lies_in(const expr::Expression& value, const TimeSet& set) {
  using expr::Expression;
  if (set.empty()) return Expression::any_of({});
  std::vector<int64_t> edges;
  std::vector<double> inside;
  for (const auto& [start, end] : set) {
    edges.insert(edges.end(), {start, end});
    inside.insert(inside.end(), {1, 0});
  }
  inside.pop_back();
  auto table = std::make_shared<expr::Lookup>("scope", std::vector<expr::Keys>(),
                                              std::vector{edges_of(edges)}, expr::Cells{std::move(inside)});
  return Expression::of(expr::Op::kLess,
                        {Expression::of(expr::Number::of(0.0)), look_up(std::move(table), {value}, {})});
}

expr::Expression time_lies_in(const TimeSet& times) {
  if (times == TimeSet{kAllTime}) return {};
  return lies_in(expr::parse_value({"scope", "time"}, {}), times);
}

PerSpec read_per(const SpecEntry& entry) {
  if (entry.json().is_array()) return {.intervals = read_intervals(entry, PerSpec::kMostIntervals)};
  const Nanos step = entry.offset();
  if (step <= 0) entry.refuse(R"(this must be above 0, such as "1 h", or a list of [start, end].)");
  return {step};
}

void refuse_coarse_ends(std::span<const Interval> intervals, std::string_view key, const Timeline& timeline) {
  // A date lies here as a year, an MJD or 20260101, and in seconds, milliseconds or microseconds.
  constexpr Interval kMisread{1970, std::chrono::nanoseconds(std::chrono::days(365)).count()};
  const auto is_misread = [&](Nanos time) { return kMisread.start < time && time < kMisread.end; };
  if (timeline.segments.empty() || timeline.segments.front().stored.first_time < kMisread.end) return;
  for (const auto& [start, end] : intervals) {
    if (!is_misread(start) && !is_misread(end)) continue;
    fail(Fault::kInput,
         "{}: {} ns is in 1970, long before any event, so it may be in Unix seconds or another unit. Give "
         "nanoseconds, or a date such as \"2026-01-31T12:00:00\". For an open start, give 0.",
         key, is_misread(start) ? start : end);
  }
}

PromptScope prompt_scope(const SearchSpec& search, const Timeline& timeline) {
  if (search.times) refuse_coarse_ends(*search.times, "times", timeline);
  PromptScope scope{runs_in_scope(search, timeline), search.times.value_or(TimeSet{kAllTime})};
  if (search.gap_margin > 0)
    scope.times = times_without(scope.times, after_gaps(timeline, search.gap_margin));
  if (search.quality)
    scope.times = times_without(scope.times, prolonged(all_off(search, timeline), search.gap_margin));
  return scope;
}

TimeSet delayed_scope(const SearchSpec& search, const Timeline& timeline) {
  TimeSet times{kAllTime};
  if (search.scope_of == SearchSpec::ScopeOf::kBoth) {
    const SearchSpec own{.runs = search.runs,
                         .times = search.delayed_times ? search.delayed_times : search.times,
                         .gap_margin = search.gap_margin,
                         .quality = search.quality};
    times = prompt_scope(own, timeline).all_times(timeline);
  } else if (search.quality) {
    times = times_without(times, all_off(search, timeline));
  }
  if (const auto& listed = search.delayed_scope)
    times = common_times(times, PromptScope{listed->runs, listed->times}.all_times(timeline));
  return times;
}

std::vector<TimeSet> PromptScope::by_run(const Timeline& timeline) const {
  bool any_time = times == TimeSet{kAllTime};
  std::vector<Interval> spans = any_time ? std::vector<Interval>() : run_spans(timeline);

  std::vector<TimeSet> scope(timeline.runs.size());
  for (size_t i = 0; i < scope.size(); ++i) {
    if (holds(runs, timeline.runs[i].number))
      scope[i] = any_time ? times : common_times({&spans[i], 1}, times);
  }
  return scope;
}

TimeSet PromptScope::all_times(const Timeline& timeline) const {
  TimeSet in_runs;
  for (const auto& [run, span] : std::views::zip(timeline.runs, run_spans(timeline)))
    if (holds(runs, run.number)) extend(in_runs, span);
  return common_times(in_runs, times);
}

}  // namespace corrow
