#pragma once

#include <absl/container/inlined_vector.h>

#include "search/pipeline/events.h"

// Windows of time around some anchors, and the events of a list that lie in them.
namespace corrow {

// For each anchor, the half-open times [start, end).
struct Windows {
  std::vector<Nanos> start;
  std::vector<Nanos> end;

  // From `from` to `to`, both included.
  static Windows of(const Tuples& anchors, WindowEnd from, WindowEnd to);
  // For each time in turn, one for each of the `stretches`.
  static Windows of(std::span<const Nanos> times, std::span<const Offsets> stretches);
  // The times in any of them.
  TimeSet united() const;
};

// For some anchors, in order, the indices [first, end) of a list of events. An anchor may have several.
struct Spans {
  Indices anchors;
  Indices first;
  Indices end;

  // Of those anchors whose span is not empty.
  static Spans between(const kernels::Ends& from, const kernels::Ends& to);
  // The events from `from` to `to`, both included.
  static Spans of(const Tuples& anchors, const Events& events, WindowEnd from, WindowEnd to);

  size_t size() const { return first.size(); }
  size_t length(size_t span) const { return std::max(first[span], end[span]) - first[span]; }
  // The sum of their lengths.
  uint64_t total() const;
  Spans take(const Indices& spans) const;
  // Drops those of the anchors that have `enough`.
  void drop_counted(std::span<const int64_t> counts, int64_t enough);
};

// In nanoseconds, of which there may be more than 2^63.
double length_of(std::span<const Interval> times);

// For each key, the index of the first of `ascending` that is not below it. Fastest if the keys ascend too.
Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys);

// Where a list in event order has each anchor's own events, which never count for it.
class OwnEvents {
 public:
  OwnEvents(const Tuples& anchors, const Events& events);

  // Those in one of the spans.
  absl::InlinedVector<uint32_t, 2> among(const Spans& spans, size_t span) const {
    absl::InlinedVector<uint32_t, 2> found;
    for (const Indices& all : members_)
      if (const uint32_t own = all[spans.anchors[span]]; spans.first[span] <= own && own < spans.end[span])
        found.push_back(own);
    return found;
  }

 private:
  std::vector<Indices> members_;  // UINT32_MAX where the list lacks it.
};

// The parts of `anchors` that are an anchor's own events: one or two.
absl::InlinedVector<const Events*, 2> own_parts(const Tuples& anchors);

// Events that met their anchor's condition, in order of anchor and then of event.
struct Matches {
  Indices anchors;
  Indices events;

  size_t size() const { return anchors.size(); }
  Matches take(const Indices& indices) const;
};

// Each match's anchor, with its event as `visitor`.
Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor);

// `values[index]` for each index.
template <class T>
std::vector<T> picked(const std::vector<T>& values, std::span<const uint32_t> indices) {
  std::vector<T> some(indices.size());
  for (size_t at = 0; at < some.size(); ++at) some[at] = values[indices[at]];
  return some;
}

}  // namespace corrow
