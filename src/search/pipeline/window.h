#pragma once

#include "search/pipeline/events.h"
#include "search/pipeline/grid.h"

// The one window operator: for these anchors, visit those events in this window. Pairs, vetoes, classes and
// near columns all run on it.
namespace corrow {

// For each anchor, the half-open times [start, end).
struct Windows {
  std::vector<Nanos> start;
  std::vector<Nanos> end;

  // From `from` to `to`, both included.
  static Windows of(const Tuples& anchors, WindowEnd from, WindowEnd to);
  // The times in any of them: ascending and disjoint.
  std::vector<Interval> united() const;
  Interval hull() const;
  Windows take(std::span<const uint32_t> anchors) const;
};

// For each anchor, the indices [first, end) of a chunk's events. It is empty if first >= end.
struct Spans {
  Indices first;
  Indices end;

  size_t length(size_t anchor) const { return std::max(first[anchor], end[anchor]) - first[anchor]; }
  // The events that the first `anchors` spans cover, summed.
  uint64_t total(size_t anchors) const;
  // Those of some anchors, in a list of some of the events, which ascend.
  Spans within(const Indices& anchors, const Indices& events) const;
};

// For each key, the index of the first of `ascending` that is not below it. Fastest if the keys ascend too.
Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys);

Spans locate(const Events& events, const Windows& windows);

// Events that met their anchor's condition, in order of anchor and then of event.
struct Matches {
  Indices anchors;
  Indices events;

  size_t size() const { return anchors.size(); }
  Matches take(const Indices& indices) const;
};

// Null unless a grid of `events` is the quickest way to the matches in these spans.
std::shared_ptr<const Grid> grid_for(const Tuples& anchors, const Events& events, const Spans& spans,
                                     const Condition& condition);

// Visits the events in each anchor's span, a batch at a time.
class Matcher {
 public:
  Matcher(const Tuples& anchors, const Events& events, const Spans& spans, const Condition& condition,
          std::shared_ptr<const Grid> grid);

  // At most about `most` matches. May be empty before the matcher is done.
  Matches next(size_t most);

  bool done() const { return walk_.anchor == walk_.first.size(); }
  // The next to be tried.
  uint32_t anchor() const { return walk_.anchor; }
  uint32_t event() const { return walk_.event; }
  // Call it after emptying any spans.
  void skip_finished_anchors();

 private:
  Matches all_candidates(size_t most);
  Matches look_up_close(size_t most);

  const Tuples& anchors_;
  const Events& events_;
  const Condition& condition_;
  kernels::Walk walk_;
  const std::shared_ptr<const Grid> grid_;
};

// About how many matches the spans have, by a sample.
double expected_matches(const Tuples& anchors, const Events& events, const Spans& spans,
                        const Condition& condition);

// Each match's anchor, with its event as `visitor`.
Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor);

}  // namespace corrow
