#include "search/window.h"

#include <algorithm>

#include "search/reach.h"

namespace corrow {
namespace {

std::vector<Nanos> all_shifted(std::span<const Nanos> times, Nanos offset) {
  std::vector<Nanos> result(times.size());
  std::ranges::transform(times, result.begin(), [offset](Nanos time) { return shifted(time, offset); });
  return result;
}

// Adds `next`, which starts no earlier than the last of `united`.
void unite(std::vector<Interval>& united, Interval next) {
  if (!united.empty() && next.start <= united.back().end)
    united.back().end = std::max(united.back().end, next.end);
  else
    united.push_back(next);
}

}  // namespace

Windows Windows::of(const Tuples& anchors, WindowEnd from, WindowEnd to) {
  return {all_shifted(anchors[from.anchor].times(), from.offset),
          all_shifted(anchors[to.anchor].times(), to.offset + 1)};
}

std::vector<Interval> Windows::united() const {
  std::vector<Interval> stretches;
  bool ascending = true;
  for (size_t i = 0; i < start.size(); ++i) {
    if (start[i] >= end[i]) continue;
    if (stretches.empty() || start[i] >= stretches.back().start) {
      unite(stretches, {start[i], end[i]});
    } else {
      stretches.push_back({start[i], end[i]});
      ascending = false;
    }
  }
  if (ascending) return stretches;
  std::ranges::sort(stretches);
  std::vector<Interval> all;
  for (Interval stretch : stretches) unite(all, stretch);
  return all;
}

uint64_t Spans::total(size_t anchors) const {
  uint64_t sum = 0;
  for (size_t anchor = 0; anchor < anchors; ++anchor) sum += length(anchor);
  return sum;
}

Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys) {
  Indices found(keys.size());
  size_t at = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (at > 0 && ascending[at - 1] >= keys[i])
      at = std::ranges::lower_bound(ascending, keys[i]) - ascending.begin();
    while (at < ascending.size() && ascending[at] < keys[i]) ++at;
    found[i] = at;
  }
  return found;
}

Spans locate(const Events& events, const Windows& windows) {
  return {locate(events.times(), windows.start), locate(events.times(), windows.end)};
}

Matches Matches::take(const Indices& indices) const {
  Matches taken{Indices(indices.size()), Indices(indices.size())};
  for (size_t i = 0; i < indices.size(); ++i) {
    taken.anchors[i] = anchors[indices[i]];
    taken.events[i] = events[indices[i]];
  }
  return taken;
}

Matcher::Matcher(const Tuples& anchors, const Events& events, const Spans& spans, const Condition& condition)
    : anchors_(anchors), events_(events), spans_(spans), condition_(condition) {
  if (!done()) event_ = spans_.first[0];
  skip_finished_anchors();
}

void Matcher::skip_finished_anchors() {
  while (!done() && event_ >= spans_.end[anchor_])
    if (++anchor_; !done()) event_ = spans_.first[anchor_];
}

Matches Matcher::candidates(size_t most) {
  Matches found;
  while (!done() && found.size() < most) {
    found.anchors.push_back(anchor_);
    found.events.push_back(event_++);
    skip_finished_anchors();
  }
  return found;
}

Matches Matcher::next(size_t most) {
  Matches found = candidates(most);
  if (!condition_.program) return found;
  return found.take(joined(anchors_, events_, found, condition_.visitor).select(*condition_.program));
}

Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor) {
  Tuples tuples = anchors.take(matches.anchors);
  tuples.add(visitor, events.take(matches.events));
  return tuples;
}

}  // namespace corrow
