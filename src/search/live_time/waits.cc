#include "search/live_time/waits.h"

#include <algorithm>

namespace corrow {
namespace {

constexpr size_t kWaitsInScope = 1024;
// Each cell has so many besides, until that makes too many. Then it has fewer, or some cells have one.
constexpr size_t kWaitsInCell = 8;
constexpr size_t kMostForCells = 8192;
constexpr double kLongestWait = 1 << 19;  // Events.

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
    const Nanos length = longest < static_cast<double>(part) ? static_cast<Nanos>(longest) : part;
    Walk walk(cell.times);
    for (size_t at = 0; length > 0 && at < count; ++at) {
      TimeSet own = walk.next(length);
      walk.next(part - length);
      if (times.start <= own.front().start && own.front().start < times.end)
        waits.push_back({cell.index * kWaitsInScope + at, std::move(own)});
    }
  }
  return waits;
}

}  // namespace corrow
