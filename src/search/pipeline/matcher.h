#pragma once

#include "search/pipeline/window.h"

namespace corrow {

// The one window operator: which events in each anchor's span meet a condition? Pairs, vetoes, classes and
// nears all run on it. It reads the columns only of anchors that have a span, and of events that lie in one.
class Matcher {
 public:
  enum Purpose : uint8_t {
    kLook,  // An anchor's own events never match it.
    kJoin,  // The spans hold none of those, and Condition::rest is left to the caller.
  };

  // `events` are in event order, and no span is empty. Keeps a reference to `condition`.
  Matcher(const Tuples& anchors, const Events& events, Spans spans, const Condition& condition,
          Purpose purpose = kLook);
  Matcher(const Matcher&) = delete;
  Matcher& operator=(const Matcher&) = delete;

  bool done() const { return walk_.done(); }
  // At most about `most` matches. May be none before the matcher is done.
  Matches next(size_t most) { return next(most, SIZE_MAX); }
  // The one that next() is at, unless it is done.
  uint32_t anchor() const { return spans_.anchors[walk_.anchor]; }
  // After a next(), leaves out the anchors from this one on.
  void stop_at(size_t anchor);

  // In place of next(). Adds each anchor's matches to its count, and may stop once that is `enough`. If there
  // are `witnesses`, each anchor with a match gets one of its events there.
  void count(int64_t enough, std::span<int64_t> counts, std::span<uint32_t> witnesses = {});
  // Likewise, of all anchors together, for a join.
  int64_t count_all();

 private:
  Matches next(size_t most, size_t enough);
  // For each span.
  std::vector<int64_t> walk_and_count(int64_t enough);
  void leave_out_idle_events();
  void fetch_columns(Purpose purpose);
  // Sorts the events into cells, if that pays.
  void begin(size_t enough);

  const Condition& condition_;
  const Filter* const rest_;
  Spans spans_;
  Tuples anchors_;  // One for each span.
  Events events_;
  Indices event_of_;  // The caller's index for each of those, unless they are all of the caller's.
  Indices by_cell_;   // If there are any, the spans are of these indices of `events_`.
  std::vector<Buffer> columns_;
  kernels::Walk walk_;
  bool has_begun_ = false;
};

}  // namespace corrow
