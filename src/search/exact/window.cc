#include "search/exact/window.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "search/spec/reach.h"

namespace corrow {
namespace {

// About a millisecond of the distance kernel.
constexpr size_t kMostTried = 4 << 20;
constexpr size_t kMostGridLookups = 1 << 14;

// A grid pays where spans are this long, its events are tried this often, and this few of them are close.
constexpr size_t kGridSpan = 768;
constexpr size_t kGridTriesPerEvent = 64;
constexpr size_t kGridTriesPerMatch = 256;
constexpr size_t kGridTrial = 1 << 16;

std::vector<Nanos> all_shifted(std::span<const Nanos> times, Nanos offset) {
  std::vector<Nanos> result(times.size());
  std::ranges::transform(times, result.begin(), [offset](Nanos time) { return shifted(time, offset); });
  return result;
}

}  // namespace

Windows Windows::of(const Tuples& anchors, WindowEnd from, WindowEnd to) {
  return {all_shifted(anchors[from.anchor].times(), from.offset),
          all_shifted(anchors[to.anchor].times(), to.offset + 1)};
}

std::vector<Interval> Windows::united() const {
  if (!std::ranges::is_sorted(start)) {
    // Which end goes with which start makes no difference to the union, so each is sorted on its own.
    Windows sorted;
    for (uint32_t i : indices_where(start.size(), [&](uint32_t i) { return start[i] < end[i]; })) {
      sorted.start.push_back(start[i]);
      sorted.end.push_back(end[i]);
    }
    for (std::vector<Nanos>* times : {&sorted.start, &sorted.end})
      hwy::VQSort(times->data(), times->size(), hwy::SortAscending());
    return sorted.united();
  }
  // Whether a window joins the last is a coin toss, so the loop does not branch on it.
  std::vector<Interval> all(start.size() + 1);
  size_t count = 0;
  Interval open{kAllTime.start, kAllTime.start};
  for (size_t i = 0; i < start.size(); ++i) {
    bool apart = start[i] > open.end;
    all[count] = open;
    count += apart & (open.start < open.end);
    open = {apart ? start[i] : open.start, std::max(open.end, end[i])};
  }
  all[count] = open;
  all.resize(count + (open.start < open.end));
  return all;
}

uint64_t Spans::total(size_t anchors) const {
  uint64_t sum = 0;
  for (size_t anchor = 0; anchor < anchors; ++anchor) sum += length(anchor);
  return sum;
}

Indices locate(std::span<const int64_t> ascending, std::span<const int64_t> keys) {
  Indices found(keys.size());
  kernels::locate(ascending, keys, found.data());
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
    : anchors_(anchors), events_(events), condition_(condition), walk_{spans.first, spans.end} {
  if (!done()) walk_.event = walk_.first[0];
  skip_finished_anchors();
  if (condition.sphere && grid_pays(spans))
    grid_.emplace(events.positions(), events.size(), condition.sphere->radius, condition.sphere->squared);
}

bool Matcher::grid_pays(const Spans& spans) const {
  if (events_.size() < kGridSpan) return false;
  uint64_t total = spans.total(spans.first.size());
  if (total <= spans.first.size() * kGridSpan || total < events_.size() * kGridTriesPerEvent) return false;
  kernels::Walk trial = walk_;
  constexpr size_t kTooMany = kGridTrial / kGridTriesPerMatch;
  return scan_for_close(trial, kTooMany, kGridTrial).size() < kTooMany;
}

void Matcher::skip_finished_anchors() {
  while (!done() && walk_.event >= walk_.end[walk_.anchor])
    if (++walk_.anchor; !done()) walk_.event = walk_.first[walk_.anchor];
}

Matches Matcher::all_candidates(size_t most) {
  Matches found;
  while (!done() && found.size() < most) {
    auto count =
        static_cast<uint32_t>(std::min<size_t>(walk_.end[walk_.anchor] - walk_.event, most - found.size()));
    for (uint32_t i = 0; i < count; ++i) {
      found.anchors.push_back(walk_.anchor);
      found.events.push_back(walk_.event + i);
    }
    walk_.event += count;
    skip_finished_anchors();
  }
  return found;
}

Matches Matcher::scan_for_close(kernels::Walk& walk, size_t most, size_t most_tried) const {
  const Condition::Sphere& sphere = *condition_.sphere;
  size_t room = most + kernels::kSlack;
  Buffer scratch(2 * room * sizeof(uint32_t));
  uint32_t* anchors = scratch.as<uint32_t>().data();
  uint32_t* events = anchors + room;
  size_t found = kernels::find_close(walk, anchors_[sphere.centre].positions(), events_.positions(),
                                     sphere.squared, most, most_tried, anchors, events);
  return {{anchors, anchors + found}, {events, events + found}};
}

Matches Matcher::look_up_close(size_t most) {
  const auto [xs, ys, zs] = anchors_[condition_.sphere->centre].positions();
  Matches found;
  for (size_t lookups = 0; !done() && found.size() < most && lookups < kMostGridLookups; ++lookups) {
    uint32_t anchor = walk_.anchor;
    grid_->find({xs[anchor], ys[anchor], zs[anchor]}, walk_.event, walk_.end[anchor], found.events);
    walk_.event = found.events.size() > most ? found.events[most] : walk_.end[anchor];
    found.events.resize(std::min(found.events.size(), most));
    found.anchors.resize(found.events.size(), anchor);
    skip_finished_anchors();
  }
  return found;
}

Matches Matcher::next(size_t most) {
  events_.reader().pause_point();
  Matches found = grid_               ? look_up_close(most)
                  : condition_.sphere ? scan_for_close(walk_, most, kMostTried)
                                      : all_candidates(most);
  skip_finished_anchors();
  const auto& left = condition_.sphere ? condition_.sphere->rest : condition_.program;
  if (!left) return found;
  return found.take(joined(anchors_, events_, found, condition_.visitor).select(*left));
}

size_t Matcher::count_next(size_t most) {
  if (grid_ || (condition_.sphere ? condition_.sphere->rest : condition_.program)) return next(most).size();
  events_.reader().pause_point();
  size_t count = 0;
  if (const auto& sphere = condition_.sphere) {
    count = kernels::count_close(walk_, anchors_[sphere->centre].positions(), events_.positions(),
                                 sphere->squared, kMostTried);
    skip_finished_anchors();
  }
  for (; !condition_.sphere && !done(); skip_finished_anchors())
    count += walk_.end[walk_.anchor] - std::exchange(walk_.event, walk_.end[walk_.anchor]);
  return count;
}

Tuples joined(const Tuples& anchors, const Events& events, const Matches& matches, expr::Subject visitor) {
  Tuples tuples = anchors.take(matches.anchors);
  tuples.add(visitor, events.take(matches.events));
  return tuples;
}

}  // namespace corrow
