// The parts of an analyst's event loop. loop.py puts them together for each search, with its cuts written in.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

namespace second {

using Row = uint32_t;
using Time = int64_t;

struct Vector {
  double x, y, z;

  Vector operator-(Vector other) const { return {x - other.x, y - other.y, z - other.z}; }
  double Length() const { return std::sqrt(x * x + y * y + z * z); }
};

inline double LineDistance(Vector offset, Vector along) {
  const Vector cross{offset.y * along.z - offset.z * along.y, offset.z * along.x - offset.x * along.z,
                     offset.x * along.y - offset.y * along.x};
  return cross.Length() / along.Length();
}

struct Events {
  const Time* times;
  Row size;
};

// Events that pass a cut, found by looking at an event's neighbours. For short windows.
template <class Cut>
struct Neighbours {
  Events events;
  Cut cut;

  // Visits those from `start` to `end` until `visit` returns true. `row` is close by.
  bool Any(Row row, Time start, Time end, auto visit) const {
    for (Row k = row; k-- > 0 && events.times[k] >= start;) {
      if (events.times[k] <= end && cut(k) && visit(k)) return true;
    }
    for (Row k = row; k < events.size && events.times[k] <= end; ++k) {
      if (events.times[k] >= start && cut(k) && visit(k)) return true;
    }
    return false;
  }
};

// Events that were noted as the loop passed them. For long windows.
class List {
 public:
  struct Entry {
    Time time;
    Row row;
  };

  void Add(Time time, Row row) {
    entries_.push_back({time, row});
    last_ = time;
  }

  bool Any(Row /*row*/, Time start, Time end, auto visit) {
    while (cursor_ > 0 && entries_[cursor_ - 1].time >= start) --cursor_;
    while (cursor_ < entries_.size() && entries_[cursor_].time < start) ++cursor_;
    for (size_t at = cursor_; at < entries_.size() && entries_[at].time <= end; ++at) {
      if (visit(entries_[at].row)) return true;
    }
    return false;
  }

  // Whether `time`, which is the loop's present, lies from `least` to `most` after one of them.
  bool Precedes(Time time, Time least, Time most) {
    return last_ >= time - most && Any(0, time - most, time - least, [](Row) { return true; });
  }

  // Drops those before `time`, once they are the greater part.
  void Forget(Time time) {
    if (entries_.empty() || entries_[entries_.size() / 2].time >= time) return;
    const auto dropped = std::ranges::lower_bound(entries_, time, {}, &Entry::time) - entries_.begin();
    entries_.erase(entries_.begin(), entries_.begin() + dropped);
    cursor_ -= std::min<size_t>(cursor_, dropped);
  }

 private:
  std::vector<Entry> entries_;
  size_t cursor_ = 0;
  Time last_ = std::numeric_limits<Time>::min();
};

// One pass over the events. `note` fills `lists`. Each event that passes `cut` is visited once they reach
// `ahead` past it, and they keep `behind` before it.
void Sweep(Events events, Time behind, Time ahead, auto note, auto cut, auto visit, auto&... lists) {
  constexpr Row kBlock = 4096;
  Row noted = 0;
  for (Row begin = 0; begin < events.size; begin += kBlock) {
    const Row end = std::min(events.size, begin + kBlock);
    const Time horizon = events.times[end - 1] + ahead;
    while (noted < events.size && events.times[noted] <= horizon) {
      for (const Row stop = std::min(events.size, noted + 256); noted < stop; ++noted) note(noted);
    }
    (lists.Forget(events.times[begin] - behind), ...);
    for (Row row = begin; row < end; ++row) {
      if (cut(row)) visit(row);
    }
  }
}

}  // namespace second
