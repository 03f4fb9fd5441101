#include "search/live_time/silences.h"

#include <algorithm>

namespace corrow {
namespace {

using Cell = LiveCells::Cell;

// A steady detector is silent for so many mean gaps once in 2e17 events.
constexpr double kMostGaps = 40;
// A burst shortens its whole run's mean gap, so a silence must also stand out from this many on each side.
constexpr size_t kNeighbours = 32;

template <class Visit>
void for_each_time(Reader& reader, TimeSet times, RowRange rows, Visit visit) {
  for (Scan scan(reader, reader.plan().sample_role, std::move(times), rows); !scan.done();) {
    const Reader::Scope scope(reader);
    const Events events = scan.next(kWindowChunk);
    if (events.size() > 0) std::ranges::for_each(events.times(), std::ref(visit));
  }
}

// A run without events is held against the last that has some.
double longest_by_chance(const Timeline& timeline, size_t run) {
  if (timeline.runs[run].vouched) return expr::kInfinity;
  while (run > 0 && timeline.runs[run].rows == 0) --run;
  const Timeline::Run& like = timeline.runs[run];
  if (like.rows == 0) return expr::kInfinity;
  return kMostGaps * static_cast<double>(total_time(like.recorded)) / static_cast<double>(like.rows);
}

// The upper quartile of the gaps around the one that ends at `times[end]`.
double usual_gap(std::span<const Nanos> times, size_t end) {
  std::vector<uint64_t> gaps;
  for (size_t i = end - std::min(end - 1, kNeighbours); i <= end + kNeighbours && i < times.size(); ++i)
    if (i != end) gaps.push_back(time_between(times[i - 1], times[i]));
  const auto quartile = gaps.begin() + std::ssize(gaps) * 3 / 4;
  std::ranges::nth_element(gaps, quartile);
  return static_cast<double>(*quartile);
}

class Judge {
 public:
  Judge(const Timeline& timeline, std::span<const Cell> cells) : timeline_(timeline), cells_(cells) {
    for (const Cell& cell : cells) {
      limits_.push_back(longest_by_chance(timeline, cell.run_index));
      least_limit_ = std::min(least_limit_, limits_.back());
    }
  }

  bool passes(uint64_t length) const { return static_cast<double>(length) <= least_limit_; }
  bool passes_all() const { return least_limit_ == expr::kInfinity; }

  struct Finding {
    uint32_t run;
    TimeSet silent;
    double mean_gap;
  };
  std::optional<Finding> too_long(Interval gap) const {
    auto cell = std::ranges::partition_point(
        cells_, [&](const Cell& each) { return each.times.back().end <= gap.start; });
    for (; cell != cells_.end() && cell->times.front().start < gap.end; ++cell) {
      const double limit = limits_[cell - cells_.begin()];
      TimeSet silent = common_times({&gap, 1}, timeline_.runs[cell->run_index].recorded);
      // A scope that leaves a silence out need not know its very ends.
      const double negligible = std::min(limit, static_cast<double>(cell->total) / 100);
      if (static_cast<double>(total_time(silent)) > limit &&
          static_cast<double>(total_time(common_times(silent, cell->times))) > negligible)
        return Finding{cell->run, std::move(silent), limit / kMostGaps};
    }
    return std::nullopt;
  }

 private:
  const Timeline& timeline_;
  std::span<const Cell> cells_;
  std::vector<double> limits_;
  double least_limit_ = expr::kInfinity;
};

}  // namespace

void refuse_silences(Reader& reader, RowRange rows, Interval owned, std::span<const Cell> cells) {
  const Timeline& timeline = *reader.plan().timeline;
  const Timeline::Segment& segment = timeline.segments[timeline.segment_of(rows.first)];
  const Judge judge(timeline, cells);
  if (judge.passes_all()) return;
  const bool is_whole = segment.rows == segment.stored.rows;
  if (is_whole && !judge.too_long({owned.start, segment.stored.first_time}) &&
      !judge.too_long({segment.stored.last_time + 1, owned.end}) &&
      judge.passes(reader.footer(segment)->longest_gap))
    return;

  // With a time before all rows, and one after them, so that `times[1 + row - first]` is a row's.
  const uint64_t first = rows.first - std::min<uint64_t>(rows.first, kNeighbours + 1);
  std::vector<Nanos> times{kAllTime.start};
  for_each_time(reader, {kAllTime}, {first, std::min(rows.end + kNeighbours + 2, timeline.rows())},
                [&](Nanos time) { times.push_back(time); });
  times.push_back(kAllTime.end);
  for (size_t end = rows.first == 0 ? 1 : rows.first - first + 2; end <= rows.end - first + 1; ++end) {
    if (judge.passes(time_between(times[end - 1], times[end]))) continue;
    const auto found = judge.too_long({times[end - 1] + 1, times[end]});
    if (!found) continue;
    const auto length = static_cast<double>(total_time(found->silent));
    if (length <= kMostGaps * usual_gap(times, end)) continue;
    fail(
        Fault::kInput,
        "live time: run {} has no event for {:.3g} s of its recorded time, from {} to {}, though its mean "
        "gap "
        "is {:.3g} s. If that is a pause, or events are missing, it is not live: leave it out of `times`, or "
        "give the option `max_silence` (--max-silence), and no silence longer than that is live. To settle "
        "it for everyone, reprocess the run with `live` (--live).",
        found->run, length / 1e9, found->silent.front().start, found->silent.back().end,
        found->mean_gap / 1e9);
  }
}

TimeSet silences_over(Reader& reader, Nanos longest, const TimeSet& times) {
  TimeSet reached, silences;
  for (const auto& [start, end] : times) extend(reached, {shifted(start, -longest), shifted(end, longest)});
  for (const Interval& each : reached) {
    Nanos start = each.start;
    auto end_at = [&](Nanos time) {
      if (time > start && std::cmp_greater(time_between(start, time), longest))
        extend(silences, {start, time});
      start = std::max(start, shifted(time, 1));
    };
    for_each_time(reader, {each}, {}, end_at);
    end_at(each.end);
  }
  return silences;
}

}  // namespace corrow
