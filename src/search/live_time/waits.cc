#include "search/live_time/waits.h"

#include <algorithm>

#include "search/exact/scan.h"
#include "search/live_time/probe_volume.h"

namespace corrow {
namespace {

constexpr size_t kWaitsInScope = 1024;
// Each cell has so many besides, until that makes too many. Then it has fewer, or some cells have one.
constexpr size_t kWaitsInCell = 8;
constexpr size_t kMostForCells = 8192;
constexpr double kLongestWait = 1 << 19;  // Events.
constexpr size_t kChangesPerWait = 2;     // A cell with more has waits only at the oddest.

Nanos at_most(Nanos length, double longest) {
  return longest < static_cast<double>(length) ? static_cast<Nanos>(longest) : length;
}

// Goes through a set of times.
class Walk {
 public:
  explicit Walk(const TimeSet& times) : left_(times), at_(times.front().start) {}

  TimeSet next(Nanos length) {
    TimeSet passed;
    while (length > 0 && !left_.empty()) {
      const Nanos step = std::min(length, left_.front().end - at_);
      passed.push_back({at_, at_ + step});
      length -= step;
      at_ += step;
      if (at_ < left_.front().end) break;
      left_ = left_.subspan(1);
      if (!left_.empty()) at_ = left_.front().start;
    }
    return passed;
  }

 private:
  std::span<const Interval> left_;
  Nanos at_;
};

}  // namespace

size_t Waits::indices() const { return cells_.indices() * kWaitsInScope; }

size_t Waits::count_in(const LiveCells::Cell& cell) const {
  const size_t cells = cells_.indices();
  const size_t least = cells <= kMostForCells ? std::min(kMostForCells / cells, kWaitsInCell)
                                              : size_t{cell.index % (cells / kMostForCells + 1) == 0};
  const auto share = static_cast<size_t>(expr::Wide{cell.total} * kWaitsInScope / cells_.scope_time());
  return std::clamp(share, least, kWaitsInScope);
}

std::span<const TimeChange> Waits::changes_in(const LiveCells::Cell& cell) const {
  return {std::ranges::upper_bound(changes_, cell.times.front().start, {}, &TimeChange::time),
          std::ranges::lower_bound(changes_, cell.times.back().end, {}, &TimeChange::time)};
}

size_t Waits::most() const {
  size_t waits = 0;
  for (const LiveCells::Cell& cell : cells_.all())
    waits += count_in(cell) + std::min(changes_in(cell).size(), kChangesPerWait * count_in(cell));
  return waits;
}

std::vector<Waits::Wait> Waits::at_changes(const LiveCells::Cell& cell, std::span<const Nanos> starts,
                                           double longest) const {
  auto until_next = [&](size_t index) {
    return Interval{changes_[index].time,
                    index + 1 < changes_.size() ? changes_[index + 1].time : kAllTime.end};
  };
  std::vector<size_t> unseen;
  for (const TimeChange& change : changes_in(cell)) {
    const auto index = static_cast<size_t>(&change - changes_.data());
    const auto next = std::ranges::lower_bound(starts, change.time);
    if (next == starts.end() || *next >= until_next(index).end) unseen.push_back(index);
  }
  const size_t count = std::min(unseen.size(), kChangesPerWait * starts.size());
  std::ranges::partial_sort(
      unseen, unseen.begin() + static_cast<ptrdiff_t>(count), std::greater(),
      [&](size_t index) { return std::pair(changes_[index].oddity, seeded_random(0, index)); });
  std::vector<Wait> waits;
  for (const size_t index : unseen | std::views::take(count)) {
    const Interval stretch = until_next(index);
    const TimeSet times = common_times({&stretch, 1}, reaching(cell.times, stretch.start, stretch.end - 1));
    if (const Nanos length = at_most(total_time(times), longest); length > 0)
      waits.push_back({index, Walk(times).next(length), true});
  }
  return waits;
}

std::vector<Waits::Wait> Waits::starting_in(Interval times) const {
  std::vector<Wait> waits;
  double longest = 0;
  for (const LiveCells::Cell* before = nullptr; const LiveCells::Cell& cell : cells_.within(times)) {
    const Timeline::Run& run = plan_.timeline->runs[cell.run_index];
    const size_t count = count_in(cell);
    if (run.rows == 0 || count == 0) continue;
    if (!before || before->run != cell.run)
      longest = kLongestWait * static_cast<double>(total_time(run.recorded)) / static_cast<double>(run.rows);
    before = &cell;
    const Nanos part = cell.total / static_cast<Nanos>(count);
    const Nanos length = at_most(part, longest);
    Walk walk(cell.times);
    std::vector<Nanos> starts;
    for (size_t at = 0; length > 0 && at < count; ++at) {
      TimeSet own = walk.next(length);
      walk.next(part - length);
      starts.push_back(own.front().start);
      waits.push_back({cell.index * kWaitsInScope + at, std::move(own)});
    }
    waits.append_range(at_changes(cell, starts, longest) | std::views::as_rvalue);
  }
  auto start = [](const Wait& wait) { return wait.times.front().start; };
  std::erase_if(waits,
                [&](const Wait& wait) { return start(wait) < times.start || start(wait) >= times.end; });
  std::ranges::sort(waits, {}, start);
  return waits;
}

}  // namespace corrow
