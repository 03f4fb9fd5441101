#include "live_time/silences.h"

#include <algorithm>
#include <cmath>

#include "search/pipeline/scan.h"
#include "search/spec/quality.h"

namespace corrow {
namespace {

constexpr size_t kMostGaps = 1 << 22;

// The longest gaps may be the outages themselves, so this many say nothing of the usual one.
constexpr uint64_t kOddGaps = 10;
constexpr uint64_t kGapsInOctave = 25;  // 200 random gaps have as many in each of three.

// An outage must not count in the mean gap by which it is judged. This is at least the part of `on` that lies
// in the longest silence.
Nanos longest_silence(const Presence& presence, const TimeSet& on) {
  auto on_in = [&](Interval times) { return total_time(common_times({&times, 1}, on)); };
  const Nanos not_on = presence.last - presence.first - on_in({presence.first, presence.last});
  return std::max({on_in({kAllTime.start, presence.first}), on_in({presence.last, kAllTime.end}),
                   static_cast<Nanos>(presence.longest) - not_on});
}

// The mean gap of a run's quietest stretch, or 0 if the events are too few to tell. Random gaps spread over
// three octaves at least, which a few outages, or many of one length, don't. Their tail falls by the mean.
double slowest_mean_gap(const Presence& presence) {
  for (size_t top = presence.gaps.size() - 1; top > 3; --top) {
    const std::span octaves = std::span(presence.gaps).subspan(top - 2, 3);
    if (std::ranges::min(octaves) < kGapsInOctave) continue;
    const double fall = std::log1p(static_cast<double>(octaves[1]) / static_cast<double>(octaves[2]));
    return std::ldexp(0.25, static_cast<int>(top)) / std::max(fall, 0.25);
  }
  return 0;
}

// Joins the rows of a census: first those of each run, and then the runs.
class CensusReader {
 public:
  CensusReader(const CensusSpec& spec, Nanos ignored, std::span<Hearing> known)
      : spec_(spec),
        ignored_(ignored),
        known_(known),
        in_run_(spec.columns.size()),
        all_(spec.columns.size()) {}

  void add(const Table& rows) {
    if (rows.rows == 0) return;
    for (WireReader in(rows.columns[0].data); !in.done();) {
      const auto run = in.get<uint32_t>();
      if (run != run_) end_run();
      run_ = run;
      for (auto [index, column, presences] : std::views::zip(std::views::iota(0), spec_.columns, in_run_)) {
        Presences later = get_presences(in, column.parts.size());
        require_few_parts(later ? presences.size() : SIZE_MAX, column);
        for (auto& [label, presence] : later.value()) {
          const Nanos limit = known_.empty() ? 0 : known_[index][label].limit;
          std::erase_if(presence.listed, [&](Interval inside) { return inside.end - inside.start < limit; });
          presences.try_emplace(label, Presence{.listed_over = column.listed_over})
              .first->second.append(presence);
          gaps_ += presence.listed.size();
          if (gaps_ > kMostGaps)
            fail(Fault::kInput,
                 "live time: over {} gaps are longer than `longest_gap`. Make it longer, or ask for fewer "
                 "runs.",
                 kMostGaps);
        }
      }
    }
  }

  std::vector<Hearing> finish() && {
    end_run();
    return std::move(all_);
  }

 private:
  static void require_few_parts(size_t parts, const CensusSpec::Column& column) {
    if (parts > Quality::kMostParts)
      fail(Fault::kInput, "quality.parts: the events have over the limit of {} values of {}.",
           Quality::kMostParts, Json(column.parts).dump());
  }

