#include "friends/renumbering.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "index/segment_rows.h"

namespace corrow::dataset {
namespace {

// One version of a run.
struct Events {
  const Timeline& timeline;
  uint32_t number;
  SegmentCache& cache;
  const std::function<void()>& step;

  void each(const std::function<void(uint64_t, Nanos)>& visit) const {
    const auto run = std::ranges::find(timeline.runs, number, &Timeline::Run::number);
    check(run != timeline.runs.end(), "a snapshot has the runs that were added to");
    for (uint64_t row = run->first_row; row < run->first_row + run->rows;) {
      step();
      const Timeline::Segment& segment = timeline.segments[timeline.segment_of(row)];
      row += segment.rows;
      std::vector<uint64_t> events(segment.rows);
      std::vector<Nanos> times(segment.rows);
      const std::array wanted{WantedColumn{kTimeColumn, reinterpret_cast<char*>(times.data())},
                              WantedColumn{kEventColumn, reinterpret_cast<char*>(events.data())}};
      const std::shared_ptr<const Footer> footer = cache.footer(segment.stored);
      row_source(*footer, [&](const PiecePlace& piece) {
        return std::make_shared<const Buffer>(cache.read(*footer, piece));
      })->gather(std::vector(std::from_range, std::views::iota(0u, segment.rows)), wanted);
      for (const auto& [event, time] : std::views::zip(events, times)) visit(event, time);
    }
  }

  std::pair<Nanos, Nanos> first_and_last() const {
    std::pair<Nanos, Nanos> ends{INT64_MAX, INT64_MIN};
    each([&](uint64_t, Nanos time) { ends = {std::min(ends.first, time), std::max(ends.second, time)}; });
    return ends;
  }

  std::vector<std::optional<Nanos>> times_of(std::span<const uint64_t> numbers) const {
    std::vector<std::optional<Nanos>> times(numbers.size());
    each([&](uint64_t event, Nanos time) {
      if (const auto found = std::ranges::equal_range(numbers, event))
        times[found.begin() - numbers.begin()] = time;
    });
    return times;
  }

  std::unordered_set<std::optional<Nanos>> lacking(std::span<const std::optional<Nanos>> times) const {
    std::unordered_set left(times.begin(), times.end());
    each([&](uint64_t, Nanos time) { left.erase(time); });
    return left;
  }
};

}  // namespace

bool are_all_renumbered(std::span<const uint64_t> numbers, uint32_t run, const Timeline& one,
                        const Timeline& other, SegmentCache& cache, const std::function<void()>& step) {
  const Events ours{one, run, cache, step}, theirs{other, run, cache, step};
  // After a shift by whole ticks of a clock, times coincide too.
  if (ours.first_and_last() != theirs.first_and_last()) return false;
  const std::vector our_times = ours.times_of(numbers), their_times = theirs.times_of(numbers);
  const auto only_ours = theirs.lacking(our_times), only_theirs = ours.lacking(their_times);
  return std::ranges::equal(our_times, their_times, [&](const auto& our, const auto& their) {
    return our != their && !(only_ours.contains(our) && only_theirs.contains(their));
  });
}

}  // namespace corrow::dataset
