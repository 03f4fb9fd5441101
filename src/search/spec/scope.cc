#include "search/spec/scope.h"

#include <algorithm>
#include <charconv>
#include <ranges>
#include <regex>

#include "base/error.h"
#include "base/revised_rules.h"
#include "base/time_set.h"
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
    const SpecEntry bad = entry.item(times.size());
    auto [start, end] = bad.two(R"(the inner one of [["2026-01-01", "2026-02-01"]])");
    for (const SpecEntry& time : {start, end}) {
      if (as_time(time.json())) continue;
      time.refuse_sort(
          "an ISO 8601 time in UTC from 1678 to 2261, such as \"2026-01-31T12:00:00\", or an integer of "
          "nanoseconds");
    }
    bad.refuse("this ends before it starts. Swap the two.");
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

// For each run, an interval that holds its events and its recorded time.
std::vector<Interval> run_spans(const Timeline& timeline) {
  std::vector<Interval> spans = event_spans(timeline);
  for (auto&& [run, span] : std::views::zip(timeline.runs, spans))
    if (!run.recorded.empty())
      span = {std::min(span.start, run.recorded.front().start), std::max(span.end, run.recorded.back().end)};
  return spans;
}

}  // namespace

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
  if (SpecEntry runs = search["runs"]; runs.given()) {
    spec.runs.emplace();
    for (const SpecEntry& item : runs.json().is_array() ? runs.items(kMaxRanges) : std::vector{runs})
      spec.runs->push_back(read_run_range(item));
  }
  if (search["times"].given()) spec.times = united(read_intervals(search["times"], kMaxRanges));
  if (const SpecEntry own = search["prompt_times"]; own.given()) {
    RevisedRules::note();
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
}

expr::Expression time_lies_in(const TimeSet& times) {
  using expr::Expression;
  if (times.empty()) return Expression::any_of({});
  std::vector<expr::Number> edges;
  std::vector<double> inside;
  for (const auto& [start, end] : times) {
    edges.insert(edges.end(), {expr::Number::of(expr::Wide{start}), expr::Number::of(expr::Wide{end})});
    inside.insert(inside.end(), {1, 0});
  }
  inside.pop_back();
  auto table =
      std::make_shared<expr::Lookup>("scope", std::vector<expr::Keys>(), std::vector{expr::Edges::of(edges)},
                                     expr::Cells{std::move(inside)});
  const Expression value = look_up(std::move(table), {expr::parse_value({"scope", "time"}, {})}, {});
  return Expression::of(expr::Op::kLess, {Expression::of(expr::Number::of(0.0)), value});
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
  return scope;
}

TimeSet delayed_scope(const SearchSpec& search, const Timeline& timeline) {
  const SearchSpec own{.runs = search.runs,
                       .times = search.delayed_times ? search.delayed_times : search.times,
                       .gap_margin = search.gap_margin};
  return prompt_scope(own, timeline).all_times(timeline);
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