  void end_run() {
    for (auto [column, presences, hearing] : std::views::zip(spec_.columns, in_run_, all_)) {
      for (auto& [label, presence] : std::exchange(presences, {})) {
        Heard& heard = hearing[label];
        if (heard.all.count > 0 && presence.first > shifted(heard.all.last, ignored_))
          heard.between_runs.push_back({heard.all.last, presence.first});
        for (const auto& [start, end] : std::exchange(presence.listed, {}))
          heard.within_runs.push_back({start - 1, end});
        if (std::cmp_greater(presence.longest, ignored_)) heard.longest.emplace_back(run_, presence.longest);
        heard.slowest_mean_gap = std::max(heard.slowest_mean_gap, slowest_mean_gap(presence));
        heard.all.append(presence);
      }
      require_few_parts(hearing.size(), column);
    }
  }

  const CensusSpec& spec_;
  const Nanos ignored_;
  const std::span<Hearing> known_;
  uint32_t run_ = 0;
  size_t gaps_ = 0;
  std::vector<std::map<Label, Presence>> in_run_;
  std::vector<Hearing> all_;
};

bool is_longer(Interval times, Nanos limit) { return shifted(times.start, limit) < times.end; }

}  // namespace

// Of events that come at random, the gaps below the mean fill a quarter of the time. A burst shortens the
// mean but fills next to no time, so it is the longer of the two that counts.
double mean_gap(const Presence& presence, const TimeSet& on) {
  if (presence.count == 1) return INFINITY;
  const auto time = static_cast<double>(total_time(on) - longest_silence(presence, on));
  auto least = [](size_t bits) { return std::ldexp(0.5, static_cast<int>(bits)); };
  std::array<double, 65> filled{};  // By the gaps that have each number of bits.
  uint64_t odd = kOddGaps;
  for (size_t bits = filled.size() - 1; bits > 0; --bits) {
    const uint64_t skipped = std::min(odd, presence.gaps[bits]);
    odd -= skipped;
    filled[bits] = static_cast<double>(presence.gaps[bits] - skipped) * 1.5 * least(bits);
  }
  const double mean = time / static_cast<double>(presence.count - 1);
  double left = std::min(time, std::ranges::fold_left(filled, 0.0, std::plus())) / 4;
  for (size_t bits = 1; bits < filled.size(); left -= filled[bits++])
    if (filled[bits] > left) return std::max(mean, least(bits) * (1 + left / filled[bits]));
  return mean;
}

std::vector<uint32_t> runs_with(const Timeline& timeline, const TimeSet& times) {
  std::vector<uint32_t> runs;
  for (uint32_t run = 0; run < timeline.runs.size(); ++run)
    if (std::ranges::any_of(timeline.runs[run].recorded, [&](Interval each) {
          return !reaching(times, each.start, each.end - 1).empty();
        }))
      runs.push_back(run);
  return runs;
}

TimeSet recorded_in(const Timeline& timeline, std::span<const uint32_t> runs) {
  TimeSet times;
  for (const uint32_t run : runs)
    for (const Interval& each : timeline.runs[run].recorded) extend(times, each);
  return times;
}

std::vector<Hearing> take_census(const CensusSpec& spec, std::span<const uint32_t> runs, Nanos ignored,
                                 const Json& request, const Timeline& timeline, const Ask& ask,
                                 std::span<Hearing> known) {
  CensusReader reader(spec, ignored, known);
  if (runs.empty() || spec.columns.empty()) return std::move(reader).finish();
  Json step{{kCensusKey, spec.json()}};
  for (const auto& [key, value] : request.items())
    if (key != "search") step[key] = value;
  // Nodes need the search only for its cuts, and would take long to read its scope.
  constexpr auto kOfScope =
      std::to_array<std::string_view>({"quality", "runs", "times", "prompt_times", "delayed_scope"});
  if (std::ranges::any_of(spec.columns, [](const auto& column) { return column.need.has_value(); })) {
    for (const auto& [key, value] : request["search"].items())
      if (!std::ranges::contains(kOfScope, key)) step["search"][key] = value;
  } else {
    step.erase("options");
  }
  std::vector<Interval> numbers;
  for (const uint32_t run : runs)
    numbers.push_back({timeline.runs[run].number, Nanos{timeline.runs[run].number} + 1});
  for (const auto& [first, end] : united(std::move(numbers)))
    step["search"]["runs"].push_back(std::format("{}-{}", first, end - 1));
  ask(step, std::bind_front(&CensusReader::add, &reader));
  return std::move(reader).finish();
}

void list_long_gaps(CensusSpec spec, std::span<Hearing> hearings, const Json& request,
                    const Timeline& timeline, const Ask& ask) {
  std::set<uint32_t> runs;
  for (auto [column, hearing] : std::views::zip(spec.columns, hearings))
    for (const Heard& heard : hearing | std::views::values)
      for (const auto& [run, longest] : heard.longest) {
        if (std::cmp_less_equal(longest, heard.limit)) continue;
        runs.insert(run);
        column.listed_over = std::min<uint64_t>(column.listed_over, heard.limit);
      }
  std::vector<Hearing> listed =
      take_census(spec, std::vector(std::from_range, runs), kMaxOffset, request, timeline, ask, hearings);
  for (auto [hearing, again] : std::views::zip(hearings, listed))
    for (auto& [label, heard] : again) hearing[label].within_runs = std::move(heard.within_runs);
}

// Halving keeps a limit the same in most scopes, so that what one scan has declared serves them all. No
// declaration shortens a limit.
std::vector<Nanos> gap_limits(const Detector& detector, Hearing& parts, const TimeSet& recorded) {
  const Nanos longest_gap = detector.quality->longest_gap.value();
  double mean_gaps = INFINITY;  // That `longest_gap` holds, in the quietest part that can keep to it.
  for (const auto& [part, label] : std::views::enumerate(detector.labels)) {
    const double own = static_cast<double>(longest_gap) * std::max<double>(parts[label].all.count, 1) /
                       std::max<double>(total_time(detector.undeclared(recorded, part)), 1);
    if (own > 1) mean_gaps = std::min(mean_gaps, own);
  }
  std::vector<Nanos> limits(detector.labels.size(), longest_gap);
  for (auto [limit, label] : std::views::zip(limits, detector.labels)) {
    if (limits.size() == 1 || parts[label].all.count == 0) continue;
    const double least = std::max(mean_gaps, kMeanGaps) *
                         std::max({mean_gap(parts[label].all, recorded), parts[label].slowest_mean_gap, 1.0});
    while (static_cast<double>(limit) >= 2 * least) limit /= 2;
  }
  return limits;
}

std::vector<Interval> silences_of(const Heard& heard, const TimeSet& open, const TimeSet& judged) {
  const Nanos limit = heard.limit;
  std::vector<Interval> gaps{kAllTime};
  if (heard.all.count > 0) gaps = {{kAllTime.start, heard.all.first}, {heard.all.last, kAllTime.end}};
  gaps.append_range(heard.between_runs);
  gaps.append_range(heard.within_runs);
  std::ranges::sort(gaps);
  std::vector<Interval> silences;
  for (const Interval& gap : gaps) {
    if (!is_longer(gap, limit)) continue;
    const TimeSet pieces = common_times({&gap, 1}, judged);
    Nanos in_short_ones = 0;  // An outage may go on through many short runs.
    for (const Interval& piece : pieces)
      in_short_ones += is_longer(piece, limit) ? 0 : piece.end - piece.start;
    // A short scope may lie wholly inside one.
    auto lies_inside = [&](Interval piece) {
      const Interval around = reaching(open, piece.start, piece.start).front();
      return gap.start < piece.start && piece.end < gap.end &&
             is_longer({std::max(around.start, gap.start), std::min(around.end, gap.end)}, limit);
    };
    for (const Interval& piece : pieces)
      if (is_longer(piece, limit) || in_short_ones > limit || lies_inside(piece))
        silences.push_back({piece.start, piece.end + (piece.end == gap.end && holds(judged, gap.end))});
  }
  return silences;
}

}  // namespace corrow
